#include "tserver/read/read_service.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "tserver/read/checksum_job.h"
#include "tserver/read/chunk_job.h"
#include "tserver/read/scan_batch_job.h"
#include "tserver/read/scan_job.h"

namespace nyala {
namespace {

/// A replica that needs longer to make a snapshot safe is of no use to the client.
constexpr Duration kMaxSnapshotWait = std::chrono::seconds(10);
/// Bounds the work of decoding a plan on the event loop.
constexpr size_t kMaxPointReadPlanBytes = 2048;

Result<void> validate_distinct_tablets(std::vector<TabletId> tablet_ids) {
  std::ranges::sort(tablet_ids);
  const auto duplicate = std::ranges::adjacent_find(tablet_ids);
  if (duplicate == tablet_ids.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "the request names tablet {} twice", *duplicate);
}

absl::flat_hash_set<TabletId> get_rejected_tablets(const ReadGrant& grant) {
  absl::flat_hash_set<TabletId> tablet_ids;
  for (const TabletRejection& rejection : grant.rejections) tablet_ids.insert(rejection.tablet_id);
  return tablet_ids;
}

std::string_view describe_rejection(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNotLeader:
      return "is not the leader";
    case ErrorCode::kSnapshotNotConfirmed:
      return "is on a server that delays new queries";
    case ErrorCode::kTimedOut:
      return "did not reach a majority in time";
    case ErrorCode::kConflict:
      return "waits for the decision of a transaction";
    default:
      return "is behind the snapshot";
  }
}

}  // namespace

ReadService::ReadService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                         TabletRegistry& registry, WorkScheduler& scheduler, ScanCache* scan_cache,
                         ClusteredCopies* clustered_copies, TabletServerMetrics& metrics,
                         TimestampSource& timestamps)
    : host_(host),
      registry_(registry),
      timestamps_(timestamps),
      resources_{environment, metrics, scheduler, scan_cache, clustered_copies},
      warmer_(resources_, host, registry) {
  const auto register_handler = [&](RpcMethod method, auto handler) {
    rpc_server.register_handler(method, PeerRole::kReadOnly, std::bind_front(handler, this));
  };
  register_handler(kLatestSnapshotMethod, &ReadService::handle_latest_snapshot);
  register_handler(kCheckVersionMethod, &ReadService::handle_check_version);
  register_handler(kScanMethod, &ReadService::handle_scan);
  register_handler(kScanBatchMethod, &ReadService::handle_scan_batch);
  register_handler(kReadChunkMethod, &ReadService::handle_read_chunk);
  register_handler(kChecksumMethod, &ReadService::handle_checksum);
}

void ReadService::handle_latest_snapshot(const SharedBytes& encoded, RpcResponder responder) {
  Result<LatestSnapshotRequest> request = decode_message<LatestSnapshotRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  auto send_response = [this, tablet_ids = request->tablets, responder](
                           ReadGrant grant, Timestamp max_commit_time) mutable {
    const absl::flat_hash_set<TabletId> rejected_tablets = get_rejected_tablets(grant);
    std::erase_if(tablet_ids, [&](TabletId id) { return rejected_tablets.contains(id); });
    const Timestamp clock =
        tablet_ids.empty() ? host_.read_clock() : std::max(grant.timestamp, max_commit_time);
    responder.send_response(encode_message(LatestSnapshotResponse{
        clock, std::move(tablet_ids), convert_rejections(grant.rejections)}));
  };
  auto on_grant = [this, tablet_ids = request->tablets, responder = std::move(responder),
                   send_response = std::move(send_response)](Result<ReadGrant> grant) mutable {
    if (!grant) return responder.send_error(grant.error());
    wait_for_decisions(resources_.environment.get_loop(), registry_, tablet_ids, *std::move(grant),
                       WaitTarget::kDdlDecided, std::move(send_response));
  };
  host_.confirm_leadership(request->tablets, std::min(request->timeout, kMaxSnapshotWait),
                           std::move(on_grant));
}

void ReadService::handle_check_version(const SharedBytes& encoded, RpcResponder responder) {
  const Result<CheckVersionRequest> request = decode_message<CheckVersionRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  wait_until_safe(
      request->tablets, request->issued.timestamp, request->issued, request->timeout,
      [this, request = *request, responder = std::move(responder)](const Result<ReadGrant>& grant) {
        if (!grant) return responder.send_error(grant.error());
        responder.send_response(encode_message(check_versions(request, *grant)));
      });
}

CheckVersionResponse ReadService::check_versions(const CheckVersionRequest& request,
                                                 const ReadGrant& grant) {
  CheckVersionResponse response{.server_clock = host_.read_clock(),
                                .errors = convert_rejections(grant.rejections)};
  const absl::flat_hash_set<TabletId> rejected_tablets = get_rejected_tablets(grant);
  for (const TabletId tablet_id : request.tablets) {
    if (rejected_tablets.contains(tablet_id)) continue;
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr) {
      response.errors.push_back(make_absent_tablet_error(host_, tablet_id));
    } else if (std::optional<TabletError> error = find_split_error(tablet)) {
      response.errors.push_back(*std::move(error));
    } else if (const uint32_t version = tablet->get_summary().newest_schema_version;
               version > request.schema_version) {
      response.errors.push_back(make_tablet_error(
          tablet_id, {ErrorCode::kSchemaMismatch,
                      fmt::format("tablet {} has schema version {} and the routes have version {}",
                                  tablet_id, version, request.schema_version)}));
    } else {
      response.covered_tablets.push_back(tablet_id);
    }
  }
  return response;
}

void ReadService::wait_until_safe(std::vector<TabletId> tablet_ids, Timestamp timestamp,
                                  const IssuedTimestamp& issued, Duration timeout,
                                  ReadCallback on_grant) {
  timestamps_.admit_read(timestamp, issued,
                         [this, tablet_ids = std::move(tablet_ids), timestamp, timeout,
                          on_grant = std::move(on_grant)](const Result<void>& admitted) mutable {
                           if (!admitted) return on_grant(std::unexpected(admitted.error()));
                           host_.wait_until_safe(tablet_ids, timestamp,
                                                 std::min(timeout, kMaxSnapshotWait),
                                                 std::move(on_grant));
                         });
}

void ReadService::handle_scan(const SharedBytes& encoded, RpcResponder responder) {
  Result<ScanRequest> request = decode_message<ScanRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  warmer_.observe_scans(*request, {&request->plan, 1});
  auto create_job = [this, plan = request->plan](ReadInput input) {
    return create_scan_job(resources_, std::move(input), plan);
  };
  // An older snapshot may have to revert many writes.
  const bool may_be_point_read = request->snapshot_mode == SnapshotMode::kLatest &&
                                 request->tablets.size() == 1 &&
                                 request->plan.get_size() <= kMaxPointReadPlanBytes;
  start_read({.request = *std::move(request),
              .may_be_point_read = may_be_point_read,
              .create_job = std::move(create_job),
              .responder = std::move(responder)});
}

void ReadService::handle_scan_batch(const SharedBytes& encoded, RpcResponder responder) {
  Result<ScanRequest> request = decode_message<ScanRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  Result<BatchedPlans> batch = decode_message<BatchedPlans>(request->plan);
  if (!batch) return responder.send_error(batch.error());
  warmer_.observe_scans(*request, batch->plans);
  // The wait for the snapshot must not depend on the keys of one plan.
  request->plan = {};
  start_table_read(*std::move(request), std::move(responder),
                   [this, batch = *std::move(batch)](ReadInput input) {
                     return create_scan_batch_job(resources_, std::move(input), batch);
                   });
}

void ReadService::handle_read_chunk(const SharedBytes& encoded, RpcResponder responder) {
  Result<ReadChunkRequest> request = decode_message<ReadChunkRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  record_row_stream(*request);
  Read read{.request = request->scan,
            .continues_stream = !std::ranges::all_of(request->start_keys, &std::string::empty),
            .responder = std::move(responder)};
  read.changes = request->changes;
  read.create_job = [this, request = *std::move(request)](ReadInput input) {
    return create_chunk_job(resources_, std::move(input), request);
  };
  start_read(std::move(read));
}

void ReadService::record_row_stream(const ReadChunkRequest& request) {
  if (request.scan.tablets.empty() ||
      std::ranges::all_of(request.start_keys, &std::string::empty)) {
    return;
  }
  const Tablet* tablet = registry_.find_tablet(request.scan.tablets.front());
  if (tablet == nullptr) return;
  const MonotonicTime now = resources_.environment.get_loop().get_monotonic_time();
  const std::pair key(tablet->get_descriptor()->table_id, request.scan.timestamp);
  row_streams_.try_emplace(key, now).first->second.last_time = now;
}

const ReadService::RowStreams& ReadService::collect_row_streams(MonotonicTime now) {
  constexpr Duration kMaxIdleTime = std::chrono::seconds(3);
  std::erase_if(row_streams_,
                [&](const auto& stream) { return now - stream.second.last_time > kMaxIdleTime; });
  return row_streams_;
}

void ReadService::handle_checksum(const SharedBytes& encoded, RpcResponder responder) {
  Result<ChecksumRequest> request = decode_message<ChecksumRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  start_read({.request = {.timeout = request->timeout,
                          .timestamp = request->timestamp,
                          .tablets = std::move(request->tablets)},
              .has_plan = false,
              .create_job = std::bind_front(create_checksum_job, std::ref(resources_)),
              .responder = std::move(responder)});
}

void ReadService::start_read(Read read) {
  ++started_count_;
  read.call_token = read.responder.track_call();
  read.arrival_time = resources_.environment.get_loop().get_monotonic_time();
  const std::vector<TabletId>& tablet_ids = read.request.tablets;
  read.registration = running_reads_.emplace(running_reads_.end(), read.arrival_time,
                                             tablet_ids.empty() ? TabletId{} : tablet_ids.front());
  resources_.metrics.running_scans.Set(static_cast<double>(running_reads_.size()));
  if (read.has_plan && tablet_ids.size() > 1) {
    ResponseGroup::add_read(response_group_, resources_.environment.get_loop(), read.responder);
    read.group = response_group_;
  }
  if (running_reads_.size() > kMaxReadCount) {
    return finish_read(read, make_error(ErrorCode::kResourceExhausted,
                                        "the server is running {} reads", kMaxReadCount));
  }
  if (!read.limits) read.limits = groups_.find_limits(read.responder, read.request.origin);
  Result<GroupLimits::Slot> slot = groups_.acquire_slot(*read.limits);
  if (!slot) return finish_read(read, std::unexpected(std::move(slot).error()));
  read.group_slot = *std::move(slot);
  if (const Result<void> valid = validate_distinct_tablets(read.request.tablets); !valid) {
    return finish_read(read, std::unexpected(valid.error()));
  }
  const bool is_latest = read.request.snapshot_mode == SnapshotMode::kLatest;
  auto owned_read = std::make_unique<Read>(std::move(read));
  const ScanRequest& request = owned_read->request;
  if (is_latest) return fetch_snapshot(std::move(owned_read));
  // The next writes are stamped above the snapshot, and would otherwise need a fetch to issue it.
  if (owned_read->responder.get_caller_role() >= PeerRole::kReadWrite) {
    timestamps_.adopt_client_fetch(request.issued);
  }
  wait_until_safe(request.tablets, request.timestamp, request.issued, request.timeout,
                  [this, read = std::move(owned_read)](Result<ReadGrant> grant) mutable {
                    wait_for_execution(std::move(read), std::move(grant), WaitTarget::kExecuted);
                  });
}

// A lower timestamp could cover the commits of these tablets, but not those of all others, nor the
// snapshots of earlier reads.
void ReadService::fetch_snapshot(std::unique_ptr<Read> read) {
  ReadGrant grant{.timestamp = host_.read_clock(),
                  .rejections = host_.renew_closed_timestamp_limits(read->request.tablets)};
  if (grant.rejections.size() == read->request.tablets.size()) {
    return handle_grant(std::move(read), std::move(grant));
  }
  timestamps_.fetch_snapshot([this, read = std::move(read), grant = std::move(grant)](
                                 const Result<IssuedTimestamp>& issued) mutable {
    if (!issued) return handle_grant(std::move(read), std::unexpected(issued.error()));
    read->request.issued = *issued;
    raise_snapshot(std::move(read), std::move(grant), issued->timestamp,
                   WaitTarget::kDecidedAndExecuted);
  });
}

void ReadService::wait_for_execution(std::unique_ptr<Read> read, Result<ReadGrant> grant,
                                     WaitTarget target) {
  if (!grant) return handle_grant(std::move(read), std::move(grant));
  const std::vector<TabletId>& tablet_ids = read->request.tablets;
  const SharedBytes encoded_plan = read->request.plan;
  auto on_executed = [this, read = std::move(read), target](ReadGrant executed,
                                                            Timestamp max_commit_time) mutable {
    if (target == WaitTarget::kDecidedAndExecuted && max_commit_time > executed.timestamp) {
      return raise_snapshot(std::move(read), std::move(executed), max_commit_time,
                            WaitTarget::kExecuted);
    }
    handle_grant(std::move(read), std::move(executed));
  };
  wait_for_decisions(resources_.environment.get_loop(), registry_, tablet_ids, *std::move(grant),
                     target, std::move(on_executed), encoded_plan);
}

void ReadService::raise_snapshot(std::unique_ptr<Read> read, ReadGrant grant, Timestamp timestamp,
                                 WaitTarget target) {
  const absl::flat_hash_set<TabletId> rejected_tablets = get_rejected_tablets(grant);
  std::vector<TabletId> tablet_ids = read->request.tablets;
  std::erase_if(tablet_ids, [&](TabletId id) { return rejected_tablets.contains(id); });
  const Duration timeout = std::min(read->request.timeout, kMaxSnapshotWait);
  host_.wait_until_safe(
      tablet_ids, timestamp, timeout,
      [this, target, read = std::move(read),
       rejections = std::move(grant.rejections)](Result<ReadGrant> raised) mutable {
        if (raised) raised->rejections.append_range(rejections);
        wait_for_execution(std::move(read), std::move(raised), target);
      });
}

void ReadService::handle_grant(std::unique_ptr<Read> read, Result<ReadGrant> grant) {
  read->snapshot_wait = resources_.environment.get_loop().get_monotonic_time() - read->arrival_time;
  resources_.metrics.safe_time_wait.Observe(convert_to_seconds(read->snapshot_wait));
  if (grant) {
    const Result<void> checked = timestamps_.check_snapshot_fetch(read->request.issued);
    if (!checked) grant = std::unexpected(checked.error());
  }
  Result<ReadInput> input =
      grant.and_then([&](const ReadGrant& granted) { return make_input(*read, granted); });
  if (!input) return finish_read(*read, std::unexpected(std::move(input).error()));
  if (read->request.snapshot_mode == SnapshotMode::kLatest && !input->targets.empty()) {
    read->latest_snapshot = input->snapshot;
  }
  start_job(std::move(read), *std::move(input));
}

Result<ReadInput> ReadService::make_input(const Read& read, const ReadGrant& grant) {
  ReadInput input{.call_token = read.call_token,
                  .deadline = read.arrival_time + read.request.timeout,
                  .server_clock = host_.read_clock(),
                  .snapshot = grant.timestamp,
                  .errors = convert_rejections(grant.rejections)};
  input.snapshot_wait = read.snapshot_wait;
  input.origin = read.request.origin;
  input.limits = read.limits.value_or({});
  input.runs_on_event_loop = read.may_be_point_read;
  if (read.has_plan) input.schema_version = read.request.schema_version;
  const absl::flat_hash_set<TabletId> rejected_tablets = get_rejected_tablets(grant);
  input.targets.reserve(read.request.tablets.size());
  for (size_t index = 0; index < read.request.tablets.size(); ++index) {
    const TabletId tablet_id = read.request.tablets[index];
    if (rejected_tablets.contains(tablet_id)) continue;
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr) {
      input.errors.push_back(make_absent_tablet_error(host_, tablet_id));
      continue;
    }
    RETURN_IF_ERROR(
        timestamps_.check_table_snapshot(tablet->get_descriptor()->table_id, grant.timestamp));
    input.targets.push_back({tablet_id, index, tablet->get_store(), tablet->get_descriptor(),
                             grant.timestamp < tablet->get_summary().empty_until});
    if (tablet->get_descriptor()->partition_schema.range_key_index)
      input.targets.back().min_request_version = tablet->get_summary().newest_schema_version;
    if (read.changes) {
      Timestamp& since = input.targets.back().changes.emplace(*read.changes).since;
      // The tablet has neither history nor leases from before its first write.
      if (since < tablet->get_summary().empty_until) since = {};
    }
    input.catalog_commit_time =
        std::max(input.catalog_commit_time, tablet->get_summary().catalog_commit_time);
    input.announced_key_bits |= tablet->get_summary().intents.get_key_bits(grant.timestamp);
    if (const Replica& replica = tablet->get_replica(); !replica.is_leader()) {
      input.other_leaders.push_back({tablet_id, replica.get_leader_hint().address});
    }
    if (read.has_plan &&
        tablet->get_descriptor()->table_id != input.targets.front().descriptor->table_id) {
      return make_error(ErrorCode::kInvalidArgument, "tablets {} and {} are of different tables",
                        input.targets.front().tablet_id, tablet_id);
    }
  }
  return input;
}

void ReadService::start_job(std::unique_ptr<Read> read, ReadInput input) {
  const std::shared_ptr<ReadJob> job = read->create_job(std::move(input));
  job->start_job([this, read = std::move(read)](ReadJob::Outcome outcome) mutable {
    if (read->has_plan && !read->continues_stream && outcome.response &&
        outcome.cpu_time < PermitOptions::kDefaultLightCpuTime) {
      resources_.scheduler.record_light_read(outcome.queue_wait);
    }
    if (!outcome.response &&
        (std::exchange(outcome.input.runs_on_event_loop, false) || outcome.needs_more_memory)) {
      return start_job(std::move(read), std::move(outcome.input));
    }
    log_outcome(*read, outcome);
    read->is_heavy = read->continues_stream || outcome.cpu_time >= Permit::kMaxMediumCpuTime;
    if (!outcome.damaged_tablet) return finish_job(std::move(read), std::move(outcome.response));
    exclude_damaged_tablet(outcome.input, *outcome.damaged_tablet, outcome.response.error());
    start_job(std::move(read), std::move(outcome.input));
  });
}

void ReadService::finish_job(std::unique_ptr<Read> read, Result<std::string> response) {
  const Timestamp snapshot = read->latest_snapshot;
  if (!snapshot) return finish_read(*read, std::move(response));
  auto permit = std::make_unique<Permit>(resources_.scheduler, PermitOptions());
  permit->add_bytes(response ? response->size() : 0);
  timestamps_.wait_until_issued(
      snapshot, /*fetch_number=*/{},
      [this, permit = std::move(permit), read = std::move(read),
       response = std::move(response)](const Result<void>& issued) mutable {
        finish_read(*read, issued.and_then([&] { return std::move(response); }));
      });
}

void ReadService::log_outcome(const Read& read, const ReadJob::Outcome& outcome) const {
  const MonotonicTime now = resources_.environment.get_loop().get_monotonic_time();
  const Duration total_time = now - read.arrival_time;
  const SlowRequestLog::Stage stages[] = {
      {"snapshot_wait", read.snapshot_wait},
      {"queue_wait", outcome.queue_wait},
      {"scan", outcome.run_time},
      {"response_wait", total_time - read.snapshot_wait - outcome.queue_wait - outcome.run_time},
      {"scan_cpu", outcome.cpu_time}};
  const std::vector<ReadTarget>& targets = outcome.input.targets;
  const TableActivity::Request request{
      .kind = read.kind,
      .table_id = targets.empty() ? TableId() : targets.front().descriptor->table_id,
      .origin = read.request.origin,
      .group_id = outcome.input.limits.group.id,
      .latency = total_time,
      .cpu_time = outcome.cpu_time,
      .size_bytes = outcome.response ? outcome.response->size() : 0,
      .has_failed = !outcome.response};
  TableActivity& tables = resources_.metrics.tables;
  tables.record_request(request);
  resources_.metrics.slow_reads.record_request(read.arrival_time, now, "tablets",
                                               read.request.tablets.size(), stages,
                                               [&] { return tables.describe_request(request); });
  if (!spdlog::should_log(spdlog::level::debug)) return;
  spdlog::debug(
      "read: snapshot={} tablets={} refused_tablets={} wait_seconds={:.4f} total_seconds={:.4f} "
      "cpu_seconds={:.4f} response_bytes={}",
      outcome.input.snapshot.value, outcome.input.targets.size(), outcome.input.errors.size(),
      convert_to_seconds(read.snapshot_wait), convert_to_seconds(total_time),
      convert_to_seconds(outcome.cpu_time), outcome.response ? outcome.response->size() : 0);
}

void ReadService::exclude_damaged_tablet(ReadInput& input, TabletId tablet_id, const Error& error) {
  const auto target = std::ranges::find(input.targets, tablet_id, &ReadTarget::tablet_id);
  // If the replica was deleted or rebuilt meanwhile, its files are missing and not damaged.
  Tablet* tablet = registry_.find_tablet(tablet_id);
  if (tablet != nullptr && tablet->get_store() == target->store) tablet->report_failure(error);
  input.targets.erase(target);
  input.errors.push_back(make_tablet_error(
      tablet_id, {ErrorCode::kUnavailable,
                  fmt::format("the replica of tablet {} is unreadable: {}", tablet_id, error)}));
}

void ReadService::finish_read(const Read& read, Result<std::string> response) {
  TabletServerMetrics& metrics = resources_.metrics;
  running_reads_.erase(read.registration);
  metrics.running_scans.Set(static_cast<double>(running_reads_.size()));
  metrics.scan_latency.Observe(convert_to_seconds(
      resources_.environment.get_loop().get_monotonic_time() - read.arrival_time));
  if (response && read.group && !read.is_heavy)
    return read.group->send_response(read.responder, SharedBytes(*std::move(response)));
  if (read.group) read.group->remove_read();
  if (response) {
    return read.responder.send_shared_response(
        SharedBytes(*std::move(response)),
        read.is_heavy ? TrafficClass::kBackground : TrafficClass::kNormal);
  }
  const ErrorCode code = response.error().code;
  if (code == ErrorCode::kResourceExhausted) metrics.rejected_scans.Increment();
  if (code == ErrorCode::kCancelled || code == ErrorCode::kTimedOut) {
    metrics.cancelled_scans.Increment();
  }
  if (read.on_error) return read.on_error(response.error());
  read.responder.send_error(response.error());
}

std::vector<TabletError> ReadService::convert_rejections(
    const std::vector<TabletRejection>& rejections) const {
  std::vector<TabletError> errors;
  errors.reserve(rejections.size());
  for (const auto& [tablet_id, code, leader_hint] : rejections) {
    if (std::optional<TabletError> error = find_split_error(registry_.find_tablet(tablet_id))) {
      errors.push_back(*std::move(error));
      continue;
    }
    if (code == ErrorCode::kNotFound) {
      errors.push_back(make_tablet_error(
          tablet_id, make_absent_tablet_error(host_, tablet_id).error, leader_hint));
      continue;
    }
    errors.push_back(make_tablet_error(
        tablet_id,
        {code == ErrorCode::kConflict ? ErrorCode::kReplicaLagging : code,
         fmt::format("the replica of tablet {} {}", tablet_id, describe_rejection(code))},
        leader_hint));
  }
  return errors;
}

}  // namespace nyala
