#include "common/data/types.h"

#include <array>
#include <limits>

#include "common/data/value_codec.h"

namespace nyala {
namespace {

template <class Integer>
constexpr IntegerRange kRangeOf{std::numeric_limits<Integer>::min(),
                                std::numeric_limits<Integer>::max()};

}  // namespace

bool is_valid_type(Type type) {
  if (type.kind < TypeKind::kBoolean || type.kind > TypeKind::kInterval) return false;
  if (type.kind != TypeKind::kVarchar && type.max_length != 0) return false;
  if (type.kind != TypeKind::kDecimal) return type.precision == 0 && type.scale == 0;
  return type.precision >= 1 && type.precision <= kMaxDecimalPrecision &&
         type.scale <= kMaxDecimalPrecision;
}

std::string format_as(Type type) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"invalid", "boolean", "smallint", "integer", "bigint", "real", "double precision", "numeric",
       "text", "varchar", "bytea", "uuid", "date", "timestamp", "timestamptz", "interval"});
  const size_t index = std::to_underlying(type.kind);
  const std::string_view name = kNames[index < kNames.size() ? index : 0];
  if (type.kind == TypeKind::kDecimal) {
    return fmt::format("{}({},{})", name, type.precision, type.scale);
  }
  return type.max_length != 0 ? fmt::format("{}({})", name, type.max_length) : std::string(name);
}

IntegerRange get_integer_range(Type type) {
  switch (type.kind) {
    case TypeKind::kBoolean:
      return {0, 1};
    case TypeKind::kInt16:
      return kRangeOf<int16_t>;
    case TypeKind::kInt32:
    case TypeKind::kDate:
      return kRangeOf<int32_t>;
    case TypeKind::kDecimal:
      return {1 - get_power_of_ten(type.precision), get_power_of_ten(type.precision) - 1};
    default:
      return kRangeOf<int64_t>;
  }
}

ValueView view_value(const Value& value) {
  return std::visit([](const auto& typed_value) -> ValueView { return typed_value; }, value);
}

Value copy_value(const ValueView& value) {
  return std::visit(
      []<class T>(T typed_value) -> Value {
        if constexpr (std::is_same_v<T, std::string_view>) {
          return std::string(typed_value);
        } else {
          return typed_value;
        }
      },
      value);
}

void write_type(ByteWriter& writer, Type type) {
  writer.write_fixed(type.kind);
  if (type.kind == TypeKind::kDecimal) {
    writer.write_fixed(type.precision);
    writer.write_fixed(type.scale);
  }
  if (type.kind == TypeKind::kVarchar) writer.write_fixed(type.max_length);
}

Type read_type(ByteReader& reader) {
  Type type{reader.read_fixed<TypeKind>()};
  if (type.kind == TypeKind::kDecimal) {
    type.precision = reader.read_fixed<uint8_t>();
    type.scale = reader.read_fixed<uint8_t>();
  }
  if (type.kind == TypeKind::kVarchar) type.max_length = reader.read_fixed<uint32_t>();
  if (is_valid_type(type)) return type;
  reader.mark_failed();
  return {};
}

void write_value(ByteWriter& writer, const ValueView& value) {
  const auto* bytes = std::get_if<std::string_view>(&value);
  writer.write_in_place(
      value_codec::kMaxFixedBytes + (bytes != nullptr ? bytes->size() : 0), [&](char* output) {
        return std::visit(
            [&](auto typed_value) { return value_codec::encode_value(output, typed_value); },
            value);
      });
}

Value read_value(ByteReader& reader) {
  ValueView value;
  value_codec::decode_value(reader, value);
  return copy_value(value);
}

}  // namespace nyala
