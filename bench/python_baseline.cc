// The C++ client's side of the comparison in interchange_rates.py. Prints the seconds of one task.
//
// Usage: python_baseline CLUSTER_DIRECTORY TABLE [PARQUET_FILE ROWS_PER_CALL]
// With a file it upserts the rows, which are converted before the clock starts. Otherwise it scans.
#include <absl/strings/numbers.h>
#include <arrow/api.h>
#include <arrow/compute/initialize.h>
#include <parquet/arrow/reader.h>

#include "client/blocking_client.h"
#include "interchange/arrow/arrow_writes.h"

namespace nyala {
namespace {

constexpr int64_t kMaxSubmissionRowCount = 16'384;

Result<std::vector<WriteBatch>> read_batches(const std::string& path, const Schema& schema,
                                             int64_t batch_row_count) {
  RETURN_IF_ERROR(convert_result(arrow::compute::Initialize()));
  parquet::arrow::FileReaderBuilder builder;
  RETURN_IF_ERROR(convert_result(builder.OpenFile(path)));
  ASSIGN_OR_RETURN(const auto file, convert_result(builder.Build()));
  file->set_batch_size(batch_row_count);
  ASSIGN_OR_RETURN(const auto reader, convert_result(file->GetRecordBatchReader()));
  ASSIGN_OR_RETURN(const auto converter,
                   ArrowWriteConverter::create_converter(schema, *reader->schema(), {}));
  std::vector<WriteBatch> batches;
  for (auto next_rows : *reader) {
    ASSIGN_OR_RETURN(const auto rows, convert_result(std::move(next_rows)));
    ASSIGN_OR_RETURN(batches.emplace_back(), converter.convert_batch(*rows, 0, {}));
  }
  return batches;
}

/// Waits for the acknowledgements after every `call_row_count` rows, as a Python call does.
Result<void> write_batches(BlockingClient& client, const TableHandle& table,
                           std::span<const WriteBatch> batches, size_t call_row_count) {
  const auto session = client.create_session();
  Result<void> status;
  size_t unflushed_row_count = 0;
  for (const WriteBatch& batch : batches) {
    RETURN_IF_ERROR(client.submit_write(*session, table, {&batch, 1}, {}, [&](WriteResult result) {
      if (result.error) status = std::unexpected(*result.error);
    }));
    unflushed_row_count += batch.rows.row_count;
    if (unflushed_row_count < call_row_count) continue;
    client.flush_session(*session);
    unflushed_row_count = 0;
  }
  client.flush_session(*session);
  return status;
}

Result<void> scan_table(BlockingClient& client, const TableHandle& table) {
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table->schema, {}));
  const auto scanner = client.open_scanner(table, std::move(plan));
  while (true) {
    ASSIGN_OR_RETURN(const auto batch, client.read_batch(*scanner));
    if (!batch) return {};
  }
}

Result<double> measure_seconds(std::span<char* const> arguments) {
  int64_t call_row_count = 0;
  const bool is_write = arguments.size() == 4 && absl::SimpleAtoi(arguments[3], &call_row_count) &&
                        call_row_count > 0;
  if (!is_write && arguments.size() != 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected CLUSTER_DIRECTORY TABLE [PARQUET_FILE ROWS_PER_CALL]");
  }
  ASSIGN_OR_RETURN(ConnectOptions options, read_cluster_directory(arguments[0]));
  ASSIGN_OR_RETURN(const auto client, BlockingClient::create_client(std::move(options)));
  ASSIGN_OR_RETURN(const TableHandle table, client->open_table(arguments[1]));
  std::vector<WriteBatch> batches;
  if (is_write) {
    ASSIGN_OR_RETURN(batches, read_batches(arguments[2], table->schema,
                                           std::min(call_row_count, kMaxSubmissionRowCount)));
  }
  const auto start_time = std::chrono::steady_clock::now();
  RETURN_IF_ERROR(is_write ? write_batches(*client, table, batches, call_row_count)
                           : scan_table(*client, table));
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

}  // namespace
}  // namespace nyala

int main(int argc, char** argv) {
  const auto seconds = nyala::measure_seconds(std::span(argv, argc).subspan(1));
  if (!seconds) {
    fmt::println(stderr, "{}", seconds.error());
    return 1;
  }
  fmt::println("{}", *seconds);
  return 0;
}
