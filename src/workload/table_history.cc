#include "workload/table_history.h"

#include <filesystem>
#include <fstream>

namespace nyala::workload {
namespace {

namespace fs = std::filesystem;

constexpr char kRunningSuffix[] = ".running";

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
Result<void> rewrite_rows(RunContext& context, const RunContext::Connection& connection,
                          std::span<const uint32_t> shipment_ids) {
  constexpr size_t kBatchRowCount = 10'000;
  const auto session = connection.client->create_session();
  for (const auto chunk : shipment_ids | std::views::chunk(kBatchRowCount)) {
    std::vector<Event> events;
    for (const uint32_t shipment_id : chunk) events.push_back({.shipment_id = shipment_id});
    ASSIGN_OR_RETURN(const WriteResult result,
                     connection.client->write_rows(
                         *session, connection.table,
                         make_write_batches(context.dataset, connection.table->schema, events)));
    if (result.error) return add_context(*result.error, "rewrite the rows of an interrupted run");
  }
  return {};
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

Result<TableHistory> TableHistory::begin_run(RunContext& context, const BenchmarkOptions& options) {
  TableHistory history;
  if (options.state_directory.empty()) return history;
  ASSIGN_OR_RETURN(const auto connection, context.connect_client());
  const std::string path =
      fmt::format("{}/table-{}", options.state_directory, connection.table->id.value);
  std::error_code error;
  if (fs::exists(path + kRunningSuffix, error)) {
    if (options.checks_answers) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{}{} exists, so another run is writing, or was killed and left the "
                        "table's contents unknown: pass --no-checks, or load a new table",
                        path, kRunningSuffix);
    }
    ASSIGN_OR_RETURN(history.operation_count_, query_operation_count(context));
  } else {
    history.path_ = path;
    ASSIGN_OR_RETURN(const std::vector<uint32_t> unknown_ids, history.read_file(context.dataset));
    RETURN_IF_ERROR(rewrite_rows(context, connection, unknown_ids));
    for (const uint32_t id : unknown_ids) history.changed_rows_.push_back({id, {1, 1, 1}});
    fs::create_directories(options.state_directory, error);
    if (!std::ofstream(path + kRunningSuffix)) {
      return make_error(ErrorCode::kIoError, "cannot create {}{}: {}", path, kRunningSuffix,
                        std::strerror(errno));
    }
  }
  context.next_shipment_id = get_next_shipment_id(context.dataset, history.operation_count_);
  return history;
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
  // The rename replaces the history and removes the marker in one step.
  const std::string running_path = path_ + kRunningSuffix;
  std::ofstream output(running_path, std::ios::binary);
  write_array(output, std::span(&header, 1));
  write_array(output, changed_rows);
  write_array(output, unknown_ids);
  if (output.flush() && std::rename(running_path.c_str(), path_.c_str()) == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot write {}: {}", path_, std::strerror(errno));
}

}  // namespace nyala::workload
