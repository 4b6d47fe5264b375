// Pages, their encodings, and the other decoders under damaged input.
#include "storage/format/page.h"

#include <gtest/gtest.h>

#include "storage/format/cell_codec.h"
#include "storage/format/compression.h"
#include "storage/format/page_codec.h"
#include "storage/format/value_bounds.h"
#include "storage/history/undo_log.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

class PageTest : public ::testing::Test {
 protected:
  /// Draws values whose distribution, order and share of NULLs vary between calls.
  std::vector<Value> draw_values(Type type) {
    const uint64_t style = random_();
    const double null_share = std::array{0.0, 0.0, 0.1, 0.99, 1.0}[random_.draw_below(5)];
    const double repeat_share = random_.draw_bool(0.3) ? 0.95 : 0;
    std::vector<Value> values(random_.draw_bool(0.05) ? kMaxBlockRows
                                                      : 1 + random_.draw_below(300));
    for (size_t row = 0; row < values.size(); ++row) {
      if (row > 0 && random_.draw_bool(repeat_share)) {
        values[row] = values[row - 1];
      } else if (!random_.draw_bool(null_share)) {
        values[row] = draw_value(random_, type, style);
      }
    }
    if (get_physical_type(type) == PhysicalType::kInt64 && random_.draw_bool(0.3)) {
      std::ranges::sort(values);
    }
    return values;
  }

  Type draw_type() { return kTestTypes[random_.draw_below(kTestTypes.size())]; }
  StringDictionary* draw_dictionary() { return random_.draw_bool(0.7) ? &dictionary_ : nullptr; }

  Page create_page(Type type, const std::vector<Value>& values) {
    Page page(get_physical_type(type), draw_dictionary(), 1);
    for (const Value& value : values) page.append_value(view_value(value));
    return page;
  }

  static void expect_values(const std::vector<Value>& expected, Type type, const Page& page) {
    ASSERT_EQ(expected.size(), page.get_row_count());
    const Vector vector = page.get_vector(0);
    ValueBounds::StringScratch scratch;
    const BlockStatistics statistics =
        compute_bounds(page, expected.size()).get_statistics(get_physical_type(type), scratch);
    for (size_t row = 0; row < expected.size(); ++row) {
      const ValueView value = view_value(expected[row]);
      ASSERT_TRUE(is_same_value(value, page.get_value(row))) << "row=" << row;
      ASSERT_TRUE(is_same_value(value, read_vector_value(vector, get_physical_type(type), row)));
      ASSERT_TRUE(is_within_statistics(statistics, value));
    }
  }

  size_t get_encoded_size(Type type, auto generate_value) {
    std::vector<Value> values;
    for (int64_t row = 0; row < int64_t{kMaxBlockRows}; ++row)
      values.push_back(generate_value(row));
    std::string encoded;
    encode_page(encoded, create_page(type, values), values.size());
    return encoded.size();
  }

  Random random_{7};
  MemoryAccount account_;
  StringDictionary dictionary_{account_};
};

TEST_F(PageTest, modification_leaves_copies_unchanged) {
  for (int iteration = 0; iteration < 500; ++iteration) {
    const Type type = draw_type();
    std::vector<Value> values = draw_values(type);
    Page page = create_page(type, values);
    const Page copy = page;
    const std::vector<Value> copied_values = values;
    for (const Value& value : draw_values(type)) {
      const size_t row = random_.draw_below(values.size());
      page.set_value(row, view_value(values[row] = value));
    }
    expect_values(values, type, page);
    expect_values(copied_values, type, copy);
  }
}

TEST_F(PageTest, base_and_delta_decode_to_the_encoded_values) {
  for (int iteration = 0; iteration < 1500; ++iteration) {
    const Type type = draw_type();
    std::vector<Value> values = draw_values(type);
    Page page = create_page(type, values);
    const size_t base_row_count = 1 + random_.draw_below(values.size());
    std::string base;
    encode_page(base, page, base_row_count);
    std::vector<int64_t> rows;
    for (size_t row = 0; row < values.size(); ++row) {
      if (row < base_row_count && random_.draw_bool(0.9)) continue;
      page.set_value(row, view_value(values[row] = draw_value(random_, type, iteration)));
      rows.push_back(static_cast<int64_t>(row));
    }
    std::string delta;
    encode_delta(delta, page, rows);

    Page decoded = check_ok(decode_page(base, get_physical_type(type), draw_dictionary()));
    check_ok(apply_delta(delta, get_physical_type(type), decoded));
    expect_values(values, type, decoded);
    for (const size_t row : {size_t{0}, random_.draw_below(values.size()), values.size() - 1}) {
      const Value cell = check_ok(decode_cell(base, delta, get_physical_type(type), row));
      ASSERT_TRUE(is_same_value(view_value(values[row]), view_value(cell)));
    }
  }
}

TEST_F(PageTest, search_of_an_encoded_page_finds_exactly_the_equal_rows) {
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const Type type = draw_type();
    std::vector<Value> values = draw_values(type);
    if (iteration % 4 != 0)
      std::erase_if(values, [](const Value& value) { return is_null(value); });
    if (values.empty()) continue;
    // Sorted integers are encoded as runs or differences.
    if (iteration % 3 == 0 && get_physical_type(type) == PhysicalType::kInt64)
      std::ranges::sort(values);
    const Value target = random_.draw_bool(0.8) ? values[random_.draw_below(values.size())]
                                                : draw_value(random_, type, iteration);
    if (is_null(target)) continue;
    std::vector<size_t> expected_rows, found_rows;
    for (size_t row = 0; row < values.size(); ++row) {
      if (is_same_value(view_value(values[row]), view_value(target))) expected_rows.push_back(row);
    }
    std::string base;
    encode_page(base, create_page(type, values), values.size());
    check_ok(visit_equal_cells(base, {}, get_physical_type(type), /*is_ascending=*/false,
                               view_value(target), [&](size_t row) {
                                 found_rows.push_back(row);
                                 return false;
                               }));
    ASSERT_EQ(expected_rows, found_rows);
  }
}

TEST_F(PageTest, sorted_strings_in_several_compressed_parts_are_read_and_found) {
  for (const size_t max_padding_size : {200, 40'000}) {
    std::vector<Value> values{std::string()};
    for (size_t size_bytes = 0; size_bytes < 100'000 + 5 * max_padding_size;) {
      std::string text = fmt::format("{:05}", values.size());
      text.append(random_.draw_below(max_padding_size), 'x');
      size_bytes += text.size();
      values.emplace_back(std::move(text));
    }
    std::string base;
    encode_page(base, create_page({TypeKind::kText}, values), values.size());
    expect_values(values, {TypeKind::kText},
                  check_ok(decode_page(base, PhysicalType::kBytes, nullptr)));
    const auto find_row = [&](std::string_view text) {
      std::optional<size_t> found_row;
      check_ok(visit_equal_cells(base, {}, PhysicalType::kBytes, /*is_ascending=*/true, text,
                                 [&](size_t row) {
                                   found_row = row;
                                   return true;
                                 }));
      return found_row;
    };
    for (size_t row = 0; row < values.size(); ++row) {
      ASSERT_TRUE(values[row] == check_ok(decode_cell(base, {}, PhysicalType::kBytes, row)));
      ASSERT_EQ(row, find_row(std::get<std::string>(values[row])));
      ASSERT_EQ(std::nullopt, find_row(std::get<std::string>(values[row]) + '!'));
    }
  }
}

TEST_F(PageTest, packed_integers_of_every_width_and_length_decode) {
  constexpr Type kInteger{TypeKind::kInt64};
  for (int bit_count = 1; bit_count <= 33; ++bit_count) {
    for (size_t row_count = 1; row_count <= 200; ++row_count) {
      std::vector<Value> values;
      while (values.size() < row_count) {
        values.emplace_back(3 * static_cast<int64_t>(random_() >> (64 - bit_count)) - 5);
      }
      std::string encoded;
      encode_page(encoded, create_page(kInteger, values), row_count);
      expect_values(values, kInteger,
                    check_ok(decode_page(encoded, PhysicalType::kInt64, nullptr)));
    }
  }
}

TEST_F(PageTest, encodings_exploit_the_structure_of_values) {
  constexpr Type kInteger{TypeKind::kInt64};
  constexpr size_t kHeaderBytes = 100;
  const auto draw_byte = [&] { return static_cast<int64_t>(random_.draw_below(256)); };
  EXPECT_LT(get_encoded_size(kInteger, [](int64_t row) { return row * 7; }), kHeaderBytes);
  EXPECT_LT(get_encoded_size(kInteger, [](int64_t row) { return (row / 500 % 3) << 50 | 1; }),
            kHeaderBytes);
  EXPECT_LT(get_encoded_size(kInteger, [&](int64_t) { return 5 + draw_byte() * 1'000'000; }),
            kMaxBlockRows + kHeaderBytes);
  EXPECT_LT(get_encoded_size({TypeKind::kFloat64}, [&](int64_t) { return draw_byte() / 100.0; }),
            kMaxBlockRows + kHeaderBytes);
  EXPECT_LT(
      get_encoded_size({TypeKind::kDecimal, 38}, [&](int64_t) { return Int128{-draw_byte()}; }),
      kMaxBlockRows + kHeaderBytes);
  EXPECT_LT(get_encoded_size({TypeKind::kText},
                             [&](int64_t) { return fmt::format("status {}", draw_byte() % 4); }),
            kMaxBlockRows / 4 + kHeaderBytes);
  EXPECT_LT(get_encoded_size({TypeKind::kText},
                             [](int64_t row) { return fmt::format("a long unique name {}", row); }),
            4 * kMaxBlockRows);
}

TEST_F(PageTest, whole_seconds_and_decimal_fractions_take_two_bytes_in_memory) {
  std::vector<Value> times;
  std::vector<Value> fractions;
  while (times.size() < kPreferredBlockRows) {
    const auto number = static_cast<int64_t>(random_.draw_below(30'000));
    times.emplace_back((1'800'000'000 + number) * 1'000'000);
    fractions.emplace_back(static_cast<double>(number) / 100);
  }
  for (const auto& [type, values] :
       {std::pair{Type{TypeKind::kTimestamp}, times}, {Type{TypeKind::kFloat64}, fractions}}) {
    const Page page = create_page(type, values);
    std::string encoded;
    encode_page(encoded, page, values.size());
    EXPECT_EQ(8192, page.get_size_bytes());
    EXPECT_EQ(8192,
              check_ok(decode_page(encoded, get_physical_type(type), nullptr)).get_size_bytes());
    expect_values(values, type, page);
  }
}

TEST_F(PageTest, overwritten_strings_do_not_accumulate) {
  Page page(PhysicalType::kBytes, nullptr, 1);
  page.append_value({});
  for (int count = 0; count < 10000; ++count) page.set_value(0, std::string(100, 'a' + count % 26));
  EXPECT_LT(page.get_size_bytes(), 10000);
}

TEST_F(PageTest, column_outgrows_its_dictionary) {
  const Type type{TypeKind::kText};
  for (size_t first = 0; first <= StringDictionary::kMaxEntryCount; first += kMaxBlockRows) {
    std::vector<Value> values;
    Page page(PhysicalType::kBytes, &dictionary_, 1);
    for (size_t row = 0; row < kMaxBlockRows; ++row) {
      page.append_value(view_value(values.emplace_back(std::to_string(first + row * 9 / 10))));
    }
    EXPECT_EQ(first < StringDictionary::kMaxEntryCount ? PageKind::kCode : PageKind::kString,
              page.get_kind());
    expect_values(values, type, page);
  }
}

TEST_F(PageTest, damaged_pages_and_deltas_are_rejected_or_readable) {
  size_t rejected_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const Type type = draw_type();
    const Page original = create_page(type, draw_values(type));
    std::string base;
    encode_page(base, original, original.get_row_count());
    std::string delta;
    encode_delta(delta, original, std::array<int64_t, 1>{0});
    for (int attempt = 0; attempt < 10; ++attempt) {
      const PhysicalType decoded_type = get_physical_type(attempt == 0 ? draw_type() : type);
      Result<Page> page = decode_page(damage_bytes(random_, base), decoded_type, draw_dictionary());
      if (!page || !apply_delta(damage_bytes(random_, delta), decoded_type, *page)) {
        ++rejected_count;
      }
      if (page) compute_bounds(*page, page->get_row_count());
      const std::string damaged_base = damage_bytes(random_, base);
      const std::string damaged_delta = attempt % 2 == 0 ? "" : damage_bytes(random_, delta);
      const size_t row = random_.draw_below(original.get_row_count());
      if (const auto cell = decode_cell(damaged_base, damaged_delta, decoded_type, row)) {
        ASSERT_TRUE(is_null(*cell) || cell->index() == 1 + static_cast<size_t>(decoded_type));
      }
      if (original.is_null(row)) continue;
      std::ignore =
          visit_equal_cells(damaged_base, damaged_delta, get_physical_type(type),
                            random_.draw_bool(0.5), original.get_value(row), [](size_t match) {
                              EXPECT_LT(match, kMaxBlockRows);
                              return false;
                            });
    }
  }
  EXPECT_GT(rejected_count, 10000);
}

TEST_F(PageTest, damaged_undo_is_rejected_or_well_typed) {
  const ColumnLayout layout(WorkloadGenerator(3).schema, nullptr, account_);
  UndoRecordBuilder builder;
  std::string records;
  for (uint64_t timestamp = 1; timestamp < 8; ++timestamp) {
    for (const ColumnInfo& column : layout.get_columns()) {
      builder.add_cell(column.id, view_value(draw_value(random_, column.type, 0)));
    }
    records += builder.finish_record({timestamp}, timestamp);
  }
  size_t rejected_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    std::string compressed;
    ByteWriter writer(compressed);
    write_compressed(writer, damage_bytes(random_, records), Compression::kLz4);
    if (iteration % 2 == 0) compressed = damage_bytes(random_, compressed);
    ByteReader reader(compressed);
    std::string scratch;
    std::vector<UndoRecord> parsed;
    RevertSet reverts(layout);
    const auto is_accepted = [&](const UndoRecord& record) { return !!reverts.add_record(record); };
    if (!split_records(read_compressed(reader, scratch), {}, parsed) ||
        !std::ranges::all_of(parsed, is_accepted)) {
      ++rejected_count;
    }
    for (const ColumnInfo& column : layout.get_columns()) {
      for (const RevertSet::Cell& cell : reverts.get_cells(column)) {
        ASSERT_TRUE(is_null(cell.value) || cell.value.index() == 1 + size_t(column.physical_type));
      }
    }
  }
  EXPECT_GT(rejected_count, 5000);
}

}  // namespace
}  // namespace nyala::storage::testing
