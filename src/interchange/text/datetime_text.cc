#include "interchange/text/datetime_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace nyala {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int kFractionDigitCount = 6;
constexpr int64_t kMaxOffsetSeconds = 16 * 3600 - 1;
constexpr absl::CivilSecond kEpoch(1970, 1, 1);
constexpr std::array<std::string_view, 12> kMonthNames = {
    "january", "february", "march",     "april",   "may",      "june",
    "july",    "august",   "september", "october", "november", "december"};

struct DatetimeFields {
  int64_t year = 0;
  int64_t month = 0;
  int64_t day = 0;
  /// The text does not say which of the two is the month. `day` holds the first.
  bool needs_date_order = false;
  int64_t hour = 0;
  int64_t minute = 0;
  int64_t second = 0;
  std::string_view fraction;
  std::optional<int64_t> offset_seconds;
  bool has_zone_name = false;
  bool has_year_zero = false;
};

class DatetimeScanner {
 public:
  explicit DatetimeScanner(std::string_view text) : text_(text) {}

  std::optional<DatetimeFields> scan_fields() {
    if (!scan_date()) return std::nullopt;
    skip_characters(", Tt");
    if (!text_.empty() && absl::ascii_isdigit(text_[0]) && !(scan_time() && scan_offset()))
      return std::nullopt;
    fields_.has_year_zero = fields_.year == 0;
    if (consume_word("BC")) fields_.year = 1 - fields_.year;
    return text_.empty() ? std::optional(fields_) : std::nullopt;
  }

 private:
  /// A number, or the name of a month.
  struct Token {
    int64_t value = 0;
    size_t digit_count = 0;
    bool is_month_name = false;

    bool is_year() const { return digit_count >= 4; }
    bool is_short() const { return digit_count == 1 || digit_count == 2; }
  };

  std::string_view consume_while(auto predicate) {
    const std::string_view prefix(text_.begin(), std::ranges::find_if_not(text_, predicate));
    text_.remove_prefix(prefix.size());
    return prefix;
  }

  std::string_view skip_characters(std::string_view characters) {
    return consume_while(
        [&](char character) { return std::ranges::count(characters, character) != 0; });
  }

  /// Requires a `word` in upper case.
  bool consume_word(std::string_view word) {
    while (text_.starts_with(' ')) text_.remove_prefix(1);
    if (text_.empty() || absl::ascii_toupper(text_[0]) != word[0]) return false;
    if (word.size() > 1 && !absl::StartsWithIgnoreCase(text_, word)) return false;
    text_.remove_prefix(word.size());
    return true;
  }

  /// Returns a token without digits if there are none, or more than any field has.
  Token scan_digits() {
    const std::string_view digits = consume_while(absl::ascii_isdigit);
    if (digits.size() > 8) return {};
    Token token{.digit_count = digits.size()};
    for (const char digit : digits) token.value = token.value * 10 + (digit - '0');
    return token;
  }

  Token scan_date_token() {
    const std::string_view word = consume_while(absl::ascii_isalpha);
    if (word.empty()) return scan_digits();
    const auto name = std::ranges::find_if(kMonthNames, [&](std::string_view month_name) {
      return word.size() >= 3 && absl::StartsWithIgnoreCase(month_name, word);
    });
    return {.value = name - kMonthNames.begin() + 1, .is_month_name = name != kMonthNames.end()};
  }

  bool set_date(int64_t year, int64_t month, int64_t day) {
    fields_ = {.year = year, .month = month, .day = day};
    return true;
  }

  bool scan_date() {
    constexpr std::string_view kSeparators = "-/., ";
    const Token first = scan_date_token();
    if (first.digit_count == 8)
      return set_date(first.value / 10000, first.value / 100 % 100, first.value % 100);
    skip_characters(kSeparators);
    const Token second = scan_date_token();
    skip_characters(kSeparators);
    const Token third = scan_digits();
    if (!second.is_short() && !second.is_month_name) return false;
    if (first.is_year() && third.is_short())
      return set_date(first.value, second.value, third.value);
    if (!third.is_year()) return false;
    if (first.is_month_name)
      return second.is_short() && set_date(third.value, first.value, second.value);
    set_date(third.value, second.value, first.value);
    fields_.needs_date_order = !second.is_month_name;
    return first.is_short();
  }

  bool scan_time_field(int64_t& field, int64_t limit) {
    const Token token = scan_digits();
    field = token.value;
    return token.is_short() && field < limit;
  }

  bool scan_time() {
    if (!scan_time_field(fields_.hour, 24) || !consume_word(":") ||
        !scan_time_field(fields_.minute, 60)) {
      return false;
    }
    if (consume_word(":")) {
      if (!scan_time_field(fields_.second, 60)) return false;
      if (consume_word(".") || consume_word(","))
        fields_.fraction = consume_while(absl::ascii_isdigit);
    }
    const bool is_afternoon = consume_word("PM");
    if (!is_afternoon && !consume_word("AM")) return true;
    if (fields_.hour < 1 || fields_.hour > 12) return false;
    fields_.hour = fields_.hour % 12 + (is_afternoon ? 12 : 0);
    return true;
  }

  bool scan_offset() {
    fields_.has_zone_name = consume_word("Z") || consume_word("UTC") || consume_word("GMT");
    if (fields_.has_zone_name) fields_.offset_seconds = 0;
    const bool is_negative = consume_word("-");
    if (!is_negative && !consume_word("+")) return true;
    const Token token = scan_digits();
    const bool has_minutes = token.digit_count == 4;
    const int64_t hour = has_minutes ? token.value / 100 : token.value;
    int64_t minute = has_minutes ? token.value % 100 : 0;
    int64_t second = 0;
    if (!has_minutes && consume_word(":") && !scan_time_field(minute, 60)) return false;
    if (consume_word(":") && !scan_time_field(second, 60)) return false;
    fields_.offset_seconds = (is_negative ? -1 : 1) * ((hour * 60 + minute) * 60 + second);
    return (has_minutes || token.is_short()) && hour < 24 && minute < 60;
  }

  std::string_view text_;
  DatetimeFields fields_;
};

Result<absl::CivilSecond> make_civil_time(DatetimeFields fields, DateOrder order) {
  if (fields.has_year_zero) return make_error(ErrorCode::kInvalidArgument, "there is no year 0");
  const int64_t offset_seconds = fields.offset_seconds.value_or(0);
  if (std::abs(offset_seconds) > kMaxOffsetSeconds)
    return make_error(ErrorCode::kInvalidArgument, "a UTC offset must be less than 16 hours");
  if (fields.has_zone_name && offset_seconds != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an offset after a zone name has two readings, since UTC+3 is west of "
                      "Greenwich in SQL; remove the name");
  }
  if (fields.needs_date_order) {
    if (order == DateOrder::kUnknown && fields.day != fields.month &&
        std::max(fields.day, fields.month) <= 12) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the day or the month may be first; pass --date-order dmy or "
                        "--date-order mdy");
    }
    if (order == DateOrder::kMonthFirst || (order == DateOrder::kUnknown && fields.month > 12))
      std::swap(fields.day, fields.month);
  }
  const absl::CivilSecond time(fields.year, fields.month, fields.day, fields.hour, fields.minute,
                               fields.second);
  if (time.month() == fields.month && time.day() == fields.day) return time;
  return make_error(ErrorCode::kInvalidArgument, "there is no day {} of month {}{}", fields.day,
                    fields.month,
                    fields.needs_date_order ? "; --date-order selects which is first" : "");
}

/// Returns the seconds since the epoch that a column of `type` stores.
Result<int64_t> apply_time_zone(absl::CivilSecond time, std::optional<int64_t> offset_seconds,
                                Type type, const std::optional<absl::TimeZone>& time_zone) {
  const int64_t seconds = time - kEpoch - offset_seconds.value_or(0);
  if (type.kind == TypeKind::kTimestampTz) {
    if (offset_seconds || !time_zone) return seconds;
    const absl::TimeZone::TimeInfo instant = time_zone->At(time);
    if (instant.kind == absl::TimeZone::TimeInfo::UNIQUE) return absl::ToUnixSeconds(instant.pre);
    return make_error(ErrorCode::kInvalidArgument,
                      "time zone {} skips or repeats this time; add a UTC offset",
                      time_zone->name());
  }
  if (offset_seconds && time_zone) return time_zone->At(absl::FromUnixSeconds(seconds)).cs - kEpoch;
  if (offset_seconds.value_or(0) == 0) return seconds;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} stores no UTC offset; pass --time-zone to convert to that zone", type);
}

bool has_submicrosecond_digits(std::string_view fraction) {
  return fraction.find_first_not_of('0', kFractionDigitCount) != std::string_view::npos;
}

/// True for a text that ends as "2024-03-04 08:00-12:00" does.
bool may_be_time_range(std::string_view text, const DatetimeFields& fields) {
  return std::ranges::count(text, ':') == 2 && text.rfind('-') < text.rfind(':') &&
         !text.contains('T') &&
         -fields.offset_seconds.value_or(0) > (fields.hour * 60 + fields.minute) * 60;
}

int64_t get_infinity(Type type, bool is_negative) {
  const int64_t max = type.kind == TypeKind::kDate ? INT32_MAX : INT64_MAX;
  return is_negative ? -max - 1 : max;
}

/// Fails if the finite `value` has the representation of an infinity.
Result<Int128> reject_infinity(Int128 value, Type type) {
  if (value != get_infinity(type, value < 0)) return value;
  return make_error(ErrorCode::kInvalidArgument, "the value is out of range for {}", type);
}

}  // namespace

Result<Int128> parse_datetime(std::string_view text, Type type, const TextFormat& format) {
  const std::optional<DatetimeFields> fields = DatetimeScanner(text).scan_fields();
  if (!fields) {
    if (absl::EqualsIgnoreCase(text, "infinity") || absl::EqualsIgnoreCase(text, "-infinity"))
      return get_infinity(type, text[0] == '-');
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a {} with a four-digit year, such as 2024-12-31{}", type,
                      type.kind == TypeKind::kDate ? "" : " 23:59:59");
  }
  ASSIGN_OR_RETURN(const absl::CivilSecond time, make_civil_time(*fields, format.date_order));
  const std::string_view fraction = fields->fraction;
  const bool needs_rounding = has_submicrosecond_digits(fraction);
  if (needs_rounding && (!format.rounds_timestamps || type.kind == TypeKind::kDate))
    return make_error(ErrorCode::kInvalidArgument, "{} holds no fraction of a microsecond", type);
  int64_t microseconds = 0;
  for (size_t index = 0; index < kFractionDigitCount; ++index)
    microseconds = microseconds * 10 + (index < fraction.size() ? fraction[index] - '0' : 0);
  if (double value = 0; needs_rounding && absl::SimpleAtod(fmt::format("0.{}", fraction), &value))
    microseconds = std::llrint(value * kMicrosecondsPerSecond);

  if (type.kind == TypeKind::kDate) {
    const absl::CivilDay day(time);
    if (day != time || microseconds != 0)
      return make_error(ErrorCode::kInvalidArgument, "a date holds no time of day");
    return reject_infinity(day - absl::CivilDay(kEpoch), type);
  }
  ASSIGN_OR_RETURN(const int64_t seconds,
                   apply_time_zone(time, fields->offset_seconds, type, format.time_zone));
  return reject_infinity(Int128{seconds} * kMicrosecondsPerSecond + microseconds, type);
}

std::optional<TypeKind> classify_datetime(std::string_view text) {
  const std::optional<DatetimeFields> fields = DatetimeScanner(text).scan_fields();
  if (!fields || has_submicrosecond_digits(fields->fraction) || may_be_time_range(text, *fields) ||
      !(make_civil_time(*fields, DateOrder::kDayFirst) ||
        make_civil_time(*fields, DateOrder::kMonthFirst))) {
    return std::nullopt;
  }
  if (fields->offset_seconds) return TypeKind::kTimestampTz;
  if (text.contains(':')) return TypeKind::kTimestamp;
  const bool is_iso = text.size() == 10 && text[4] == '-' && text[7] == '-';
  const bool is_recent = fields->year >= 1900 && fields->year < 2100;
  const size_t separator_offset = text.find_first_of("-/.");
  // 2024.1.2 is also a version number.
  const bool is_separated = separator_offset != std::string_view::npos &&
                            std::ranges::count(text, text[separator_offset]) == 2 &&
                            (separator_offset != 4 || text[4] == '/' || text.size() == 10);
  const bool has_month_name = std::ranges::count_if(text, absl::ascii_isalpha) >= 3;
  // Databases export 0001-01-01 and 9999-12-31 for an open range.
  const bool is_plausible_iso = is_iso && ((fields->year >= 1500 && fields->year < 2500) ||
                                           text == "0001-01-01" || text == "9999-12-31");
  if (is_plausible_iso || (is_recent && (is_separated || has_month_name))) return TypeKind::kDate;
  return std::nullopt;
}

std::string format_datetime(int64_t value, Type type) {
  if (value == get_infinity(type, value < 0)) return value < 0 ? "-infinity" : "infinity";
  const bool is_date = type.kind == TypeKind::kDate;
  const int64_t remainder = value % kMicrosecondsPerSecond;
  const absl::CivilSecond time = is_date
                                     ? absl::CivilDay(kEpoch) + value
                                     : kEpoch + (value / kMicrosecondsPerSecond - (remainder < 0));
  std::string text =
      fmt::format("{:04}-{:02}-{:02}", time.year() > 0 ? time.year() : 1 - time.year(),
                  time.month(), time.day());
  if (!is_date) {
    text += fmt::format(" {:02}:{:02}:{:02}", time.hour(), time.minute(), time.second());
    if (remainder != 0)
      text += fmt::format(".{:06}", (remainder + kMicrosecondsPerSecond) % kMicrosecondsPerSecond);
  }
  if (type.kind == TypeKind::kTimestampTz) text += "+00";
  return time.year() > 0 ? text : text + " BC";
}

}  // namespace nyala
