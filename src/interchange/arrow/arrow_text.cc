#include "interchange/arrow/arrow_text.h"

#include <absl/time/time.h>
#include <arrow/api.h>
#include <arrow/compute/cast.h>

#include <array>
#include <charconv>
#include <cmath>

#include "common/data/interval_text.h"
#include "interchange/arrow/arrow_conversion.h"
#include "interchange/text/datetime_text.h"
#include "interchange/text/number_text.h"

namespace nyala {
namespace {

using ArrayResult = arrow::Result<std::shared_ptr<arrow::Array>>;

template <class Array>
ArrayResult format_values(const arrow::Array& array, const auto& format_value) {
  arrow::StringBuilder builder;
  for (const auto value : static_cast<const Array&>(array))
    ARROW_RETURN_NOT_OK(value ? builder.Append(format_value(*value)) : builder.AppendNull());
  return builder.Finish();
}

template <class Float>
std::string format_float(Float value) {
  if (std::isnan(value)) return "NaN";
  if (std::isinf(value)) return value < 0 ? "-Infinity" : "Infinity";
  const auto limit = static_cast<Float>(get_power_of_ten(std::numeric_limits<Float>::digits10));
  const bool is_fixed =
      value == 0 || (std::abs(value) >= static_cast<Float>(1e-4) && std::abs(value) < limit);
  const auto notation = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  std::array<char, 32> buffer;
  return {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), value, notation).ptr};
}

/// `text` is Arrow's text of a decimal with `scale`.
std::string remove_exponent(std::string_view text, int64_t scale) {
  if (!text.contains('E')) return std::string(text);
  const DecimalNumber number = scan_number(text, '.').value_or(DecimalNumber{});
  std::string digits =
      fmt::format("{:0>{}}", number.digits + std::string(number.exponent + scale, '0'), scale + 1);
  if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
  return number.is_negative ? '-' + digits : digits;
}

ArrayResult format_zoned_timestamps(const arrow::Array& array, const arrow::TimestampType& type) {
  absl::TimeZone zone;
  if (absl::Time epoch; absl::ParseTime("%Ez", type.timezone(), &epoch, nullptr)) {
    zone = absl::FixedTimeZone(static_cast<int>(-absl::ToUnixSeconds(epoch)));
  } else if (!absl::LoadTimeZone(type.timezone(), &zone)) {
    return arrow::Status::Invalid("unknown time zone ", type.timezone());
  }
  const int digit_count = 3 * type.unit();
  const auto units_per_second = static_cast<int64_t>(get_power_of_ten(digit_count));
  return format_values<arrow::TimestampArray>(array, [&](int64_t value) -> std::string {
    if (value == INT64_MAX || value <= -INT64_MAX) return value < 0 ? "-infinity" : "infinity";
    const int64_t remainder = value % units_per_second;
    const absl::Time time = absl::FromUnixSeconds(value / units_per_second - (remainder < 0));
    std::string text = absl::FormatTime("%E4Y-%m-%d %H:%M:%S", time, zone);
    if (digit_count > 0)
      text +=
          fmt::format(".{:0{}}", (remainder + units_per_second) % units_per_second, digit_count);
    return text + absl::FormatTime(zone.At(time).offset % 60 == 0 ? "%z" : "%E*z", time, zone);
  });
}

/// Returns the text of the only value of `array`, which is outside the range of Arrow's cast.
arrow::Result<std::string> format_extreme_time(const std::shared_ptr<arrow::Array>& array) {
  if (arrow::is_time(array->type_id())) {
    ARROW_ASSIGN_OR_RAISE(const auto times,
                          arrow::compute::Cast(*array, arrow::time64(arrow::TimeUnit::NANO)));
    const std::chrono::nanoseconds time(static_cast<const arrow::Time64Array&>(*times).Value(0));
    if (time == std::chrono::days(1)) return "24:00:00";
  } else if (const Result<Type> type = get_column_type(*array->type())) {
    if (const auto column = convert_from_arrow(array, *type))
      return format_datetime(column->get_int64(0), *type);
  }
  return arrow::Status::Invalid("a value of type ", array->type()->ToString(), " is out of range");
}

/// True for an infinite timestamp, and one about 30,000 years from 1970.
bool is_extreme_timestamp(const arrow::Array& array, int64_t row) {
  const auto* type = dynamic_cast<const arrow::TimestampType*>(array.type().get());
  if (type == nullptr) return false;
  constexpr int64_t kMaxSeconds = 950'000'000'000;
  const Int128 limit =
      std::min<Int128>(INT64_MAX, kMaxSeconds * get_power_of_ten(3 * type->unit()));
  const int64_t value = static_cast<const arrow::TimestampArray&>(array).Value(row);
  return value >= limit || value <= -limit;
}

/// For the time 24:00 and for years beyond 32767, Arrow's cast gives a placeholder or another year.
ArrayResult cast_to_text(const arrow::Array& array) {
  ARROW_ASSIGN_OR_RAISE(auto texts, arrow::compute::Cast(array, arrow::utf8()));
  if (!arrow::is_temporal(array.type_id())) return texts;
  arrow::StringBuilder builder;
  for (const auto text : static_cast<const arrow::StringArray&>(*texts)) {
    if (text && (text->starts_with('<') || is_extreme_timestamp(array, builder.length()))) {
      ARROW_ASSIGN_OR_RAISE(const auto time, format_extreme_time(array.Slice(builder.length(), 1)));
      ARROW_RETURN_NOT_OK(builder.Append(time));
    } else {
      ARROW_RETURN_NOT_OK(text ? builder.Append(*text) : builder.AppendNull());
    }
  }
  return builder.Finish();
}

}  // namespace

ArrayResult format_array(const arrow::Array& array) {
  const auto* type = dynamic_cast<const arrow::TimestampType*>(array.type().get());
  const std::string_view zone_name = type == nullptr ? std::string_view() : type->timezone();
  if (zone_name.empty() || zone_name == "UTC") return cast_to_text(array);
  return format_zoned_timestamps(array, *type);
}

ArrayResult format_array_as_sql(const arrow::Array& array) {
  if (array.type_id() == arrow::Type::DOUBLE)
    return format_values<arrow::DoubleArray>(array, format_float<double>);
  if (arrow::is_floating(array.type_id())) {
    ARROW_ASSIGN_OR_RAISE(const auto floats, arrow::compute::Cast(array, arrow::float32()));
    return format_values<arrow::FloatArray>(*floats, format_float<float>);
  }
  ARROW_ASSIGN_OR_RAISE(auto texts, format_array(array));
  const auto* decimal = dynamic_cast<const arrow::DecimalType*>(array.type().get());
  if (decimal == nullptr) return texts;
  return format_values<arrow::StringArray>(*texts, [&](std::string_view text) {
    return remove_exponent(text, std::max(decimal->scale(), 0));
  });
}

ArrayResult format_intervals(const std::shared_ptr<arrow::Array>& array) {
  const auto round_nanoseconds = [](int64_t value) {
    return std::chrono::round<std::chrono::microseconds>(
               std::chrono::duration<Int128, std::nano>(value))
        .count();
  };
  if (array->type_id() == arrow::Type::INTERVAL_MONTH_DAY_NANO) {
    return format_values<arrow::MonthDayNanoIntervalArray>(*array, [&](const auto& value) {
      return format_interval({value.months, value.days, round_nanoseconds(value.nanoseconds)});
    });
  }
  if (array->type_id() != arrow::Type::DURATION) return array;
  if (array->type()->Equals(arrow::duration(arrow::TimeUnit::NANO))) {
    return format_values<arrow::DurationArray>(
        *array, [&](int64_t value) { return format_elapsed_time(round_nanoseconds(value)); });
  }
  ARROW_ASSIGN_OR_RAISE(const auto durations,
                        arrow::compute::Cast(*array, arrow::duration(arrow::TimeUnit::MICRO)));
  return format_values<arrow::DurationArray>(*durations, format_elapsed_time);
}

}  // namespace nyala
