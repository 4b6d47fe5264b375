#include "workload/table_history.h"

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <fstream>

namespace nyala::workload {
namespace {

namespace fs = std::filesystem;

constexpr char kWriteLogSuffix[] = ".writes";
/// How far the write log is ahead of writers without a rate.
constexpr uint64_t kUnlimitedRateLeadCount = 1 << 20;
constexpr size_t kMaxRewriteThreadCount = 8;

struct DatasetIdentity {
  uint64_t format_version = 1;
  uint64_t seed = 0;
  uint64_t row_count = 0;
  uint64_t updates_text = 0;

  bool operator==(const DatasetIdentity&) const = default;
};

struct FileHeader {
  DatasetIdentity identity;
  uint64_t operation_count = 0;
  uint32_t changed_row_count = 0;
  uint32_t unknown_row_count = 0;
};

DatasetIdentity identify_dataset(const Dataset& dataset) {
  return {.seed = dataset.get_seed(),
          .row_count = dataset.get_initial_row_count(),
          .updates_text = dataset.has_text_updates()};
}

template <class T>
void read_array(std::istream& input, std::span<T> values) {
  input.read(reinterpret_cast<char*>(values.data()), values.size_bytes());
}

template <class T>
void write_array(std::ostream& output, std::span<T> values) {
  output.write(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

/// Telemetry with a lower version than a row's own would be skipped.
Result<uint64_t> query_operation_count(const RunContext& context) {
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(context.dsn));
  ASSIGN_OR_RETURN(
      const SqlResult result,
      connection.execute_statement("SELECT coalesce(max(event_seq), 0) / 2 + 1 FROM shipments"));
  return std::get<int64_t>(result.parse_rows()[0][0]);
}

/// An insert sets every column, whatever the row was.
Result<void> rewrite_rows(RunContext& context, std::span<const uint32_t> shipment_ids) {
  constexpr size_t kBatchRowCount = 10'000;
  if (shipment_ids.empty()) return {};
  fmt::println(stderr, "rewriting {} rows of an interrupted run", shipment_ids.size());
  const auto chunks = shipment_ids | std::views::chunk(kBatchRowCount);
  const size_t thread_count = std::min<size_t>(chunks.size(), kMaxRewriteThreadCount);
  context.run_threads(thread_count, [&](size_t thread_index) -> Result<void> {
    ASSIGN_OR_RETURN(const auto connection, context.connect_client());
    const auto session = connection.client->create_session();
    for (const auto chunk :
         chunks | std::views::drop(thread_index) | std::views::stride(thread_count)) {
      RETURN_IF_ERROR(context.get_status());
      std::vector<Event> events;
      for (const uint32_t shipment_id : chunk) events.push_back({.shipment_id = shipment_id});
      ASSIGN_OR_RETURN(const WriteResult result,
                       connection.client->write_rows(
                           *session, connection.table,
                           make_write_batches(context.dataset, connection.table->schema, events)));
      if (result.error) return add_context(*result.error, "rewrite the rows of an interrupted run");
    }
    return {};
  });
  return context.get_status();
}

/// A process that is killed meanwhile leaves the previous contents.
Result<void> replace_file(const std::string& path, absl::FunctionRef<void(std::ostream&)> write) {
  const std::string temporary_path = path + ".new";
  std::ofstream output(temporary_path, std::ios::binary);
  write(output);
  if (output.flush() && std::rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot write {}: {}", path, std::strerror(errno));
}

/// Removes the unacknowledged batches, and returns the IDs of their rows.
std::vector<uint32_t> extract_unknown_ids(std::vector<WriterRecord>& records) {
  std::vector<uint32_t> shipment_ids;
  for (WriterRecord& record : records) {
    std::erase_if(record.batches, [&](const std::vector<Event>& events) {
      if (events.front().acknowledgement_index != Event::kUnacknowledged) return false;
      shipment_ids.append_range(events | std::views::transform(&Event::shipment_id));
      return true;
    });
  }
  return shipment_ids;
}

}  // namespace

Result<void> TableHistory::begin_run(RunContext& context, const BenchmarkOptions& options) {
  const std::string& directory = options.state_directory;
  if (directory.empty()) return {};
  std::error_code error;
  fs::create_directories(directory, error);
  if (DirectoryLock::is_locked(directory)) {
    if (options.checks_answers) {
      return make_error(ErrorCode::kAlreadyExists,
                        "another run is using {}: wait for it, or pass --no-checks", directory);
    }
    ASSIGN_OR_RETURN(operation_count_, query_operation_count(context));
  } else {
    ASSIGN_OR_RETURN(DirectoryLock lock, DirectoryLock::acquire_lock(directory));
    lock_.emplace(std::move(lock));
    ASSIGN_OR_RETURN(const auto connection, context.connect_client());
    path_ = fmt::format("{}/table-{}", directory, connection.table->id.value);
    ASSIGN_OR_RETURN(std::vector<uint32_t> unknown_ids, read_file(context.dataset));
    RETURN_IF_ERROR(read_write_log(context.dataset, unknown_ids));
    std::ranges::sort(unknown_ids);
    unknown_ids.erase(std::ranges::unique(unknown_ids).begin(), unknown_ids.end());
    RETURN_IF_ERROR(rewrite_rows(context, unknown_ids));
    for (const uint32_t id : unknown_ids) changed_rows_.push_back({id, {1, 1, 1}});
    // This run replaces the write log.
    RETURN_IF_ERROR(write_file(context.dataset, changed_rows_, {}));
    write_log_.options = options.writes;
    write_log_.options.first_operation_index = operation_count_;
  }
  context.next_shipment_id = get_next_shipment_id(context.dataset, operation_count_);
  return {};
}

Result<void> TableHistory::log_operations(uint64_t end_operation_index) {
  const std::lock_guard lock(mutex_);
  if (path_.empty() || end_operation_index <= write_log_.end_operation_index) return {};
  // About one write of the file per second.
  const WriteLog log{write_log_.options,
                     end_operation_index + (write_log_.options.rows_per_second != 0
                                                ? write_log_.options.rows_per_second
                                                : kUnlimitedRateLeadCount)};
  RETURN_IF_ERROR(replace_file(path_ + kWriteLogSuffix, [&](std::ostream& output) {
    write_array(output, std::span(&log, 1));
  }));
  write_log_ = log;
  return {};
}

Result<void> TableHistory::read_write_log(const Dataset& dataset,
                                          std::vector<uint32_t>& unknown_ids) {
  const std::string path = path_ + kWriteLogSuffix;
  std::error_code error;
  const uint64_t file_size = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  std::ifstream input(path, std::ios::binary);
  WriteLog log;
  read_array(input, std::span(&log, 1));
  if (!input || file_size != sizeof log)
    return make_error(ErrorCode::kCorruption, "{} is unreadable, or of another format", path);
  const WriteMixOptions& options = log.options;
  // That run has saved its history.
  if (options.first_operation_index < operation_count_) return {};
  const uint64_t batch_count =
      (log.end_operation_index - options.first_operation_index) / options.batch_row_count;
  for (size_t writer_index = 0; writer_index < options.writer_count; ++writer_index) {
    EventGenerator generator(dataset, options, writer_index, options.writer_count);
    for (uint64_t index = writer_index; index < batch_count; index += options.writer_count) {
      for (const Event& event : generator.generate_batch(index))
        unknown_ids.push_back(event.shipment_id);
    }
  }
  operation_count_ = options.first_operation_index + batch_count * options.batch_row_count;
  return {};
}

Result<std::unique_ptr<ReferenceTable>> TableHistory::end_run(const Dataset& dataset,
                                                              std::vector<WriterRecord>& records) {
  for (const WriterRecord& record : records)
    operation_count_ = std::max(operation_count_, record.end_operation_index);
  const std::vector<uint32_t> unknown_ids = extract_unknown_ids(records);
  auto table = std::make_unique<ReferenceTable>(dataset, changed_rows_, records);
  if (path_.empty()) return table;
  table->advance_to(kMaxTimestamp);
  RETURN_IF_ERROR(write_file(dataset, table->list_changed_rows(), unknown_ids));
  table->rewind_events();
  return table;
}

Result<std::vector<uint32_t>> TableHistory::read_file(const Dataset& dataset) {
  std::error_code error;
  const uint64_t file_size = fs::file_size(path_, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  std::ifstream input(path_, std::ios::binary);
  FileHeader header;
  read_array(input, std::span(&header, 1));
  const DatasetIdentity& identity = header.identity;
  if (!input || identity.format_version != DatasetIdentity().format_version ||
      file_size != sizeof header + header.changed_row_count * sizeof(ChangedRow) +
                       header.unknown_row_count * sizeof(uint32_t)) {
    return make_error(ErrorCode::kCorruption, "{} is unreadable, or of another format", path_);
  }
  if (identity != identify_dataset(dataset)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the earlier runs on this table had --seed {} --rows {}, {} --text-updates",
                      identity.seed, identity.row_count,
                      identity.updates_text != 0 ? "with" : "without");
  }
  operation_count_ = header.operation_count;
  changed_rows_.resize(header.changed_row_count);
  std::vector<uint32_t> unknown_ids(header.unknown_row_count);
  read_array(input, std::span(changed_rows_));
  read_array(input, std::span(unknown_ids));
  if (input) return unknown_ids;
  return make_error(ErrorCode::kIoError, "cannot read {}: {}", path_, std::strerror(errno));
}

Result<void> TableHistory::write_file(const Dataset& dataset,
                                      std::span<const ChangedRow> changed_rows,
                                      std::span<const uint32_t> unknown_ids) const {
  const FileHeader header{identify_dataset(dataset), operation_count_,
                          static_cast<uint32_t>(changed_rows.size()),
                          static_cast<uint32_t>(unknown_ids.size())};
  return replace_file(path_, [&](std::ostream& output) {
    write_array(output, std::span(&header, 1));
    write_array(output, changed_rows);
    write_array(output, unknown_ids);
  });
}

}  // namespace nyala::workload
