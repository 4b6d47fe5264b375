#include "tserver/load/load_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/version_gate.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
/// Bounds the time for which the rows of a slow load are invisible.
constexpr Duration kMaxOpenDuration = 40s;
/// From the first response that names a build to the client's await.
constexpr Duration kAwaitTimeout = 5s;
constexpr Duration kResultLifetime = 10s;
/// Bounds an AttachCommand.
constexpr size_t kMaxBuildWriteCount = 16'384;
/// Random keys add overlapping rowsets faster than merges remove them. From this backlog on, a
/// build waits until it has the age of kMaxOpenDuration.
constexpr size_t kDelayMergeBacklog = 24;

/// A member counts as down for a moment after each stall.
constexpr Duration kMaxMemberWait = 3s;
/// The transfers to a member fail once it has been down for this long.
constexpr Duration kMaxDownDuration = 10s;
/// See has_transfer_backlog.
constexpr uint64_t kMaxPendingFileBytes = 64 << 20;

/// A load file is not sent through a relay.
bool is_reachable(const PeerStatus& peer) { return peer.is_alive && !peer.is_relayed; }

Error make_redirect_error() { return {ErrorCode::kNotLeader, "another member builds the tablet"}; }

Error make_resend_error(std::string_view reason) {
  return {ErrorCode::kReplicaLagging, fmt::format("the write must be sent again: {}", reason)};
}

}  // namespace

LoadLimits choose_load_limits(const MemoryBudget& budget, const StorageOptions& storage,
                              size_t min_build_bytes) {
  const size_t limit_bytes = budget.get_limit_bytes();
  const size_t rowset_row_count = budget.fit_storage_options(storage).max_rowset_row_count;
  const size_t block_count = std::max<size_t>(rowset_row_count / storage.rows_per_block, 1);
  return {.max_held_bytes = limit_bytes / 8,
          .max_running_bytes = limit_bytes / 16,
          .min_build_bytes = min_build_bytes,
          .max_build_bytes = limit_bytes / 32,
          .max_build_row_count = block_count * storage.rows_per_block,
          .chunk_bytes = std::min<size_t>(limit_bytes / 1024, LoadFileTransfer::kMaxChunkBytes)};
}

LoadService::LoadService(Environment& environment, RpcServer& rpc_server,
                         const CommandTarget& target, StorageContext& storage,
                         const MemoryBudget& budget, TabletServerMetrics& metrics,
                         ServerId server_id, const LoadLimits& limits)
    : environment_(environment),
      budget_(budget),
      metrics_(metrics),
      limits_(limits),
      server_id_(server_id),
      transfer_(environment, rpc_server, target.registry, server_id, limits.chunk_bytes),
      proposer_(environment, rpc_server, target),
      context_{environment, target, storage, transfer_, proposer_},
      attached_rows_(get_counter(environment.get_metrics(), "nyala_load_attached_rows_total",
                                 "Rows of loads that this server has written as files.")),
      received_bytes_(get_counter(environment.get_metrics(), "nyala_load_received_bytes_total",
                                  "Bytes of packed rows that loaders have sent to this server.")),
      returned_rows_(get_counter(environment.get_metrics(), "nyala_load_returned_rows_total",
                                 "Rows of failed builds, which their clients must send again.")),
      balancer_(environment, rpc_server, server_id, held_bytes_) {
  rpc_server.register_handler(kLoadRowsMethod, PeerRole::kReadWrite,
                              std::bind_front(&LoadService::handle_rows, this));
  rpc_server.register_handler(kAwaitBuildMethod, PeerRole::kReadWrite,
                              std::bind_front(&LoadService::handle_await, this));
  rpc_server.register_handler(kSealBuildMethod, PeerRole::kReadWrite,
                              std::bind_front(&LoadService::handle_seal, this));
  rpc_server.register_handler(kRenewBuildMethod, PeerRole::kReadWrite,
                              std::bind_front(&LoadService::handle_renewal, this));
}

void LoadService::send_response(const RpcResponder& responder, TabletId tablet_id, BuildId build_id,
                                const Result<Timestamp>& result) const {
  LoadResponse response{context_.target.host.read_clock(), build_id, result.value_or({})};
  if (!result) response.failure = {tablet_id, result.error()};
  if (const Tablet* tablet = context_.target.registry.find_tablet(tablet_id);
      tablet != nullptr && !result && result.error().code == ErrorCode::kNotLeader) {
    response.failure->leader_address = balancer_.find_builder(*tablet).value_or({});
  }
  responder.send_response(encode_message(response));
}

void LoadService::handle_rows(const SharedBytes& encoded, RpcResponder responder) {
  Result<LoadRowsRequest> request = decode_message<LoadRowsRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  received_bytes_.Increment(static_cast<double>(encoded.get_size()));
  const TabletId tablet_id = request->write.tablet_id;
  const ClientId client_id = request->write.identity.client_id;
  const Result<BuildId> build_id = add_write(*std::move(request));
  if (!build_id) return send_response(responder, tablet_id, {}, std::unexpected(build_id.error()));
  delayed_responses_.push_back({{tablet_id, *build_id, client_id}, std::move(responder)});
  send_delayed_responses();
  limit_open_builds();
  start_jobs();
  if (std::exchange(is_polling_, true)) return;
  poll_time_ = context_.target.loop.get_monotonic_time();
  down_times_.clear();
  context_.target.loop.start_timer(kPollInterval, [this] { poll_builds(); });
}

Result<void> LoadService::check_write(const Tablet& tablet, const LoadRowsRequest& request) const {
  RETURN_IF_ERROR(environment_.get_version_gate().check_feature(kLoadFilesFeature));
  RETURN_IF_ERROR(budget_.check_pinned_bytes());
  const TabletDescriptor& descriptor = *tablet.get_descriptor();
  const uint32_t version = request.write.schema_version;
  if (version > descriptor.schema->version)
    return std::unexpected(make_resend_error("the builder lacks its schema version"));
  if (version < descriptor.min_write_version) {
    return make_error(ErrorCode::kSchemaMismatch,
                      "the tablet has schema version {} and the write has version {}",
                      descriptor.schema->version, version);
  }
  if (context_.target.host.is_disk_full())
    return make_error(ErrorCode::kDiskFull, "the disk of the builder is full");
  if (held_bytes_ > limits_.max_held_bytes / 2 * 3 ||
      std::max<size_t>(request.size_bytes, request.write.operations.get_size()) >
          limits_.max_build_bytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "no memory for the write: size_bytes={} held_bytes={}", request.size_bytes,
                      held_bytes_);
  }
  return {};
}

bool LoadService::are_members_ready(const Tablet& tablet) const {
  const ReplicaStatus status = tablet.get_replica().get_status();
  const std::vector<PeerStatus> peers = context_.target.host.get_peers();
  const auto is_ready = [&](const Member& member) {
    const auto peer = std::ranges::find(peers, member.server_id, &PeerStatus::server_id);
    return member.server_id == server_id_ ||
           (peer != peers.end() && is_reachable(*peer) && !peer->is_disk_full);
  };
  return !status.has_pending_configuration && status.configuration.has_voter(server_id_) &&
         std::ranges::all_of(status.configuration.members, is_ready);
}

bool LoadService::has_transfer_backlog(const Tablet& tablet) const {
  const Configuration configuration = tablet.get_replica().get_status().configuration;
  return std::ranges::any_of(configuration.members, [&](const Member& member) {
    return transfer_.get_pending_bytes(member.server_id) >= kMaxPendingFileBytes;
  });
}

// Hashing fills the builds of all tablets at the same time, and no job would run until then. So the
// first ones have different sizes. From a quarter of a rowset on, they need no merge.
size_t LoadService::choose_max_row_count(const TabletBuilds& state) const {
  const size_t row_count = limits_.max_build_row_count;
  if (!state.builds.empty() ||
      tablets_.size() <= 2 * environment_.get_executor().get_thread_count())
    return row_count;
  return row_count - environment_.get_random().draw_below(row_count * 2 / 3);
}

Result<BuildId> LoadService::add_write(LoadRowsRequest request) {
  const TabletId tablet_id = request.write.tablet_id;
  const Tablet* tablet = context_.target.registry.find_tablet(tablet_id);
  RETURN_IF_ERROR(check_loadable_tablet(tablet));
  if (balancer_.find_builder(*tablet)) return std::unexpected(make_redirect_error());
  RETURN_IF_ERROR(check_write(*tablet, request));
  if (!tablets_.contains(tablet_id) && !are_members_ready(*tablet))
    return std::unexpected(make_resend_error("a member is not ready"));
  TabletBuilds& state = tablets_[tablet_id];
  if (!state.builds.empty() && state.builds.back().descriptor != tablet->get_descriptor())
    return std::unexpected(make_resend_error("the earlier builds are about to fail"));
  const WriteIdentity& identity = request.write.identity;
  const auto last = state.last_sequences.find(identity.client_id);
  const uint64_t last_sequence = last != state.last_sequences.end() ? last->second : 0;
  if (identity.sequence <= last_sequence)
    return make_error(ErrorCode::kConflict, "a build has sequence={}", last_sequence);
  if (identity.predecessor_sequence != 0 && identity.predecessor_sequence != last_sequence)
    return std::unexpected(make_resend_error("no build has its predecessor"));
  state.last_sequences[identity.client_id] = identity.sequence;

  if (!state.builds.empty()) {
    if (LoadBuild& build = state.builds.back();
        build.size_bytes + request.size_bytes > limits_.max_build_bytes ||
        build.row_count + request.row_count > build.max_row_count ||
        build.writes.size() == kMaxBuildWriteCount) {
      seal_build(tablet_id, build);
    }
  }
  const MonotonicTime now = context_.target.loop.get_monotonic_time();
  if (state.builds.empty() || state.builds.back().is_sealed) {
    state.builds.push_back({.id = {environment_.get_random().draw_uint64() | 1},
                            .descriptor = tablet->get_descriptor(),
                            .creation_time = now,
                            .max_row_count = choose_max_row_count(state)});
  }
  LoadBuild& build = state.builds.back();
  const size_t earlier_bytes = build.held_bytes;
  // The client cannot await the build before it has the response.
  build.participants.try_emplace(identity.client_id,
                                 LoadBuild::Participant{.await_deadline = MonotonicTime::max()});
  // The request may share a larger buffer of its connection.
  request.write.operations = SharedBytes(std::string(request.write.operations.get_view()));
  build.add_write(std::move(request), now);
  held_bytes_ += build.held_bytes - earlier_bytes;
  open_bytes_ += build.held_bytes - earlier_bytes;
  return build.id;
}

void LoadService::send_delayed_responses() {
  while (!delayed_responses_.empty() && held_bytes_ <= limits_.max_held_bytes) {
    const auto& [request, responder] = delayed_responses_.front();
    if (LoadBuild* build = find_build(request)) {
      build->participants.at(request.client_id).await_deadline =
          context_.target.loop.get_monotonic_time() + kAwaitTimeout;
    }
    send_response(responder, request.tablet_id, request.build_id, Timestamp());
    delayed_responses_.pop_front();
  }
}

LoadBuild* LoadService::find_build(const BuildRequest& request) {
  const auto state = tablets_.find(request.tablet_id);
  if (state == tablets_.end()) return nullptr;
  const auto build = std::ranges::find(state->second.builds, request.build_id, &LoadBuild::id);
  const bool has_client =
      build != state->second.builds.end() && build->participants.contains(request.client_id);
  return has_client ? &*build : nullptr;
}

void LoadService::handle_await(const SharedBytes& encoded, RpcResponder responder) {
  const Result<BuildRequest> request = decode_message<BuildRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  if (LoadBuild* build = find_build(*request)) {
    auto& waiters = build->participants.at(request->client_id).waiters;
    std::erase_if(waiters, [](const auto& waiter) { return waiter.token.expired(); });
    return waiters.push_back({responder, responder.track_call()});
  }
  Result<Timestamp> result;
  if (const auto finished = finished_builds_.find(request->build_id);
      finished != finished_builds_.end() &&
      finished->second.client_ids.contains(request->client_id)) {
    result = finished->second.result;
  } else if (request->build_id) {
    result = make_error(ErrorCode::kOutcomeUnknown, "the client is in no build with build_id={}",
                        request->build_id);
  }
  send_response(responder, request->tablet_id, request->build_id, result);
}

void LoadService::handle_seal(const SharedBytes& encoded, const RpcResponder& responder) {
  const Result<BuildRequest> request = decode_message<BuildRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  responder.send_response({});
  LoadBuild* build = find_build(*request);
  if (build == nullptr) return;
  build->participants.at(request->client_id).has_requested_seal = true;
  if (build->is_seal_requested(context_.target.loop.get_monotonic_time()))
    seal_build(request->tablet_id, *build);
  start_jobs();
}

void LoadService::handle_renewal(const SharedBytes& encoded, const RpcResponder& responder) {
  const Result<BuildRequest> request = decode_message<BuildRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  responder.send_response({});
  LoadBuild* build = find_build(*request);
  if (build == nullptr) return;
  LoadBuild::Participant& participant = build->participants.at(request->client_id);
  participant.last_renewed_sequence = request->last_sequence;
  participant.renewed_first_attempt = request->first_attempt;
}

void LoadService::poll_builds() {
  const MonotonicTime now = context_.target.loop.get_monotonic_time();
  for (auto& [tablet_id, state] : tablets_) {
    if (state.builds.empty()) continue;
    const Tablet* tablet = context_.target.registry.find_tablet(tablet_id);
    LoadBuild& build = state.builds.back();
    if (std::exchange(state.is_delayed, false)) ready_tablets_.push_back(tablet_id);
    if (const Result<void> valid = check_loadable_tablet(tablet); !valid) {
      fail_builds(tablet_id, valid.error());
    } else if (build.is_seal_requested(now) || now - build.creation_time >= kMaxOpenDuration ||
               build.descriptor != tablet->get_descriptor() ||
               std::ranges::none_of(build.participants | std::views::values,
                                    [&](const auto& client) { return client.is_waiting(now); })) {
      seal_build(tablet_id, build);
    }
  }
  start_jobs();
  const Duration elapsed = now - std::exchange(poll_time_, now);
  if (running_count_ != 0) balancer_.record_busy_time(elapsed, running_held_bytes_);
  offer_waiting_tablet();
  check_peers(now);
  std::erase_if(tablets_, [](const auto& entry) { return entry.second.builds.empty(); });
  std::erase_if(finished_builds_,
                [&](const auto& entry) { return entry.second.expiry_time <= now; });
  is_polling_ = !tablets_.empty() || !finished_builds_.empty();
  if (is_polling_) context_.target.loop.start_timer(kPollInterval, [this] { poll_builds(); });
}

void LoadService::check_peers(MonotonicTime now) {
  for (const PeerStatus& peer : context_.target.host.get_peers()) {
    if (is_reachable(peer) || !peer.shares_group) {
      down_times_.erase(peer.server_id);
    } else if (now - down_times_.try_emplace(peer.server_id, now).first->second >
               kMaxDownDuration) {
      transfer_.close_connection(peer.address);
    }
  }
}

void LoadService::offer_waiting_tablet() {
  // The builds that wait for members or merges are not in ready_tablets_.
  if (ready_tablets_.empty() || !balancer_.can_offer()) return;
  const TabletId tablet_id =
      ready_tablets_[environment_.get_random().draw_below(ready_tablets_.size())];
  const auto state = tablets_.find(tablet_id);
  const Tablet* tablet = context_.target.registry.find_tablet(tablet_id);
  if (state == tablets_.end() || state->second.builds.empty() || tablet == nullptr) return;
  size_t size_bytes = 0;
  for (const LoadBuild& build : state->second.builds) size_bytes += build.held_bytes;
  balancer_.offer_tablet(*tablet, size_bytes, held_bytes_ - open_bytes_ - running_held_bytes_,
                         [this, tablet_id] {
                           if (tablets_.contains(tablet_id))
                             fail_builds(tablet_id, make_redirect_error());
                         });
}

void LoadService::seal_build(TabletId tablet_id, LoadBuild& build) {
  if (std::exchange(build.is_sealed, true)) return;
  open_bytes_ -= build.held_bytes;
  ready_tablets_.push_back(tablet_id);
}

void LoadService::limit_open_builds() {
  const auto get_open_bytes = [](const auto& entry) -> size_t {
    const std::list<LoadBuild>& builds = entry.second.builds;
    return builds.empty() || builds.back().is_sealed ? 0 : builds.back().held_bytes;
  };
  while (open_bytes_ > limits_.max_held_bytes / 3 * 2) {
    auto& [tablet_id, state] = *std::ranges::max_element(tablets_, {}, get_open_bytes);
    seal_build(tablet_id, state.builds.back());
  }
}

void LoadService::start_jobs() {
  while (!ready_tablets_.empty()) {
    const auto state = tablets_.find(ready_tablets_.front());
    const bool is_ready = state != tablets_.end() && !state->second.is_running &&
                          !state->second.builds.empty() && state->second.builds.front().is_sealed;
    // A job also waits for its disk, so there is one more than there are threads.
    if (is_ready && running_count_ != 0 &&
        (running_count_ > environment_.get_executor().get_thread_count() ||
         running_bytes_ + state->second.builds.front().size_bytes > limits_.max_running_bytes)) {
      return;
    }
    ready_tablets_.pop_front();
    if (is_ready) start_job(state->first, state->second);
  }
}

void LoadService::remove_absent_clients(TabletId tablet_id, TabletBuilds& state) {
  std::vector<ClientId> client_ids;
  for (const auto& [client_id, participant] : state.builds.front().participants) {
    if (!participant.is_waiting(context_.target.loop.get_monotonic_time()))
      client_ids.push_back(client_id);
  }
  for (const ClientId client_id : client_ids) {
    state.last_sequences.erase(client_id);
    for (LoadBuild& build : state.builds) {
      const size_t earlier_bytes = build.held_bytes;
      for (const auto& waiter : build.remove_client(client_id)) {
        send_response(
            waiter.responder, tablet_id, build.id,
            make_error(ErrorCode::kUnavailable, "an earlier build has omitted the client"));
      }
      held_bytes_ -= earlier_bytes - build.held_bytes;
      if (!build.is_sealed) open_bytes_ -= earlier_bytes - build.held_bytes;
    }
  }
}

void LoadService::start_job(TabletId tablet_id, TabletBuilds& state) {
  remove_absent_clients(tablet_id, state);
  LoadBuild& build = state.builds.front();
  Tablet* tablet = context_.target.registry.find_tablet(tablet_id);
  if (const Result<void> valid = check_loadable_tablet(tablet); !valid)
    return fail_builds(tablet_id, valid.error());
  if (tablet->get_descriptor() != build.descriptor)
    return fail_builds(tablet_id, {ErrorCode::kSchemaMismatch, "the schema has changed"});
  if (build.size_bytes < limits_.min_build_bytes || build.writes.empty())
    return fail_builds(tablet_id, {ErrorCode::kUnavailable, "the build is too small for a file"});
  const MonotonicTime now = context_.target.loop.get_monotonic_time();
  if (!are_members_ready(*tablet)) {
    if (!build.member_deadline) build.member_deadline = now + kMaxMemberWait;
    state.is_delayed = now < *build.member_deadline;
    if (state.is_delayed) return;
    return fail_builds(tablet_id, {ErrorCode::kUnavailable, "a member is not ready"});
  }
  build.member_deadline.reset();
  state.is_delayed = has_transfer_backlog(*tablet) ||
                     (tablet->get_store()->get_status().merge_backlog >= kDelayMergeBacklog &&
                      now - build.creation_time < kMaxOpenDuration);
  if (state.is_delayed) return;
  state.is_running = true;
  ++running_count_;
  running_bytes_ += build.size_bytes;
  running_held_bytes_ += build.held_bytes;
  auto on_built = [this, &build] {
    --running_count_;
    running_bytes_ -= build.size_bytes;
    running_held_bytes_ -= build.held_bytes;
    balancer_.record_built_bytes(build.held_bytes);
    held_bytes_ -= std::exchange(build.held_bytes, 0);
    send_delayed_responses();
    start_jobs();
  };
  BuildJob::start_job(context_, *tablet, std::exchange(build.writes, {}),
                      {on_built, std::bind_front(&LoadBuild::renew_identity, &build),
                       std::bind_front(&LoadService::finish_job, this, tablet_id)});
}

void LoadService::finish_job(TabletId tablet_id, const Result<Timestamp>& result) {
  TabletBuilds& state = tablets_.at(tablet_id);
  finish_build(tablet_id, std::move(state.builds.front()), result);
  state.builds.pop_front();
  state.is_running = false;
  if (result) {
    ready_tablets_.push_back(tablet_id);
  } else {
    const bool is_unknown = result.error().code == ErrorCode::kOutcomeUnknown;
    fail_builds(tablet_id, is_unknown ? make_resend_error(result.error().message) : result.error());
  }
  // This may be inside a call of a tablet, which the next job must not use.
  context_.target.loop.defer_task([this] { start_jobs(); });
}

void LoadService::finish_build(TabletId tablet_id, LoadBuild build,
                               const Result<Timestamp>& result) {
  held_bytes_ -= build.held_bytes;
  if (!build.is_sealed) open_bytes_ -= build.held_bytes;
  if (!result && build.size_bytes >= limits_.min_build_bytes &&
      result.error().code != ErrorCode::kNotLeader) {
    spdlog::info("tablet {}: {} rows of a load were not attached: {}", tablet_id, build.row_count,
                 result.error());
  }
  (result ? attached_rows_ : returned_rows_).Increment(static_cast<double>(build.row_count));
  if (result) metrics_.written_rows.Increment(static_cast<double>(build.row_count));
  FinishedBuild finished{result, {}, context_.target.loop.get_monotonic_time() + kResultLifetime};
  for (const auto& [client_id, participant] : build.participants) {
    finished.client_ids.insert(client_id);
    for (const auto& waiter : participant.waiters)
      send_response(waiter.responder, tablet_id, build.id, result);
  }
  // Their awaits must arrive while the result is kept.
  std::erase_if(delayed_responses_, [&](const DelayedResponse& delayed) {
    if (delayed.build.build_id != build.id) return false;
    send_response(delayed.responder, tablet_id, build.id, Timestamp());
    return true;
  });
  finished_builds_.emplace(build.id, std::move(finished));
}

void LoadService::fail_builds(TabletId tablet_id, const Error& error) {
  TabletBuilds& state = tablets_.at(tablet_id);
  state.last_sequences.clear();
  for (; state.builds.size() > (state.is_running ? 1 : 0); state.builds.pop_back())
    finish_build(tablet_id, std::move(state.builds.back()), std::unexpected(error));
  send_delayed_responses();
}

}  // namespace nyala
