#include "common/data/interval_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace nyala {
namespace {

constexpr int64_t kSecond = 1'000'000;
constexpr int64_t kMinute = 60 * kSecond;
constexpr int64_t kHour = 60 * kMinute;
constexpr SqlInterval kInfinity{INT32_MAX, INT32_MAX, INT64_MAX};
constexpr SqlInterval kNegativeInfinity{INT32_MIN, INT32_MIN, INT64_MIN};

struct Unit {
  std::string_view short_name;
  std::string_view name;
  char iso_designator;
  SqlInterval length;
};

constexpr auto kUnits = std::to_array<Unit>({{"day", "day", 'D', {.days = 1}},
                                             {"mon", "month", 'M', {.months = 1}},
                                             {"yr", "year", 'Y', {.months = 12}},
                                             {"week", "week", 'W', {.days = 7}},
                                             {"hr", "hour", 'H', {.microseconds = kHour}},
                                             {"min", "minute", 'M', {.microseconds = kMinute}},
                                             {"sec", "second", 'S', {.microseconds = kSecond}},
                                             {"msec", "millisecond", 0, {.microseconds = 1000}},
                                             {"usec", "microsecond", 0, {.microseconds = 1}}});
/// Sets of indexes of kUnits.
constexpr uint32_t kTimeUnits = 0b1'1111'0000;
constexpr uint32_t kSubsecondUnits = 0b1'1000'0000;

/// Each method consumes its part of the text, and returns false if that is invalid.
class IntervalParser {
 public:
  explicit IntervalParser(std::string_view text) : text_(text) {}

  std::optional<SqlInterval> parse_text() {
    const bool is_iso = absl::ConsumePrefix(&text_, "P");
    do {
      if (!(is_iso ? parse_iso_field() : parse_field())) return std::nullopt;
    } while (!text_.empty());
    return make_finite_interval(months_, days_, microseconds_);
  }

 private:
  bool parse_integer(uint64_t& value) {
    const auto [end, error] = std::from_chars(text_.begin(), text_.end(), value);
    text_ = {end, text_.end()};
    return error == std::errc{};
  }

  /// Sets quantity_ and fraction_microseconds_.
  bool parse_number() {
    fraction_microseconds_.reset();
    if (!parse_integer(quantity_)) return false;
    if (!text_.starts_with('.')) return true;
    double fraction = 0;
    const auto [end, error] =
        std::from_chars(text_.begin(), text_.end(), fraction, std::chars_format::fixed);
    text_ = {end, text_.end()};
    fraction_microseconds_ = std::llrint(fraction * kSecond);
    return error == std::errc{};
  }

  /// Each unit may occur once.
  bool record_units(uint32_t units) {
    return (std::exchange(used_units_, used_units_ | units) & units) == 0;
  }

  bool add_quantity(const Unit* unit) {
    if (unit == kUnits.end() || !record_units(1U << (unit - kUnits.begin()))) return false;
    const Int128 quantity = Int128{sign_} * quantity_;
    months_ += quantity * unit->length.months;
    days_ += quantity * unit->length.days;
    microseconds_ +=
        quantity * unit->length.microseconds + Int128{sign_} * fraction_microseconds_.value_or(0);
    return !fraction_microseconds_ ||
           (unit->length.microseconds == kSecond && record_units(kSubsecondUnits));
  }

  /// Requires that quantity_ has the hours, and that their colon is consumed.
  bool parse_time() {
    const uint64_t hours = std::exchange(quantity_, 0);
    uint64_t minutes = 0;
    if (fraction_microseconds_ || !parse_integer(minutes) ||
        (absl::ConsumePrefix(&text_, ":") && !parse_number())) {
      return false;
    }
    microseconds_ += sign_ * (Int128{hours} * kHour + Int128{minutes} * kMinute +
                              Int128{quantity_} * kSecond + fraction_microseconds_.value_or(0));
    return minutes < 60 && quantity_ < 60 && text_.empty() && record_units(kTimeUnits);
  }

  bool parse_field() {
    sign_ = absl::ConsumePrefix(&text_, "-") ? -1 : 1;
    if (sign_ > 0) absl::ConsumePrefix(&text_, "+");
    if (!parse_number()) return false;
    if (absl::ConsumePrefix(&text_, ":")) return parse_time();
    text_ = absl::StripLeadingAsciiWhitespace(text_);
    std::string_view name = text_.substr(0, text_.find(' '));
    text_ = absl::StripLeadingAsciiWhitespace(text_.substr(name.size()));
    if (name.ends_with('s') || name.ends_with('S')) name.remove_suffix(1);
    return add_quantity(std::ranges::find_if(kUnits, [&](const Unit& unit) {
      return absl::EqualsIgnoreCase(name, unit.short_name) ||
             absl::EqualsIgnoreCase(name, unit.name);
    }));
  }

  bool parse_iso_field() {
    if (!is_in_time_part_) is_in_time_part_ = absl::ConsumePrefix(&text_, "T");
    sign_ = absl::ConsumePrefix(&text_, "-") ? -1 : 1;
    if (!parse_number() || text_.empty() || text_[0] == 0) return false;
    const char designator = text_[0];
    text_.remove_prefix(1);
    return add_quantity(std::ranges::find_if(kUnits, [&](const Unit& unit) {
      return unit.iso_designator == designator &&
             (unit.length.microseconds != 0) == is_in_time_part_;
    }));
  }

  std::string_view text_;
  int sign_ = 1;
  uint64_t quantity_ = 0;
  std::optional<int64_t> fraction_microseconds_;
  bool is_in_time_part_ = false;
  uint32_t used_units_ = 0;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
};

}  // namespace

bool SqlInterval::is_finite() const { return *this != kInfinity && *this != kNegativeInfinity; }

Int128 SqlInterval::get_duration() const {
  return (Int128{months} * 30 + days) * 24 * kHour + microseconds;
}

std::optional<SqlInterval> make_finite_interval(Int128 months, Int128 days, Int128 microseconds) {
  const SqlInterval interval{static_cast<int32_t>(months), static_cast<int32_t>(days),
                             static_cast<int64_t>(microseconds)};
  // PostgreSQL cannot parse its own text of the least time.
  const bool is_valid = interval.months == months && interval.days == days &&
                        interval.microseconds == microseconds && microseconds != INT64_MIN &&
                        interval.is_finite();
  return is_valid ? std::optional(interval) : std::nullopt;
}

std::optional<SqlInterval> parse_interval(std::string_view text) {
  const std::string_view trimmed = absl::StripAsciiWhitespace(text);
  if (trimmed.starts_with('P') && trimmed != text) return std::nullopt;
  if (const auto interval = IntervalParser(trimmed).parse_text()) return interval;
  if (absl::EqualsIgnoreCase(absl::StripPrefix(trimmed, "+"), "infinity")) return kInfinity;
  if (absl::EqualsIgnoreCase(trimmed, "-infinity")) return kNegativeInfinity;
  return std::nullopt;
}

std::string format_interval(const SqlInterval& interval) {
  if (!interval.is_finite()) return interval.months > 0 ? "infinity" : "-infinity";
  std::string text;
  const auto output = std::back_inserter(text);
  bool follows_negative_field = false;
  const auto begin_field = [&](int64_t value) {
    if (!text.empty()) text += ' ';
    if (std::exchange(follows_negative_field, value < 0) && value > 0) text += '+';
  };
  const auto append_field = [&](int32_t value, std::string_view unit) {
    if (value == 0) return;
    begin_field(value);
    fmt::format_to(output, "{} {}{}", value, unit, value == 1 ? "" : "s");
  };
  append_field(interval.months / 12, "year");
  append_field(interval.months % 12, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && !text.empty()) return text;
  begin_field(interval.microseconds);
  const bool is_negative = interval.microseconds < 0;
  const auto time =
      static_cast<uint64_t>(is_negative ? -Int128{interval.microseconds} : interval.microseconds);
  fmt::format_to(output, "{}{:02}:{:02}:{:02}", is_negative ? "-" : "", time / kHour,
                 time / kMinute % 60, time / kSecond % 60);
  if (time % kSecond == 0) return text;
  fmt::format_to(output, ".{:06}", time % kSecond);
  text.erase(text.find_last_not_of('0') + 1);
  return text;
}

std::string format_elapsed_time(int64_t microseconds) {
  constexpr int64_t kDay = 24 * kHour;
  if (microseconds == INT64_MAX) return format_interval(kInfinity);
  if (microseconds == INT64_MIN) return format_interval(kNegativeInfinity);
  return format_interval(
      {.days = static_cast<int32_t>(microseconds / kDay), .microseconds = microseconds % kDay});
}

}  // namespace nyala
