// Which facts of the local catalog each entry of the DDL log has changed, and when. Two append-only
// files of the gateway hold this, and the replay at its start writes them again. Requires C++ mode
// unless stated.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>
#include <string>

#include "common/ids.h"
#include "gateway/catalog/history/catalog_facts.h"

namespace nyala {

/// Records the current transaction's changes as those of the entry at `position`. Call it under the
/// DDL lock and before the local commit, so that no statement sees a change that is not recorded.
void record_entry_changes(uint64_t position);

/// Returns all recorded changes, for a checkpoint. They refer to objects by their OIDs.
std::string export_change_log();
/// Appends a result of export_change_log.
void import_change_log(std::string_view bytes);

/// See pb::DdlEntry.
struct EntryTimestamps {
  uint64_t position = 0;
  Timestamp effective_timestamp;
  Timestamp commit_timestamp;
};

/// For the catalog worker. `entries` must be the next ones after get_stamped_position.
void record_entry_timestamps(std::span<const EntryTimestamps> entries);
uint64_t get_stamped_position();

/// The greatest effective_timestamp that the gateway knows. These two raise no error.
Timestamp get_catalog_timestamp();
void advance_catalog_timestamp(Timestamp timestamp);

struct CatalogChanges {
  bool is_empty() const { return fact_ids.empty(); }
  bool has_changed(const Fact& fact) const { return fact_ids.contains(fact.get_id()); }

  /// Of the last entry that was in force.
  uint64_t position = 0;
  absl::flat_hash_set<FactId> fact_ids;
  /// They include entries whose timestamps have not arrived, and which may have been earlier.
  bool are_provisional = false;
};

/// Returns the changes that may not have been in force at `timestamp`, with the transaction's own.
std::shared_ptr<const CatalogChanges> get_changes_since(Timestamp timestamp);

}  // namespace nyala
