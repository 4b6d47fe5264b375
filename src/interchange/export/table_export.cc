#include "interchange/export/table_export.h"

#include <absl/strings/match.h>
#include <arrow/io/interfaces.h>

#include <ranges>

#include "client/enum_labels.h"
#include "client/master_call.h"
#include "client/write/row_selection.h"
#include "common/data/hidden_key.h"
#include "interchange/export/batch_writer.h"
#include "interchange/export/csv_output.h"
#include "interchange/ordered_tasks.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

constexpr Duration kListingTimeout = std::chrono::seconds(30);

/// Formats batches in parallel.
class CsvWriter final : public BatchWriter {
 public:
  static Result<std::unique_ptr<BatchWriter>> create_writer(
      const CsvFormat& format, const std::shared_ptr<arrow::io::OutputStream>& output) {
    auto writer = std::make_unique<CsvWriter>();
    writer->output_ = output;
    writer->format_ = &format;
    RETURN_IF_ERROR(writer->write_text(format.format_header()));
    return writer;
  }

  Result<void> write_batch(ColumnBatch batch) override {
    withhold_header_rows(batch);
    if (batch.columns.size() == 1 && last_line_.empty()) withhold_value(batch);
    return formatters_.start_task([this, batch = std::move(batch)] -> Result<std::string> {
      return format_->format_rows(batch);
    });
  }

  Result<void> finish_file() override {
    RETURN_IF_ERROR(formatters_.finish_tasks());
    RETURN_IF_ERROR(write_text(last_line_));
    for (const auto& [line, count] : header_row_counts_) {
      for (uint64_t index = 0; index < count; ++index) RETURN_IF_ERROR(write_text(line));
    }
    return {};
  }

 private:
  /// Moves the rows for which CsvFormat::must_be_last holds to header_row_counts_.
  void withhold_header_rows(ColumnBatch& batch) {
    std::vector<uint32_t> kept_rows;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      if (format_->must_be_last(batch, row)) {
        ++header_row_counts_[format_->format_rows(select_rows(batch, std::span(&row, 1)))];
      } else {
        kept_rows.push_back(row);
      }
    }
    if (kept_rows.size() < batch.row_count) batch = select_rows(batch, kept_rows);
  }

  /// Moves a value to last_line_. An empty line at the end need not mean a NULL.
  void withhold_value(ColumnBatch& batch) {
    std::vector<uint32_t> rows(
        std::from_range, std::views::iota(uint32_t{0}, static_cast<uint32_t>(batch.row_count)));
    const auto value_row = std::ranges::find_last_if(rows, [&](uint32_t row) {
                             return !batch.columns[0].is_null(row);
                           }).begin();
    if (value_row == rows.end()) return;
    last_line_ = format_->format_rows(select_rows(batch, {&*value_row, 1}));
    rows.erase(value_row);
    batch = select_rows(batch, rows);
  }

  Result<void> write_text(const Result<std::string>& text) {
    RETURN_IF_ERROR(text);
    return convert_result(output_->Write(*text));
  }

  std::shared_ptr<arrow::io::OutputStream> output_;
  std::string last_line_;
  /// By their text.
  std::map<std::string, uint64_t> header_row_counts_;
  /// Outlives this object.
  const CsvFormat* format_ = nullptr;
  OrderedTasks<std::string> formatters_{std::bind_front(&CsvWriter::write_text, this)};
};

Schema make_file_schema(const Schema& table_schema, const ExportOptions& options) {
  Schema schema = remove_hidden_key(table_schema);
  if (options.changes) schema.columns.push_back(add_change_column(table_schema).columns.back());
  return schema;
}

Result<uint64_t> write_rows(BlockingClient& client, const TableHandle& table,
                            const ExportOptions& options, const ProgressObserver& observer,
                            BatchWriter& writer) {
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table->schema, {}));
  const auto scanner = client.open_scanner(
      table, std::move(plan), {.snapshot = options.snapshot, .changes = options.changes});
  const std::string stage = "Saving " + table->name;
  const EnumLabelDecoder labels(table->sql_rules, table->schema, {});
  uint64_t row_count = 0;
  while (true) {
    ASSIGN_OR_RETURN(std::optional<ColumnBatch> batch, client.read_batch(*scanner));
    if (!batch) break;
    row_count += batch->row_count;
    labels.decode_batch(*batch);
    RETURN_IF_ERROR(writer.write_batch(*std::move(batch)));
    RETURN_IF_ERROR(observer.report_progress(
        stage, static_cast<double>(row_count) / std::max(row_count, options.estimated_row_count)));
  }
  RETURN_IF_ERROR(writer.finish_file());
  return row_count;
}

}  // namespace

Result<void> check_view_is_populated(BlockingClient& client, const Table& table) {
  if (!table.sql_rules.is_materialized_view) return {};
  pb::ListTablesRequest request;
  request.set_includes_sql_objects(true);
  request.set_omits_definitions(true);
  ASSIGN_OR_RETURN(const pb::ListTablesResponse response,
                   call_master(client, kListTablesMethod, request, kListingTimeout));
  for (const pb::TableObjects& objects : response.sql_objects().table_objects()) {
    if (objects.table_name() != table.name || !objects.is_unpopulated_view()) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "materialized view \"{}\" has not been populated: run REFRESH MATERIALIZED VIEW",
        table.name);
  }
  return {};
}

Result<uint64_t> export_table(BlockingClient& client, FileSystem& file_system,
                              const TableHandle& table, const ExportOptions& options,
                              const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const auto output, OutputFile::create_file(options.path, OutputMode::kReplace));
  return export_table(client, file_system, table, options, observer, *output);
}

Result<uint64_t> export_table(BlockingClient& client, FileSystem& file_system,
                              const TableHandle& table, const ExportOptions& options,
                              const ProgressObserver& observer, OutputFile& output) {
  ASSIGN_OR_RETURN(const FileFormat format, resolve_file_format(options.path, options.format));
  if (format == FileFormat::kJsonLines || absl::EndsWithIgnoreCase(options.path, ".gz")) {
    return make_error(ErrorCode::kUnsupported, "{}: export writes Parquet or uncompressed CSV",
                      options.path);
  }
  const char delimiter = absl::EndsWithIgnoreCase(options.path, ".tsv") ? '\t' : ',';
  const Schema schema = make_file_schema(table->schema, options);
  if (schema.columns.empty()) {
    return make_error(ErrorCode::kUnsupported,
                      "table \"{}\" has no column, so a file cannot hold its rows", table->name);
  }
  const CsvFormat csv_format(schema, table->sql_rules, delimiter);
  ASSIGN_OR_RETURN(const auto writer,
                   format == FileFormat::kParquet
                       ? create_parquet_writer(make_arrow_schema(schema), output.get_stream())
                       : CsvWriter::create_writer(csv_format, output.get_stream()));
  ASSIGN_OR_RETURN(const uint64_t row_count, write_rows(client, table, options, observer, *writer));
  RETURN_IF_ERROR(output.publish_file(file_system));
  return row_count;
}

}  // namespace nyala
