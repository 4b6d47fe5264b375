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

/// Compares the versions of the tombstones at `until` that were written after `since`.
inline Result<void> check_tombstones(TabletStore& store, const TableModel& model, Timestamp since,
                                     Timestamp until) {
  const Schema& schema = model.schema;
  std::multimap<std::string, Value> expected;
  for (const auto& [key, versions] : model.deleted_versions) {
    if (const Value* version = model.find_tombstone(key, since, until))
      expected.emplace(key, *version);
  }
  ASSIGN_OR_RETURN(const auto snapshot,
                   store.open_changes({.since = since, .selects_tombstones = true}, until));
  std::multimap<std::string, Value> actual;
  const std::unique_ptr<BlockCursor> cursor = snapshot->open_cursor();
  while (const size_t row_count = check_ok(cursor->advance_block())) {
    ASSIGN_OR_RETURN(const uint64_t* visible_rows, cursor->read_visible_rows());
    for (size_t row = 0; row < row_count; ++row) {
      if (!is_bit_set(visible_rows, row)) continue;
      const auto read_value = [&](ColumnId id) {
        return read_vector_value(check_ok(cursor->read_column(id, {})),
                                 get_physical_type(schema.find_column(id)->type), row);
      };
      std::string key;
      for (const ColumnId id : schema.key_columns) append_key_column(key, read_value(id));
      actual.emplace(key, copy_value(read_value(schema.version_column)));
    }
  }
  EXPECT_TRUE(expected == actual) << "expected " << expected.size() << " tombstones, actual "
                                  << actual.size();
  return {};
}

/// As read_model_changes, for a result of TabletStore::open_changes. Without a selection, it reads
/// in chunks.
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
