#include "simulation/test_table.h"

#include <algorithm>

namespace nyala::simulation {
namespace {

constexpr int64_t kIdStride = 7;
constexpr int64_t kFirstId = -50;
constexpr Type kDecimalType{.kind = TypeKind::kDecimal, .precision = 30, .scale = 2};

std::string encode_id(RowKey key) {
  std::string encoded;
  append_key_column(encoded, get_id(key));
  return encoded;
}

}  // namespace

CreateTable make_table_definition(const Scenario& scenario) {
  CreateTable definition{.name = std::string(kTableName),
                         .history_window = scenario.history_window,
                         .replication_factor = scenario.replication_factor};
  Schema& schema = definition.schema;
  schema.columns = {
      {kIdColumn, "id", {TypeKind::kInt64}, false},
      {kCounterColumn, "counter", {TypeKind::kInt64}, false, int64_t{0}, /*is_indexed=*/true},
      {kVersionColumn, "version", {TypeKind::kInt64}, false, int64_t{0}},
      {{5}, "note", {TypeKind::kText}},
      {{6}, "weight", {TypeKind::kFloat64}},
      {kLastPermanentColumn, "price", kDecimalType, true, Int128{100}}};
  schema.key_columns = {kIdColumn};
  if (scenario.key_layout != KeyLayout::kId) {
    schema.columns.push_back({kZoneColumn, "zone", {TypeKind::kText}, false});
    schema.key_columns.push_back(kZoneColumn);
  }
  const bool is_id_last = scenario.key_layout == KeyLayout::kZoneThenId;
  if (is_id_last) std::ranges::reverse(schema.key_columns);
  definition.partition_schema = {scenario.bucket_count,
                                 static_cast<uint32_t>(schema.key_columns.size())};
  if (scenario.range_count > 0) {
    definition.partition_schema.range_key_index = is_id_last ? 1 : 0;
    definition.ranges = {make_range(scenario, 0)};
  }
  return definition;
}

KeyRange make_range(const Scenario& scenario, uint32_t index) {
  return {encode_id(scenario.key_count * index / scenario.range_count),
          encode_id(scenario.key_count * (index + 1) / scenario.range_count)};
}

bool covers_key(const Table& table, RowKey key) {
  const std::string encoded = encode_id(key);
  return std::ranges::any_of(table.tablets, [&](const TabletRoute& tablet) {
    return tablet.partition.range.contains_key(encoded);
  });
}

int64_t get_id(RowKey key) { return kFirstId + kIdStride * key; }

std::optional<RowKey> find_key(int64_t id) {
  if (id < kFirstId || id > get_id(UINT32_MAX) || (id - kFirstId) % kIdStride != 0) {
    return std::nullopt;
  }
  return static_cast<RowKey>((id - kFirstId) / kIdStride);
}

ColumnBatch make_key_batch(const Schema& schema, std::span<const RowKey> keys) {
  ColumnBatch batch{.row_count = keys.size()};
  for (const ColumnId id : schema.key_columns) {
    Column& column = batch.columns.emplace_back(schema.find_column(id)->type);
    for (const RowKey key : keys) {
      if (id == kIdColumn) {
        column.append_int64(get_id(key));
      } else {
        column.append_bytes(std::string(key % 3, 'z'));
      }
    }
  }
  return batch;
}

Type draw_type(Random& random) {
  return draw_element<Type>(
      random, {{TypeKind::kInt32}, {TypeKind::kText}, {TypeKind::kFloat64}, kDecimalType});
}

Value draw_value(Random& random, const ColumnSchema& column, uint32_t max_text_bytes) {
  if (column.is_nullable && random.draw_bool(0.15)) return {};
  const auto number = static_cast<int64_t>(random.draw_below(1'000'000));
  switch (get_physical_type(column.type)) {
    case PhysicalType::kInt64:
      return number;
    case PhysicalType::kDouble:
      return static_cast<double>(number) / 8;
    case PhysicalType::kInt128:
      return Int128{number} << random.draw_below(70);
    case PhysicalType::kBytes:
      return std::to_string(number) + std::string(random.draw_below(max_text_bytes), '.');
  }
  std::unreachable();
}

}  // namespace nyala::simulation
