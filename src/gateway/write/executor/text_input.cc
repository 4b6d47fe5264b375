#include "gateway/write/executor/text_input.h"

#include <charconv>
#include <cmath>
#include <cstring>

extern "C" {
#include <utils/datetime.h>
#include <utils/fmgroids.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

Datum parse_double(PG_FUNCTION_ARGS) {
  const char* text = PG_GETARG_CSTRING(0);
  const char* end = text + std::strlen(text);
  double value = 0;
  const std::from_chars_result result = std::from_chars(text, end, value);
  const bool is_parsed = result.ec == std::errc{} && result.ptr == end && std::isfinite(value);
  return is_parsed ? Float8GetDatum(value) : float8in(fcinfo);
}

/// Reads a NUL-terminated string. A failed read makes the parser invalid, and does not advance.
struct TextParser {
  bool skip_character(char character) { return *position == character && ++position; }
  bool is_at_digit() const { return *position >= '0' && *position <= '9'; }

  /// Reads a number up to `max_value`, and then `terminator` unless that is NUL.
  int read_number(int digit_count, int max_value, char terminator = '\0') {
    int value = 0;
    for (; digit_count > 0 && is_at_digit(); --digit_count)
      value = value * 10 + (*position++ - '0');
    is_valid &= digit_count == 0 && value <= max_value &&
                (terminator == '\0' || skip_character(terminator));
    return value;
  }

  const char* position = nullptr;
  bool is_valid = true;
};

/// Reads YYYY-MM-DD HH:MM:SS[.ffffff], and returns the microseconds since 2000-01-01.
int64 read_date_and_time(TextParser& parser) {
  const int year = parser.read_number(4, 9999, '-');
  const int month = parser.read_number(2, MONTHS_PER_YEAR, '-');
  const int day = parser.read_number(2, 31);
  parser.is_valid = parser.is_valid && year > 0 && month > 0 && day > 0 &&
                    day <= day_tab[isleap(year)][month - 1] &&
                    (parser.skip_character(' ') || parser.skip_character('T'));
  int64 seconds = int64{date2j(year, month, day) - POSTGRES_EPOCH_JDATE} * SECS_PER_DAY;
  seconds += parser.read_number(2, HOURS_PER_DAY - 1, ':') * SECS_PER_HOUR;
  seconds += parser.read_number(2, MINS_PER_HOUR - 1, ':') * SECS_PER_MINUTE;
  seconds += parser.read_number(2, SECS_PER_MINUTE - 1);
  int64 microseconds = seconds * USECS_PER_SEC;
  if (parser.skip_character('.')) {
    parser.is_valid &= parser.is_at_digit();
    for (int64 unit = USECS_PER_SEC / 10; unit > 0 && parser.is_at_digit(); unit /= 10) {
      microseconds += unit * parser.read_number(1, 9);
    }
  }
  return microseconds;
}

/// Reads Z or +HH[:MM], or nothing if the session's time zone is constant. Returns seconds east.
int64 read_utc_offset(TextParser& parser) {
  if (*parser.position == '\0') {
    long offset = 0;
    parser.is_valid &= pg_get_timezone_offset(session_timezone, &offset);
    return offset;
  }
  if (parser.skip_character('Z')) return 0;
  const bool is_negative = parser.skip_character('-');
  parser.is_valid &= is_negative || parser.skip_character('+');
  int offset = parser.read_number(2, MAX_TZDISP_HOUR) * SECS_PER_HOUR;
  if (parser.skip_character(':'))
    offset += parser.read_number(2, MINS_PER_HOUR - 1) * SECS_PER_MINUTE;
  return is_negative ? -offset : offset;
}

template <bool kHasTimeZone>
Datum parse_timestamp(PG_FUNCTION_ARGS) {
  TextParser parser{PG_GETARG_CSTRING(0)};
  int64 microseconds = read_date_and_time(parser);
  if (kHasTimeZone) microseconds -= read_utc_offset(parser) * USECS_PER_SEC;
  const bool has_precision = PG_GETARG_INT32(2) >= 0;
  if (parser.is_valid && *parser.position == '\0' && !has_precision)
    return Int64GetDatum(microseconds);
  return kHasTimeZone ? timestamptz_in(fcinfo) : timestamp_in(fcinfo);
}

}  // namespace

void accelerate_input_function(FmgrInfo& input) {
  if (input.fn_oid == F_FLOAT8IN) input.fn_addr = parse_double;
  if (input.fn_oid == F_TIMESTAMP_IN) input.fn_addr = parse_timestamp<false>;
  if (input.fn_oid == F_TIMESTAMPTZ_IN) input.fn_addr = parse_timestamp<true>;
}

}  // namespace nyala
