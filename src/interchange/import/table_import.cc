#include "interchange/import/table_import.h"

#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <sys/utsname.h>

#include <filesystem>
#include <fstream>

#include "client/bulk_writer.h"
#include "client/master_call.h"
#include "client/routing/split_routes.h"
#include "client/table_identity.h"
#include "client/write/sql_values.h"
#include "common/data/hidden_key.h"
#include "common/version_gate.h"
#include "interchange/files/file_access.h"
#include "interchange/import/cluster_import_record.h"
#include "interchange/import/duplicate_keys.h"
#include "interchange/import/local_import_record.h"
#include "interchange/import/path_partitions.h"
#include "interchange/import/schema_inference.h"
#include "interchange/table_names.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/import_record_methods.h"

namespace nyala {
namespace {

/// Each this many rows add a second to the timeout of an atomic import's commit.
constexpr uint64_t kCommitRowsPerSecond = 50'000;

/// A small table is expanded before a file of this size is loaded into it.
constexpr uint64_t kBulkLoadFileBytes = 1 << 20;

struct InputSize {
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
};

struct ImportPlan {
  std::string table_name;
  /// Null if the table must be created with `schema`.
  TableHandle table;
  Schema schema;
  std::vector<InputFile> files;
  std::vector<FileConverter> converters;
  InputSize size;
  uint64_t duplicate_row_count = 0;
};

struct ValidatedBlock {
  InputSize size;
  std::vector<KeyHash> key_hashes;
  uint64_t null_row_count = 0;
};

/// A JSON Lines file without rows has no fields to match.
bool has_contents(const InputFile& file) {
  return file.fields->num_fields() > 0 || file.row_count > 0;
}

/// Replaces each directory by its files. Hive and Spark start the names of other files with _ or a
/// dot.
Result<std::vector<std::string>> expand_directories(std::span<const std::string> paths) {
  std::vector<std::string> files;
  for (const std::string& path : paths) {
    const Result<FileEntry> target = get_file_entry(path);
    if (!target && is_object_uri(path)) return std::unexpected(target.error());
    if (!target || !target->is_directory) {
      files.push_back(path);
      continue;
    }
    const size_t earlier_count = files.size();
    ASSIGN_OR_RETURN(const auto entries, list_file_entries(path, /*is_recursive=*/true));
    for (const FileEntry& entry : entries) {
      const bool is_hidden = std::ranges::any_of(
          std::filesystem::path(entry.name), [](const std::filesystem::path& component) {
            const std::string& name = component.native();
            return name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
          });
      if (!entry.is_directory && !is_hidden)
        files.push_back(path + (path.ends_with('/') ? "" : "/") + entry.name);
    }
    if (files.size() == earlier_count)
      return make_error(ErrorCode::kInvalidArgument, "{}: the directory has no file", path);
  }
  return files;
}

Result<InputFile> open_input_file(const std::string& path, const ImportOptions& options,
                                  const CsvTarget& target, const ProgressObserver& observer) {
  std::error_code error;
  if (!is_object_uri(path) && !std::filesystem::is_regular_file(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{}",
                      error ? error.message() : "expected a regular file, since it is read twice");
  }
  ASSIGN_OR_RETURN(const FileFormat format, resolve_file_format(path, options.format));
  if (format == FileFormat::kCsv)
    return open_csv_file({path, options.encoding}, options.csv, target, observer);
  return format == FileFormat::kParquet ? open_parquet_file(path)
                                        : open_json_lines_file({path, options.encoding}, observer);
}

/// `table` is null if it will be created. Otherwise only its columns are taken from the path.
Result<InputFile> open_partitioned_file(const std::string& path, const ImportOptions& options,
                                        const TableHandle& table, CsvTarget target,
                                        const ProgressObserver& observer) {
  std::vector<PathPartition> partitions = list_path_partitions(path);
  std::erase_if(partitions, [&](const PathPartition& partition) {
    return options.ignores_path_partitions ||
           (table && match_column(remove_hidden_key(table->schema), partition.name) == nullptr);
  });
  std::erase_if(target.key_names, [&](const std::string& name) {
    return std::ranges::any_of(partitions, [&](const PathPartition& partition) {
      return normalize_name(partition.name) == normalize_name(name);
    });
  });
  ASSIGN_OR_RETURN(InputFile file, open_with_change_check(path, [&] {
                     return open_input_file(path, options, target, observer);
                   }));
  if (has_contents(file)) add_partition_fields(file, std::move(partitions));
  return file;
}

/// A larger import is faster without a transaction, and can be resumed.
bool is_atomic_by_default(InputSize size) {
  return size.row_count <= 200'000'000 && size.size_bytes <= uint64_t{32} << 30;
}

/// Adds the size of `file` to that of `plan`, and its keys to `key_hashes`.
Result<void> validate_file(const InputFile& file, const FileConverter& converter,
                           const ImportOptions& options, const ProgressObserver& observer,
                           ImportPlan& plan, KeyHashSet& key_hashes) {
  const auto validate_batch = [&](const InputBatch& batch) -> Result<ValidatedBlock> {
    ASSIGN_OR_RETURN(const std::vector<WriteBatch> writes, converter.convert_batch(batch));
    ValidatedBlock block{.null_row_count = batch.null_row_count};
    for (const WriteBatch& write : writes) {
      block.size.row_count += write.rows.row_count;
      block.size.size_bytes += get_size_bytes(write.rows);
      if (options.duplicate_key_action != DuplicateKeyAction::kKeepLast &&
          !has_hidden_key(plan.schema))
        append_key_hashes(write.rows, plan.schema.key_columns.size(), block.key_hashes);
    }
    return block;
  };
  uint64_t null_row_count = 0;
  const auto add_block = [&](const ValidatedBlock& block) -> Result<void> {
    null_row_count += block.null_row_count;
    plan.size.row_count += block.size.row_count;
    plan.size.size_bytes += block.size.size_bytes;
    for (const KeyHash& hash : block.key_hashes) RETURN_IF_ERROR(key_hashes.add_hash(hash));
    return {};
  };
  RETURN_IF_ERROR(process_file(file, "Checking " + file.path, observer, validate_batch, add_block));
  if (null_row_count > 0 && !options.csv.is_empty_row_null) {
    observer.report_notice(
        fmt::format("{}: {} empty rows are rows of NULLs; --empty-rows skip omits them", file.path,
                    null_row_count));
  }
  return {};
}

/// Returns the number of rows that have the key of an earlier row, if `options` allow them.
Result<uint64_t> check_duplicate_keys(const ImportPlan& plan, const ImportOptions& options,
                                      const ProgressObserver& observer, KeyHashSet& key_hashes) {
  ASSIGN_OR_RETURN(const DuplicateHashes duplicates, key_hashes.find_duplicates(observer));
  if (duplicates.duplicate_count == 0) return 0;
  ASSIGN_OR_RETURN(const std::string example,
                   describe_first_duplicate(plan.schema, plan.files, plan.converters,
                                            duplicates.examples, observer));
  const std::string message = fmt::format("{}; {} of {} rows have the key of an earlier row",
                                          example, duplicates.duplicate_count, plan.size.row_count);
  if (options.duplicate_key_action == DuplicateKeyAction::kError || options.creates_table) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}. Choose a unique key or no key, or pass --duplicate-keys keep-last",
                      message);
  }
  observer.report_notice(
      fmt::format("{}, and {}. --duplicate-keys error rejects such input", message,
                  plan.schema.version_column ? "the highest version wins" : "overwrite it"));
  return duplicates.duplicate_count;
}

Result<ImportPlan> prepare_import(BlockingClient& client, const ImportOptions& options,
                                  const ProgressObserver& observer) {
  ImportPlan plan;
  CsvTarget csv_target;
  std::vector<std::string>& key_names = csv_target.key_names;
  ASSIGN_OR_RETURN(plan.table_name, fetch_table_name(client, options.table_name));
  if (const Result<TableHandle> table = client.open_table(plan.table_name)) {
    plan.table = *table;
    for (const ColumnId id : get_primary_key(plan.table->schema))
      key_names.push_back(plan.table->schema.find_column(id)->name);
    for (const ColumnSchema& column : remove_hidden_key(plan.table->schema).columns) {
      csv_target.column_names.push_back(column.name);
      if (!column.is_nullable) csv_target.not_null_names.push_back(column.name);
    }
    if (!options.key_names.empty() &&
        !std::ranges::equal(options.key_names, key_names, {}, normalize_name, normalize_name)) {
      return make_error(ErrorCode::kAlreadyExists, "table \"{}\" exists with another primary key",
                        options.table_name);
    }
  } else if (table.error().code != ErrorCode::kNotFound) {
    return std::unexpected(table.error());
  } else if (!options.creates_table) {
    return make_error(ErrorCode::kNotFound, "{}; pass --create --key COLUMN,... to create it",
                      table.error().message);
  } else {
    key_names = options.key_names;
  }

  ASSIGN_OR_RETURN(const auto paths, expand_directories(options.paths));
  for (const std::string& path : paths) {
    Result<InputFile> file = open_partitioned_file(path, options, plan.table, csv_target, observer);
    if (!file) return add_context(file.error(), path);
    if (has_contents(*file)) plan.files.push_back(*std::move(file));
  }
  ASSIGN_OR_RETURN(plan.schema,
                   plan.table ? plan.table->schema
                              : infer_schema(plan.files, key_names, options.conversion, observer));
  if (plan.table == nullptr) RETURN_IF_ERROR(validate_sql_names(plan.table_name, plan.schema));
  const Table target = plan.table ? *plan.table : Table{.schema = plan.schema};
  KeyHashSet key_hashes;
  for (const InputFile& file : plan.files) {
    auto converter = FileConverter::create_converter(file, target, options.conversion);
    if (!converter) return add_context(converter.error(), file.path);
    RETURN_IF_ERROR(validate_file(file, *converter, options, observer, plan, key_hashes));
    plan.converters.push_back(*std::move(converter));
  }
  ASSIGN_OR_RETURN(plan.duplicate_row_count,
                   check_duplicate_keys(plan, options, observer, key_hashes));
  return plan;
}

/// `record` may be null.
Result<void> load_atomically(ConnectOptions options, const ImportPlan& plan, ImportRecord* record,
                             const ProgressObserver& observer) {
  options.client.trusts_sql_values = true;  // FileConverter has normalized them.
  ASSIGN_OR_RETURN(const auto owned_client, BlockingClient::create_client(options));
  BlockingClient& client = *owned_client;
  TableHandle table = plan.table;
  for (const InputFile& file : plan.files)
    table = expand_table(client, table, get_file_size(file.path));
  const std::unique_ptr<Transaction> transaction = client.create_transaction();
  const auto add_writes = [&](const std::vector<WriteBatch>& writes) -> Result<void> {
    for (const WriteBatch& write : writes)
      RETURN_IF_ERROR(client.add_writes(*transaction, table, write));
    return {};
  };
  for (const auto& [file, converter] : std::views::zip(plan.files, plan.converters)) {
    RETURN_IF_ERROR(process_file(file, "Loading " + file.path, observer,
                                 std::bind_front(&FileConverter::convert_batch, &converter),
                                 add_writes));
  }
  const Duration timeout = client.get_options().client.default_timeout +
                           std::chrono::seconds(plan.size.row_count / kCommitRowsPerSecond);
  if (record != nullptr) RETURN_IF_ERROR(record->record_write(*plan.table));
  const Result<CommitResult> result = client.commit_writes(*transaction, {timeout});
  if (result && !result->rejected_row) return {};
  if (record != nullptr && (result || result.error().code != ErrorCode::kOutcomeUnknown))
    RETURN_IF_ERROR(record->revert_write());
  if (!result) return std::unexpected(result.error());
  return make_error(ErrorCode::kConflict, "the table refused a row: outcome={}",
                    result->rejected_row->outcome);
}

/// Returns nullptr if no record can be stored.
Result<std::unique_ptr<ImportRecord>> open_record(BlockingClient& client, const ImportPlan& plan,
                                                  const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const TableId permanent_id, fetch_permanent_id(client, plan.table->id));
  const TableLineage history{
      permanent_id, [&client](TableId id) { return fetch_permanent_id(client, id).has_value(); }};
  const bool has_cluster_records =
      client.get_async_client().get_master_client().get_version_gate().is_feature_enabled(
          kImportRecordsFeature);
  auto record = LocalImportRecord::open_record(*plan.table, history, plan.files,
                                               /*may_create=*/!has_cluster_records);
  if (record && *record) return record;
  if (has_cluster_records) return open_cluster_record(client, permanent_id, plan.files, observer);
  observer.report_notice(fmt::format("a repetition of this import will not be recognized: {}",
                                     record.error().message));
  return nullptr;
}

/// Gives the converters the hidden keys of an unfinished import of the same files. Returns nullptr
/// if the table has a primary key, or if no record can be stored.
Result<std::unique_ptr<ImportRecord>> record_import(BlockingClient& client, ImportPlan& plan,
                                                    bool is_atomic, bool is_appending,
                                                    const ProgressObserver& observer) {
  if (!has_hidden_key(plan.schema)) return nullptr;
  ASSIGN_OR_RETURN(std::unique_ptr<ImportRecord> record, open_record(client, plan, observer));
  while (is_appending && record && record->is_repetition()) {
    RETURN_IF_ERROR(record->remove_record());
    ASSIGN_OR_RETURN(record, open_record(client, plan, observer));
  }
  if (record == nullptr) return nullptr;
  // This run would fence that one, whose rows have other hidden keys and would remain.
  if (!is_atomic && record->has_running_writer()) {
    if (!record->is_repetition()) RETURN_IF_ERROR(record->remove_record());
    return make_error(
        ErrorCode::kConflict,
        "another import of these files into table \"{}\" is running or suspended. Let it "
        "finish, or end it and repeat the command",
        plan.table_name);
  }
  if (record->has_unrecognizable_rows(*plan.table)) {
    ASSIGN_OR_RETURN(const ScanResult rows, client.collect_rows(plan.table, {.limit = 1}));
    if (std::ranges::any_of(rows.batches, [](const auto& batch) { return batch.row_count > 0; })) {
      return make_error(
          ErrorCode::kConflict,
          "table \"{}\" was rewritten after an unfinished import of these files, whose "
          "rows would be added again. Delete any such rows, and pass --append",
          plan.table_name);
    }
  }
  if (!is_atomic) RETURN_IF_ERROR(record->record_write(*plan.table));
  if (record->is_repetition())
    observer.report_notice("this repeats an unfinished import, whose rows are not added again");
  for (size_t index = 0; index < plan.converters.size(); ++index)
    plan.converters[index].set_first_hidden_key(record->get_first_key(index));
  return record;
}

/// The session fences the delayed writes of this machine's earlier loads of `source_path`.
std::string make_session_name(const std::string& source_path) {
  utsname system{};
  uname(&system);
  // The sequence numbers come from the monotonic clock, which starts again at each boot.
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code ignored_error;
  return fmt::format(
      "{}:{}:{}", system.nodename, boot_id,
      (std::filesystem::current_path(ignored_error) / source_path).lexically_normal().string());
}

/// Upserts the rows of `file`, those of one key in order, and returns their count once all are
/// acknowledged.
Result<uint64_t> load_file(BlockingClient& client, const TableHandle& table, const InputFile& file,
                           const FileConverter& converter, const ProgressObserver& observer) {
  ConnectOptions options = client.get_options();
  options.client.trusts_sql_values = true;  // FileConverter has normalized them.
  ASSIGN_OR_RETURN(const auto writer,
                   BulkWriter::create_writer(std::move(options),
                                             expand_table(client, table, get_file_size(file.path)),
                                             make_session_name(file.path)));
  uint64_t row_count = 0;
  using Block = std::pair<int64_t, EncodedRows>;
  const auto encode_rows = [&](const InputBatch& batch) -> Result<Block> {
    ASSIGN_OR_RETURN(const std::vector<WriteBatch> writes, converter.convert_batch(batch));
    ASSIGN_OR_RETURN(EncodedRows rows, writer->encode_rows(writes));
    return Block(batch.rows->num_rows(), std::move(rows));
  };
  const auto submit_rows = [&](Block block) {
    row_count += block.first;
    return writer->write_rows(std::move(block.second));
  };
  RETURN_IF_ERROR(process_file(file, "Loading " + file.path, observer, encode_rows, submit_rows));
  if (const Result<Timestamp> result = writer->finish_writes(); !result)
    return add_context(result.error(), file.path);
  return row_count;
}

/// The message of an error says whether rows were written.
Result<void> load_files(BlockingClient& client, const ImportPlan& plan, bool is_atomic,
                        ImportRecord* record, std::string_view retry_advice,
                        const ProgressObserver& observer) {
  if (is_atomic) {
    const Result<void> loaded = load_atomically(client.get_options(), plan, record, observer);
    if (loaded) return {};
    return make_error(loaded.error().code, "{}\n{}", loaded.error().message,
                      loaded.error().code == ErrorCode::kOutcomeUnknown
                          ? fmt::format("All rows or none were imported. {}", retry_advice)
                          : "Nothing was imported.");
  }
  for (const auto& [file, converter] : std::views::zip(plan.files, plan.converters)) {
    const Result<uint64_t> row_count = load_file(client, plan.table, file, converter, observer);
    if (row_count) continue;
    return make_error(row_count.error().code, "{}\nSome rows may have been imported. {}",
                      row_count.error().message, retry_advice);
  }
  return {};
}

}  // namespace

TableHandle expand_table(BlockingClient& client, const TableHandle& table, uint64_t load_bytes) {
  if (!table->is_small || load_bytes < kBulkLoadFileBytes) return table;
  pb::ExpandTablesRequest request;
  request.add_table_ids(table->id.value);
  request.set_wait_ms(kMaxExpansionWait / std::chrono::milliseconds(1));
  return call_master(client, kExpandTablesMethod, request, 2 * kMaxExpansionWait)
      .and_then([&](const pb::ExpandTablesResponse&) { return client.open_table(table->id); })
      .transform([&](const TableHandle& expanded) {
        return client_internal::merge_splits(table, *expanded);
      })
      .value_or(table);
}

Result<ImportSummary> import_files(BlockingClient& client, const ImportOptions& options,
                                   const ProgressObserver& observer) {
  Result<ImportPlan> plan = prepare_import(client, options, observer);
  if (!plan)
    return make_error(plan.error().code, "{}\nNothing was imported.", plan.error().message);
  ImportSummary summary{.table_name = plan->table_name,
                        .row_count = plan->size.row_count,
                        .duplicate_row_count = plan->duplicate_row_count};
  if (plan->table == nullptr) {
    ASSIGN_OR_RETURN(plan->table,
                     client.create_table({.name = plan->table_name, .schema = plan->schema}));
    summary.created_schema = remove_hidden_key(plan->schema);
  }
  const bool is_keyless = has_hidden_key(plan->schema);
  const bool is_atomic = options.is_atomic.value_or(is_keyless && is_atomic_by_default(plan->size));
  const auto recorded = record_import(client, *plan, is_atomic, options.is_appending, observer);
  if (!recorded)
    return make_error(recorded.error().code, "{}\nNothing was imported.", recorded.error().message);
  ImportRecord* const record = recorded->get();
  std::string_view retry_advice = "Repeating the command is safe.";
  if (is_keyless) {
    retry_advice =
        record ? "Repeating the command with the unchanged files is safe, unless the table was "
                 "rewritten. Before cluster version 7, it must run on this machine."
               : "The table has no primary key, so repeating the command would duplicate them.";
  }
  Result<void> result = load_files(client, *plan, is_atomic, record, retry_advice, observer);
  if (result && record != nullptr) {
    result = record->remove_record();
    if (!result)
      result = add_context(result.error(), "all rows were imported, but its record may remain");
  }
  if (result) return summary;
  if (record == nullptr || !record->is_taken_over()) return std::unexpected(result.error());
  return make_error(ErrorCode::kConflict,
                    "another import of these files has continued this one, which had stalled. They "
                    "store the rows once, so repeat this command only for a second copy");
}

}  // namespace nyala
