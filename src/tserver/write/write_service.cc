#include "tserver/write/write_service.h"

#include "common/lease_limits.h"

#include <algorithm>

#include "protocol/deferred_issue.h"
#include "tserver/transaction/decision_service.h"
#include "tserver/write/table_lock_check.h"

namespace nyala {
namespace {

/// The limit on a tablet's held work is its part of 1/16 of the memory limit, within this range.
/// The minimum does not apply while the tablets together hold that much.
constexpr size_t kMinHeldBytes = 2 << 20;
constexpr size_t kMaxHeldBytes = 32 << 20;
/// Beyond this many unapplied proposals of a tablet, backpressure applies to leases too.
constexpr size_t kMaxLeaseBacklogCount = 1 << 16;
/// Covers the WAL entries, the staging and the flush of a transaction's next two chunks. A large
/// transaction needs as much again for WAL segments.
constexpr uint64_t kStagingMarginBytes = 64 << 20;

Duration get_max_delay(const WriteRequest& request) { return request.max_delay; }
Duration get_max_delay(const TransactionRequest& request) { return request.timeout; }

}  // namespace

WriteService::WriteService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                           TabletRegistry& registry, const MaintenanceScheduler& scheduler,
                           const MemoryBudget& budget, TabletServerMetrics& metrics,
                           TimestampSource& timestamps)
    : environment_(environment),
      rpc_server_(rpc_server),
      target_{environment.get_loop(), host, registry, timestamps},
      host_(host),
      registry_(registry),
      scheduler_(scheduler),
      budget_(budget),
      metrics_(metrics),
      timestamps_(timestamps),
      queue_(environment, registry, budget, timestamps,
             std::bind_front(&WriteService::propose_request, this)) {
  for (const RpcMethod method : {kWriteMethod, kDeferredIssueWriteMethod}) {
    rpc_server.register_handler(
        method, PeerRole::kReadWrite,
        std::bind_front(&WriteService::handle_request<WriteRequest>, this, method));
  }
  for (const auto& [method, role] : {std::pair(kTransactionMethod, PeerRole::kReadWrite),
                                     {kCatalogPrepareMethod, PeerRole::kAdmin}}) {
    rpc_server.register_handler(
        method, role,
        std::bind_front(&WriteService::handle_request<TransactionRequest>, this, method));
  }
  rpc_server.register_handler(
      kSnapshotLeaseMethod, PeerRole::kReadOnly,
      std::bind_front(&WriteService::handle_lease, this, kMaxLeaseDuration));
  rpc_server.register_handler(
      kConsumerLeaseMethod, PeerRole::kReadWrite,
      std::bind_front(&WriteService::handle_lease, this, kMaxConsumerRetention));
}

template <class Request>
void WriteService::handle_request(RpcMethod method, const SharedBytes& encoded,
                                  RpcResponder responder) {
  ByteReader reader(encoded.get_view());
  const Timestamp min_commit_timestamp{
      method == kDeferredIssueWriteMethod ? reader.read_fixed<uint64_t>() : 0};
  Result<Request> request = decode_message<Request>(encoded.make_slice(reader.get_remaining()));
  if (!request) return responder.send_error(request.error());
  if constexpr (std::same_as<Request, TransactionRequest>) {
    if (const Result<void> valid = validate_step_request(method, *request); !valid) {
      return responder.send_error(valid.error());
    }
  }
  if (min_commit_timestamp) timestamps_.hold_time();
  ReceivedWrite write{.request = *std::move(request),
                      .min_commit_timestamp = min_commit_timestamp,
                      .version_gate = &environment_.get_version_gate(),
                      .max_mark_bytes = registry_.get_mark_capacity_bytes(),
                      .responder = std::move(responder),
                      .size_bytes = encoded.get_size(),
                      .arrival_time = environment_.get_loop().get_monotonic_time()};
  if (const Result<void> capacity = budget_.check_pinned_bytes();
      !capacity && write.stores_values()) {
    return reject_write(write, capacity.error());
  }
  // The removal of a table's rows must be able to free a full server.
  if (write.is_ddl_vote()) {
    write.admission_time = write.arrival_time;
    return queue_.add_write(std::move(write));
  }
  FlowState state = get_flow_state();
  if (environment_.should_inject_fault("tserver.write_pressure")) {
    state.buffer_pressure = 0.8 + environment_.get_random().draw_fraction() / 4;
  }
  const Result<MonotonicTime> admission_time = flow_.admit_request(
      write.size_bytes, get_max_delay(std::get<Request>(write.request)), state, write.arrival_time);
  if (!admission_time) return reject_write(write, admission_time.error());
  write.admission_time = *admission_time;
  if (write.admission_time > write.arrival_time) metrics_.throttled_writes.Increment();
  queue_.add_write(std::move(write));
}

FlowState WriteService::get_flow_state() const {
  return {.buffer_pressure = scheduler_.get_buffer_pressure(),
          .peer_pressure_percent = host_.get_peer_write_pressure(),
          .is_disk_full = scheduler_.is_disk_full(),
          .is_queue_full = queue_.get_queued_bytes() >= budget_.get_throttled_write_bytes()};
}

void WriteService::report_pressure() {
  const FlowState state = get_flow_state();
  host_.set_write_pressure(flow_.get_reported_percent(state));
  metrics_.write_pressure.Set(flow_.get_write_pressure(state));
}

void WriteService::reject_write(const ReceivedWrite& write, const Error& error) {
  metrics_.rejected_writes.Increment();
  std::vector<TabletError> failures;
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    const TabletId tablet_id = write.get_tablet_id(index);
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr) {
      failures.push_back(make_absent_tablet_error(host_, tablet_id));
      continue;
    }
    // With the hint, a client leaves this server as soon as it no longer leads the tablet. An
    // isolated server has no hint, and the retry delay of a full disk does not apply to the leader.
    const bool is_misdirected =
        (error.code == ErrorCode::kReplicaLagging || error.code == ErrorCode::kDiskFull) &&
        !tablet->get_replica().is_leader();
    failures.push_back(make_tablet_error(
        tablet_id,
        is_misdirected
            ? Error{ErrorCode::kNotLeader, fmt::format("not the leader of tablet {}", tablet_id)}
            : error,
        tablet->get_replica().get_leader_hint()));
  }
  if (std::holds_alternative<TransactionRequest>(write.request)) {
    return write.responder.send_response(encode_message(
        TransactionResponse{.server_clock = host_.read_clock(), .errors = std::move(failures)}));
  }
  WriteResponse response{.server_clock = host_.read_clock()};
  for (TabletError& failure : failures) response.results.push_back({.failure = std::move(failure)});
  write.responder.send_response(encode_message(response));
}

TableActivity::Request WriteService::describe_write(const ReceivedWrite& write) const {
  const Tablet* tablet =
      write.get_command_count() != 0 ? registry_.find_tablet(write.get_tablet_id(0)) : nullptr;
  return {.kind = TableActivity::Kind::kWrite,
          .table_id = tablet != nullptr ? tablet->get_descriptor()->table_id : TableId(),
          .origin = std::visit([](const auto& request) { return request.origin; }, write.request),
          .size_bytes = write.size_bytes};
}

void WriteService::record_latency(const WriteTimes& times, uint64_t row_count) {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  metrics_.written_rows.Increment(static_cast<double>(row_count));
  metrics_.write_latency.Observe(convert_to_seconds(now - times.arrival_time));
  const SlowRequestLog::Stage stages[] = {{"throttle", times.admission_time - times.arrival_time},
                                          {"prepare", times.proposal_time - times.admission_time},
                                          {"commit", now - times.proposal_time}};
  TableActivity::Request activity = times.activity;
  activity.latency = now - times.arrival_time;
  activity.written_row_count = row_count;
  metrics_.tables.record_request(activity);
  metrics_.slow_writes.record_request(times.arrival_time, now, "rows", row_count, stages,
                                      [&] { return metrics_.tables.describe_request(activity); });
}

bool WriteService::has_single_voter(const ReceivedWrite& write) const {
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    const Configuration* configuration = host_.find_voter_configuration(write.get_tablet_id(index));
    if (configuration != nullptr && configuration->count_voters() == 1) return true;
  }
  return false;
}

void WriteService::send_ordered_response(RpcResponder responder, Timestamp timestamp,
                                         bool needs_fetch, std::string response) {
  if (!timestamp) return responder.send_response(response);
  timestamps_.wait_until_issued(
      timestamp, needs_fetch ? timestamps_.start_fetch() : FetchNumber{},
      [responder = std::move(responder),
       response = std::move(response)](const Result<void>& issued) {
        // The writes have applied, so the error must be one after which a client assumes they may
        // have.
        issued ? responder.send_response(response)
               : responder.send_error({ErrorCode::kTimedOut, issued.error().message});
      });
}

void WriteService::propose_request(ReceivedWrite write) {
  if (!*write.fetch_result) {
    return reject_write(write, {ErrorCode::kReplicaLagging, write.fetch_result->error().message});
  }
  // The fetch may have brought the fence of DDL that was acknowledged before the write began.
  if (const Result<void> current = write.responder.check_fence(rpc_server_.get_fence()); !current) {
    return write.responder.send_error(current.error());
  }
  const bool needs_fetch = has_single_voter(write);
  const WriteTimes times{write.arrival_time, write.admission_time,
                         environment_.get_loop().get_monotonic_time(), describe_write(write),
                         std::move(write.transfer)};
  if (const auto* request = std::get_if<TransactionRequest>(&write.request)) {
    auto on_results = [this, needs_fetch, responder = std::move(write.responder),
                       times](const TransactionResponse& response) {
      record_latency(times, count_applied_rows(response));
      // A commit timestamp is that of one of its prepares. A rejection shows the earlier entries.
      Timestamp timestamp;
      for (const TransactionReply& reply : response.replies) {
        const bool is_rejection = reply.rejection || reply.error;
        timestamp =
            std::max(timestamp, is_rejection ? host_.get_max_entry_timestamp() : reply.timestamp);
      }
      send_ordered_response(responder, timestamp, needs_fetch, encode_message(response));
    };
    return propose_commands(write, *create_step_batch(target_, *request, std::move(on_results)),
                            request->timeout);
  }
  const WriteRequest& request = std::get<WriteRequest>(write.request);
  if (needs_fetch || !timestamps_.can_defer_issue(write.min_commit_timestamp, request.issued) ||
      !host_.check_client_timestamp(write.min_commit_timestamp)) {
    write.min_commit_timestamp = {};
  }
  auto send_response = [this, needs_fetch, responder = std::move(write.responder), times,
                        issued = write.min_commit_timestamp ? request.issued : IssuedTimestamp()](
                           std::vector<TabletWriteResult> results) {
    size_t row_count = 0;
    Timestamp timestamp;
    for (const TabletWriteResult& result : results) {
      row_count += std::ranges::count_if(result.outcomes, is_applied);
      timestamp = std::max(timestamp, result.commit_timestamp);
    }
    record_latency(times, row_count);
    if (timestamps_.can_defer_issue(timestamp, issued)) timestamp = {};
    send_ordered_response(responder, timestamp, needs_fetch,
                          encode_message(WriteResponse{host_.read_clock(), std::move(results)}));
  };
  const auto batch = std::make_shared<CommandBatch<TabletWriteResult>>(
      target_, write.get_command_count(), std::move(send_response));
  propose_commands(write, *batch, request.timeout);
}

// Only a flush removes staging files, and a commit cannot be undone if its rows do not fit. So a
// transaction must leave the space for both.
uint64_t WriteService::get_required_disk_bytes(const ReceivedWrite& write) const {
  if (!write.is_staging()) return 0;
  uint64_t staged_bytes = 0;
  for (const auto& [tablet_id, tablet] : registry_.get_tablets()) {
    staged_bytes += tablet->get_summary().staged_bytes;
  }
  return staged_bytes + kStagingMarginBytes + std::min(staged_bytes, kStagingMarginBytes);
}

template <class Batch>
void WriteService::propose_commands(ReceivedWrite& write, Batch& batch, Duration timeout) {
  const size_t tablet_share_bytes =
      budget_.get_blocked_work_bytes() / (registry_.get_tablets().size() + 1);
  const bool has_spare_share = registry_.get_held_bytes() < budget_.get_blocked_work_bytes();
  const size_t max_held_bytes =
      std::clamp(tablet_share_bytes, has_spare_share ? kMinHeldBytes : 0, kMaxHeldBytes);
  const uint64_t required_disk_bytes = get_required_disk_bytes(write);
  const bool is_ddl_vote = write.is_ddl_vote();
  PayloadBuilder payloads(write);
  Timestamp max_timestamp;
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    const auto make_payload = [&](const Tablet& tablet) -> Result<SharedBytes> {
      if (is_ddl_vote) return payloads.make_payload(index, *tablet.get_descriptor());
      RETURN_IF_ERROR(check_table_lock(tablet, write, index));
      if (tablet.get_summary().held_bytes > max_held_bytes) {
        return make_error(ErrorCode::kResourceExhausted,
                          "too much work waits for an undecided transaction: tablet_id={} "
                          "held_bytes={} limit={}",
                          tablet.get_tablet_id(), tablet.get_summary().held_bytes, max_held_bytes);
      }
      if (required_disk_bytes != 0 &&
          !tablet.get_replica().has_free_disk_space(required_disk_bytes)) {
        return make_error(
            ErrorCode::kDiskFull,
            "the replicas of tablet {} lack the disk space to commit the staged rows: "
            "required_bytes={}",
            tablet.get_tablet_id(), required_disk_bytes);
      }
      const size_t size_bytes = write.get_operations(index).size();
      RETURN_IF_ERROR(
          flow_.admit_tablet_write(tablet.get_tablet_id(), size_bytes, write.admission_time));
      RETURN_IF_ERROR(
          flow_.admit_bulk_write(size_bytes, host_.get_follower_lag(), write.admission_time));
      return payloads.make_payload(index, *tablet.get_descriptor());
    };
    Tablet* const tablet = registry_.find_tablet(write.get_tablet_id(index));
    if (tablet != nullptr) tablet->get_replica().raise_entry_timestamp(write.min_commit_timestamp);
    batch.propose_command(write.get_tablet_id(index), make_payload,
                          is_ddl_vote ? ProposalClass::kSchemaChange : ProposalClass::kNormal);
    if (tablet != nullptr) {
      max_timestamp = std::max(max_timestamp, tablet->get_replica().get_entry_timestamp());
    }
  }
  if (!write.min_commit_timestamp && max_timestamp) timestamps_.start_issuing(max_timestamp);
  batch.wait_for_results(timeout);
}

void WriteService::handle_lease(Duration max_duration, const SharedBytes& encoded,
                                RpcResponder responder) {
  const Result<SnapshotLeaseRequest> request = decode_message<SnapshotLeaseRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  if (request->duration > max_duration) {
    return responder.send_error(
        {ErrorCode::kInvalidArgument,
         fmt::format("lease duration is {} s; the limit is {} s",
                     convert_to_seconds(request->duration), convert_to_seconds(max_duration))});
  }
  auto send_response = [this, tablet_ids = request->tablets,
                        responder = std::move(responder)](auto results) {
    SnapshotLeaseResponse response{.server_clock = host_.read_clock()};
    for (TabletWriteResult& result : results) {
      if (result.failure) response.errors.push_back(*std::move(result.failure));
    }
    for (const TabletId tablet_id : tablet_ids) {
      const Tablet* tablet = registry_.find_tablet(tablet_id);
      response.schema_versions.push_back(tablet ? tablet->get_summary().newest_schema_version : 0);
    }
    responder.send_response(encode_message(response));
  };
  const auto batch = std::make_shared<CommandBatch<TabletWriteResult>>(
      target_, request->tablets.size(), std::move(send_response));
  // The duration counts from the timestamp of the entry.
  host_.observe_server_timestamp(host_.read_clock());
  const Result<SharedBytes> payload =
      encode_command(LeaseCommand{request->lease_id, request->timestamp, request->duration});
  for (const TabletId tablet_id : request->tablets) {
    // A backlog of writes must not cost a snapshot its lease.
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    const bool ignores_backlog = tablet && tablet->get_proposal_count() < kMaxLeaseBacklogCount;
    batch->propose_command(
        tablet_id, [&](const Tablet&) { return payload; },
        ignores_backlog ? ProposalClass::kIgnoresBacklog : ProposalClass::kNormal);
  }
  batch->wait_for_results(request->timeout);
}

}  // namespace nyala
