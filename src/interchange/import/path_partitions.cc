#include "interchange/import/path_partitions.h"

#include <arrow/api.h>
#include <arrow/util/uri.h>

#include <filesystem>

namespace nyala {
namespace {

constexpr std::string_view kNullValue = "__HIVE_DEFAULT_PARTITION__";

Result<InputBatch> append_values(const std::vector<PathPartition>& partitions,
                                 const std::shared_ptr<arrow::Schema>& fields, InputBatch batch) {
  const int64_t row_count = batch.rows->num_rows();
  for (const PathPartition& partition : partitions) {
    const arrow::StringScalar value =
        partition.value ? arrow::StringScalar(*partition.value) : arrow::StringScalar();
    ASSIGN_OR_RETURN(const auto column,
                     convert_result(arrow::MakeArrayFromScalar(value, row_count)));
    const int index = batch.rows->num_columns();
    ASSIGN_OR_RETURN(batch.rows,
                     convert_result(batch.rows->AddColumn(index, fields->field(index), column)));
    if (!batch.presence.empty()) batch.presence.emplace_back(row_count, true);
    if (!batch.is_json_string.empty()) batch.is_json_string.emplace_back(row_count, false);
  }
  return batch;
}

}  // namespace

std::vector<PathPartition> list_path_partitions(const std::string& path) {
  std::vector<PathPartition> partitions;
  std::error_code ignored_error;
  auto directory = std::filesystem::absolute(path, ignored_error).lexically_normal();
  while (true) {
    directory = directory.parent_path();
    const std::string text = directory.filename();
    const size_t name_length = text.find('=');
    if (name_length == std::string::npos || name_length == 0) return partitions;
    PathPartition partition{arrow::util::UriUnescape(text.substr(0, name_length))};
    if (const std::string value = text.substr(name_length + 1); value != kNullValue)
      partition.value = arrow::util::UriUnescape(value);
    partitions.insert(partitions.begin(), std::move(partition));
  }
}

bool is_partition_field(const InputFile& file, int64_t field_index) {
  return field_index >= file.fields->num_fields() - file.partition_field_count;
}

void add_partition_fields(InputFile& file, std::vector<PathPartition> partitions) {
  arrow::FieldVector fields = file.fields->fields();
  std::erase_if(partitions, [&](const PathPartition& partition) {
    return std::ranges::contains(fields, normalize_name(partition.name),
                                 [](const auto& field) { return normalize_name(field->name()); });
  });
  if (partitions.empty()) return;
  for (const PathPartition& partition : partitions)
    fields.push_back(arrow::field(partition.name, arrow::utf8()));
  file.fields = arrow::schema(std::move(fields));
  file.partition_field_count = static_cast<int>(partitions.size());
  const auto append = std::bind_front(append_values, std::move(partitions), file.fields);
  file.open_reader = [append, open_reader = std::move(file.open_reader)] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(BlockReader reader, open_reader());
    return [append, reader = std::move(reader)] mutable {
      Result<std::optional<InputBlock>> block = reader();
      if (!block || !*block) return block;
      (*block)->decode_rows = [append, decode_rows = std::move((*block)->decode_rows)] mutable {
        return decode_rows().and_then(append);
      };
      return block;
    };
  };
}

}  // namespace nyala
