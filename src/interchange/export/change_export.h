// Writes the changes of a table to a file. See docs/guide/changes.md.
#pragma once

#include "interchange/export/table_export.h"

namespace nyala {

/// Either `since` or `consumer_name` is set.
struct ChangeBounds {
  std::optional<uint64_t> since;
  /// With `since`. The latest snapshot if absent.
  std::optional<uint64_t> until;
  std::optional<std::string> consumer_name;
};

struct ExportedChanges {
  ChangeBatch batch;
  uint64_t row_count = 0;
};

/// As export_table. It acknowledges a consumer's batch once the file is durable, and gives
/// kAlreadyExists instead of replacing a file, which may be the only copy of the previous batch.
Result<ExportedChanges> export_changes(BlockingClient& client, FileSystem& file_system,
                                       const TableHandle& table, ExportOptions options,
                                       const ChangeBounds& bounds,
                                       const ProgressObserver& observer);

/// Returns a snapshot whose timestamp alone is the latest for every range, even one that `table`
/// lacks.
Result<Snapshot> get_whole_table_snapshot(BlockingClient& client, const TableHandle& table);

}  // namespace nyala
