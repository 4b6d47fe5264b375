#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "common/check.h"
#include "common/data/partition.h"
#include "common/data/row_operation.h"
#include "common/random.h"

namespace nyala {
namespace {

using namespace std::string_literals;

constexpr int64_t kMinInt64 = std::numeric_limits<int64_t>::min();
constexpr int64_t kMaxInt64 = std::numeric_limits<int64_t>::max();

std::string encode_key(const Value& value) {
  std::string key;
  append_key_column(key, view_value(value));
  return key;
}

void expect_ordered_keys(PhysicalType type, const std::vector<Value>& ascending_values) {
  std::string previous_key;
  for (const Value& value : ascending_values) {
    const std::string key = encode_key(value) + "\xff";
    EXPECT_LT(previous_key, key);
    std::string_view remaining = key;
    std::string scratch;
    EXPECT_EQ(copy_value(decode_key_column(split_key_column(remaining, type), type, scratch)),
              value);
    EXPECT_EQ(remaining, "\xff");
    previous_key = key;
  }
}

Schema make_schema() {
  return {.columns = {{{1}, "name", {TypeKind::kText}, false},
                      {{2}, "count", {TypeKind::kInt64}, true, int64_t{7}},
                      {{3}, "price", {TypeKind::kDecimal, 30, 2}},
                      {{5}, "code", {.kind = TypeKind::kVarchar, .max_length = 300}},
                      {{6}, "ratio", {TypeKind::kFloat32}}},
          .key_columns = {{1}}};
}

WriteBatch make_batch(const std::vector<std::vector<Value>>& rows) {
  WriteBatch batch{.rows = {.row_count = rows.size()}};
  for (const ColumnSchema& column : make_schema().columns) {
    if (column.id.value != 1) batch.spec.assignments.push_back({column.id});
    batch.rows.columns.emplace_back(column.type);
  }
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      batch.rows.columns[index].append_value(view_value(row[index]));
    }
  }
  return batch;
}

const std::vector<std::vector<Value>> kRows = {
    {"a"s, kMinInt64, get_power_of_ten(29), std::string(300, 'x'), 0.5},
    {""s, {}, {}, {}, {}},
    {"größe"s, int64_t{0}, Int128{-1}, ""s, -2.0},
    {"z"s, int64_t{-300}, {}, "é"s, {}}};

std::string encode_rows(const WriteBatch& batch, const std::vector<uint32_t>& row_indexes) {
  std::string encoded;
  OperationEncoder(batch).append_run(encoded, row_indexes);
  return encoded;
}

TEST(KeyEncoding, preserves_order_and_values) {
  expect_ordered_keys(PhysicalType::kInt64, {kMinInt64, int64_t{-1}, int64_t{0}, kMaxInt64});
  expect_ordered_keys(PhysicalType::kInt128, {-get_power_of_ten(37), Int128{0}, Int128{1} << 70});
  expect_ordered_keys(PhysicalType::kDouble, {-HUGE_VAL, -1.5, 0.0, 1e-300, HUGE_VAL});
  expect_ordered_keys(PhysicalType::kBytes, {""s, "\0"s, "\0\0"s, "\0\1"s, "\1"s, "a"s, "a\0b"s});
}

TEST(KeyEncoding, has_one_zero_and_one_nan) {
  EXPECT_EQ(encode_key(-0.0), encode_key(0.0));
  EXPECT_EQ(encode_key(-std::nan("")), encode_key(std::nan("")));
  EXPECT_LT(encode_key(HUGE_VAL), encode_key(-std::nan("")));
}

TEST(KeyEncoding, computes_prefix_successor) {
  EXPECT_EQ(get_prefix_successor("a\xff\xff"), "b");
  EXPECT_EQ(get_prefix_successor("\xff"), "");
}

TEST(Partition, hashes_only_the_leading_columns) {
  const PartitionSchema partition_schema{.bucket_count = 1000, .range_key_index = 1};
  const std::vector<Type> key_types = {{TypeKind::kText}, {TypeKind::kInt64}};
  const std::string key = encode_key("depot"s) + encode_key(int64_t{5});
  const PartitionKey partition_key = get_partition_key(partition_schema, key_types, key);
  EXPECT_EQ(partition_key.range_value, encode_key(int64_t{5}));
  EXPECT_EQ(find_hash_position(partition_schema, key_types, encode_key("depot"s)),
            partition_key.hash);
  EXPECT_EQ(find_hash_position(partition_schema, key_types, "dep"), std::nullopt);
}

TEST(Partition, subbuckets_are_the_buckets_of_a_larger_table) {
  const std::vector<Type> key_types = {{TypeKind::kInt64}};
  for (int64_t id = 0; id < 1000; ++id) {
    const HashPosition hash = *find_hash_position({.bucket_count = 3}, key_types, encode_key(id));
    const uint32_t bucket =
        find_hash_position({.bucket_count = 12}, key_types, encode_key(id))->bucket;
    EXPECT_EQ(hash.bucket, bucket / 4);
    for (uint32_t index = 0; index < 4; ++index) {
      const Subbucket quarter = Subbucket().get_half(index / 2).get_half(index % 2);
      EXPECT_EQ(quarter.contains_offset(hash.offset), index == bucket % 4) << "id=" << id;
    }
  }
}

TEST(Schema, round_trips_and_rejects_nullable_key) {
  Schema schema = make_schema();
  EXPECT_EQ(check_ok(decode_schema(encode_schema(schema))), schema);
  schema.columns[0].is_nullable = true;
  EXPECT_EQ(validate_schema(schema).error().message, "key column \"name\" is nullable");
}

TEST(RowOperation, round_trips_spec_and_selected_rows) {
  WriteBatch batch = make_batch(kRows);
  batch.spec.assignments[0] = {{2}, UpdateAction::kIncrement, false, VersionGuard::kGreater};
  batch.spec.unchanged_since = kMaxTimestamp;
  check_ok(validate_write_batch(make_schema(), batch));
  const std::string encoded = encode_rows(batch, {2, 0}) + encode_rows(batch, {1, 3});
  EXPECT_EQ(check_ok(validate_operations(make_schema(), encoded)), 4U);

  OperationReader reader;
  reader.reset_input(encoded);
  for (const auto& run : {std::vector{2, 0}, std::vector{1, 3}}) {
    ASSERT_TRUE(reader.advance_run());
    EXPECT_EQ(reader.get_spec(), batch.spec);
    for (const int row : run) {
      ASSERT_TRUE(reader.advance_row());
      EXPECT_EQ(reader.get_key(), encode_key(kRows[row][0]));
      for (size_t index = 1; index < kRows[row].size(); ++index) {
        EXPECT_EQ(copy_value(reader.get_values()[index - 1]), kRows[row][index]);
      }
    }
    EXPECT_FALSE(reader.advance_row());
  }
  EXPECT_FALSE(reader.advance_run());
}

TEST(RowOperation, client_and_leader_reject_the_same_values) {
  const std::vector<std::pair<size_t, Value>> invalid_cells = {{0, "\xff"s},
                                                               {0, "a\0"s},
                                                               {0, std::string(kMaxKeyBytes, 'k')},
                                                               {2, get_power_of_ten(30)},
                                                               {3, std::string(301, 'x')},
                                                               {4, 0.1}};
  for (const auto& [index, value] : invalid_cells) {
    auto rows = kRows;
    rows[1][index] = value;
    const WriteBatch batch = make_batch(rows);
    const auto client_result = validate_write_batch(make_schema(), batch);
    const auto leader_result = validate_operations(make_schema(), encode_rows(batch, {0, 1}));
    ASSERT_FALSE(client_result || leader_result) << index;
    EXPECT_EQ(client_result.error().message, leader_result.error().message);
    EXPECT_TRUE(client_result.error().message.starts_with("row 1"));
  }
}

TEST(Decoders, reject_truncated_input_and_survive_mutations) {
  const WriteBatch batch = make_batch(kRows);
  const Schema schema = make_schema();
  std::string encoded_batch;
  ByteWriter writer(encoded_batch);
  write_column_batch(writer, batch.rows);
  const std::vector<std::pair<std::string, std::function<bool(std::string_view)>>> decoders = {
      {encode_schema(schema), [](auto bytes) { return decode_schema(bytes).has_value(); }},
      {encode_rows(batch, {0, 1, 2, 3}),
       [&](auto bytes) { return validate_operations(schema, bytes).has_value(); }},
      {encoded_batch, [](auto bytes) {
         ByteReader reader(bytes);
         return read_column_batch(reader).has_value();
       }}};
  Random random(1);
  for (const auto& [encoded, can_decode] : decoders) {
    EXPECT_TRUE(can_decode(encoded));
    for (size_t size = 1; size < encoded.size(); ++size) {
      EXPECT_FALSE(can_decode(encoded.substr(0, size))) << size;
    }
    for (int iteration = 0; iteration < 20000; ++iteration) {
      std::string mutated = encoded;
      mutated[random.draw_below(mutated.size())] = static_cast<char>(random.draw_uint64());
      can_decode(mutated);
    }
  }
}

}  // namespace
}  // namespace nyala
