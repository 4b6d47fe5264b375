#include "storage/load/operation_packing.h"

#include <gtest/gtest.h>

#include <numeric>

#include "common/check.h"
#include "common/data/row_operation.h"
#include "common/random.h"

namespace nyala::storage {
namespace {

constexpr Type kText{TypeKind::kText};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kWideDecimal{TypeKind::kDecimal, 38, 0};

void append_random_value(Column& column, Random& random, uint64_t distinct_count, bool is_regular) {
  const uint64_t number = random.draw_below(distinct_count);
  const uint64_t bits = is_regular ? number : Random(number).draw_uint64();
  if (column.get_type() == kText) {
    column.append_bytes(is_regular ? fmt::format("text-{}", bits) : std::string(bits % 300, 'x'));
  } else if (column.get_type() == kDouble) {
    const double irregular = number % 3 == 0 ? -0.0 : std::bit_cast<double>(bits);
    column.append_double(is_regular ? static_cast<double>(bits) / 100 : irregular);
  } else if (column.get_type() == kWideDecimal) {
    column.append_int128(Int128{static_cast<int64_t>(bits)} * -1'000'000'007);
  } else {
    column.append_int64(static_cast<int64_t>(bits));
  }
}

void append_random_run(std::string& operations, Random& random, size_t row_count) {
  constexpr std::array kTypes{Type{}, kText, kDouble, kWideDecimal};
  WriteBatch batch{.spec = {.kind = OperationKind::kUpsert}, .rows = {.row_count = row_count}};
  const uint32_t column_count = 1 + random.draw_below(12);
  for (uint32_t index = 0; index < column_count; ++index) {
    Column& column = batch.rows.columns.emplace_back(kTypes[random.draw_below(kTypes.size())]);
    if (index != 0) batch.spec.assignments.push_back({ColumnId{index + 1}});
    const double null_fraction = index == 0 ? 0 : static_cast<double>(random.draw_below(3)) / 2;
    const uint64_t distinct_count = uint64_t{1} << random.draw_below(20);
    const bool is_regular = random.draw_bool(0.5);
    for (size_t row = 0; row < row_count; ++row) {
      random.draw_bool(null_fraction)
          ? column.append_null()
          : append_random_value(column, random, distinct_count, is_regular);
    }
  }
  std::vector<uint32_t> rows(row_count);
  std::ranges::iota(rows, 0);
  OperationEncoder(batch).append_run(operations, rows);
}

std::string make_random_operations(Random& random, size_t max_row_count) {
  std::string operations;
  for (uint64_t count = 1 + random.draw_below(3); count > 0; --count)
    append_random_run(operations, random, random.draw_below(max_row_count));
  return operations;
}

TEST(OperationPackingTest, restores_every_byte) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const std::string operations = make_random_operations(random, seed % 50 == 0 ? 30'000 : 200);
    const std::string packed = pack_operations(operations);
    ASSERT_TRUE(check_ok(unpack_operations(packed, operations.size())) == operations) << seed;
    EXPECT_FALSE(unpack_operations(packed, operations.size() - 1)) << seed;
    EXPECT_FALSE(unpack_operations(packed, operations.size() + 1)) << seed;
  }
}

TEST(OperationPackingTest, stores_random_values_in_about_their_entropy) {
  constexpr size_t kRowCount = 1000;
  Random random(1);
  WriteBatch batch{.spec = {.kind = OperationKind::kInsert},
                   .rows = {kRowCount, {Column({}), Column({}), Column(kDouble), Column(kText)}}};
  std::ranges::iota(batch.rows.columns[0].extend_int64(kRowCount), 0);
  for (uint32_t index = 1; index < 4; ++index) {
    batch.spec.assignments.push_back({ColumnId{index + 1}});
    for (size_t row = 0; row < kRowCount; ++row)
      append_random_value(batch.rows.columns[index], random, index == 3 ? 16 : 1024, true);
  }
  std::vector<uint32_t> rows(kRowCount);
  std::ranges::iota(rows, 0);
  std::string operations;
  OperationEncoder(batch).append_run(operations, rows);
  // The values have 3 bytes, and an ascending key takes up to 2.
  EXPECT_LT(pack_operations(operations).size(), 5 * kRowCount);
}

TEST(OperationPackingTest, rejects_damaged_input_or_returns_the_declared_size) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    const std::string operations = make_random_operations(random, 40);
    const std::string packed = pack_operations(operations);
    for (int count = 0; count < 100; ++count) {
      std::string damaged = packed;
      damaged[random.draw_below(damaged.size())] = static_cast<char>(random.draw_uint64());
      const Result<std::string> result = unpack_operations(damaged, operations.size());
      ASSERT_TRUE(result ? result->size() == operations.size()
                         : result.error().code == ErrorCode::kInvalidArgument);
    }
    EXPECT_FALSE(unpack_operations(packed.substr(0, packed.size() - 1), operations.size()));
  }
}

}  // namespace
}  // namespace nyala::storage
