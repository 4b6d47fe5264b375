#include "client/write/sql_type_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "client/write/sql_array_text.h"
#include "common/data/interval_text.h"
#include "common/data/json_text.h"
#include "common/data/numeric_text.h"
#include "common/data/types.h"

namespace nyala {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMicrosecondsPerDay = 86'400 * kMicrosecondsPerSecond;
constexpr int kMaxTimePrecision = 6;

int get_time_precision(const SqlType& type) {
  return static_cast<int>(
      std::min<uint32_t>(type.modifier.value_or(kMaxTimePrecision), kMaxTimePrecision));
}

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

/// Consumes a number of one or two digits that is at most `max_value`.
bool consume_field(std::string_view& text, int max_value, int& value) {
  const std::string_view digits = consume_digits(text);
  return digits.size() <= 2 && absl::SimpleAtoi(digits, &value) && value <= max_value;
}

bool consume_word(std::string_view& text, std::string_view word) {
  text = absl::StripLeadingAsciiWhitespace(text);
  return absl::ConsumePrefix(&text, word);
}

/// Consumes H:MM[:SS[.fraction]] [am|pm], and returns the microseconds since midnight.
std::optional<int64_t> consume_time(std::string_view& text) {
  int hour = 0;
  int minute = 0;
  int second = 0;
  double fraction = 0;
  if (!consume_field(text, 24, hour) || !absl::ConsumePrefix(&text, ":") ||
      !consume_field(text, 59, minute)) {
    return std::nullopt;
  }
  if (absl::ConsumePrefix(&text, ":")) {
    if (!consume_field(text, 59, second)) return std::nullopt;
    if (absl::ConsumePrefix(&text, ".") &&
        !absl::SimpleAtod(fmt::format("0.{}", consume_digits(text)), &fraction)) {
      return std::nullopt;
    }
  }
  if (const bool is_afternoon = consume_word(text, "pm");
      is_afternoon || consume_word(text, "am")) {
    if (hour > 12) return std::nullopt;
    hour = hour % 12 + (is_afternoon ? 12 : 0);
  }
  const int64_t time = ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond +
                       std::llrint(fraction * kMicrosecondsPerSecond);
  return time <= kMicrosecondsPerDay ? std::optional(time) : std::nullopt;
}

/// Consumes a UTC offset, and returns its canonical form.
std::optional<std::string> consume_offset(std::string_view& text) {
  if (consume_word(text, "z") || consume_word(text, "utc")) return "+00";
  const bool is_negative = consume_word(text, "-");
  if (!is_negative && !consume_word(text, "+")) return std::nullopt;
  std::string separated(std::exchange(text, {}));
  if (separated.size() == 4 && !separated.contains(':')) separated.insert(2, 1, ':');
  std::string_view fields = separated;
  int hour = 0;
  int minute = 0;
  int second = 0;
  if (!consume_field(fields, 15, hour) ||
      (absl::ConsumePrefix(&fields, ":") && !consume_field(fields, 59, minute)) ||
      (absl::ConsumePrefix(&fields, ":") && !consume_field(fields, 59, second)) ||
      !fields.empty()) {
    return std::nullopt;
  }
  std::string offset =
      fmt::format("{}{:02}", is_negative && hour + minute + second > 0 ? '-' : '+', hour);
  if (minute + second > 0) offset += fmt::format(":{:02}", minute);
  if (second > 0) offset += fmt::format(":{:02}", second);
  return offset;
}

Result<std::string> make_canonical_time(std::string_view input, int precision, bool has_offset) {
  const std::string lower_case = absl::AsciiStrToLower(absl::StripAsciiWhitespace(input));
  std::string_view text = lower_case;
  const std::optional<int64_t> time = consume_time(text);
  const std::optional<std::string> offset = has_offset ? consume_offset(text) : std::string();
  if (!time || !offset || !text.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a time such as 23:59:59.5{}",
                      has_offset ? "+01:00" : ", without a UTC offset");
  }
  const auto unit = static_cast<int64_t>(get_power_of_ten(kMaxTimePrecision - precision));
  const int64_t rounded = (*time + unit / 2) / unit * unit;
  const int64_t seconds = rounded / kMicrosecondsPerSecond;
  std::string output = fmt::format("{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60,
                                   seconds % 60, rounded % kMicrosecondsPerSecond);
  output.erase(output.find_last_not_of('0') + 1);
  if (output.ends_with('.')) output.pop_back();
  return output + *offset;
}

Result<std::string> pad_characters(std::string_view text, size_t length) {
  text = text.substr(0, text.find_last_not_of(' ') + 1);
  const size_t character_count =
      std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
  if (character_count <= length) return std::string(text).append(length - character_count, ' ');
  return make_error(ErrorCode::kInvalidArgument, "{} characters do not fit type character({})",
                    character_count, length);
}

Result<std::string> make_canonical_network(std::string_view text, bool is_cidr) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  const int family = text.contains(':') ? AF_INET6 : AF_INET;
  const int bit_count = family == AF_INET ? 32 : 128;
  const std::string& prefix = parts.second;
  int prefix_length = bit_count;
  std::array<uint8_t, sizeof(in6_addr)> address{};
  if (inet_pton(family, parts.first.c_str(), address.data()) != 1 ||
      (text.contains('/') &&
       (!absl::SimpleAtoi(prefix, &prefix_length) || fmt::to_string(prefix_length) != prefix ||
        prefix_length < 0 || prefix_length > bit_count))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected an IP address such as 192.0.2.0/24 or 2001:db8::1");
  }
  for (int bit = prefix_length; is_cidr && bit < bit_count; ++bit) {
    if ((address[bit / 8] & 0x80 >> bit % 8) == 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "a cidr has no bit set after its first {}",
                      prefix_length);
  }
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  const std::string output = inet_ntop(family, address.data(), buffer.data(), buffer.size());
  return is_cidr || prefix_length < bit_count ? fmt::format("{}/{}", output, prefix_length)
                                              : output;
}

Result<std::string> make_canonical_mac_address(std::string_view text) {
  constexpr std::array<std::string_view, 7> kLayouts = {
      "xx:xx:xx:xx:xx:xx", "xx-xx-xx-xx-xx-xx", "xxxxxx:xxxxxx", "xxxxxx-xxxxxx",
      "xxxx.xxxx.xxxx",    "xxxx-xxxx-xxxx",    "xxxxxxxxxxxx"};
  std::string layout;
  std::string output;
  for (const char character : absl::StripAsciiWhitespace(text)) {
    const bool is_digit = absl::ascii_isxdigit(character);
    layout += is_digit ? 'x' : character == 'x' ? '?' : character;
    if (is_digit && output.size() % 3 == 2) output += ':';
    if (is_digit) output += absl::ascii_tolower(character);
  }
  if (std::ranges::contains(kLayouts, layout)) return output;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a MAC address such as 08:00:2b:01:02:03");
}

Result<std::string> find_stored_enum_text(const SqlType& type, std::string_view label) {
  constexpr size_t kMaxListedCount = 20;
  const auto value = std::ranges::find(type.enum_values, label, &SqlRules::EnumValue::label);
  if (value != type.enum_values.end()) return value->stored_text;
  return make_error(ErrorCode::kInvalidArgument, "expected a label of the enum type, such as {}",
                    type.enum_values | std::views::take(kMaxListedCount) |
                        std::views::transform(&SqlRules::EnumValue::label));
}

/// Truncates the value to the type's last field, and rounds it to the type's precision.
Result<std::string> make_canonical_interval(const SqlType& type, std::string_view text) {
  // Only for this type, PostgreSQL reads 1:02 as minutes and seconds.
  if (type.name.ends_with("minute to second") && std::ranges::count(text, ':') == 1)
    return make_error(ErrorCode::kInvalidArgument, "expected a time with hours, such as 00:01:02");
  std::optional<SqlInterval> value = parse_interval(text);
  if (value && value->is_finite()) {
    const std::string& name = type.name;
    if (name.ends_with("year")) *value = {.months = value->months / 12 * 12};
    if (name.ends_with("month")) *value = {.months = value->months};
    if (name.ends_with("day")) value->microseconds = 0;
    if (name.ends_with("hour"))
      value->microseconds -= value->microseconds % (3600 * kMicrosecondsPerSecond);
    if (name.ends_with("minute"))
      value->microseconds -= value->microseconds % (60 * kMicrosecondsPerSecond);
    const Int128 unit = get_power_of_ten(kMaxTimePrecision - get_time_precision(type));
    const Int128 time = value->microseconds;
    value = make_finite_interval(value->months, value->days,
                                 (time + (time < 0 ? -unit : unit) / 2) / unit * unit);
  }
  if (value) return format_interval(*value);
  return make_error(ErrorCode::kInvalidArgument,
                    "expected an interval such as 1 year 2 days 03:04:05.5 or P1DT2H");
}

}  // namespace

SqlType parse_sql_type(std::string_view text) {
  const bool is_array = absl::ConsumeSuffix(&text, "[]");
  const size_t open_offset = text.find('(');
  const size_t close_offset = text.find(')');
  if (close_offset == std::string_view::npos || open_offset > close_offset)
    return {.name = std::string(text), .is_array = is_array};
  SqlType type{
      .name = fmt::format("{}{}", text.substr(0, open_offset), text.substr(close_offset + 1)),
      .is_array = is_array};
  const std::pair<std::string_view, std::string_view> numbers =
      absl::StrSplit(text.substr(open_offset + 1, close_offset - open_offset - 1), ',');
  const bool is_valid = absl::SimpleAtoi(numbers.first, &type.modifier.emplace()) &&
                        (numbers.second.empty() || absl::SimpleAtoi(numbers.second, &type.scale));
  return is_valid ? type : SqlType{std::string(text)};
}

std::optional<ExpressionKind> SqlType::find_sort_key_kind() const {
  if (is_array) return std::nullopt;
  if (name == "numeric") return ExpressionKind::kNumericSortKey;
  if (name == "enum") return ExpressionKind::kEnumSortKey;
  return is_interval() ? std::optional(ExpressionKind::kIntervalSortKey) : std::nullopt;
}

std::optional<SqlType> find_text_stored_type(const SqlRules& rules, const ColumnSchema& column) {
  const auto rule = std::ranges::find(rules.column_types, column.id, &SqlRules::ColumnType::column);
  if (column.type.kind != TypeKind::kText || rule == rules.column_types.end()) return std::nullopt;
  SqlType type = parse_sql_type(rule->type_name);
  type.enum_values = rule->enum_values;
  return type;
}

Result<std::string> make_canonical_text(const SqlType& type, std::string_view text) {
  const std::string& name = type.name;
  if (type.is_array) return make_canonical_array(type, text);
  if (name == "numeric") return make_canonical_numeric(text, type.modifier, type.scale);
  if (name == "enum") return find_stored_enum_text(type, text);
  if (type.is_interval()) return make_canonical_interval(type, text);
  if (name == "jsonb") return make_canonical_jsonb(text);
  if (name == "json") return validate_json(text).transform([&] { return std::string(text); });
  if (name == "character") return pad_characters(text, type.modifier.value_or(1));
  if (name == "bpchar") return std::string(text);
  if (name == "inet" || name == "cidr") return make_canonical_network(text, name == "cidr");
  if (name == "macaddr") return make_canonical_mac_address(text);
  if (const bool has_offset = name == "time with time zone";
      has_offset || name == "time without time zone") {
    return make_canonical_time(text, get_time_precision(type), has_offset);
  }
  return make_error(ErrorCode::kUnsupported, "only a SQL gateway can validate type {}", name);
}

}  // namespace nyala
