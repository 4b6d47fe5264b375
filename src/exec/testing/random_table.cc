#include "exec/testing/random_table.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>

#include "common/data/type_categories.h"

namespace nyala::testing {
namespace {

Int128 draw_exact(Type type, Spread spread, Random& random) {
  constexpr std::array<uint64_t, 5> kSpans{4, 200, 50'000, uint64_t{1} << 34, uint64_t{1} << 62};
  const IntegerRange range = get_integer_range(type);
  const uint64_t span = kSpans[std::to_underlying(spread)];
  Int128 value = Int128{random.draw_below(span)} - span / 4;
  if (spread == Spread::kExtreme) {
    const Int128 distance = random.draw_below(3);
    const std::array candidates{range.min + distance, range.max - distance, distance - 1, value,
                                value * (random.draw_uint64() >> 2)};
    value = draw_element(candidates, random);
  } else if (is_timestamp(type)) {
    constexpr std::array<int64_t, 4> kOrigins{0, 1'798'761'600'000'000, 0, 951'782'400'000'000};
    constexpr std::array<int64_t, 4> kUnits{1, 900'000'000, 60'000'000, 20'011};
    value = kOrigins[std::to_underlying(spread)] + value * kUnits[std::to_underlying(spread)];
  }
  return value < range.min || value > range.max ? value % (range.max + 1) * (range.min < 0) : value;
}

double draw_double(Type type, Spread spread, Random& random) {
  const bool is_single = type.kind == TypeKind::kFloat32;
  double value = static_cast<double>(draw_exact({TypeKind::kInt64}, spread, random));
  value /= spread <= Spread::kSmall ? 2 : 1000;
  if (spread == Spread::kExtreme) {
    const std::array<double, 7> candidates{value,
                                           0,
                                           0x1p63,
                                           INFINITY,
                                           NAN,
                                           is_single ? FLT_MAX : DBL_MAX,
                                           is_single ? FLT_TRUE_MIN : DBL_TRUE_MIN};
    value = std::copysign(draw_element(candidates, random), random.draw_bool(0.5) ? 1 : -1);
  }
  return is_single ? static_cast<float>(value) : value;
}

std::string draw_string(Type type, Spread spread, Random& random) {
  constexpr std::array<std::string_view, 8> kCharacters{"a", "b", "é", "%", "_", "\\", "字", "c"};
  constexpr std::array<size_t, 5> kMaxLengths{1, 3, 4, 8, 12};
  const size_t alphabet_size = spread <= Spread::kSmall ? 3 : kCharacters.size();
  std::string string = spread == Spread::kExtreme && type.max_length == 0 ? "abababab" : "";
  for (size_t count = random.draw_below(kMaxLengths[std::to_underlying(spread)] + 1); count > 0;
       --count) {
    string += kCharacters[random.draw_below(alphabet_size)];
  }
  if (!is_text(type)) {
    std::ranges::replace(string, 'a', '\0');
    std::ranges::replace(string, 'b', '\xff');
  }
  if (type.kind == TypeKind::kUuid) string.resize(16);
  return string;
}

}  // namespace

Schema make_schema(const std::vector<Type>& types, size_t key_column_count) {
  Schema schema;
  for (const Type type : types) {
    const ColumnId id{static_cast<uint32_t>(schema.columns.size() + 1)};
    const bool is_key = schema.columns.size() < key_column_count;
    schema.columns.push_back({id, fmt::format("column_{}", id), type, !is_key});
    if (is_key) schema.key_columns.push_back(id);
  }
  return schema;
}

const std::vector<Type>& get_column_types() {
  using enum TypeKind;
  static const std::vector<Type> types{
      {kInt64},     {kBoolean},           {kInt16},          {kInt32},          {kFloat32},
      {kFloat64},   {kDecimal, 12, 2},    {kDecimal, 18, 0}, {kDecimal, 30, 2}, {kDecimal, 38, 4},
      {kText},      {kVarchar, 0, 0, 12}, {kBinary},         {kUuid},           {kDate},
      {kTimestamp}, {kTimestampTz}};
  return types;
}

Value draw_value(Type type, Spread spread, Random& random) {
  if (type.kind == TypeKind::kBoolean) return static_cast<int64_t>(random.draw_below(2));
  switch (get_physical_type(type)) {
    case PhysicalType::kInt64:
      return static_cast<int64_t>(draw_exact(type, spread, random));
    case PhysicalType::kDouble:
      return draw_double(type, spread, random);
    case PhysicalType::kInt128:
      return draw_exact(type, spread, random);
    case PhysicalType::kBytes:
      return draw_string(type, spread, random);
  }
  std::unreachable();
}

Table make_random_table(size_t row_count, Random& random) {
  std::vector<Type> types = get_column_types();
  types.append_range(get_column_types());
  Table table{make_schema(types), std::vector<Row>(row_count)};
  for (const Type type : types) {
    const double null_fraction = draw_element(std::array{0.0, 0.0, 0.0, 0.01, 0.3, 0.95}, random);
    const auto draw_spread = [&] { return static_cast<Spread>(random.draw_below(5)); };
    // A second spread makes the bounds change during a scan.
    const Spread first_spread = std::min(draw_spread(), draw_spread());
    const Spread second_spread = random.draw_bool(0.4) ? draw_spread() : first_spread;
    std::vector<Value> values(row_count);
    for (size_t row = 0; row < row_count; ++row) {
      if (random.draw_bool(null_fraction)) continue;
      values[row] = draw_value(type, 2 * row < row_count ? first_spread : second_spread, random);
    }
    if (get_physical_type(type) != PhysicalType::kDouble && random.draw_bool(0.25)) {
      std::ranges::sort(values);
      if (random.draw_bool(0.5)) std::ranges::reverse(values);
    }
    for (size_t row = 0; row < row_count; ++row) table.rows[row].push_back(std::move(values[row]));
  }
  return table;
}

}  // namespace nyala::testing
