#include "interchange/import/parquet_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arrow/api.h>

#include <nlohmann/json.hpp>

#include "interchange/arrow/arrow_text.h"
#include "interchange/text/text_conversion.h"

namespace nyala {
namespace {

constexpr const char* kBinaryElementsKey = "nyala:binary_elements";

arrow::Status append_json_string(const std::string& text, std::string& output) {
  try {
    output += nlohmann::json(text).dump();
    return arrow::Status::OK();
  } catch (const nlohmann::json::exception& error) {
    return arrow::Status::Invalid("a nested string is not UTF-8: ", error.what());
  }
}

bool is_uuid(const arrow::DataType& type) { return type.Equals(get_arrow_type({TypeKind::kUuid})); }

/// Requires a valid scalar that is not nested.
arrow::Result<std::string> format_scalar(const std::shared_ptr<arrow::Scalar>& scalar) {
  const arrow::Type::type id = scalar->type->id();
  if (id == arrow::Type::DURATION)
    return arrow::Status::Invalid("Arrow type ", scalar->type->ToString(), " has no column type");
  if (const auto* extension = dynamic_cast<const arrow::ExtensionScalar*>(scalar.get())) {
    if (!is_uuid(*scalar->type)) return format_scalar(extension->value);
    Column column({TypeKind::kUuid});
    column.append_bytes(static_cast<const arrow::BaseBinaryScalar&>(*extension->value).view());
    return format_cell(column, 0);
  }
  if (const auto* bytes = dynamic_cast<const arrow::BaseBinaryScalar*>(scalar.get())) {
    const bool is_text = arrow::is_string(id) || id == arrow::Type::STRING_VIEW;
    return is_text ? std::string(bytes->view()) : "\\x" + absl::BytesToHexString(bytes->view());
  }
  ARROW_ASSIGN_OR_RAISE(const auto values, arrow::MakeArrayFromScalar(*scalar, 1));
  ARROW_ASSIGN_OR_RAISE(const auto texts, format_array(*values));
  return static_cast<const arrow::StringArray&>(*texts).GetString(0);
}

arrow::Status append_json(const std::shared_ptr<arrow::Scalar>& scalar, std::string& output);

arrow::Status append_json_elements(const arrow::BaseListScalar& list, std::string& output) {
  const bool is_map = list.type->id() == arrow::Type::MAP;
  output += is_map ? '{' : '[';
  for (int64_t index = 0; index < list.value->length(); ++index) {
    if (index > 0) output += ',';
    ARROW_ASSIGN_OR_RAISE(std::shared_ptr<arrow::Scalar> element, list.value->GetScalar(index));
    if (is_map) {
      const arrow::ScalarVector pair = static_cast<const arrow::StructScalar&>(*element).value;
      ARROW_ASSIGN_OR_RAISE(const std::string key, format_scalar(pair[0]));
      ARROW_RETURN_NOT_OK(append_json_string(key, output));
      output += ':';
      element = pair[1];
    }
    ARROW_RETURN_NOT_OK(append_json(element, output));
  }
  output += is_map ? '}' : ']';
  return arrow::Status::OK();
}

arrow::Status append_json(const std::shared_ptr<arrow::Scalar>& scalar, std::string& output) {
  if (!scalar->is_valid) {
    output += "null";
    return arrow::Status::OK();
  }
  if (const auto* list = dynamic_cast<const arrow::BaseListScalar*>(scalar.get()))
    return append_json_elements(*list, output);
  if (const auto* extension = dynamic_cast<const arrow::ExtensionScalar*>(scalar.get());
      extension != nullptr && !is_uuid(*scalar->type)) {
    if (static_cast<const arrow::ExtensionType&>(*scalar->type).extension_name() != "arrow.json")
      return append_json(extension->value, output);
    ARROW_ASSIGN_OR_RAISE(const std::string json, format_scalar(scalar));
    if (!nlohmann::json::accept(json))
      return arrow::Status::Invalid("a nested value of type JSON is malformed");
    output += json;
    return arrow::Status::OK();
  }
  if (const auto* entry = dynamic_cast<const arrow::DictionaryScalar*>(scalar.get())) {
    ARROW_ASSIGN_OR_RAISE(const auto value, entry->GetEncodedValue());
    return append_json(value, output);
  }
  if (const auto* object = dynamic_cast<const arrow::StructScalar*>(scalar.get())) {
    output += '{';
    for (int index = 0; index < scalar->type->num_fields(); ++index) {
      if (index > 0) output += ',';
      ARROW_RETURN_NOT_OK(append_json_string(scalar->type->field(index)->name(), output));
      output += ':';
      ARROW_RETURN_NOT_OK(append_json(object->value[index], output));
    }
    output += '}';
    return arrow::Status::OK();
  }
  ARROW_ASSIGN_OR_RAISE(const std::string text, format_scalar(scalar));
  const arrow::Type::type id = scalar->type->id();
  // JSON has no number for NaN and the infinities, whose text does not end in a digit.
  const bool is_number =
      (arrow::is_numeric(id) || arrow::is_decimal(id)) && absl::ascii_isdigit(text.back());
  if (!is_number && id != arrow::Type::BOOL) return append_json_string(text, output);
  output += text;
  return arrow::Status::OK();
}

arrow::Result<std::shared_ptr<arrow::Array>> format_json_array(const arrow::Array& array) {
  arrow::StringBuilder builder;
  std::string text;
  for (int64_t row = 0; row < array.length(); ++row) {
    ARROW_ASSIGN_OR_RAISE(const auto scalar, array.GetScalar(row));
    text.clear();
    ARROW_RETURN_NOT_OK(append_json(scalar, text));
    ARROW_RETURN_NOT_OK(scalar->is_valid ? builder.Append(text) : builder.AppendNull());
  }
  return builder.Finish();
}

void decode_hexadecimal_strings(nlohmann::json& value) {
  if (value.is_array()) std::ranges::for_each(value, decode_hexadecimal_strings);
  if (std::string bytes;
      value.is_string() && absl::HexStringToBytes(value.get<std::string>().substr(2), &bytes)) {
    value = std::move(bytes);
  }
}

}  // namespace

bool has_binary_elements(const arrow::DataType& type) {
  const auto get_value_type = [](const arrow::DataType& source) -> const arrow::DataType& {
    const auto* dictionary = dynamic_cast<const arrow::DictionaryType*>(&source);
    return dictionary != nullptr ? *dictionary->value_type() : source;
  };
  const auto* list = dynamic_cast<const arrow::BaseListType*>(&get_value_type(type));
  if (list == nullptr) return false;
  const arrow::DataType& element = get_value_type(*list->value_type());
  return arrow::is_binary(element.id()) || element.id() == arrow::Type::FIXED_SIZE_BINARY ||
         element.id() == arrow::Type::BINARY_VIEW || has_binary_elements(element);
}

std::shared_ptr<arrow::Field> flatten_field(const arrow::Field& field,
                                            const arrow::Array& flat_array) {
  const std::shared_ptr<arrow::Field> flat_field = field.WithType(flat_array.type());
  if (!has_binary_elements(*field.type())) return flat_field;
  return flat_field->WithMergedMetadata(arrow::key_value_metadata({kBinaryElementsKey}, {""}));
}

bool had_binary_elements(const arrow::Field& field) {
  return arrow::is_string(field.type()->id()) && field.HasMetadata() &&
         field.metadata()->Contains(kBinaryElementsKey);
}

std::expected<std::shared_ptr<arrow::Array>, ConversionError> decode_binary_elements(
    const arrow::Array& flat_array) {
  const auto& texts = static_cast<const arrow::StringArray&>(flat_array);
  arrow::StringBuilder builder;
  for (int64_t row = 0; row < texts.length(); ++row) {
    arrow::Status status;
    try {
      nlohmann::json list = texts.IsNull(row) ? nullptr : nlohmann::json::parse(texts.GetView(row));
      decode_hexadecimal_strings(list);
      status = list.is_null() ? builder.AppendNull() : builder.Append(list.dump());
    } catch (const nlohmann::json::exception&) {
      status = arrow::Status::Invalid("a binary element is not UTF-8");
    }
    if (!status.ok()) return std::unexpected(ConversionError{row, convert_status(status)});
  }
  return builder.Finish().ValueOrDie();
}

arrow::Result<std::shared_ptr<arrow::Array>> flatten_array(std::shared_ptr<arrow::Array> array) {
  ARROW_ASSIGN_OR_RAISE(array, decode_array(std::move(array)));
  const auto type = array->type();
  if (const auto* extension = dynamic_cast<const arrow::ExtensionArray*>(array.get());
      extension != nullptr && !is_uuid(*type)) {
    return flatten_array(extension->storage());
  }
  if (arrow::is_nested(type->id())) return format_json_array(*array);
  const auto* decimal = dynamic_cast<const arrow::DecimalType*>(type.get());
  if (arrow::is_time(type->id()) ||
      (decimal != nullptr && decimal->precision() > kMaxDecimalPrecision)) {
    return format_array(*array);
  }
  return array;
}

}  // namespace nyala
