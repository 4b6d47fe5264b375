#include "exec/expression/typed_text_function.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/data/interval_text.h"
#include "exec/expression/decimal_text.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// The most by which a sort key and its separator exceed their argument.
constexpr size_t kMaxKeyOverheadBytes = 16;
constexpr int kBitsPerCharacter = 6;

/// Writes `value` in `length` characters that have its order.
char* write_fixed_number(UInt128 value, int length, char* output) {
  for (int index = length - 1; index >= 0; --index, value >>= kBitsPerCharacter)
    output[index] = static_cast<char>('0' + value % (1U << kBitsPerCharacter));
  return output + length;
}

/// The first character of a numeric's key.
enum NumberClass : char { kNegativeInfinity = '0', kNegative, kZero, kPositive, kInfinity, kNan };

/// After the class, a finite number has the length of its integer part, its digits without trailing
/// zeros, and a terminator below every digit. A negative number has the complements of those.
char* write_numeric_key(std::string_view text, char* output) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  if (text.empty()) return nullptr;
  const auto integer_length = std::ranges::find(text, '.') - text.begin();
  while (text.ends_with('0') || text.ends_with('.')) text.remove_suffix(1);
  if (text.empty() || text[0] > '9') {
    const NumberClass infinity = is_negative ? kNegativeInfinity : kInfinity;
    *output = text.empty() ? kZero : text == "NaN" ? kNan : infinity;
    return output + 1;
  }
  *output++ = is_negative ? kNegative : kPositive;
  char* const begin = output;
  const bool is_long = integer_length >= 1 << kBitsPerCharacter;
  if (is_long) *output++ = 'z';
  output = write_fixed_number(integer_length, is_long ? 3 : 1, output);
  output = std::ranges::remove_copy(text, output, '.').out;
  *output++ = '!';
  if (is_negative) {
    for (char& character : std::span(begin, output))
      character = static_cast<char>('!' + '~' - character);
  }
  return output;
}

char* write_interval_key(std::string_view text, char* output) {
  constexpr int kLength = 13;
  constexpr Int128 kBias = Int128{1} << (kLength * kBitsPerCharacter - 1);
  const std::optional<SqlInterval> interval = parse_interval(text);
  return interval ? write_fixed_number(interval->get_duration() + kBias, kLength, output) : nullptr;
}

Error make_range_error() {
  return {ErrorCode::kNumericOverflow,
          fmt::format("a scan's arithmetic needs finite numerics of at most {} digits",
                      kMaxDecimalPrecision)};
}

template <class Element>
Result<Operand> convert_texts(const Operand& texts, const RowSet& rows, Layout layout,
                              ScratchArena& arena, const auto& parse_text) {
  auto* elements = arena.allocate_array<Element>(rows.get_batch_size());
  bool is_valid = true;
  rows.for_each_row([&](size_t row) {
    const auto value = parse_text(texts.get_string(row));
    is_valid &= value.has_value();
    elements[row] = static_cast<Element>(value.value_or(0));
  });
  if (!is_valid) return std::unexpected(make_range_error());
  return make_array_operand(elements, layout);
}

}  // namespace

TypedTextFunction::TypedTextFunction(const Expression& expression)
    : kind_(expression.kind), parameter_(std::get<int64_t>(expression.values[0])) {
  for (uint32_t index = 1; index < expression.values.size(); ++index)
    label_indexes_.emplace(std::get<std::string>(expression.values[index]), index);
}

char* TypedTextFunction::write_sort_key(std::string_view text, char* output) const {
  if (kind_ == kNumericSortKey) return write_numeric_key(text, output);
  if (kind_ == kIntervalSortKey) return write_interval_key(text, output);
  const auto label = label_indexes_.find(text);
  return label == label_indexes_.end() ? nullptr : write_fixed_number(label->second, 4, output);
}

std::optional<std::string_view> TypedTextFunction::compute_text(std::string_view left,
                                                                std::string_view right,
                                                                ScratchArena& arena) const {
  if (kind_ == kNumericArithmetic) {
    const std::optional<Decimal> first = parse_decimal(left);
    const std::optional<Decimal> second = parse_decimal(right);
    if (!first || !second) return std::nullopt;
    const auto result = combine_decimals(static_cast<ExpressionKind>(parameter_), *first, *second);
    if (!result) return std::nullopt;
    char* const begin = arena.allocate_characters(kMaxDecimalTextBytes);
    char* const end = format_decimal(*result, begin);
    arena.return_characters(end);
    return std::string_view(begin, end);
  }
  char* const begin = arena.allocate_characters(2 * left.size() + kMaxKeyOverheadBytes);
  char* end = write_sort_key(left, begin);
  if (end == nullptr) return std::nullopt;
  if (parameter_ != 0) {
    *end++ = ' ';
    end = std::ranges::copy(left, end).out;
  }
  arena.return_characters(end);
  return std::string_view(begin, end);
}

Error TypedTextFunction::get_error() const {
  if (kind_ == kNumericArithmetic) return make_range_error();
  if (kind_ == kEnumSortKey)
    return {ErrorCode::kUnsupported,
            "a row has an enum value that was added after the scan was planned"};
  return {ErrorCode::kUnsupported, "a scan cannot compare an invalid numeric or interval"};
}

Result<Operand> parse_numerics(Type result_type, const Operand& texts, const RowSet& rows,
                               ScratchArena& arena) {
  if (result_type.kind == TypeKind::kFloat64) {
    return convert_texts<double>(texts, rows, Layout::kDoubles, arena, [](std::string_view text) {
      double value = 0;
      const bool is_valid = std::from_chars(text.begin(), text.end(), value).ec == std::errc{};
      return is_valid ? std::optional(value) : std::nullopt;
    });
  }
  const auto parse_text = [&](std::string_view text) -> std::optional<Int128> {
    const auto number = parse_decimal(text).and_then(
        [&](const Decimal& exact) { return rescale_decimal(exact, result_type.scale); });
    const Int128 limit = get_power_of_ten(result_type.precision);
    if (!number || number->unscaled >= limit || number->unscaled <= -limit) return std::nullopt;
    return number->unscaled;
  };
  return get_physical_type(result_type) == PhysicalType::kInt64
             ? convert_texts<int64_t>(texts, rows, Layout::kIntegers, arena, parse_text)
             : convert_texts<Int128>(texts, rows, Layout::kWideIntegers, arena, parse_text);
}

Operand format_numbers(Type argument_type, const Operand& numbers, const Operand* max_scales,
                       const RowSet& rows, ScratchArena& arena) {
  auto* texts = arena.allocate_array<std::string_view>(rows.get_batch_size());
  rows.for_each_row([&](size_t row) {
    if (argument_type.kind == TypeKind::kInterval) {
      const std::string text = format_elapsed_time(numbers.get_integer(row));
      char* const begin = arena.allocate_characters(text.size());
      texts[row] = {begin, std::ranges::copy(text, begin).out};
      return;
    }
    Decimal number{numbers.get_wide_integer(row), argument_type.scale};
    if (max_scales != nullptr) {
      const int64_t scale = std::clamp<int64_t>(max_scales->get_integer(row), 0, number.scale);
      number = rescale_decimal(number, static_cast<int>(scale)).value_or(number);
    }
    char* const begin = arena.allocate_characters(kMaxDecimalTextBytes);
    char* const end = format_decimal(number, begin);
    arena.return_characters(end);
    texts[row] = {begin, end};
  });
  return make_array_operand(texts, Layout::kStrings);
}

}  // namespace nyala::exec
