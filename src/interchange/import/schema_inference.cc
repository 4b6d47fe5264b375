#include "interchange/import/schema_inference.h"

#include <arrow/api.h>

#include <ranges>

#include "interchange/arrow/arrow_text.h"
#include "interchange/import/change_labels.h"
#include "interchange/import/path_partitions.h"
#include "interchange/import/type_evidence.h"

namespace nyala {
namespace {

/// The values per block and column that decide whether a text column looks like another type.
constexpr int64_t kSampleCount = 16;

struct ColumnEvidence {
  void merge_evidence(const ColumnEvidence& later) {
    values.merge_evidence(later.values);
    has_nanoseconds |= later.has_nanoseconds;
    sample_count += later.sample_count;
    typed_sample_count += later.typed_sample_count;
    if (first_text_value.empty()) first_text_value = later.first_text_value;
  }

  TypeEvidence values;
  bool has_nanoseconds = false;
  size_t sample_count = 0;
  /// The samples that fit a type other than text.
  size_t typed_sample_count = 0;
  /// Describes the first value that fits only text.
  std::string first_text_value;
};

struct InferredColumn {
  std::string name;
  /// The type that every file declares, or null if the values decide.
  std::shared_ptr<arrow::DataType> declared_type;
  /// The files that declare the column NOT NULL.
  size_t required_count = 0;
  ColumnEvidence evidence;
};

bool has_nanosecond_unit(const arrow::DataType& type) {
  const auto* timestamp = dynamic_cast<const arrow::TimestampType*>(&type);
  return timestamp != nullptr && timestamp->unit() == arrow::TimeUnit::NANO;
}

TextConventions get_conventions(const InputFile& file, int field_index,
                                const ConversionOptions& options) {
  if (is_partition_field(file, field_index))
    return {.has_time_zone = options.time_zone.has_value()};
  if (file.format == FileFormat::kCsv) {
    return {.number_style = options.number_style,
            .allows_decimal_comma = file.delimiter == ';',
            .has_time_zone = options.time_zone.has_value()};
  }
  const bool is_string = file.format == FileFormat::kParquet
                             ? arrow::is_string(file.fields->field(field_index)->type()->id())
                             : file.string_field_indexes.contains(field_index);
  return {.origin = is_string ? TextOrigin::kString : TextOrigin::kTyped,
          .has_time_zone = options.time_zone.has_value()};
}

Result<ColumnEvidence> examine_values(const InputFile& file, const InputBatch& batch,
                                      int field_index, const ConversionOptions& options) {
  const auto& array = batch.rows->column(field_index);
  ASSIGN_OR_RETURN(const auto text, convert_result(format_array(*array)));
  const auto& strings = static_cast<const arrow::StringArray&>(*text);
  const TextConventions conventions = get_conventions(file, field_index, options);
  ColumnEvidence evidence;
  if (arrow::is_decimal(array->type_id())) evidence.values.require_exact_type();
  for (int64_t row = 0; row < strings.length(); ++row) {
    if (strings.IsNull(row) || evidence.values.observe_value(strings.GetView(row), conventions))
      continue;
    evidence.first_text_value = fmt::format("{} in {}, {}", quote_excerpt(strings.GetView(row)),
                                            file.path, batch.describe_position(row));
    break;
  }
  // A sample counts as typed if an option could make it so.
  const TextConventions lenient_conventions{conventions.origin, NumberStyle::kDecimalPoint};
  for (int64_t row = 0; row < strings.length(); row += strings.length() / kSampleCount + 1) {
    if (strings.IsNull(row)) continue;
    ++evidence.sample_count;
    evidence.typed_sample_count +=
        TypeEvidence().observe_value(strings.GetView(row), conventions) ||
        TypeEvidence().observe_value(strings.GetView(row), lenient_conventions) ||
        TypeEvidence().observe_value(strings.GetView(row),
                                     {conventions.origin, NumberStyle::kDecimalComma});
  }
  return evidence;
}

ColumnEvidence examine_nanoseconds(const arrow::Array& array) {
  const auto has_fraction = [](std::optional<int64_t> value) {
    return value && *value % 1000 != 0 && *value != INT64_MAX && *value > -INT64_MAX;
  };
  const auto& timestamps = static_cast<const arrow::TimestampArray&>(array);
  return {.has_nanoseconds = std::any_of(timestamps.begin(), timestamps.end(), has_fraction)};
}

class SchemaInference {
 public:
  SchemaInference(std::span<const InputFile> files, const ConversionOptions& options,
                  const ProgressObserver& observer)
      : files_(files), options_(options), observer_(observer) {}

  Result<Schema> infer_schema(std::span<const std::string> key_names) {
    for (const InputFile& file : files_) RETURN_IF_ERROR(add_columns(file));
    for (const InputFile& file : files_) RETURN_IF_ERROR(examine_file(file));
    std::vector<std::string> key_column_names;
    for (const std::string& name : key_names) {
      const InferredColumn* column = find_column(name);
      key_column_names.push_back(column == nullptr ? name : column->name);
    }
    arrow::FieldVector fields;
    for (const InferredColumn& column : columns_) {
      fields.push_back(arrow::field(
          column.name, choose_type(column, std::ranges::contains(key_column_names, column.name)),
          column.required_count < files_.size()));
    }
    return make_table_schema(arrow::Schema(fields), key_column_names);
  }

 private:
  InferredColumn* find_column(const std::string& name) {
    const auto column = std::ranges::find(
        columns_, normalize_name(name),
        [](const InferredColumn& candidate) { return normalize_name(candidate.name); });
    return column == columns_.end() ? nullptr : &*column;
  }

  Result<void> add_columns(const InputFile& file) {
    const bool is_parquet = file.format == FileFormat::kParquet;
    const std::optional<int> label_index = find_label_field(file);
    for (const auto& [index, field] : std::views::enumerate(file.fields->fields())) {
      const std::string name = normalize_name(field->name());
      if (name.empty() || index == label_index) continue;
      RETURN_IF_ERROR(check_extension_type(*field));
      if (!validate_value({TypeKind::kText}, name)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: column name {:?} is not UTF-8; pass --encoding", file.path, name);
      }
      const auto type = is_parquet && !is_partition_field(file, index) ? field->type() : nullptr;
      InferredColumn* column = find_column(name);
      if (column == nullptr)
        column = &columns_.emplace_back(is_parquet ? field->name() : name, type);
      column->required_count += !field->nullable();
      auto& declared_type = column->declared_type;
      if (declared_type != nullptr && type != nullptr && declared_type->id() == arrow::Type::NA)
        declared_type = type;
      if (declared_type != nullptr &&
          (type == nullptr ||
           !(type->id() == arrow::Type::NA || is_same_column_type(*type, *declared_type)))) {
        declared_type = nullptr;
      }
      if (declared_type != nullptr && has_nanosecond_unit(*type)) declared_type = type;
    }
    return {};
  }

  static bool is_same_column_type(const arrow::DataType& left, const arrow::DataType& right) {
    const Result<Type> left_type = get_column_type(left);
    const Result<Type> right_type = get_column_type(right);
    // make_table_schema reports a type that no column has.
    return !right_type || (left_type && *left_type == *right_type);
  }

  Result<void> examine_file(const InputFile& file) {
    std::vector<std::pair<int, InferredColumn*>> targets;
    for (int index = 0; index < file.fields->num_fields(); ++index) {
      const arrow::Field& field = *file.fields->field(index);
      InferredColumn* column = find_column(field.name());
      if (column != nullptr && (!column->declared_type || has_nanosecond_unit(*field.type())))
        targets.emplace_back(index, column);
    }
    if (targets.empty()) return {};
    const auto examine_batch = [&](const InputBatch& batch) -> Result<std::vector<ColumnEvidence>> {
      std::vector<ColumnEvidence> evidence;
      for (const auto& [index, column] : targets) {
        ASSIGN_OR_RETURN(evidence.emplace_back(),
                         column->declared_type ? examine_nanoseconds(*batch.rows->column(index))
                                               : examine_values(file, batch, index, options_));
      }
      return evidence;
    };
    const auto merge_evidence = [&](const std::vector<ColumnEvidence>& evidence) -> Result<void> {
      for (const auto& [target, part] : std::views::zip(targets, evidence))
        target.second->evidence.merge_evidence(part);
      return {};
    };
    return process_file(file, "Inferring types from " + file.path, observer_, examine_batch,
                        merge_evidence);
  }

  std::shared_ptr<arrow::DataType> choose_type(const InferredColumn& column, bool is_key) const {
    const ColumnEvidence& evidence = column.evidence;
    if (column.declared_type != nullptr && !evidence.has_nanoseconds) return column.declared_type;
    const Type type = evidence.values.choose_type(is_key);
    std::string cause;
    if (evidence.has_nanoseconds) {
      cause = "a timestamp holds no fraction of a microsecond";
    } else if (type.kind == TypeKind::kText &&
               2 * evidence.typed_sample_count > evidence.sample_count) {
      cause = evidence.values.needs_text()
                  ? fmt::format("of the value {}", evidence.first_text_value)
                  : "no other type keeps all its values as they are written";
    }
    if (!cause.empty()) {
      observer_.report_notice(
          fmt::format("column {:?} is text because {}. For another type, create the table first, "
                      "or pass --null or --decimal-separator",
                      column.name, cause));
    }
    return get_arrow_type(type);
  }

  std::span<const InputFile> files_;
  const ConversionOptions& options_;
  const ProgressObserver& observer_;
  std::vector<InferredColumn> columns_;
};

}  // namespace

Result<Schema> infer_schema(std::span<const InputFile> files,
                            std::span<const std::string> key_names,
                            const ConversionOptions& options, const ProgressObserver& observer) {
  return SchemaInference(files, options, observer).infer_schema(key_names);
}

}  // namespace nyala
