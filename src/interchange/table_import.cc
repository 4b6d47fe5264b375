#include "interchange/table_import.h"

#include <arrow/type.h>

#include <filesystem>

#include "interchange/schema_inference.h"
#include "interchange/sharded_writer.h"

namespace nyala {
namespace {

struct ImportPlan {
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
  if (format == FileFormat::kCsv) return open_csv_file(path, options.csv, key_names, observer);
  return format == FileFormat::kParquet ? open_parquet_file(path)
                                        : open_json_lines_file(path, observer);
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
  if (const Result<TableHandle> table = client.open_table(options.table_name)) {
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
                   plan.table ? plan.table->schema : infer_schema(plan.files, key_names, observer));
  const Table target = plan.table ? *plan.table : Table{.schema = plan.schema};
  for (const InputFile& file : plan.files) {
    auto converter = FileConverter::create_converter(file, target, options.conversion);
    if (!converter) return add_context(converter.error(), file.path);
    const Result<void> is_allowed =
        refuse_affected_writes(target.sql_rules, target.schema, {&converter->get_spec(), 1});
    if (!is_allowed && !client.get_options().client.ignores_sql_rules) {
      return make_error(is_allowed.error().code,
                        "{}: {}. \\copy in psql evaluates it, and --ignore-sql-rules skips it",
                        file.path, is_allowed.error().message);
    }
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
  const auto split_rows = [&](const InputBatch& batch) -> Result<std::vector<WriteBatch>> {
    ASSIGN_OR_RETURN(const WriteBatch write, converter.convert_batch(batch));
    return writer.split_batch(write);
  };
  const auto submit_rows = [&](std::vector<WriteBatch> batches) {
    for (const WriteBatch& batch : batches) row_count += batch.rows.row_count;
    return writer.submit_batches(std::move(batches));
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
  ImportSummary summary;
  if (plan->table == nullptr) {
    ASSIGN_OR_RETURN(plan->table,
                     client.create_table({.name = options.table_name, .schema = plan->schema}));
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
