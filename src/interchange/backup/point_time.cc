#include "interchange/backup/point_time.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "interchange/text/datetime_text.h"

namespace nyala {
namespace {

constexpr Type kTimeType{TypeKind::kTimestampTz};
/// A shorter number is a date, or a time in another unit.
constexpr size_t kMinTimestampDigitCount = 17;

}  // namespace

Result<Timestamp> parse_point_time(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  if (int64_t value = 0;
      text.size() >= kMinTimestampDigitCount && absl::SimpleAtoi(text, &value) && value > 0) {
    return Timestamp{static_cast<uint64_t>(value)};
  }
  TextFormat format{.rounds_timestamps = true};
  Result<Int128> microseconds = parse_datetime(text, kTimeType, format);
  const size_t space_index = text.rfind(' ');
  if (!microseconds && space_index != std::string_view::npos &&
      absl::ascii_isalpha(text[space_index + 1]) &&
      absl::LoadTimeZone(text.substr(space_index + 1), &format.time_zone.emplace())) {
    microseconds = parse_datetime(text.substr(0, space_index), kTimeType, format);
  }
  if (!microseconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is neither a time such as '2027-01-10 17:30:00+01' nor a snapshot "
                      "timestamp: {}",
                      text, microseconds.error().message);
  }
  const Int128 value = (*microseconds + 1) * (1 << kLogicalBits) - 1;
  return Timestamp{static_cast<uint64_t>(std::clamp<Int128>(value, 0, kMaxTimestamp.value))};
}

std::string format_point_time(Timestamp timestamp) {
  return format_datetime(get_physical_time(timestamp).count(), kTimeType);
}

}  // namespace nyala
