// What earlier runs have done to the table, so that a run on a used table is checked too.
//
// DIRECTORY/table-ID holds a header, the changed rows and the IDs of the unknown rows.
// DIRECTORY/table-ID.running exists from the start of a run until it has saved that file.
#pragma once

#include "workload/reference_table.h"

namespace nyala::workload {

class TableHistory {
 public:
  /// Reads the history, rewrites the rows whose last write has an unknown outcome, and advances
  /// `context.next_shipment_id`. Without a directory, the table is taken to be as loaded. Fails
  /// after a killed run, unless the answers are not checked.
  static Result<TableHistory> begin_run(RunContext& context, const BenchmarkOptions& options);

  uint64_t get_operation_count() const { return operation_count_; }
  /// Saves the effect of `records`, which it consumes. Returns the table before their first event,
  /// which refers to this object.
  Result<std::unique_ptr<ReferenceTable>> end_run(const Dataset& dataset,
                                                  std::vector<WriterRecord>& records);

 private:
  Result<std::vector<uint32_t>> read_file(const Dataset& dataset);
  Result<void> write_file(const Dataset& dataset, std::span<const ChangedRow> changed_rows,
                          std::span<const uint32_t> unknown_ids) const;

  /// Empty if nothing is saved.
  std::string path_;
  uint64_t operation_count_ = 0;
  std::vector<ChangedRow> changed_rows_;
};

}  // namespace nyala::workload
