// What earlier runs have done to the table, so that a run on a used table is checked too.
//
// DIRECTORY/table-ID holds a header, the changed rows and the IDs of the unknown rows.
// DIRECTORY/table-ID.writes has the options of the last run's writers and a bound on their
// operations, from which the rows that a killed run may have written are generated again.
#pragma once

#include "cli/directory_lock.h"
#include "workload/reference_table.h"

namespace nyala::workload {

class TableHistory {
 public:
  /// Reads the history, rewrites the rows whose last write has an unknown outcome, and advances
  /// `context.next_shipment_id`. Without a directory, the table is taken to be as loaded. Fails
  /// beside another run, unless the answers are not checked. `options` has the number of writers.
  Result<void> begin_run(RunContext& context, const BenchmarkOptions& options);
  /// Call it before sending the operations that precede `end_operation_index`. Thread-safe.
  Result<void> log_operations(uint64_t end_operation_index);

  uint64_t get_operation_count() const { return operation_count_; }
  /// Saves the effect of `records`, which it consumes. Returns the table before their first event,
  /// which refers to this object.
  Result<std::unique_ptr<ReferenceTable>> end_run(const Dataset& dataset,
                                                  std::vector<WriterRecord>& records);

 private:
  struct WriteLog {
    WriteMixOptions options;
    uint64_t end_operation_index = 0;
  };

  /// Adds the rows that a killed run may have written, and advances operation_count_ past it.
  Result<void> read_write_log(const Dataset& dataset, std::vector<uint32_t>& unknown_ids);
  Result<std::vector<uint32_t>> read_file(const Dataset& dataset);
  Result<void> write_file(const Dataset& dataset, std::span<const ChangedRow> changed_rows,
                          std::span<const uint32_t> unknown_ids) const;

  /// Empty if nothing is saved.
  std::string path_;
  std::optional<DirectoryLock> lock_;
  std::mutex mutex_;
  WriteLog write_log_;  ///< Guarded by mutex_.
  uint64_t operation_count_ = 0;
  std::vector<ChangedRow> changed_rows_;
};

}  // namespace nyala::workload
