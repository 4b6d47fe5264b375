// Checks that secondary indexes remove no matching row from a snapshot.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "storage/testing/test_generator.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {

class IndexLookupChecker {
 public:
  explicit IndexLookupChecker(uint64_t seed) : random_(seed) {}

  /// Looks up the cells of some rows, with a disjunction of their conjunctions.
  void check_snapshot(const TabletSnapshot& snapshot, const TableModel& model,
                      Timestamp timestamp) {
    const Schema& schema = snapshot.get_schema();
    const TableContents all_rows = read_model(model, schema, timestamp);
    std::vector<TableContents::value_type> expected_rows;
    std::ranges::sample(all_rows, std::back_inserter(expected_rows), 1 + random_.draw_below(2),
                        random_);
    Expression filter = make_predicate(ExpressionKind::kOr, {});
    for (const auto& [key, cells] : expected_rows) {
      filter.arguments.push_back(draw_conjunction(schema, *model.find_row(key, timestamp)));
    }
    const TableContents actual_rows =
        read_rows(*check_ok(snapshot.apply_indexes(derive_index_filter(filter, schema))));
    EXPECT_TRUE(std::ranges::includes(actual_rows, expected_rows)) << "a matching row is missing";
    EXPECT_TRUE(std::ranges::includes(all_rows, actual_rows)) << "a row is not in the snapshot";
    skipped_row_count += all_rows.size() - actual_rows.size();
  }

  uint64_t skipped_row_count = 0;

 private:
  Expression draw_conjunction(const Schema& schema, const ModelRow& row) {
    Expression conjunction = make_predicate(ExpressionKind::kAnd, {});
    for (const ColumnSchema& column : schema.columns) {
      Value value = TableModel::get_cell(row, column);
      if (is_null(value) || random_.draw_bool(0.3)) continue;
      if (value == Value(0.0)) value = -std::get<double>(value);
      const Expression operand = make_column_reference(column);
      conjunction.arguments.push_back(
          random_.draw_bool(0.5)
              ? make_comparison(ExpressionKind::kEqual, operand, value)
              : make_predicate(ExpressionKind::kIn, {operand},
                               {draw_value(random_, column.type, random_()), {}, value}));
    }
    return conjunction;
  }

  /// Uses plain cursors or a directory.
  TableContents read_rows(const TabletSnapshot& snapshot) {
    if (random_.draw_bool(0.5))
      return check_ok(read_snapshot(snapshot, {}, 1 + random_.draw_below(3)));
    TableContents rows;
    const auto directory = snapshot.open_directory({.is_descending = random_.draw_bool(0.5)});
    for (const BlockRange range : directory->get_ranges()) {
      check_ok(read_cursor(*directory->open_cursor(range, false), snapshot.get_schema(), rows));
    }
    return rows;
  }

  Random random_;
};

}  // namespace nyala::storage::testing
