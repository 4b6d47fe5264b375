#include "client/table.h"

#include <gtest/gtest.h>

#include "client/scan.h"
#include "common/check.h"
#include "common/random.h"

namespace nyala {
namespace {

Table make_table() {
  return {.id = {5},
          .name = "events",
          .schema = {.columns = {{{1}, "id", {TypeKind::kText}, false}}, .key_columns = {{1}}},
          .partition_schema = {2, 1, 0},
          .history_window = std::chrono::minutes(1),
          .earliest_snapshot = {77},
          .tablets = {{{10}, {0, {"", "m"}}, {"a:1", "b:1"}},
                      {{12}, {0, {"m", ""}}, {"b:1", "c:1"}},
                      {{11}, {1, {"", "m"}}, {"c:1", "a:1"}}}};
}

TEST(TableTest, decodes_what_it_encodes) {
  const Table table = make_table();
  const TableHandle decoded = check_ok(decode_table(encode_table(table)));
  EXPECT_EQ(decoded->schema, table.schema);
  EXPECT_EQ(decoded->partition_schema, table.partition_schema);
  EXPECT_EQ(decoded->tablets[2].replicas, table.tablets[2].replicas);
  EXPECT_EQ(encode_table(*decoded), encode_table(table));
}

TEST(TableTest, rejects_routes_that_would_misplace_rows) {
  const std::vector<void (*)(Table&)> defects = {
      [](Table& table) { table.tablets[1].partition.range.lower = "l"; },
      [](Table& table) { table.tablets[2].partition.bucket = 2; },
      [](Table& table) { table.tablets[2].id = {10}; },
      [](Table& table) { table.tablets[0].replicas.clear(); },
      [](Table& table) { table.partition_schema.range_key_index.reset(); },
      [](Table& table) { table.partition_schema.hash_column_count = 2; }};
  for (const auto add_defect : defects) {
    Table table = make_table();
    add_defect(table);
    EXPECT_EQ(decode_table(encode_table(table)).error().code, ErrorCode::kCorruption);
  }
}

TEST(TableTest, splits_only_plans_whose_parts_need_no_merge) {
  const Table table = make_table();
  EXPECT_EQ(check_ok(split_scan(table, {}, {}, 100)).size(), table.tablets.size());
  EXPECT_EQ(split_scan(table, {.limit = 1}, {}, 2).error().code, ErrorCode::kUnsupported);
}

TEST(TableTest, survives_damaged_scan_parts) {
  const Table table = make_table();
  const std::string encoded =
      check_ok(split_scan(table, check_ok(make_projection_plan(table.schema, {})), {{99}}, 1))[0];
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_scan_part(encoded.substr(0, size)));
  }
  Random random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string damaged = encoded;
    for (int count = 0; count < 2; ++count) {
      damaged[random.draw_below(damaged.size())] = static_cast<char>(random.draw_uint64());
    }
    if (const Result<ScanPart> part = decode_scan_part(damaged)) {
      EXPECT_TRUE(decode_table(encode_table(*part->table)));
    }
  }
}

}  // namespace
}  // namespace nyala
