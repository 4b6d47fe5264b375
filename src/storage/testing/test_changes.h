// Reads the changes between two timestamps, from a store and from the model.
#pragma once

#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {

/// The keys of the result end with the label of the change.
inline TableContents read_model_changes(const TableModel& model, const Schema& schema,
                                        const ChangeSelection& changes, Timestamp until,
                                        const RowSelection& selection) {
  const TableContents earlier = read_model(model, schema, changes.since, selection);
  const TableContents later = read_model(model, schema, until, selection);
  TableContents contents;
  // The serialized rows include the last-write timestamp, so every write makes them differ.
  for (const auto& [key, row] : later) {
    if (!earlier.contains(key) || earlier.at(key) != row)
      contents[key + std::string(kUpsertChange)] = row;
  }
  for (const auto& [key, row] : earlier) {
    if (!later.contains(key)) {
      contents[key + std::string(kDeleteChange)] = row;
    } else if (changes.includes_replaced_rows && later.at(key) != row) {
      contents[key + std::string(kReplacedChange)] = row;
    }
  }
  return contents;
}

/// The same for a result of TabletStore::open_changes. Without a selection, it reads in chunks.
inline Result<TableContents> read_changes(
    const TabletSnapshot& snapshot, const RowSelection& selection, size_t chunk_row_count,
    const std::function<void()>& between_calls = [] {}) {
  TableContents contents;
  const auto read_selection = [&](const RowSelection& rows) {
    return read_cursor(*snapshot.open_cursor(rows), snapshot.get_schema(), contents, between_calls,
                       /*has_change_labels=*/true);
  };
  if (!selection.keys.empty() || !selection.key_ranges.empty()) {
    RETURN_IF_ERROR(read_selection(selection));
    return contents;
  }
  for (KeyRange chunk;; chunk.lower = chunk.upper) {
    ASSIGN_OR_RETURN(chunk.upper, snapshot.find_chunk_end(chunk.lower, chunk_row_count));
    RETURN_IF_ERROR(read_selection({.key_ranges = {&chunk, 1}}));
    if (chunk.upper.empty()) return contents;
  }
}

}  // namespace nyala::storage::testing
