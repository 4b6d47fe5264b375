#include "interchange/text/text_conversion.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <arrow/api.h>

#include "interchange/arrow/arrow_text.h"
#include "interchange/text/datetime_text.h"
#include "interchange/text/number_text.h"

namespace nyala {
namespace {

constexpr std::string_view kHexPrefix = "\\x";
/// Fewer distinct dates with one reading may be typing errors.
constexpr size_t kMinDecidingDayCount = 3;

bool is_numeric(Type type) {
  return type.kind >= TypeKind::kInt16 && type.kind <= TypeKind::kDecimal;
}

bool is_datetime(Type type) {
  return type.kind >= TypeKind::kDate && type.kind <= TypeKind::kTimestampTz;
}

Result<Int128> parse_boolean(std::string_view text) {
  const auto is_text = [&](std::string_view word) { return absl::EqualsIgnoreCase(text, word); };
  if (std::ranges::any_of(std::array{"true", "t", "yes", "y", "on", "1"}, is_text)) return 1;
  if (std::ranges::any_of(std::array{"false", "f", "no", "n", "off", "0"}, is_text)) return 0;
  return make_error(ErrorCode::kInvalidArgument, "expected true, false, yes, no, on, off, 1 or 0");
}

/// True if Arrow's safe cast keeps the meaning of every value or fails.
bool has_exact_cast(const arrow::DataType& source, Type type) {
  const arrow::Type::type id = source.id();
  if (id == arrow::Type::NA) return true;
  if (arrow::is_integer(id)) return is_numeric(type) && type.kind != TypeKind::kDecimal;
  if (arrow::is_string(id)) return type.kind == TypeKind::kText || type.kind == TypeKind::kVarchar;
  if (arrow::is_binary(id) || id == arrow::Type::FIXED_SIZE_BINARY ||
      id == arrow::Type::BINARY_VIEW) {
    return get_physical_type(type) == PhysicalType::kBytes;
  }
  if (const auto* timestamp = dynamic_cast<const arrow::TimestampType*>(&source)) {
    return type.kind ==
           (timestamp->timezone().empty() ? TypeKind::kTimestamp : TypeKind::kTimestampTz);
  }
  if (arrow::is_decimal(id)) return source.Equals(get_arrow_type(type));
  const arrow::Type::type target_id = get_arrow_type(type)->id();
  if (arrow::is_floating(id) && arrow::is_integer(target_id)) return true;
  return id == target_id || (id == arrow::Type::FLOAT && target_id == arrow::Type::DOUBLE);
}

/// True if Arrow's safe cast accepts some value and changes it by more than the type's precision
/// requires.
bool has_lossy_cast(const arrow::DataType& source, Type type) {
  if (source.id() == arrow::Type::DURATION) return true;
  switch (type.kind) {
    case TypeKind::kText:
    case TypeKind::kVarchar:
    case TypeKind::kUuid:
      return !has_exact_cast(source, type);
    case TypeKind::kBinary:
      // Text is in the notation of bytea.
      return arrow::is_string(source.id()) || source.id() == arrow::Type::STRING_VIEW;
    case TypeKind::kBoolean:
      return arrow::is_numeric(source.id());
    case TypeKind::kFloat32:
    case TypeKind::kFloat64:
      return arrow::is_decimal(source.id());
    case TypeKind::kDecimal:
      // Arrow's arithmetic on the digits of text or of another decimal wraps around.
      return !has_exact_cast(source, type);
    default:
      return (type.kind == TypeKind::kDate && source.id() == arrow::Type::TIMESTAMP) ||
             (is_numeric(type) &&
              (arrow::is_temporal(source.id()) || arrow::is_decimal(source.id())));
  }
}

std::expected<Column, ConversionError> convert_arrow_values(
    const std::shared_ptr<arrow::Array>& encoded_array, Type type, bool is_assignment) {
  const auto decoded_array = decode_array(encoded_array);
  if (!decoded_array.ok())
    return std::unexpected(ConversionError{0, convert_status(decoded_array.status())});
  const std::shared_ptr<arrow::Array>& array = *decoded_array;
  const arrow::Type::type id = array->type_id();
  const bool is_date = type.kind == TypeKind::kDate;
  if (is_date && arrow::is_integer(id) && array->null_count() < array->length()) {
    return std::unexpected(
        ConversionError{0, {ErrorCode::kInvalidArgument, "expected a date, not an integer"}});
  }
  if (!has_lossy_cast(*array->type(), type) ||
      (is_assignment && is_date && id == arrow::Type::TIMESTAMP))
    return convert_from_arrow(array, type, is_assignment);
  // Arrow would round the binary value of a float, which is below the tie for 2.675.
  std::expected<Column, ConversionError> column =
      convert_input_column(array, type,
                           {.number_style = NumberStyle::kSql,
                            .rounds_decimals = is_assignment && arrow::is_floating(id)});
  // Only in a file does blank text mean NULL.
  for (int64_t row = 0; column && column->has_nulls() && row < array->length(); ++row) {
    if (!column->is_null(row) || array->IsNull(row)) continue;
    return std::unexpected(ConversionError{
        row, {ErrorCode::kInvalidArgument, fmt::format("blank text is not a valid {}", type)}});
  }
  return column;
}

Column format_column(const Column& column) {
  Column formatted({TypeKind::kText});
  for (size_t row = 0; row < column.get_row_count(); ++row)
    column.is_null(row) ? formatted.append_null()
                        : formatted.append_bytes(format_cell(column, row));
  return formatted;
}

}  // namespace

TextParser::TextParser(Type type, const TextFormat& format) : type_(type), format_(format) {
  const PhysicalType physical_type = get_physical_type(type);
  if (physical_type == PhysicalType::kInt64 || physical_type == PhysicalType::kInt128)
    range_ = get_integer_range(type);
}

Result<void> TextParser::append_value(std::string_view text, Column& column) const {
  std::string storage;
  ASSIGN_OR_RETURN(const ValueView value, parse_value(text, storage));
  column.append_value(value);
  return {};
}

Result<ValueView> TextParser::parse_value(std::string_view text, std::string& storage) const {
  const PhysicalType physical_type = get_physical_type(type_);
  if (physical_type == PhysicalType::kBytes && type_.kind != TypeKind::kUuid)
    return parse_bytes(text, storage);
  text = absl::StripAsciiWhitespace(text);
  if (text.empty()) return ValueView();
  if (physical_type == PhysicalType::kBytes) return parse_bytes(text, storage);
  if (physical_type == PhysicalType::kDouble)
    return parse_floating_point(text, type_, format_.number_style);
  ASSIGN_OR_RETURN(const Int128 value, parse_integer(text));
  if (value < range_.min || value > range_.max)
    return make_error(ErrorCode::kInvalidArgument, "out of range for {}", type_);
  return physical_type == PhysicalType::kInt128 ? ValueView(value)
                                                : ValueView(static_cast<int64_t>(value));
}

Result<ValueView> TextParser::parse_bytes(std::string_view text, std::string& bytes) const {
  const bool is_uuid = type_.kind == TypeKind::kUuid;
  if (is_uuid || (type_.kind == TypeKind::kBinary && text.starts_with(kHexPrefix))) {
    const std::string hex = is_uuid ? absl::StrReplaceAll(text, {{"-", ""}, {"{", ""}, {"}", ""}})
                                    : std::string(text.substr(kHexPrefix.size()));
    if (!absl::HexStringToBytes(hex, &bytes)) {
      return make_error(ErrorCode::kInvalidArgument, "expected pairs of hexadecimal digits for {}",
                        type_);
    }
    text = bytes;
  } else if (type_.kind == TypeKind::kBinary && text.contains('\\')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a backslash in a bytea value can be data or an escape: write the value as "
                      "\\x and hexadecimal digits");
  }
  RETURN_IF_ERROR(validate_value(type_, text));
  return text;
}

Result<Int128> TextParser::parse_integer(std::string_view text) const {
  if (type_.kind == TypeKind::kBoolean) return parse_boolean(text);
  if (is_datetime(type_)) return parse_datetime(text, type_, format_);
  if (format_.rounds_decimals && type_.kind == TypeKind::kDecimal)
    return parse_rounded_decimal(text, type_);
  return parse_exact_number(text, type_, format_.number_style);
}

std::expected<Column, ConversionError> convert_input_column(
    const std::shared_ptr<arrow::Array>& array, Type type, const TextFormat& format) {
  const bool is_text = type.kind == TypeKind::kText || type.kind == TypeKind::kVarchar;
  if (is_text && array->type()->Equals(get_arrow_type({TypeKind::kUuid})))
    return convert_from_arrow(array, {TypeKind::kUuid}).transform(format_column);
  if (const auto* extension = dynamic_cast<const arrow::ExtensionArray*>(array.get())) {
    return convert_input_column(extension->storage(), type, format);
  }
  if (has_exact_cast(*array->type(), type))
    return convert_from_arrow(array, type, format.rounds_timestamps);
  if (array->type_id() == arrow::Type::DURATION) {
    return std::unexpected(ConversionError{
        0,
        {ErrorCode::kInvalidArgument, "a duration would lose its unit; convert it to a number"}});
  }

  const auto cast_array = is_text ? format_array_as_sql(*array) : format_array(*array);
  if (!cast_array.ok())
    return std::unexpected(ConversionError{0, convert_status(cast_array.status())});
  const auto& strings = static_cast<const arrow::StringArray&>(**cast_array);
  const TextParser parser(type, format);
  Column column(type);
  column.reserve_rows(strings.length());
  for (int64_t row = 0; row < strings.length(); ++row) {
    if (strings.IsNull(row)) {
      column.append_null();
    } else if (auto appended = parser.append_value(strings.GetView(row), column); !appended) {
      return std::unexpected(ConversionError{row, std::move(appended).error()});
    }
  }
  return column;
}

std::expected<Column, ConversionError> convert_without_rounding(
    const std::shared_ptr<arrow::Array>& array, Type type) {
  return convert_arrow_values(array, type, /*is_assignment=*/false);
}

std::expected<Column, ConversionError> convert_assigned_values(
    const std::shared_ptr<arrow::Array>& array, Type type) {
  return convert_arrow_values(array, type, /*is_assignment=*/true);
}

void FormatDetector::observe_values(const arrow::Array& array, Type type) {
  if (array.type_id() != arrow::Type::STRING || !(is_numeric(type) || is_datetime(type))) return;
  for (const auto value : static_cast<const arrow::StringArray&>(array)) {
    const std::string_view text = absl::StripAsciiWhitespace(value.value_or(""));
    if (text.empty()) continue;
    if (is_numeric(type)) {
      const std::optional<DecimalNumber> with_point = scan_number(text, '.');
      const std::optional<DecimalNumber> with_comma = scan_number(text, ',');
      decimal_point_count_ += with_point && !with_comma;
      decimal_comma_count_ += with_comma && !with_point;
      ambiguous_number_count_ += with_point && with_comma && with_point != with_comma;
    } else {
      const auto parse_in_order = [&](DateOrder order) {
        return parse_datetime(text, {TypeKind::kTimestampTz}, {.date_order = order});
      };
      const auto day_first = parse_in_order(DateOrder::kDayFirst);
      const auto month_first = parse_in_order(DateOrder::kMonthFirst);
      day_first_count_ += day_first && !month_first;
      month_first_count_ += month_first && !day_first;
      if (day_first.has_value() != month_first.has_value() &&
          deciding_days_.size() < kMinDecidingDayCount) {
        constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
        deciding_days_.insert((day_first ? *day_first : *month_first) / kMicrosecondsPerDay);
      }
      ambiguous_date_count_ += day_first && month_first && *day_first != *month_first;
    }
  }
}

NumberStyle FormatDetector::choose_number_style(char delimiter) const {
  // Locales that use the decimal comma separate fields with something else.
  if (delimiter == ',' && decimal_comma_count_ == 0)
    return decimal_point_count_ > 0 ? NumberStyle::kDetectedPoint : NumberStyle::kPlain;
  if (decimal_comma_count_ == 0 && decimal_point_count_ > ambiguous_number_count_)
    return NumberStyle::kDetectedPoint;
  if (delimiter == ',')
    return decimal_point_count_ > 0 ? NumberStyle::kPlain : NumberStyle::kUnknown;
  return decimal_point_count_ == 0 && decimal_comma_count_ > ambiguous_number_count_
             ? NumberStyle::kDetectedComma
             : NumberStyle::kUnknown;
}

std::optional<DateOrder> FormatDetector::find_date_order() const {
  // Daily data has at most 11 dates with two readings for each with one.
  constexpr size_t kMaxAmbiguousDateRatio = 11;
  const size_t max_ratio =
      deciding_days_.size() < kMinDecidingDayCount ? 1 : kMaxAmbiguousDateRatio;
  if ((day_first_count_ > 0) == (month_first_count_ > 0) ||
      ambiguous_date_count_ > max_ratio * (day_first_count_ + month_first_count_)) {
    return std::nullopt;
  }
  return day_first_count_ > 0 ? DateOrder::kDayFirst : DateOrder::kMonthFirst;
}

std::string format_cell(const Column& column, size_t row) {
  const Type type = column.get_type();
  if (is_datetime(type)) return format_datetime(column.get_int64(row), type);
  std::string hex = absl::BytesToHexString(column.get_bytes(row));
  if (type.kind == TypeKind::kBinary) return hex.insert(0, kHexPrefix);
  for (const size_t offset : {8, 13, 18, 23}) hex.insert(offset, 1, '-');
  return hex;
}

}  // namespace nyala
