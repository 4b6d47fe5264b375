#include "interchange/arrow/arrow_conversion.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <arrow/api.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/extension/uuid.h>
#include <fmt/ranges.h>

#include <cmath>

#include "common/data/hidden_key.h"
#include "common/data/value_validator.h"

namespace nyala {
namespace {

constexpr size_t kUuidBytes = 16;

/// Refers to memory of a batch, and keeps the batch alive.
class BorrowedBuffer final : public arrow::Buffer {
 public:
  BorrowedBuffer(std::shared_ptr<const ColumnBatch> owner, std::span<const std::byte> bytes)
      : Buffer(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()),
        owner_(std::move(owner)) {}

 private:
  std::shared_ptr<const ColumnBatch> owner_;
};

template <class Element>
std::shared_ptr<arrow::Buffer> generate_buffer(size_t count, auto get_element) {
  std::vector<Element> elements(count);
  for (size_t index = 0; index < count; ++index)
    elements[index] = static_cast<Element>(get_element(index));
  return arrow::Buffer::FromVector(std::move(elements));
}

std::shared_ptr<arrow::Buffer> generate_bitmap(size_t count, auto get_bit) {
  std::vector<uint8_t> bytes((count + 7) / 8);
  for (size_t index = 0; index < count; ++index)
    bytes[index / 8] |= static_cast<uint8_t>(get_bit(index)) << (index % 8);
  return arrow::Buffer::FromVector(std::move(bytes));
}

arrow::BufferVector make_buffers(const std::shared_ptr<const ColumnBatch>& batch,
                                 const Column& column) {
  const size_t count = column.get_row_count();
  const auto borrow_values = [&](auto values) -> std::shared_ptr<arrow::Buffer> {
    return std::make_shared<BorrowedBuffer>(batch, std::as_bytes(std::span(values)));
  };
  const auto get_integer = [&](size_t row) { return column.get_int64(row); };
  const auto validity =
      column.has_nulls() ? generate_bitmap(count, [&](size_t row) { return !column.is_null(row); })
                         : nullptr;
  switch (column.get_type().kind) {
    case TypeKind::kBoolean:
      return {validity,
              generate_bitmap(count, [&](size_t row) { return column.get_int64(row) != 0; })};
    case TypeKind::kInt16:
      return {validity, generate_buffer<int16_t>(count, get_integer)};
    case TypeKind::kInt32:
      return {validity, generate_buffer<int32_t>(count, get_integer)};
    case TypeKind::kDate:
      return {validity, generate_buffer<int32_t>(count, [&](size_t row) {
                return std::max<int64_t>(column.get_int64(row), -INT32_MAX);
              })};
    case TypeKind::kTimestamp:
    case TypeKind::kTimestampTz:
      if (!std::ranges::contains(column.get_int64_values(), INT64_MIN))
        return {validity, borrow_values(column.get_int64_values())};
      return {validity, generate_buffer<int64_t>(count, [&](size_t row) {
                return std::max(column.get_int64(row), -INT64_MAX);
              })};
    case TypeKind::kFloat32:
      return {validity,
              generate_buffer<float>(count, [&](size_t row) { return column.get_double(row); })};
    case TypeKind::kFloat64:
      return {validity, borrow_values(column.get_double_values())};
    case TypeKind::kDecimal:
      return {validity, get_physical_type(column.get_type()) == PhysicalType::kInt128
                            ? borrow_values(column.get_int128_values())
                            : generate_buffer<Int128>(count, get_integer)};
    case TypeKind::kText:
    case TypeKind::kVarchar:
    case TypeKind::kBinary:
      // A batch is at most one message, so its offsets fit in 32 bits.
      return {
          validity,
          generate_buffer<int32_t>(
              count + 1,
              [&](size_t index) { return index == 0 ? 0 : column.get_end_offsets()[index - 1]; }),
          borrow_values(column.get_byte_data())};
    case TypeKind::kUuid:
      return {validity, generate_buffer<Int128>(count, [&](size_t row) {
                return column.is_null(row) ? Int128{}
                                           : load_unaligned<Int128>(column.get_bytes(row).data());
              })};
    default:
      return {validity, borrow_values(column.get_int64_values())};
  }
}

template <class Array>
void append_values(const arrow::Array& array, Column& column, auto append_value) {
  const auto& typed_array = static_cast<const Array&>(array);
  column.reserve_rows(array.length());
  const bool has_nulls = array.null_count() != 0;
  for (int64_t row = 0; row < array.length(); ++row) {
    has_nulls&& array.IsNull(row) ? column.append_null() : append_value(typed_array.GetView(row));
  }
}

/// Copies an array whose values have the layout of `output`. A NULL's slot becomes zero.
template <class Element>
void copy_values(const arrow::Array& array, std::span<Element> output, Column& column) {
  std::copy_n(array.data()->GetValues<Element>(1), output.size(), output.begin());
  for (size_t row = 0, end = array.null_count() == 0 ? 0 : output.size(); row < end; ++row) {
    if (array.IsValid(row)) continue;
    output[row] = 0;
    column.set_null(row);
  }
}

/// Requires an array of get_arrow_type(type), or of binary values for a UUID.
Column copy_array(const arrow::Array& array, Type type) {
  Column column(type);
  const auto append_integer = [&](int64_t value) { column.append_int64(value); };
  const auto append_double = [&](double value) { column.append_double(value); };
  switch (type.kind) {
    case TypeKind::kBoolean:
      append_values<arrow::BooleanArray>(array, column, append_integer);
      break;
    case TypeKind::kInt16:
      append_values<arrow::Int16Array>(array, column, append_integer);
      break;
    case TypeKind::kInt32:
      append_values<arrow::Int32Array>(array, column, append_integer);
      break;
    case TypeKind::kDate:
      append_values<arrow::Date32Array>(array, column, [&](int32_t value) {
        column.append_int64(value == -INT32_MAX ? INT32_MIN : value);
      });
      break;
    case TypeKind::kInt64:
    case TypeKind::kTimestamp:
    case TypeKind::kTimestampTz:
      copy_values(array, column.extend_int64(array.length()), column);
      break;
    case TypeKind::kFloat32:
      append_values<arrow::FloatArray>(array, column, append_double);
      break;
    case TypeKind::kFloat64:
      copy_values(array, column.extend_double(array.length()), column);
      break;
    case TypeKind::kDecimal:
      append_values<arrow::Decimal128Array>(array, column, [&](std::string_view bytes) {
        get_physical_type(type) == PhysicalType::kInt128
            ? column.append_int128(load_unaligned<Int128>(bytes.data()))
            : column.append_int64(load_unaligned<int64_t>(bytes.data()));
      });
      break;
    case TypeKind::kUuid:
      append_values<arrow::BinaryArray>(array, column, [&](std::string_view value) {
        std::string bytes;
        const bool is_text =
            value.size() > kUuidBytes &&
            absl::HexStringToBytes(absl::StrReplaceAll(value, {{"-", ""}}), &bytes);
        column.append_bytes(is_text ? bytes : value);
      });
      break;
    default:
      append_values<arrow::BinaryArray>(
          array, column, [&](std::string_view value) { column.append_bytes(value); });
  }
  return column;
}

/// Unlike Arrow's cast, keeps the infinities of every unit.
std::expected<Column, ConversionError> convert_timestamps(const arrow::TimestampArray& array,
                                                          Type type, bool rounds_timestamps) {
  const arrow::TimeUnit::type unit = static_cast<const arrow::TimestampType&>(*array.type()).unit();
  const int64_t factor = unit == arrow::TimeUnit::SECOND  ? 1'000'000
                         : unit == arrow::TimeUnit::MILLI ? 1000
                                                          : 1;
  Column column(type);
  const std::span<int64_t> values = column.extend_int64(array.length());
  copy_values(array, values, column);
  for (int64_t row = 0; row < array.length(); ++row) {
    int64_t& value = values[row];
    std::string_view failure;
    if (value == INT64_MAX || value <= -INT64_MAX) {
      value = value > 0 ? INT64_MAX : INT64_MIN;
    } else if (unit == arrow::TimeUnit::NANO) {
      const int64_t remainder = value % 1000;
      if (remainder != 0 && !rounds_timestamps) failure = "holds no fraction of a microsecond";
      // Ties go to the even microsecond.
      const bool rounds_away = std::abs(remainder) + (value / 1000 & 1) > 500;
      value = value / 1000 + (rounds_away ? (remainder < 0 ? -1 : 1) : 0);
    } else if (__builtin_mul_overflow(value, factor, &value)) {
      failure = "cannot hold the value, which is out of range";
    }
    if (failure.empty()) continue;
    return std::unexpected(
        ConversionError{row, {ErrorCode::kInvalidArgument, fmt::format("{} {}", type, failure)}});
  }
  return column;
}

/// Bisects, since a failed cast does not say where.
int64_t find_first_uncastable_row(const arrow::Array& array,
                                  const std::shared_ptr<arrow::DataType>& target) {
  int64_t first = 0;
  for (int64_t count = array.length(); count > 1;) {
    const int64_t half = count / 2;
    const bool is_castable = arrow::compute::Cast(*array.Slice(first, half), target).ok();
    first += is_castable ? half : 0;
    count = is_castable ? count - half : half;
  }
  return first;
}

/// Returns the first row of `source` that is outside the range of `column`, and that Arrow's safe
/// cast has nevertheless converted: to an infinity, to zero or with wraparound.
std::optional<int64_t> find_out_of_range_row(const arrow::Array& source, const Column& column) {
  const Type type = column.get_type();
  const Result<Type> source_type = get_column_type(*source.type());
  if (!source_type || *source_type == type) return std::nullopt;
  const auto find_row = [&](auto is_out_of_range) -> std::optional<int64_t> {
    for (int64_t row = 0; row < source.length(); ++row) {
      if (!column.is_null(row) && is_out_of_range(row)) return row;
    }
    return std::nullopt;
  };
  const auto is_zero_or_infinite = [](double value) { return value == 0 || std::isinf(value); };
  if (source_type->kind == TypeKind::kFloat64 && type.kind == TypeKind::kFloat32) {
    const arrow::DoubleArray numbers(
        arrow::compute::Cast(source, arrow::float64()).ValueOrDie()->data());
    return find_row([&](int64_t row) {
      return is_zero_or_infinite(column.get_double(row)) &&
             !is_zero_or_infinite(numbers.Value(row));
    });
  }
  if (type.kind == TypeKind::kDate && source.type_id() == arrow::Type::TIMESTAMP) {
    if (static_cast<const arrow::TimestampType&>(*source.type()).unit() > arrow::TimeUnit::MILLI) {
      const auto* values = source.data()->GetValues<int64_t>(1);
      return find_row(
          [&](int64_t row) { return values[row] == INT64_MAX || values[row] <= -INT64_MAX; });
    }
    const auto target = get_arrow_type(*source_type);
    if (arrow::compute::Cast(source, target).ok()) return std::nullopt;
    return find_first_uncastable_row(source, target);
  }
  const bool is_floating_point = get_physical_type(type) == PhysicalType::kDouble;
  if (get_physical_type(*source_type) != PhysicalType::kBytes ||
      !(is_floating_point || arrow::is_integer(get_arrow_type(type)->id()))) {
    return std::nullopt;
  }
  const arrow::LargeBinaryArray texts(
      arrow::compute::Cast(source, arrow::large_binary()).ValueOrDie()->data());
  return find_row([&](int64_t row) {
    const std::string_view text = texts.GetView(row);
    if (!is_floating_point) return column.get_int64(row) < 0 && !text.starts_with('-');
    return is_zero_or_infinite(column.get_double(row)) &&
           text.find_first_of("123456789") < text.find_first_of("eE");
  });
}

}  // namespace

Error convert_status(const arrow::Status& status) {
  return {
      status.IsIOError() ? ErrorCode::kIoError : ErrorCode::kInvalidArgument,
      status.detail() ? status.message() + ": " + status.detail()->ToString() : status.message()};
}

std::shared_ptr<arrow::DataType> get_arrow_type(Type type) {
  switch (type.kind) {
    case TypeKind::kBoolean:
      return arrow::boolean();
    case TypeKind::kInt16:
      return arrow::int16();
    case TypeKind::kInt32:
      return arrow::int32();
    case TypeKind::kInt64:
      return arrow::int64();
    case TypeKind::kFloat32:
      return arrow::float32();
    case TypeKind::kFloat64:
      return arrow::float64();
    case TypeKind::kDecimal:
      return arrow::decimal128(type.precision, type.scale);
    case TypeKind::kText:
    case TypeKind::kVarchar:
      return arrow::utf8();
    case TypeKind::kBinary:
      return arrow::binary();
    case TypeKind::kUuid:
      return arrow::extension::uuid();
    case TypeKind::kDate:
      return arrow::date32();
    case TypeKind::kTimestamp:
      return arrow::timestamp(arrow::TimeUnit::MICRO);
    case TypeKind::kTimestampTz:
      return arrow::timestamp(arrow::TimeUnit::MICRO, "UTC");
    case TypeKind::kInterval:
      return arrow::duration(arrow::TimeUnit::MICRO);
  }
  std::unreachable();
}

Result<Type> get_column_type(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  if (id == arrow::Type::DICTIONARY)
    return get_column_type(*static_cast<const arrow::DictionaryType&>(type).value_type());
  if (type.Equals(arrow::extension::uuid())) return Type{TypeKind::kUuid};
  if (id == arrow::Type::BOOL) return Type{TypeKind::kBoolean};
  if (arrow::is_integer(id)) {
    const int bit_count = type.bit_width() + (arrow::is_unsigned_integer(id) ? 1 : 0);
    if (bit_count > 64) return Type{TypeKind::kDecimal, 20, 0};
    return Type{bit_count <= 16   ? TypeKind::kInt16
                : bit_count <= 32 ? TypeKind::kInt32
                                  : TypeKind::kInt64};
  }
  if (arrow::is_floating(id))
    return Type{id == arrow::Type::DOUBLE ? TypeKind::kFloat64 : TypeKind::kFloat32};
  if (const auto* decimal = dynamic_cast<const arrow::DecimalType*>(&type);
      decimal != nullptr && decimal->precision() <= kMaxDecimalPrecision && decimal->scale() >= 0) {
    return Type{TypeKind::kDecimal, static_cast<uint8_t>(decimal->precision()),
                static_cast<uint8_t>(decimal->scale())};
  }
  if (arrow::is_string(id) || id == arrow::Type::STRING_VIEW || id == arrow::Type::NA)
    return Type{TypeKind::kText};
  if (arrow::is_base_binary_like(id) || id == arrow::Type::BINARY_VIEW ||
      id == arrow::Type::FIXED_SIZE_BINARY) {
    return Type{TypeKind::kBinary};
  }
  if (id == arrow::Type::DATE32 || id == arrow::Type::DATE64) return Type{TypeKind::kDate};
  if (const auto* timestamp = dynamic_cast<const arrow::TimestampType*>(&type)) {
    return Type{timestamp->timezone().empty() ? TypeKind::kTimestamp : TypeKind::kTimestampTz};
  }
  return make_error(ErrorCode::kUnsupported, "Arrow type {} has no column type", type.ToString());
}

Result<void> check_extension_type(const arrow::Field& field) {
  const std::string name =
      field.HasMetadata() ? field.metadata()->Get("ARROW:extension:name").ValueOr("") : "";
  const auto* extension = dynamic_cast<const arrow::ExtensionType*>(field.type().get());
  if ((extension != nullptr ? extension->extension_name() : name) != "pandas.period") return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "column \"{}\" holds pandas periods, which no column type represents; convert "
                    "them with to_timestamp() or astype(str)",
                    field.name());
}

std::shared_ptr<arrow::Schema> make_arrow_schema(const Schema& schema,
                                                 std::span<const ColumnId> columns) {
  arrow::FieldVector fields;
  for (size_t index = 0; index < (columns.empty() ? schema.columns.size() : columns.size());
       ++index) {
    const ColumnSchema& column =
        columns.empty() ? schema.columns[index] : *schema.find_column(columns[index]);
    if (columns.empty() && is_hidden_column(column.id)) continue;
    fields.push_back(arrow::field(column.name, get_arrow_type(column.type), column.is_nullable));
  }
  return arrow::schema(std::move(fields));
}

Result<Schema> make_table_schema(const arrow::Schema& fields,
                                 std::span<const std::string> key_names) {
  Schema schema;
  for (const auto& field : fields.fields()) {
    RETURN_IF_ERROR(check_extension_type(*field));
    const Result<Type> type = get_column_type(*field->type());
    if (!type) return add_context(type.error(), fmt::format("column \"{}\"", field->name()));
    schema.columns.push_back(
        {.id = {static_cast<uint32_t>(schema.columns.size() + 1)},
         .name = field->name(),
         .type = *type,
         .is_nullable = field->nullable() && !std::ranges::contains(key_names, field->name())});
  }
  for (const std::string& name : key_names) {
    const ColumnSchema* column = schema.find_column(name);
    if (column == nullptr)
      return make_error(ErrorCode::kInvalidArgument,
                        "key column \"{}\" is not among the columns {}", name,
                        fields.field_names());
    schema.key_columns.push_back(column->id);
  }
  if (key_names.empty()) add_hidden_key(schema);
  RETURN_IF_ERROR(validate_schema(schema));
  return schema;
}

Result<std::shared_ptr<arrow::RecordBatch>> convert_to_arrow(
    ColumnBatch batch, std::shared_ptr<arrow::Schema> fields) {
  const auto owner = std::make_shared<const ColumnBatch>(std::move(batch));
  arrow::ArrayDataVector arrays;
  for (const Column& column : owner->columns) {
    arrays.push_back(arrow::ArrayData::Make(get_arrow_type(column.get_type()), owner->row_count,
                                            make_buffers(owner, column)));
  }
  auto record_batch =
      arrow::RecordBatch::Make(std::move(fields), owner->row_count, std::move(arrays));
  RETURN_IF_ERROR(convert_result(record_batch->Validate()));
  return record_batch;
}

arrow::Result<std::shared_ptr<arrow::Array>> decode_array(std::shared_ptr<arrow::Array> array) {
  if (const auto* encoded = dynamic_cast<const arrow::DictionaryArray*>(array.get())) {
    ARROW_ASSIGN_OR_RAISE(const auto values, decode_array(encoded->dictionary()));
    return arrow::compute::Take(*values, *encoded->indices());
  }
  if (array->type_id() == arrow::Type::STRING_VIEW)
    return arrow::compute::Cast(*array, arrow::large_utf8());
  if (array->type_id() == arrow::Type::BINARY_VIEW)
    return arrow::compute::Cast(*array, arrow::large_binary());
  return array;
}

std::expected<Column, ConversionError> convert_from_arrow(
    const std::shared_ptr<arrow::Array>& array, Type type, bool rounds_timestamps) {
  if (const auto* extension = dynamic_cast<const arrow::ExtensionArray*>(array.get())) {
    return convert_from_arrow(extension->storage(), type, rounds_timestamps);
  }
  if (array->type_id() == arrow::Type::TIMESTAMP &&
      (type.kind == TypeKind::kTimestamp || type.kind == TypeKind::kTimestampTz)) {
    return convert_timestamps(static_cast<const arrow::TimestampArray&>(*array), type,
                              rounds_timestamps);
  }
  const auto target = type.kind == TypeKind::kUuid ? arrow::binary() : get_arrow_type(type);
  const auto cast_array =
      array->type()->Equals(target) ? array : arrow::compute::Cast(*array, target);
  if (!cast_array.ok()) {
    const int64_t row = find_first_uncastable_row(*array, target);
    return std::unexpected(ConversionError{
        row, convert_status(arrow::compute::Cast(*array->Slice(row, 1), target).status())});
  }
  Column column = copy_array(**cast_array, type);
  if (const std::optional<int64_t> row = find_out_of_range_row(*array, column)) {
    return std::unexpected(ConversionError{
        *row, {ErrorCode::kInvalidArgument, fmt::format("out of range for {}", type)}});
  }
  const size_t row = ValueValidator(type).find_invalid_row(column);
  if (row == column.get_row_count()) return column;
  return std::unexpected(ConversionError{static_cast<int64_t>(row),
                                         validate_value(type, column.get_value(row)).error()});
}

}  // namespace nyala
