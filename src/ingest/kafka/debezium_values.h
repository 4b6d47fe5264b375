// The encodings in which Debezium and Kafka Connect write SQL values as JSON.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "client/write/sql_type_text.h"
#include "ingest/kafka/json_reader.h"

namespace nyala {

/// The values are nanoseconds.
enum class TimeUnit : int64_t {
  kNanosecond = 1,
  kMicrosecond = 1'000,
  kMillisecond = 1'000'000,
  kDay = 86'400'000'000'000,
};

/// What a message's schema or the user says about a field. The column's type decides the rest.
struct FieldEncoding {
  std::optional<TimeUnit> time_unit;
  /// Whether a string in a numeric column is the base64 of an unscaled integer, or else its digits.
  std::optional<bool> is_base64_decimal;
  /// Set only by a schema, for a decimal.
  std::optional<int> scale;
  /// If not, time_unit applies neither to a date nor to an interval.
  bool is_from_schema = false;
  /// Set only by a schema: the default of the source's column, as JsonValue::text.
  std::optional<std::string> default_text;
  /// The field is optional and has a default, which Kafka Connect can write in place of a null.
  bool may_replace_null = false;

  friend bool operator==(const FieldEncoding&, const FieldEncoding&) = default;
};

/// By the name of the field. That of an array describes its elements.
using FieldEncodings = absl::flat_hash_map<std::string, FieldEncoding>;

/// `text` is the member "schema" of a change event or of its key.
Result<FieldEncodings> parse_connect_schema(std::string_view text);

/// True for the placeholder of a large value that an update has left unchanged.
bool is_unavailable_value(const JsonValue& value);

/// Returns SQL's text of `value` for a column of `type`, or nothing if it needs no decoding.
/// `sql_type` is that of SqlRules::column_types.
Result<std::optional<std::string>> decode_debezium_value(const JsonValue& value, Type type,
                                                         const std::optional<SqlType>& sql_type,
                                                         const FieldEncoding& encoding);

}  // namespace nyala
