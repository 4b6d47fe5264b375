#include "tserver/write_service.h"

#include <algorithm>

namespace nyala {
namespace {

/// The longest time for which a request can hold server state.
constexpr Duration kMaxTimeout = std::chrono::minutes(1);

TabletWriteResult make_failed_result(TabletError failure) {
  return {.status = WriteStatus::kFailed, .failure = std::move(failure)};
}

/// Its payload gets its own allocation. A shared one stays in memory until the last of its entries
/// is released, and no account covers the rest of it.
bool is_large_write(const TabletWrite& write) { return write.operations.get_size() >= 4 << 10; }

}  // namespace

/// The commands of one request. It responds when each has a result, or at the timeout, so that a
/// tablet without a majority does not withhold the results of the others.
class WriteService::CommandBatch : public std::enable_shared_from_this<CommandBatch> {
 public:
  using ResultsCallback = std::move_only_function<void(std::vector<TabletWriteResult>)>;

  CommandBatch(WriteService& service, size_t command_count, ResultsCallback on_results)
      : service_(service), on_results_(std::move(on_results)) {
    tablet_ids_.reserve(command_count);
    results_.reserve(command_count);
  }

  /// Adds a command for `tablet_id`. If this server leads it, `make_payload` gets its descriptor
  /// and returns a Result<SharedBytes>.
  void propose_command(TabletId tablet_id, const auto& make_payload) {
    const size_t index = results_.size();
    tablet_ids_.push_back(tablet_id);
    results_.emplace_back();
    Tablet* tablet = service_.registry_.find_tablet(tablet_id);
    if (tablet == nullptr) {
      results_[index].failure = make_absent_tablet_error(service_.host_, tablet_id);
      return;
    }
    if (!tablet->get_replica().is_leader()) {
      set_error(index,
                {ErrorCode::kNotLeader, fmt::format("not the leader of tablet {}", tablet_id)});
      return;
    }
    Result<void> proposed = make_payload(*tablet->get_descriptor()).and_then([&](auto payload) {
      return tablet->propose_command(std::move(payload),
                                     [self = shared_from_this(), index](CommandResult result) {
                                       self->handle_result(index, std::move(result));
                                     });
    });
    if (proposed) {
      ++pending_count_;
    } else {
      set_error(index, std::move(proposed).error());
    }
  }

  /// Call it after the last propose_command.
  void wait_for_results(Duration timeout) {
    if (pending_count_ == 0) return deliver_results();
    timer_ = service_.environment_.get_loop().start_timer(
        std::min(timeout, kMaxTimeout), [self = shared_from_this()] { self->handle_timeout(); });
  }

 private:
  void set_error(size_t index, Error error) {
    const Tablet* tablet = service_.registry_.find_tablet(tablet_ids_[index]);
    results_[index].failure = make_tablet_error(
        tablet_ids_[index], std::move(error),
        tablet != nullptr ? tablet->get_replica().get_leader_hint() : LeaderHint{});
  }

  void handle_result(size_t index, CommandResult result) {
    if (!on_results_) return;
    if (result) {
      results_[index] = *std::move(result);
    } else {
      set_error(index, std::move(result).error());
    }
    if (--pending_count_ != 0) return;
    service_.environment_.get_loop().cancel_timer(timer_);
    deliver_results();
  }

  void handle_timeout() {
    for (size_t index = 0; index < results_.size(); ++index) {
      if (results_[index].status != WriteStatus::kFailed || results_[index].failure) continue;
      set_error(index, {ErrorCode::kTimedOut,
                        fmt::format("tablet {} did not commit in time", tablet_ids_[index])});
    }
    deliver_results();
  }

  void deliver_results() { std::exchange(on_results_, nullptr)(std::move(results_)); }

  WriteService& service_;
  ResultsCallback on_results_;
  std::vector<TabletId> tablet_ids_;
  /// A pending command has the status kFailed and no failure.
  std::vector<TabletWriteResult> results_;
  size_t pending_count_ = 0;
  TimerId timer_;
};

WriteService::WriteService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                           TabletRegistry& registry, const MaintenanceScheduler& scheduler,
                           const MemoryBudget& budget, TabletServerMetrics& metrics)
    : environment_(environment),
      host_(host),
      registry_(registry),
      scheduler_(scheduler),
      budget_(budget),
      metrics_(metrics),
      queue_(environment, registry, budget, std::bind_front(&WriteService::propose_writes, this)) {
  rpc_server.register_handler(kWriteMethod, PeerRole::kReadWrite,
                              std::bind_front(&WriteService::handle_write, this));
  rpc_server.register_handler(kSnapshotLeaseMethod, PeerRole::kReadOnly,
                              std::bind_front(&WriteService::handle_lease, this));
}

void WriteService::handle_write(const SharedBytes& encoded, RpcResponder responder) {
  Result<WriteRequest> request = decode_message<WriteRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  ReceivedWrite write{.request = *std::move(request),
                      .responder = std::move(responder),
                      .size_bytes = encoded.get_size(),
                      .arrival_time = environment_.get_loop().get_monotonic_time()};
  if (const Result<void> admitted = admit_write(write); !admitted) {
    return reject_write(write, admitted.error());
  }
  if (write.admission_time > write.arrival_time) metrics_.throttled_writes.Increment();
  queue_.add_write(std::move(write));
}

double WriteService::get_write_pressure() const {
  return std::max(
      scheduler_.get_admission_pressure(),
      std::min(host_.get_peer_write_pressure() / 100.0, BacklogMonitor::kMaxIndirectPressure));
}

Result<void> WriteService::admit_write(ReceivedWrite& write) {
  if (scheduler_.is_disk_full()) {
    return make_error(ErrorCode::kDiskFull, "the tablet server's disk is full");
  }
  const double pressure = environment_.should_inject_fault("tserver.write_pressure")
                              ? 0.8 + environment_.get_random().draw_fraction() / 4
                              : get_write_pressure();
  const std::optional<MonotonicTime> admission_time =
      queue_.get_queued_bytes() < budget_.get_throttled_write_bytes()
          ? throttle_.admit_request(write.size_bytes, pressure, write.arrival_time)
          : std::nullopt;
  if (!admission_time) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "writes exceed the maintenance rate: write_pressure={:.2f} memory_limit_bytes={}", pressure,
        budget_.get_limit_bytes());
  }
  write.admission_time = *admission_time;
  return {};
}

void WriteService::reject_write(const ReceivedWrite& write, const Error& error) {
  metrics_.rejected_writes.Increment();
  WriteResponse response{.server_clock = host_.read_clock()};
  for (const TabletWrite& tablet_write : write.request.writes) {
    // With the hint, a client leaves this server as soon as it no longer leads the tablet.
    const Tablet* tablet = registry_.find_tablet(tablet_write.tablet_id);
    response.results.push_back(make_failed_result(
        tablet == nullptr ? make_absent_tablet_error(host_, tablet_write.tablet_id)
                          : make_tablet_error(tablet_write.tablet_id, error,
                                              tablet->get_replica().get_leader_hint())));
  }
  write.responder.send_response(encode_message(response));
}

void WriteService::propose_writes(ReceivedWrite write) {
  auto send_response = [this, responder = std::move(write.responder),
                        arrival_time = write.arrival_time](std::vector<TabletWriteResult> results) {
    size_t row_count = 0;
    for (const TabletWriteResult& result : results) row_count += result.outcomes.size();
    metrics_.written_rows.Increment(static_cast<double>(row_count));
    metrics_.write_latency.Observe(
        convert_to_seconds(environment_.get_loop().get_monotonic_time() - arrival_time));
    responder.send_response(encode_message(WriteResponse{host_.read_clock(), std::move(results)}));
  };
  const std::vector<TabletWrite>& writes = write.request.writes;
  const auto batch = std::make_shared<CommandBatch>(*this, writes.size(), std::move(send_response));

  const auto is_prepared = [&](size_t index) {
    return !write.payloads.empty() && write.payloads[index];
  };
  // One allocation holds the other small payloads. It never grows, so the slices stay valid.
  const auto payloads = std::make_shared<std::string>();
  size_t payload_bytes = 0;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (is_prepared(index) || is_large_write(writes[index])) continue;
    payload_bytes += kMaxWriteHeaderBytes + writes[index].operations.get_size();
  }
  payloads->reserve(payload_bytes);
  for (size_t index = 0; index < writes.size(); ++index) {
    const auto make_payload = [&](const TabletDescriptor& descriptor) -> Result<SharedBytes> {
      if (is_prepared(index)) return *std::move(write.payloads[index]);
      if (is_large_write(writes[index])) {
        std::string payload;
        RETURN_IF_ERROR(append_payload(payload, descriptor, writes[index]));
        return SharedBytes(std::move(payload));
      }
      const size_t offset = payloads->size();
      RETURN_IF_ERROR(append_payload(*payloads, descriptor, writes[index]));
      return SharedBytes(payloads, std::string_view(*payloads).substr(offset));
    };
    batch->propose_command(writes[index].tablet_id, make_payload);
  }
  batch->wait_for_results(write.request.timeout - (write.admission_time - write.arrival_time));
}

void WriteService::handle_lease(const SharedBytes& encoded, RpcResponder responder) {
  const Result<SnapshotLeaseRequest> request = decode_message<SnapshotLeaseRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  if (request->duration > kMaxLeaseDuration) {
    return responder.send_error(
        {ErrorCode::kInvalidArgument, fmt::format("lease duration is {} s; the limit is {} s",
                                                  convert_to_seconds(request->duration),
                                                  convert_to_seconds(kMaxLeaseDuration))});
  }
  auto send_response = [this, responder = std::move(responder)](auto results) {
    SnapshotLeaseResponse response{.server_clock = host_.read_clock()};
    for (TabletWriteResult& result : results) {
      if (result.failure) response.errors.push_back(*std::move(result.failure));
    }
    responder.send_response(encode_message(response));
  };
  const auto batch =
      std::make_shared<CommandBatch>(*this, request->tablets.size(), std::move(send_response));
  const Result<SharedBytes> payload =
      encode_command(LeaseCommand{request->lease_id, request->timestamp, request->duration});
  for (const TabletId tablet_id : request->tablets) {
    batch->propose_command(tablet_id, [&](const TabletDescriptor&) { return payload; });
  }
  batch->wait_for_results(request->timeout);
}

}  // namespace nyala
