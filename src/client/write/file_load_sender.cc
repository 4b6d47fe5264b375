#include "client/write/file_load_sender.h"

#include "client/context.h"
#include "storage/load/operation_packing.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// A build ends well within this time. The probes detect a builder that has failed.
constexpr Duration kCallTimeout = 10min;
constexpr Duration kRenewalInterval = kRetryWindow / 6;
/// A server with calls is probed after this long without a response.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 10s;
/// Ordinary writes take over after this many failures, since they handle every kind. A build that
/// fails counts twice. After a return, the limit is the second one.
constexpr uint32_t kMaxResendCount = 5;
constexpr uint32_t kMaxLaterResendCount = 1;
constexpr uint32_t kMaxRedirectCount = 16;
/// It doubles with each failure.
constexpr Duration kResendDelay = 50ms;
constexpr Duration kRefreshInterval = 1s;
/// The time for which a tablet then takes no entry. It doubles with each return.
constexpr Duration kMinPause = 2s;
constexpr uint32_t kMaxPauseDoublingCount = 7;

}  // namespace

FileLoadSender::FileLoadSender(Context& context, WriteSession& session, RoutesHandle routes,
                               size_t max_held_bytes, Callbacks callbacks)
    : context_(context),
      session_(session),
      routes_(std::move(routes)),
      max_held_bytes_(max_held_bytes),
      callbacks_(std::move(callbacks)),
      tablets_(routes_->tablets.size()),
      check_timer_(context.scheduler),
      rpc_client_(context.environment) {
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(routes_->table->cluster_id.value));
  choose_builders();
}

void FileLoadSender::choose_builders() {
  std::map<size_t, size_t> tablet_counts;
  for (const auto& [tablet, route] : std::views::zip(tablets_, routes_->tablets)) {
    tablet.server = std::ranges::min(route->replicas, {}, [&](const RemoteServer* server) {
      return std::pair(tablet_counts[server->index], std::string_view(server->address));
    });
    ++tablet_counts[tablet.server->index];
  }
}

bool FileLoadSender::accepts_entries(uint32_t tablet_index) const {
  return has_entries(tablet_index) ||
         (!routes_->tablets[tablet_index]->is_deleted &&
          context_.scheduler.get_time() >= tablets_[tablet_index].resume_time);
}

void FileLoadSender::add_entry(uint32_t tablet_index, BulkEntry entry, uint32_t schema_version) {
  std::string operations = std::exchange(entry.operations, {});
  entry.uncompressed_bytes = static_cast<uint32_t>(operations.size());
  uncompressed_bytes_ += entry.charged_bytes;
  ++entry_count_;
  TabletState& tablet = tablets_[tablet_index];
  tablet.is_flushing = false;
  HeldEntry& held =
      *tablet.entries.emplace_back(std::make_shared<HeldEntry>(std::move(entry), schema_version));
  auto on_compressed = lifetime_.guard_callback(
      std::bind_front(&FileLoadSender::finish_compression, this, tablet_index, std::ref(held)));
  context_.environment.get_executor().submit_task(
      TaskPriority::kWrite, [&loop = context_.environment.get_loop(),
                             operations = std::move(operations), on_compressed] mutable {
        loop.post_task([on_compressed, compressed = storage::pack_operations(operations)] mutable {
          on_compressed(std::move(compressed));
        });
      });
}

void FileLoadSender::finish_compression(uint32_t tablet_index, HeldEntry& held,
                                        std::string compressed) {
  uncompressed_bytes_ -= held.entry.charged_bytes;
  held_bytes_ += compressed.size();
  held.entry.operations = std::move(compressed);
  advance_tablet(tablet_index);
}

void FileLoadSender::set_blocked(uint32_t tablet_index, bool is_blocked) {
  tablets_[tablet_index].is_blocked = is_blocked;
  if (!is_blocked) advance_tablet(tablet_index);
}

void FileLoadSender::flush_entries() {
  for (uint32_t index = 0; index < tablets_.size(); ++index) {
    if (has_entries(index) && !std::exchange(tablets_[index].is_flushing, true))
      advance_tablet(index);
  }
}

FileLoadSender::ServerState& FileLoadSender::get_state(const RemoteServer& server) {
  return servers_.try_emplace(server.index, context_.scheduler.get_loop()).first->second;
}

bool FileLoadSender::can_send_entry(const TabletState& tablet) const {
  return !tablet.has_failed && !tablet.is_blocked && tablet.sent_count < tablet.entries.size() &&
         !tablet.entries[tablet.sent_count]->entry.operations.empty();
}

void FileLoadSender::advance_tablet(uint32_t tablet_index) {
  TabletState& tablet = tablets_[tablet_index];
  if (can_send_entry(tablet)) {
    if (std::exchange(tablet.is_queued, true)) return;
    // Only the server with the predecessor can accept an entry.
    if (const RemoteTablet& route = *routes_->tablets[tablet_index];
        tablet.sent_count == 0 && !std::ranges::contains(route.replicas, tablet.server)) {
      tablet.server = std::ranges::min(route.replicas, {}, &RemoteServer::address);
    }
    get_state(*tablet.server).tablet_indexes.push_back(tablet_index);
    return send_entries(*tablet.server);
  }
  if (tablet.row_call_count != 0) return;
  if (tablet.has_failed || (tablet.is_flushing && tablet.sent_count == tablet.entries.size())) {
    for (const auto build : tablet.builds) request_seal(*build);
  }
  if (tablet.has_failed && tablet.builds.empty()) {
    const Duration delay =
        tablet.must_return_entries ? 0s : kResendDelay * (1 << tablet.resend_count);
    context_.scheduler.get_loop().start_timer(
        delay, lifetime_.guard_callback([this, tablet_index] { recover_tablet(tablet_index); }));
  }
}

void FileLoadSender::send_entries(RemoteServer& server) {
  ServerState& state = get_state(server);
  while (!state.tablet_indexes.empty() && state.window.has_capacity()) {
    const std::optional<Timestamp> clock = state.clock.find_recent_clock();
    if (!clock) return probe_server(server);
    const uint32_t tablet_index = state.tablet_indexes.front();
    state.tablet_indexes.pop_front();
    TabletState& tablet = tablets_[tablet_index];
    if (can_send_entry(tablet)) send_entry(tablet_index, server, *clock);
    tablet.is_queued = can_send_entry(tablet);
    if (tablet.is_queued) state.tablet_indexes.push_back(tablet_index);
  }
}

void FileLoadSender::send_entry(uint32_t tablet_index, RemoteServer& server,
                                Timestamp first_attempt) {
  TabletState& tablet = tablets_[tablet_index];
  const std::shared_ptr<HeldEntry> held = tablet.entries[tablet.sent_count];
  BulkEntry& entry = held->entry;
  if (entry.sequence == 0) entry.sequence = context_.writes.reserve_sequence(session_);
  // No earlier attempt has had an effect.
  entry.first_attempt = first_attempt;
  entry.max_first_attempt = add_duration(first_attempt, kAttachedRecordLifetime - kRetryWindow);
  if (tablet.sent_count == 0) tablet.renewal_time = context_.scheduler.get_time();
  const LoadRowsRequest request{
      {.tablet_id = routes_->tablets[tablet_index]->id,
       .identity = {.client_id = session_.get_client_id(),
                    .sequence = entry.sequence,
                    .lowest_unfinished_sequence =
                        find_session_state(session_)->get_lowest_unfinished_sequence(),
                    .predecessor_sequence =
                        tablet.sent_count != 0
                            ? tablet.entries[tablet.sent_count - 1]->entry.sequence
                            : 0,
                    .first_attempt = first_attempt},
       .schema_version = held->schema_version,
       .operations = SharedBytes(nullptr, entry.operations)},
      entry.uncompressed_bytes,
      entry.row_count};
  ++tablet.sent_count;
  ++tablet.row_call_count;
  ServerState& state = get_state(server);
  state.window.start_write(entry.operations.size());
  const MonotonicTime start_time = context_.scheduler.get_time();
  send_call(server, kLoadRowsMethod, encode_message(request),
            [=, this, &server, &state](const Result<LoadResponse>& response) {
              state.window.finish_write(held->entry.operations.size(), start_time,
                                        context_.scheduler.get_time());
              --tablets_[tablet_index].row_call_count;
              if (response && !response->failure && response->build_id) {
                add_to_build(tablet_index, server, *held, response->build_id);
              } else if (!record_redirect(tablet_index, response)) {
                held->entry.is_ambiguous |= record_failure(tablet_index, response);
              }
              advance_tablet(tablet_index);
              send_entries(server);
            });
}

void FileLoadSender::send_call(RemoteServer& server, RpcMethod method, const std::string& request,
                               std::move_only_function<void(Result<LoadResponse>)> on_response) {
  ServerState& state = get_state(server);
  if (state.call_count++ == 0) state.last_response_time = context_.scheduler.get_time();
  ++context_.statistics.call_count;
  rpc_client_.send_call(server.address, method, request, kCallTimeout,
                        [this, &state, on_response = std::move(on_response)](
                            const Result<SharedBytes>& bytes) mutable {
                          --state.call_count;
                          Result<LoadResponse> response =
                              bytes.and_then(decode_message<LoadResponse>);
                          if (response) {
                            state.clock.reset_clock(response->server_clock);
                            context_.clock.observe_clock(response->server_clock);
                            state.last_response_time = context_.scheduler.get_time();
                          }
                          on_response(std::move(response));
                        });
  if (!check_timer_.is_pending())
    check_timer_.start_timer(kProbeInterval, [this] { check_servers(); });
}

void FileLoadSender::probe_server(RemoteServer& server) {
  ServerState& state = get_state(server);
  if (std::exchange(state.is_probing, true)) return;
  send_call(server, kAwaitBuildMethod, encode_message(BuildRequest{}),
            [this, &server, &state](Result<LoadResponse> response) {
              state.is_probing = false;
              if (response && response->server_clock) return send_entries(server);
              if (response) response = make_error(ErrorCode::kUnavailable, "it has no clock yet");
              for (const uint32_t tablet_index : std::exchange(state.tablet_indexes, {})) {
                tablets_[tablet_index].is_queued = false;
                record_failure(tablet_index, response);
                advance_tablet(tablet_index);
              }
            });
}

void FileLoadSender::check_servers() {
  bool has_calls = false;
  for (auto& [index, state] : servers_) {
    if (state.call_count == 0) continue;
    has_calls = true;
    RemoteServer& server = context_.servers.get_servers()[index];
    const Duration idle_duration = context_.scheduler.get_time() - state.last_response_time;
    if (idle_duration >= kProbeTimeout && state.is_probing) {
      rpc_client_.close_connection(server.address);
    } else if (idle_duration >= kProbeInterval) {
      probe_server(server);
    }
  }
  for (TabletState& tablet : tablets_) renew_builds(tablet);
  if (has_calls) check_timer_.start_timer(kProbeInterval, [this] { check_servers(); });
}

void FileLoadSender::renew_builds(TabletState& tablet) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (tablet.builds.empty() || now - tablet.renewal_time < kRenewalInterval) return;
  const std::optional<Timestamp> clock = get_state(*tablet.server).clock.find_recent_clock();
  const auto sent_entries = tablet.entries | std::views::take(tablet.sent_count);
  const auto is_renewable = [&](const auto& held) {
    return *clock <= held->entry.max_first_attempt;
  };
  if (!clock || !std::ranges::all_of(sent_entries, is_renewable)) return;
  tablet.renewal_time = now;
  for (const auto& held : sent_entries)
    held->entry.first_attempt = std::max(held->entry.first_attempt, *clock);
  for (const auto build : tablet.builds) {
    rpc_client_.send_message(
        build->server->address, kRenewBuildMethod,
        encode_message(BuildRequest{routes_->tablets[build->tablet_index]->id, build->id,
                                    session_.get_client_id(), sent_entries.back()->entry.sequence,
                                    *clock}));
  }
}

void FileLoadSender::add_to_build(uint32_t tablet_index, RemoteServer& server, HeldEntry& held,
                                  BuildId build_id) {
  held.build_id = build_id;
  auto& builds = tablets_[tablet_index].builds;
  auto found = std::ranges::find(builds, build_id, [](const auto build) { return build->id; });
  if (found == builds.end()) {
    // The builder has sealed the earlier ones.
    for (const auto build : builds) request_seal(*build);
    const auto build = open_builds_.insert(open_builds_.end(), {tablet_index, build_id, &server});
    found = builds.insert(builds.end(), build);
    send_call(server, kAwaitBuildMethod,
              encode_message(BuildRequest{routes_->tablets[tablet_index]->id, build_id,
                                          session_.get_client_id()}),
              std::bind_front(&FileLoadSender::finish_build, this, build));
  }
  if ((*found)->has_requested_seal) return;
  (*found)->open_bytes += held.entry.operations.size();
  open_bytes_ += held.entry.operations.size();
  // The rest of the memory takes the rows that arrive while the sealed builds run.
  while (open_bytes_ > max_held_bytes_ / 3 * 2) request_seal(open_builds_.front());
}

void FileLoadSender::request_seal(AwaitedBuild& build) {
  if (std::exchange(build.has_requested_seal, true)) return;
  open_bytes_ -= std::exchange(build.open_bytes, 0);
  const auto& builds = tablets_[build.tablet_index].builds;
  sealed_builds_.splice(
      sealed_builds_.end(), open_builds_,
      *std::ranges::find(builds, &build, [](const auto other) { return &*other; }));
  rpc_client_.send_message(build.server->address, kSealBuildMethod,
                           encode_message(BuildRequest{routes_->tablets[build.tablet_index]->id,
                                                       build.id, session_.get_client_id()}));
}

void FileLoadSender::finish_build(std::list<AwaitedBuild>::iterator build,
                                  const Result<LoadResponse>& response) {
  const auto [tablet_index, build_id, server, open_bytes, has_requested_seal] = *build;
  TabletState& tablet = tablets_[tablet_index];
  open_bytes_ -= open_bytes;
  std::erase(tablet.builds, build);
  (has_requested_seal ? sealed_builds_ : open_builds_).erase(build);
  const auto is_in_build = [&](const auto& held) { return held->build_id == build_id; };
  if (response && !response->failure) {
    tablet.redirect_count = tablet.resend_count = tablet.return_count = 0;
    for (const auto& held : tablet.entries | std::views::filter(is_in_build)) {
      context_.writes.release_sequence(session_, held->entry.sequence);
      remove_entry(*held);
      callbacks_.on_applied(held->entry.row_count, response->commit_timestamp);
    }
    tablet.sent_count -= std::erase_if(tablet.entries, is_in_build);
  } else if (!record_redirect(tablet_index, response)) {
    if (!tablet.has_failed) ++tablet.resend_count;
    // Unlike a write, a build does not depend on the call.
    const bool is_ambiguous = record_failure(tablet_index, response) || !response;
    for (const auto& held : tablet.entries | std::views::filter(is_in_build))
      held->entry.is_ambiguous |= is_ambiguous;
  }
  advance_tablet(tablet_index);
}

bool FileLoadSender::record_failure(uint32_t tablet_index, const Result<LoadResponse>& response) {
  TabletState& tablet = tablets_[tablet_index];
  if (!std::exchange(tablet.has_failed, true)) ++tablet.resend_count;
  if (!response || !response->failure) {
    tablet.must_return_entries = true;
    return response || response.error().code != ErrorCode::kUnavailable;
  }
  const ErrorCode code = response->failure->error.code;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kNotLeader)
    context_.router.refresh_table(*routes_->tablets[tablet_index]->table, kRefreshInterval);
  tablet.must_return_entries |=
      tablet.resend_count > (tablet.return_count == 0 ? kMaxResendCount : kMaxLaterResendCount) ||
      (code != ErrorCode::kNotFound && code != ErrorCode::kNotLeader &&
       code != ErrorCode::kReplicaLagging);
  return code == ErrorCode::kOutcomeUnknown;
}

bool FileLoadSender::record_redirect(uint32_t tablet_index, const Result<LoadResponse>& response) {
  if (!response || !response->failure) return false;
  TabletState& tablet = tablets_[tablet_index];
  const auto& replicas = routes_->tablets[tablet_index]->replicas;
  const auto builder =
      std::ranges::find(replicas, response->failure->leader_address, &RemoteServer::address);
  if (builder == replicas.end() || tablet.redirect_count >= kMaxRedirectCount) return false;
  tablet.has_failed = true;
  tablet.next_server = *builder;
  return true;
}

void FileLoadSender::recover_tablet(uint32_t tablet_index) {
  TabletState& tablet = tablets_[tablet_index];
  const auto is_compressing = [](const auto& held) { return held->entry.operations.empty(); };
  // The end of a compression leads here again.
  if (!tablet.has_failed || tablet.row_call_count != 0 || !tablet.builds.empty() ||
      std::ranges::any_of(tablet.entries, is_compressing)) {
    return;
  }
  if (std::exchange(tablet.is_queued, false))
    std::erase(get_state(*tablet.server).tablet_indexes, tablet_index);
  tablet.has_failed = false;
  tablet.sent_count = 0;
  if (tablet.next_server != nullptr) {
    tablet.server = std::exchange(tablet.next_server, nullptr);
    ++tablet.redirect_count;
  }
  if (!std::exchange(tablet.must_return_entries, false)) {
    for (const auto& held : tablet.entries) held->build_id = {};
    return advance_tablet(tablet_index);
  }
  tablet.redirect_count = tablet.resend_count = 0;
  tablet.resume_time = context_.scheduler.get_time() +
                       kMinPause * (1 << std::min(tablet.return_count++, kMaxPauseDoublingCount));
  for (const auto& held : std::exchange(tablet.entries, {})) {
    remove_entry(*held);
    callbacks_.on_returned(tablet_index, std::move(held->entry));
  }
}

void FileLoadSender::remove_entry(const HeldEntry& held) {
  held_bytes_ -= held.entry.operations.size();
  --entry_count_;
}

}  // namespace nyala::client_internal
