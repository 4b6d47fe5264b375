#include "interchange/table_import.h"

#include <arrow/record_batch.h>
#include <arrow/type.h>

#include <filesystem>

#include "client/sql_values.h"
#include "interchange/schema_inference.h"
#include "interchange/sharded_writer.h"
#include "interchange/table_names.h"

namespace nyala {
namespace {

struct ImportPlan {
  std::string table_name;
  /// Null if the table must be created with `schema`.
  TableHandle table;
  Schema schema;
  std::vector<InputFile> files;
  std::vector<FileConverter> converters;
};

Result<InputFile> open_input_file(const std::string& path, const ImportOptions& options,
                                  std::span<const std::string> key_names,
                                  const ProgressObserver& observer) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{}",
                      error ? error.message() : "expected a regular file, since it is read twice");
  }
  ASSIGN_OR_RETURN(const FileFormat format, resolve_file_format(path, options.format));
  if (format == FileFormat::kCsv)
    return open_csv_file({path, options.encoding}, options.csv, key_names, observer);
  return format == FileFormat::kParquet ? open_parquet_file(path)
                                        : open_json_lines_file({path, options.encoding}, observer);
}

Result<void> validate_file(const InputFile& file, const FileConverter& converter,
                           const ProgressObserver& observer) {
  return process_file(
      file, "Checking " + file.path, observer,
      [&](const InputBatch& batch) {
        return converter.convert_batch(batch).transform([](auto&&) {});
      },
      [] -> Result<void> { return {}; });
}

Result<ImportPlan> prepare_import(BlockingClient& client, const ImportOptions& options,
                                  const ProgressObserver& observer) {
  ImportPlan plan;
  std::vector<std::string> key_names;
  ASSIGN_OR_RETURN(plan.table_name, fetch_table_name(client, options.table_name));
  if (const Result<TableHandle> table = client.open_table(plan.table_name)) {
    plan.table = *table;
    for (const ColumnId id : plan.table->schema.key_columns)
      key_names.push_back(plan.table->schema.find_column(id)->name);
    if (!options.key_names.empty() &&
        !std::ranges::equal(options.key_names, key_names, {}, normalize_name, normalize_name)) {
      return make_error(ErrorCode::kAlreadyExists, "table \"{}\" exists with another primary key",
                        options.table_name);
    }
  } else if (table.error().code != ErrorCode::kNotFound) {
    return std::unexpected(table.error());
  } else if (options.key_names.empty()) {
    return make_error(ErrorCode::kNotFound, "{}; pass --create --key COLUMN,... to create it",
                      table.error().message);
  } else {
    key_names = options.key_names;
  }

  for (const std::string& path : options.paths) {
    Result<InputFile> file = open_input_file(path, options, key_names, observer);
    if (!file) return add_context(file.error(), path);
    // A JSON Lines file without rows has no fields to match.
    if (file->fields->num_fields() > 0) plan.files.push_back(*std::move(file));
  }
  ASSIGN_OR_RETURN(plan.schema,
                   plan.table ? plan.table->schema
                              : infer_schema(plan.files, key_names, options.conversion, observer));
  if (plan.table == nullptr) RETURN_IF_ERROR(validate_sql_names(plan.table_name, plan.schema));
  const Table target = plan.table ? *plan.table : Table{.schema = plan.schema};
  for (const InputFile& file : plan.files) {
    auto converter = FileConverter::create_converter(file, target, options.conversion);
    if (!converter) return add_context(converter.error(), file.path);
    RETURN_IF_ERROR(validate_file(file, *converter, observer));
    plan.converters.push_back(*std::move(converter));
  }
  return plan;
}

}  // namespace

Result<uint64_t> load_file(const ConnectOptions& options, const TableHandle& table,
                           const InputFile& file, const FileConverter& converter,
                           const ProgressObserver& observer) {
  ShardedWriter writer(options, table);
  uint64_t row_count = 0;
  using Block = std::pair<int64_t, std::vector<ShardedWriter::Submission>>;
  const auto split_rows = [&](const InputBatch& batch) -> Result<Block> {
    ASSIGN_OR_RETURN(const std::vector<WriteBatch> writes, converter.convert_batch(batch));
    return Block(batch.rows->num_rows(), writer.split_batches(writes));
  };
  const auto submit_rows = [&](Block block) {
    row_count += block.first;
    return writer.submit_batches(std::move(block.second));
  };
  RETURN_IF_ERROR(process_file(file, "Loading " + file.path, observer, split_rows, submit_rows));
  if (const Result<void> result = writer.finish_writes(); !result)
    return add_context(result.error(), file.path);
  return row_count;
}

Result<ImportSummary> import_files(BlockingClient& client, const ImportOptions& options,
                                   const ProgressObserver& observer) {
  Result<ImportPlan> plan = prepare_import(client, options, observer);
  if (!plan)
    return make_error(plan.error().code, "{}\nNothing was imported.", plan.error().message);
  ImportSummary summary{.table_name = plan->table_name};
  if (plan->table == nullptr) {
    ASSIGN_OR_RETURN(plan->table,
                     client.create_table({.name = plan->table_name, .schema = plan->schema}));
    summary.created_schema = plan->schema;
  }
  for (size_t index = 0; index < plan->files.size(); ++index) {
    const Result<uint64_t> row_count = load_file(
        client.get_options(), plan->table, plan->files[index], plan->converters[index], observer);
    if (!row_count) {
      return make_error(row_count.error().code,
                        "{}\nSome rows may have been imported. Repeating the command is safe.",
                        row_count.error().message);
    }
    summary.row_count += *row_count;
  }
  return summary;
}

}  // namespace nyala
