#include "workload/query_parts.h"

#include <future>
#include <ranges>

#include "cli/polling.h"
#include "io/rpc.h"

namespace nyala::workload {
namespace {

using namespace std::chrono_literals;

/// The only method of the coordinator, which is no cluster member.
constexpr RpcMethod kReportMethod{900};
constexpr uint64_t kProtocolVersion = 1;
/// For the other processes to start and to open their connections.
constexpr Duration kJoinTimeout = 3min;
/// For their last queries, which may wait for a whole client timeout.
constexpr Duration kFinishTimeout = 4min;
constexpr Duration kCallTimeout = 30s;
constexpr Duration kPollInterval = 2ms;
constexpr size_t kUploadBytes = size_t{1} << 20;

/// Records follow it. Times are relative to the start of the traffic.
struct RequestHeader {
  uint64_t options_hash = 0;
  uint32_t part_index = 0;
  uint16_t is_ready = 0;
  uint16_t is_finished = 0;
};

struct Progress {
  uint64_t next_shipment_id = 0;
  uint64_t max_commit_timestamp = 0;
  uint32_t acknowledged_batch_count = 0;
  uint32_t has_start_time = 0;
  Duration time_until_start{};
};

uint64_t hash_shared_options(const BenchmarkOptions& options) {
  return hash_bytes(fmt::format("{} {} {} {} {} {} {}", kProtocolVersion, options.seed,
                                options.row_count, options.writes.updates_text,
                                options.duration_seconds, options.queries.part_count,
                                options.queries.get_total_rate()));
}

void write_record(ByteWriter& writer, const QueryRecord& record, Clock::time_point start_time) {
  writer.write_fixed(record.query);
  writer.write_fixed(record.sample.due_time - start_time);
  writer.write_fixed(record.sample.latency);
  writer.write_fixed(record.queue_time);
  writer.write_fixed(record.acknowledged_batch_count);
  writer.write_fixed(record.max_commit_timestamp);
  writer.write_fixed(record.snapshot_timestamp);
  writer.write_varint(record.error ? std::to_underlying(record.error->code) : 0);
  if (record.error) writer.write_string(record.error->message);
  writer.write_varint(record.answer.has_value());
  if (!record.answer) return;
  writer.write_varint(record.answer->size());
  for (const Row& row : *record.answer) {
    writer.write_varint(row.size());
    for (const Value& value : row) write_value(writer, view_value(value));
  }
}

QueryRecord read_record(ByteReader& reader, Clock::time_point start_time) {
  QueryRecord record{reader.read_fixed<Query>(),
                     {start_time + reader.read_fixed<Duration>(), reader.read_fixed<Duration>()},
                     reader.read_fixed<Duration>(),
                     reader.read_fixed<uint32_t>(),
                     reader.read_fixed<Timestamp>(),
                     reader.read_fixed<Timestamp>()};
  if (const uint64_t code = reader.read_varint(); code != 0)
    record.error = Error{static_cast<ErrorCode>(code), std::string(reader.read_string())};
  if (reader.read_varint() == 0) return record;
  for (Row& row : record.answer.emplace(reader.read_count())) {
    row.resize(reader.read_count());
    for (Value& value : row) value = read_value(reader);
  }
  return record;
}

/// The side of another part. Its calls block.
class CoordinatorClient {
 public:
  CoordinatorClient(RunContext& context, const BenchmarkOptions& options, Environment& environment)
      : context_(context),
        address_(options.queries.coordinator_address),
        header_{hash_shared_options(options), static_cast<uint32_t>(options.queries.part_index)},
        loop_(environment.get_loop()),
        client_(environment) {}

  Result<void> wait_for_coordinator() {
    Result<Progress> progress;
    poll_until(kJoinTimeout, [&] {
      progress = send_report({});
      return progress || progress.error().code != ErrorCode::kUnavailable || context_.is_stopped();
    });
    RETURN_IF_ERROR(progress);
    return {};
  }

  Result<Clock::time_point> wait_for_start() {
    header_.is_ready = 1;
    while (context_.sleep_until(Clock::now() + kPollInterval)) {
      ASSIGN_OR_RETURN(const Progress progress, send_report({}));
      if (progress.has_start_time != 0) return Clock::now() + progress.time_until_start;
    }
    return std::unexpected(context_.get_status().error());
  }

  Result<void> upload_records(std::span<const QueryRecord> records, Clock::time_point start_time) {
    std::string bytes;
    ByteWriter writer(bytes);
    for (const QueryRecord& record : records) {
      write_record(writer, record, start_time);
      if (bytes.size() >= kUploadBytes) RETURN_IF_ERROR(send_report(std::exchange(bytes, {})));
    }
    header_.is_finished = 1;
    RETURN_IF_ERROR(send_report(bytes));
    return {};
  }

  /// Copies the coordinator's progress into the context.
  Result<Progress> send_report(std::string_view record_bytes) {
    std::string request;
    ByteWriter(request).write_fixed(header_);
    request += record_bytes;
    std::optional<Result<SharedBytes>> response;
    client_.send_call(address_, kReportMethod, request, kCallTimeout,
                      [&](Result<SharedBytes> result) { response = std::move(result); });
    while (!loop_.run_until([&] { return response.has_value(); }, kCallTimeout)) {
    }
    if (!*response) return add_context(response->error(), "query part 0 at " + address_);
    const auto progress = ByteReader((*response)->get_view()).read_fixed<Progress>();
    context_.next_shipment_id = progress.next_shipment_id;
    context_.max_commit_timestamp = progress.max_commit_timestamp;
    context_.acknowledged_batch_count = progress.acknowledged_batch_count;
    return progress;
  }

 private:
  RunContext& context_;
  const Address address_;
  RequestHeader header_;
  EventLoop& loop_;
  RpcClient client_;
};

}  // namespace

Result<void> QueryCoordinator::start_listening() {
  if (parts_.empty()) return {};
  std::promise<Result<void>> promise;
  auto result = promise.get_future();
  thread_ = std::jthread([this, promise = std::move(promise)](const std::stop_token& stop) mutable {
    const auto environment = create_real_environment(
        {.credentials_directory = options_.queries.coordinator_credentials});
    if (!environment) return promise.set_value(std::unexpected(environment.error()));
    RpcServer server(**environment);
    server.register_handler(
        kReportMethod, PeerRole::kAdmin,
        [this](const SharedBytes& request, const RpcResponder& responder) {
          const Result<std::string> response = handle_request(request.get_view());
          response ? responder.send_response(*response) : responder.send_error(response.error());
        });
    promise.set_value(server.start_listening(options_.queries.coordinator_address));
    while (!stop.stop_requested())
      (*environment)->get_loop().run_until([] { return false; }, 100ms);
  });
  return result.get();
}

Result<std::string> QueryCoordinator::handle_request(std::string_view request) {
  ByteReader reader(request);
  const auto header = reader.read_fixed<RequestHeader>();
  const std::lock_guard lock(mutex_);
  if (header.options_hash != hash_shared_options(options_) || header.part_index == 0 ||
      header.part_index > parts_.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "all query parts need the same program, --query-parts, --seed, --rows, "
                      "--text-updates, --duration and rates");
  }
  PartState& state = parts_[header.part_index - 1];
  if (state != PartState::kAbsent && header.is_ready == 0) {
    return make_error(ErrorCode::kAlreadyExists, "query part {} has already joined",
                      header.part_index);
  }
  while (start_time_ && !reader.is_at_end()) records_.push_back(read_record(reader, *start_time_));
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "malformed query records");
  if (header.is_ready != 0)
    state = header.is_finished != 0 ? PartState::kFinished : PartState::kReady;
  std::string response;
  ByteWriter(response).write_fixed(Progress{
      context_.next_shipment_id, context_.max_commit_timestamp, context_.acknowledged_batch_count,
      start_time_.has_value(), start_time_ ? *start_time_ - Clock::now() : Duration()});
  return response;
}

Result<void> QueryCoordinator::wait_for_state(PartState state, Duration timeout,
                                              std::string_view action) {
  size_t index = 0;
  const bool is_done = poll_until(timeout, [&] {
    const std::lock_guard lock(mutex_);
    while (index < parts_.size() && parts_[index] >= state) ++index;
    return index == parts_.size() || context_.is_stopped();
  });
  if (is_done) return context_.get_status();
  return make_error(ErrorCode::kTimedOut, "query part {} did not {} within {} s", index + 1, action,
                    get_seconds(timeout));
}

Result<void> QueryCoordinator::wait_for_parts() {
  return wait_for_state(PartState::kReady, kJoinTimeout, "join");
}

void QueryCoordinator::announce_start(Clock::time_point start_time) {
  const std::lock_guard lock(mutex_);
  start_time_ = start_time;
}

Result<std::vector<QueryRecord>> QueryCoordinator::collect_records() {
  RETURN_IF_ERROR(wait_for_state(PartState::kFinished, kFinishTimeout, "finish"));
  const std::lock_guard lock(mutex_);
  return std::move(records_);
}

Result<size_t> run_query_part(RunContext& context, const BenchmarkOptions& options) {
  ASSIGN_OR_RETURN(
      const auto environment,
      create_real_environment(
          {.credentials_directory = context.get_connect_options().credentials_directory}));
  CoordinatorClient coordinator(context, options, *environment);
  RETURN_IF_ERROR(coordinator.wait_for_coordinator());
  QueryLoad query_load(context, options);
  RETURN_IF_ERROR(query_load.open_connections());
  ASSIGN_OR_RETURN(const Clock::time_point start_time, coordinator.wait_for_start());
  auto queries = std::async(std::launch::async, [&] {
    return query_load.run_queries(
        {start_time, start_time + make_duration(options.duration_seconds)});
  });
  while (queries.wait_for(kPollInterval) == std::future_status::timeout) {
    if (const auto progress = coordinator.send_report({}); !progress)
      context.stop_run(progress.error());
  }
  RETURN_IF_ERROR(context.get_status());
  const std::vector<QueryRecord> records = queries.get();
  RETURN_IF_ERROR(coordinator.upload_records(records, start_time));
  return records.size();
}

}  // namespace nyala::workload
