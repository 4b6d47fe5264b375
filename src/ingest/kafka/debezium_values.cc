#include "ingest/kafka/debezium_values.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <openssl/bn.h>

#include <nlohmann/json.hpp>

#include "common/data/interval_text.h"
#include "common/data/numeric_text.h"
#include "common/data/type_categories.h"
#include "interchange/text/datetime_text.h"
#include "interchange/text/number_text.h"

namespace nyala {
namespace {

using Json = nlohmann::json;
using DecodedText = Result<std::optional<std::string>>;

constexpr std::string_view kPlaceholder = "__debezium_unavailable_value";
/// Of the JSON text of any form of the placeholder.
constexpr size_t kMaxPlaceholderBytes = 2 << 10;
/// Enough for the 147,455 digits of PostgreSQL's largest numeric.
constexpr size_t kMaxDecimalBytes = 64 << 10;
/// The JDBC driver's values of infinity and -infinity, which Debezium passes on in any unit,
/// or converts from microseconds to milliseconds. Its newer versions use the limits of int64_t.
constexpr int64_t kInfiniteTimestamp = 9'223'372'036'825'200'000;
constexpr int64_t kNegativeInfiniteTimestamp = -9'223'372'036'832'400'000;

/// The SQL types, as far as their encodings differ.
struct TargetType {
  enum Category : uint8_t { kOther, kBinary, kDecimal, kDate, kTimestamp, kTime, kInterval };

  Category category = kOther;
  /// The fractional digits of a decimal, a time or a timestamp.
  std::optional<int> scale;
  bool has_time_zone = false;
};

TargetType classify_type(Type type, const std::optional<SqlType>& sql_type) {
  if (!sql_type) {
    if (type.kind == TypeKind::kBinary) return {TargetType::kBinary};
    if (type.kind == TypeKind::kDate) return {TargetType::kDate};
    if (is_decimal(type)) return {TargetType::kDecimal, type.scale};
    return {is_timestamp(type) ? TargetType::kTimestamp : TargetType::kOther};
  }
  const std::string& name = sql_type->name;
  const bool has_time_zone = name.ends_with("with time zone");
  if (name == "bytea") return {TargetType::kBinary};
  if (name == "date") return {TargetType::kDate};
  if (name == "numeric")
    return {TargetType::kDecimal,
            sql_type->modifier.transform([&](auto) { return sql_type->scale; })};
  if (name.starts_with("timestamp"))
    return {TargetType::kTimestamp, sql_type->modifier, has_time_zone};
  if (name.starts_with("time")) return {TargetType::kTime, sql_type->modifier, has_time_zone};
  return {sql_type->is_interval() ? TargetType::kInterval : TargetType::kOther};
}

/// Throws Json::exception.
FieldEncoding parse_field_schema(const Json& field) {
  static const absl::flat_hash_map<std::string_view, TimeUnit> kTimeUnits = {
      {"Date", TimeUnit::kDay},
      {"Time", TimeUnit::kMillisecond},
      {"Timestamp", TimeUnit::kMillisecond},
      {"MicroTime", TimeUnit::kMicrosecond},
      {"MicroTimestamp", TimeUnit::kMicrosecond},
      {"MicroDuration", TimeUnit::kMicrosecond},
      {"NanoTime", TimeUnit::kNanosecond},
      {"NanoTimestamp", TimeUnit::kNanosecond},
      {"NanoDuration", TimeUnit::kNanosecond}};
  const Json& schema = field.contains("items") ? field.at("items") : field;
  const std::string qualified_name = schema.value("name", "");
  const std::string name = qualified_name.substr(qualified_name.rfind('.') + 1);
  FieldEncoding encoding{.is_base64_decimal = name == "Decimal", .is_from_schema = true};
  if (kTimeUnits.contains(name)) encoding.time_unit = kTimeUnits.at(name);
  if (int scale = 0;
      name == "Decimal" &&
      absl::SimpleAtoi(schema.at("parameters").at("scale").get<std::string>(), &scale)) {
    encoding.scale = scale;
  }
  if (const auto value = field.find("default"); value != field.end() && value->is_primitive())
    encoding.default_text = value->is_string() ? value->get<std::string>() : value->dump();
  encoding.may_replace_null =
      field.value("optional", false) && !field.value("default", Json()).is_null();
  return encoding;
}

Result<std::string> decode_base64(std::string_view text) {
  if (std::string bytes; text.size() % 4 == 0 && !text.contains('.') && !text.contains('-') &&
                         absl::Base64Unescape(text, &bytes)) {
    return bytes;
  }
  return make_error(ErrorCode::kInvalidArgument, "expected base64");
}

/// `text` encodes a big-endian integer in two's complement.
DecodedText decode_unscaled_integer(std::string_view text, int scale) {
  ASSIGN_OR_RETURN(const std::string bytes, decode_base64(text));
  if (bytes.empty() || bytes.size() > kMaxDecimalBytes) {
    return make_error(ErrorCode::kInvalidArgument, "a decimal has 1 to {} bytes, not {}",
                      kMaxDecimalBytes, bytes.size());
  }
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> number(
      BN_signed_bin2bn(reinterpret_cast<const unsigned char*>(bytes.data()),
                       static_cast<int>(bytes.size()), nullptr),
      BN_free);
  char* digits = number ? BN_bn2dec(number.get()) : nullptr;
  if (digits == nullptr) throw std::bad_alloc();
  std::string decimal = fmt::format("{}e{}", digits, -int64_t{scale});
  OPENSSL_free(digits);
  return make_canonical_numeric(decimal, std::nullopt, 0);
}

DecodedText decode_decimal(const JsonValue& value, std::optional<int> scale,
                           std::optional<bool> is_base64) {
  if (value.kind == JsonKind::kObject) {
    JsonReader reader;
    ASSIGN_OR_RETURN(const auto members, reader.read_object(value.text));
    if (!absl::SimpleAtoi(find_member(members, "scale").text, &scale.emplace()))
      return make_error(ErrorCode::kInvalidArgument, "expected the members scale and value");
    return decode_unscaled_integer(find_member(members, "value").text, *scale);
  }
  if (value.kind != JsonKind::kString) return std::nullopt;
  if (value.text == "POSITIVE_INFINITY") return "Infinity";
  if (value.text == "NEGATIVE_INFINITY") return "-Infinity";
  if (!is_base64) {
    is_base64 = decode_base64(value.text).has_value();
    if (*is_base64 && (value.text == "Infinity" || scan_number(value.text, '.'))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the value can be base64 or digits; pass --decimal-encoding");
    }
  }
  if (!*is_base64) return std::nullopt;
  if (scale) return decode_unscaled_integer(value.text, *scale);
  return make_error(ErrorCode::kInvalidArgument,
                    "neither the column nor a schema in the message has the decimal's scale");
}

DecodedText decode_time(std::string_view text, const TargetType& target,
                        std::optional<TimeUnit> unit) {
  const bool is_date = target.category == TargetType::kDate;
  ASSIGN_OR_RETURN(const Int128 count,
                   parse_exact_number(text, {TypeKind::kDecimal}, NumberStyle::kSql));
  const auto unit_nanoseconds =
      std::to_underlying(unit.value_or(is_date                         ? TimeUnit::kDay
                                       : target.scale.value_or(6) <= 3 ? TimeUnit::kMillisecond
                                                                       : TimeUnit::kMicrosecond));
  const auto is_infinity = [&](int64_t marker) {
    return count == marker || (unit_nanoseconds == std::to_underlying(TimeUnit::kMillisecond) &&
                               count == marker / 1000);
  };
  if (target.category == TargetType::kTimestamp &&
      (is_infinity(kInfiniteTimestamp) || is_infinity(kNegativeInfiniteTimestamp) ||
       count == INT64_MAX || count == INT64_MIN)) {
    return count < 0 ? "-infinity" : "infinity";
  }
  const std::chrono::duration<Int128, std::nano> time(
      std::clamp<Int128>(count, INT64_MIN, INT64_MAX) * unit_nanoseconds);
  const Int128 rounded =
      std::chrono::round<std::chrono::duration<Int128, std::micro>>(time).count();
  if (std::max(count, rounded) >= INT64_MAX || std::min(count, rounded) <= INT64_MIN)
    return make_error(ErrorCode::kInvalidArgument, "the time is out of range");
  const auto microseconds = static_cast<int64_t>(rounded);
  if (target.category == TargetType::kInterval) return format_elapsed_time(microseconds);
  std::string output = target.category == TargetType::kTime
                           ? format_interval({.microseconds = microseconds})
                           : format_datetime(microseconds, {TypeKind::kTimestamp});
  if (is_date) return absl::StrReplaceAll(output, {{" 00:00:00", ""}});
  if (target.has_time_zone) output.insert(std::min(output.find(" BC"), output.size()), "+00");
  return output;
}

DecodedText decode_scalar(const JsonValue& value, const TargetType& target,
                          const FieldEncoding& encoding) {
  if (encoding.scale) return decode_decimal(value, encoding.scale, true);
  switch (target.category) {
    case TargetType::kOther:
      return std::nullopt;
    case TargetType::kBinary: {
      ASSIGN_OR_RETURN(const std::string bytes, decode_base64(value.text));
      return "\\x" + absl::BytesToHexString(bytes);
    }
    case TargetType::kDecimal:
      return decode_decimal(value, target.scale, encoding.is_base64_decimal);
    default:
      // With time.precision.mode=isostring, a date and a time without a zone end in Z too.
      if (target.category != TargetType::kTimestamp && !target.has_time_zone &&
          value.text.size() > 1 && value.text.ends_with('Z')) {
        return std::string(value.text.substr(0, value.text.size() - 1));
      }
      if (value.kind != JsonKind::kNumber) return std::nullopt;
      const bool has_fixed_unit =
          !encoding.is_from_schema &&
          (target.category == TargetType::kDate || target.category == TargetType::kInterval);
      return decode_time(value.text, target, has_fixed_unit ? std::nullopt : encoding.time_unit);
  }
}

DecodedText decode_array(std::string_view text, const TargetType& target,
                         const FieldEncoding& encoding) {
  JsonReader reader;
  ASSIGN_OR_RETURN(const auto members, reader.read_array(text));
  std::vector<std::string> elements;
  for (const auto& [name, value] : members) {
    if (value.kind == JsonKind::kArray)
      return make_error(ErrorCode::kInvalidArgument, "Debezium's arrays have one dimension");
    std::string& element = elements.emplace_back("NULL");
    if (value.kind == JsonKind::kNull) continue;
    ASSIGN_OR_RETURN(const auto decoded, decode_scalar(value, target, encoding));
    element =
        '"' +
        absl::StrReplaceAll(decoded ? *decoded : value.text, {{"\\", "\\\\"}, {"\"", "\\\""}}) +
        '"';
  }
  return fmt::format("{{{}}}", fmt::join(elements, ","));
}

/// True if the elements of the array `text` are the bytes of kPlaceholder, as integers, floats or
/// decimals of one scale.
bool has_placeholder_numbers(std::string_view text) {
  // A VariableScaleDecimal has two members.
  const size_t value_count = std::ranges::count(text, ',') + 1;
  if (value_count != kPlaceholder.size() && value_count != 2 * kPlaceholder.size()) return false;
  JsonReader reader;
  const auto elements = reader.read_array(text);
  if (!elements || elements->size() != kPlaceholder.size()) return false;
  std::optional<std::string> scale_suffix;
  for (size_t index = 0; index < kPlaceholder.size(); ++index) {
    const JsonValue& value = (*elements)[index].value;
    const DecodedText decoded = decode_decimal(value, /*scale=*/0, /*is_base64=*/true);
    if (!decoded) return false;
    const std::string number = decoded->value_or(std::string(value.text));
    const std::string expected_digits = fmt::format("{:d}", kPlaceholder[index]);
    if (!number.starts_with(expected_digits)) return false;
    if (!scale_suffix) scale_suffix = number.substr(expected_digits.size());
    if (number != expected_digits + *scale_suffix) return false;
  }
  return scale_suffix->find_first_not_of("0.") == std::string::npos;
}

}  // namespace

Result<FieldEncodings> parse_connect_schema(std::string_view text) try {
  const Json schema = Json::parse(text);
  const Json* fields = &schema.at("fields");
  for (const Json& field : schema.at("fields")) {
    if (field.at("field") == "after" && field.contains("fields")) fields = &field.at("fields");
  }
  FieldEncodings encodings;
  for (const Json& field : *fields)
    encodings[field.at("field").get<std::string>()] = parse_field_schema(field);
  return encodings;
} catch (const Json::exception& error) {
  return make_error(ErrorCode::kInvalidArgument, "invalid Kafka Connect schema: {}", error.what());
}

bool is_unavailable_value(const JsonValue& value) {
  static const std::string kEncodedPlaceholder = absl::Base64Escape(kPlaceholder);
  // An array has the text or its name-based UUID. An hstore is an object, or a string with one.
  static const std::array kJsonPlaceholders = {
      fmt::format("[{:?}]", kPlaceholder), fmt::format("[{:?}]", kEncodedPlaceholder),
      fmt::format("{{{0:?}:{0:?}}}", kPlaceholder),
      std::string(R"(["b68a35a7-17ad-35b3-af2a-ae46edb4545a"])")};
  const std::string_view text = value.text;
  if (text.size() < kPlaceholder.size() || text.size() > kMaxPlaceholderBytes) return false;
  const bool is_array = value.kind == JsonKind::kArray;
  if (!is_array && !text.starts_with('{'))
    return text == kPlaceholder || text == kEncodedPlaceholder;
  if (text.contains(',')) return is_array && has_placeholder_numbers(text);
  return std::ranges::contains(kJsonPlaceholders, minify_json(text).value_or(""));
}

DecodedText decode_debezium_value(const JsonValue& value, Type type,
                                  const std::optional<SqlType>& sql_type,
                                  const FieldEncoding& encoding) {
  const TargetType target = classify_type(type, sql_type);
  if (!sql_type || !sql_type->is_array) return decode_scalar(value, target, encoding);
  if (value.kind != JsonKind::kArray) return std::nullopt;
  return decode_array(value.text, target, encoding);
}

}  // namespace nyala
