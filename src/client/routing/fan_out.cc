#include "client/routing/fan_out.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "client/context.h"
#include "common/random.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// Confirmations and leases take a round trip, so a leader that needs longer has lost its majority.
constexpr Duration kLeaderCallTimeout = 2s;
/// One reissued call becomes a call to each of the server's peers, and an aggregate's response is
/// about as large for a few tablets as for many. When responses are large, silence can mean that
/// the client's own link is saturated, which more calls would prolong. So they wait for the
/// followers' verdict, which is a new leader, or for kLongIdleDuration. See
/// journal/design/silent-servers.md.
constexpr size_t kLargeResponseBytes = 16 << 10;
constexpr Duration kLongIdleDuration = 5s;
/// An older call has done more work than a short stall costs. It waits until its server is
/// unresponsive.
constexpr Duration kMaxAbandonedCallAge = 150ms;

}  // namespace

FanOut::FanOut(Context& context, TabletSet tablets, FanOutOptions options)
    : context_(context),
      tablets_(std::move(tablets)),
      options_(options),
      progress_(tablets_.tablets.size()),
      unserved_count_(progress_.size()),
      retry_timer_(context.scheduler) {}

void FanOut::start_calls(Callback<void> on_done) {
  on_done_ = std::move(on_done);
  if (unserved_count_ == 0) {
    return context_.scheduler.get_loop().post_task(
        lifetime_.guard_callback([this] { finish_fan_out({}); }));
  }
  start_time_ = context_.scheduler.get_time();
  ticker_.emplace(context_.scheduler, [this] { check_calls(); });
  std::vector<uint32_t> positions(progress_.size());
  std::iota(positions.begin(), positions.end(), 0);
  send_calls(positions);
}

RemoteServer& FanOut::choose_server(uint32_t position) {
  const RemoteTablet& tablet = *tablets_.tablets[position];
  if (options_.routing == Routing::kFixedServer) return *options_.fixed_server;
  if (options_.routing == Routing::kLeader || options_.routing == Routing::kLeaderOnce) {
    return *tablet.leader;
  }
  const size_t replica_count = tablet.replicas.size();
  const uint32_t attempt_count = progress_[position].attempt_count;
  size_t first_index =
      std::ranges::find(tablet.replicas, tablet.leader) - tablet.replicas.begin() + attempt_count;
  if (options_.routing == Routing::kFollowerFirst && replica_count > 1) {
    first_index += 1 + tablet.id.value % (replica_count - 1);
  }
  for (size_t step = 0; step < replica_count; ++step) {
    RemoteServer& candidate = *tablet.replicas[(first_index + step) % replica_count];
    // Once every replica could have been tried, a recent failure is no reason to skip one.
    const bool is_skipped = attempt_count < replica_count
                                ? context_.servers.is_avoided(candidate)
                                : context_.servers.is_unresponsive(candidate);
    if (!is_skipped && !context_.router.is_bypassed(tablet, candidate)) {
      return candidate;
    }
  }
  RemoteServer& first = *tablet.replicas[first_index % replica_count];
  return context_.router.is_bypassed(tablet, first) ? *tablet.leader : first;
}

RemoteServer& FanOut::choose_by_queue(const RemoteTablet& tablet, MonotonicTime now) const {
  constexpr uint64_t kShareCount = 64;
  const Duration leader_wait = tablet.leader->lookup_queue.get_sustained_wait(now);
  if (leader_wait <= QueueEstimate::kMinGain) return *tablet.leader;
  // The same tablets move each time, so that their followers' pages stay in the processor's caches.
  const uint64_t hash = Random(tablet.id.value).draw_uint64();
  const double threshold = static_cast<double>(hash % kShareCount) / kShareCount;
  for (size_t step = 0; step < tablet.replicas.size(); ++step) {
    RemoteServer& replica = *tablet.replicas[(hash / kShareCount + step) % tablet.replicas.size()];
    if (replica.lookup_queue.choose_moved_share(leader_wait, now) > threshold &&
        !context_.servers.is_avoided(replica) && !context_.router.is_bypassed(tablet, replica)) {
      return replica;
    }
  }
  return *tablet.leader;
}

void FanOut::record_queue_wait(Duration wait) const {
  if (options_.balances_queues)
    current_call_->server->lookup_queue.record_wait(wait, context_.scheduler.get_time());
}

void FanOut::send_calls(std::span<const uint32_t> positions) {
  const MonotonicTime now = context_.scheduler.get_time();
  const uint32_t first_call_id = last_call_id_ + 1;
  struct Target {
    uint32_t call_id = 0;
    Call* call = nullptr;
    /// choose_server would return it for the first attempt of any tablet that it leads.
    bool gets_first_attempts = false;
  };
  const size_t server_count = context_.servers.get_server_count();
  absl::InlinedVector<Target, 64> targets(server_count);
  const size_t expected_count =
      std::min(positions.size(), positions.size() / server_count * 5 / 4 + 4);
  for (const uint32_t position : positions) {
    TabletProgress& progress = progress_[position];
    if (progress.is_served) continue;
    RemoteTablet& tablet = *tablets_.tablets[position];
    RemoteServer* server = tablet.leader;
    if (progress.attempt_count != 0 || !targets[server->index].gets_first_attempts) {
      // A slow server has probably lost the leadership, and would take long to say so.
      if (options_.routing == Routing::kLeader && progress.attempt_count == 0 &&
          context_.servers.get_condition(*server) != ServerCondition::kNormal) {
        context_.router.handle_failure(tablet, *server, {.error = {ErrorCode::kNotLeader}}, 0s);
      }
      server = &choose_server(position);
      targets[server->index].gets_first_attempts =
          options_.routing == Routing::kLeaderFirst && !context_.servers.is_avoided(*server);
    }
    if (options_.balances_queues && options_.routing == Routing::kLeaderFirst &&
        progress.attempt_count == 0 && server == tablet.leader) {
      server = &choose_by_queue(tablet, now);
    }
    auto& [call_id, call, _] = targets[server->index];
    if (call == nullptr) {
      call_id = ++last_call_id_;
      call = &calls_.emplace_hint(calls_.end(), call_id, Call{.server = server, .start_time = now})
                  ->second;
      call->positions.reserve(expected_count);
      call->tablet_ids.reserve(expected_count);
    }
    call->positions.push_back(position);
    call->tablet_ids.push_back(tablet.id);
    progress.call_id = call_id;
    ++progress.attempt_count;
  }
  const Duration timeout = options_.routing == Routing::kLeader
                               ? std::min(kLeaderCallTimeout, options_.retry_timeout)
                               : ServerPool::kMaxCallDuration;
  for (auto entry = calls_.lower_bound(first_call_id); entry != calls_.end(); ++entry) {
    Call& call = entry->second;
    current_call_ = &call;
    call.call_number = context_.servers.get_call_count() + 1;
    call.rpc_id = context_.servers.send_call(
        *call.server, options_.method, encode_request(call.positions, timeout),
        lifetime_.guard_callback([this, call_id = entry->first](const Result<SharedBytes>& bytes) {
          finish_call(call_id, bytes);
        }));
  }
}

void FanOut::finish_call(uint32_t call_id, const Result<SharedBytes>& response) {
  if (!on_done_) return;
  const Call call = std::move(calls_.extract(call_id).mapped());
  if (response && response->get_size() >= kLargeResponseBytes) has_large_response_ = true;
  current_call_ = &call;
  cursor_ = 0;
  current_positions_.clear();
  const size_t previous_unserved_count = unserved_count_;
  Result<std::vector<TabletError>> failures = handle_response(response);
  // A server rejects a timestamp far ahead of its clock. If another server issued it, that clock is
  // merely behind, and will adopt the other's.
  if (!response && response.error().code == ErrorCode::kInvalidArgument && options_.snapshot &&
      options_.snapshot <= context_.clock.get_greatest_clock()) {
    failures = make_error(ErrorCode::kReplicaLagging, "{}", response.error().message);
  }
  // A replaced timestamp tablet gives this code for the whole call.
  if (!response && response.error().code == ErrorCode::kSnapshotNotConfirmed) {
    context_.timestamps.forget_voters();
  }
  if (!failures && unserved_count_ != previous_unserved_count) {
    return finish_fan_out(std::unexpected(failures.error()));
  }
  // The leader has fetched a timestamp for this read.
  if (unserved_count_ != previous_unserved_count && options_.routing == Routing::kLeaderOnce) {
    context_.servers.record_confirmed_call(call.call_number);
  }
  Result<void> result = account_for_tablets(call_id, call, failures);
  if (!result || unserved_count_ == 0) finish_fan_out(std::move(result));
}

Result<void> FanOut::account_for_tablets(uint32_t call_id, const Call& call,
                                         const Result<std::vector<TabletError>>& failures) {
  const auto is_awaited = [&](uint32_t position) {
    return !progress_[position].is_served && progress_[position].call_id == call_id;
  };
  if (failures) {
    for (const TabletError& failure : *failures) {
      const std::optional<uint32_t> position = find_position(failure.tablet_id);
      if (position && is_awaited(*position))
        RETURN_IF_ERROR(handle_failure(*position, call, failure));
    }
  }
  for (const uint32_t position : call.positions) {
    if (!is_awaited(position)) continue;
    // Without an error, the response overlapped that of a reissued call and was discarded.
    const Error cause =
        failures ? Error{ErrorCode::kReplicaLagging, "the response did not cover the tablet"}
                 : failures.error();
    RETURN_IF_ERROR(handle_failure(position, call, {.error = cause}));
  }
  return {};
}

Result<void> FanOut::handle_failure(uint32_t position, const Call& call,
                                    const TabletError& failure) {
  RemoteTablet& tablet = *tablets_.tablets[position];
  TabletProgress& progress = progress_[position];
  const ErrorCode code = failure.error.code;
  const MonotonicTime now = context_.scheduler.get_time();
  // A long call has worked, unless it has only waited for its snapshot.
  const bool has_progressed = now - call.start_time > 2 * options_.retry_timeout &&
                              code != ErrorCode::kTimedOut && code != ErrorCode::kReplicaLagging;
  TabletFailures& failures = failures_.try_emplace(position, now).first->second;
  if (has_progressed) failures.first_failure_time = now;
  const Duration failure_duration = now - failures.first_failure_time;
  const bool needs_leader =
      options_.routing == Routing::kLeader || options_.routing == Routing::kLeaderOnce;

  context_.router.observe_split(tablet, failure);
  if (tablet.is_split() && options_.split_handling >= SplitHandling::kFollow) {
    follow_split(position);
    return {};
  }
  if (tablet.is_deleted &&
      !(tablet.is_split() && options_.split_handling == SplitHandling::kRetry)) {
    return std::unexpected(make_deletion_error(tablet));
  }
  if (is_transient(code)) {
    context_.router.handle_failure(tablet, *call.server, failure, failure_duration);
  } else {
    // Replicas discard history independently, so another may still have it.
    const bool has_other_replica = code == ErrorCode::kSnapshotTooOld && !needs_leader &&
                                   ++failures.too_old_count < tablet.replicas.size();
    if (!has_other_replica) return std::unexpected(failure.error);
  }
  if (options_.routing == Routing::kLeaderOnce) {
    return make_error(ErrorCode::kSnapshotNotConfirmed, "{}", failure.error);
  }
  if (code == ErrorCode::kSchemaMismatch && options_.schema_version != 0 &&
      tablet.table->get_schema().version > options_.schema_version) {
    return std::unexpected(failure.error);
  }
  if (failure_duration >= options_.retry_timeout) {
    return make_error(ErrorCode::kTimedOut, "tablet {} is unavailable: attempts={} server={}: {}",
                      tablet.id, uint32_t{progress.attempt_count}, call.server->address,
                      failure.error);
  }
  const bool has_untried_replica = progress.attempt_count < tablet.replicas.size();
  Duration stall_duration = failure_duration;
  if (options_.waits_in_queue) {
    if (failure.retry_delay < std::exchange(failures.last_retry_delay, failure.retry_delay))
      failures.progress_time = now;
    stall_duration = now - failures.progress_time;
  }
  Duration backoff = has_untried_replica ? 0s : get_retry_delay(stall_duration);
  if (options_.max_background_delay > 0s) {
    // The jitter separates the clients that one outage has synchronized.
    const Duration limit = std::min(failure_duration / 2, options_.max_background_delay);
    backoff +=
        limit / 2 + Duration(context_.environment.get_random().draw_below(limit.count() + 1));
  }
  const bool is_same_server = needs_leader && tablet.leader == call.server;
  schedule_retry(position, is_same_server ? std::max(backoff, failure.retry_delay) : backoff);
  return {};
}

void FanOut::follow_split(uint32_t position) {
  // A late response for this tablet is then discarded, like one that a reissued call has overtaken.
  progress_[position].is_served = true;
  --unserved_count_;
  const RemoteTablet& tablet = *tablets_.tablets[position];
  const uint32_t initial_position = get_initial_position(position);
  for (const auto& successor : tablet.successors) {
    const auto new_position = static_cast<uint32_t>(progress_.size());
    tablets_.tablets.push_back(successor.get());
    progress_.emplace_back();
    initial_positions_[new_position] = initial_position;
    ++unserved_count_;
    schedule_retry(new_position, 0s);
    if (options_.split_handling == SplitHandling::kFollowFirst) break;
  }
}

uint32_t FanOut::get_initial_position(uint32_t position) const {
  const auto initial = initial_positions_.find(position);
  return initial != initial_positions_.end() ? initial->second : position;
}

void FanOut::schedule_retry(uint32_t position, Duration delay) {
  progress_[position].call_id = 0;
  retry_positions_.push_back(position);
  if (retry_timer_.is_pending()) return;
  retry_timer_.start_timer(delay, [this] {
    std::ranges::sort(retry_positions_);
    send_calls(std::exchange(retry_positions_, {}));
  });
}

void FanOut::check_calls() {
  const MonotonicTime now = context_.scheduler.get_time();
  std::vector<uint32_t> positions;
  for (const auto& [call_id, call] : calls_) {
    RemoteServer& server = *call.server;
    if (now - call.start_time >= ServerPool::kCheckDelay) context_.servers.check_server(server);
    if (!context_.servers.is_silent(server) && !context_.servers.is_unresponsive(server)) continue;
    if (Result<void> result = check_call(call_id, call, now, positions); !result)
      return finish_fan_out(std::move(result));
  }
  if (positions.empty()) return;
  context_.statistics.hedged_tablet_count += positions.size();
  std::ranges::sort(positions);
  send_calls(positions);
}

Result<void> FanOut::check_call(uint32_t call_id, const Call& call, MonotonicTime now,
                                std::vector<uint32_t>& reissued_positions) {
  const RemoteServer& server = *call.server;
  const bool is_unresponsive = context_.servers.is_unresponsive(server);
  for (const uint32_t position : call.positions) {
    TabletProgress& progress = progress_[position];
    if (progress.is_served || progress.call_id != call_id) continue;
    RemoteTablet& tablet = *tablets_.tablets[position];
    if (is_unresponsive && tablet.leader == &server) context_.router.probe_leader(tablet);
    const bool leaves_server = should_leave_server(tablet, call, now);
    if (leaves_server && options_.routing == Routing::kLeaderOnce) {
      context_.statistics.hedged_tablet_count += call.positions.size();
      return make_error(ErrorCode::kSnapshotNotConfirmed, "server {} is silent", server.address);
    }
    if (is_unresponsive && has_timed_out(position, call, now)) {
      return make_error(ErrorCode::kTimedOut,
                        "tablet {} is unavailable: server {} does not respond", tablet.id,
                        server.address);
    }
    if (leaves_server && prepare_reissue(position, server)) reissued_positions.push_back(position);
  }
  return {};
}

bool FanOut::prepare_reissue(uint32_t position, const RemoteServer& server) {
  TabletProgress& progress = progress_[position];
  const uint32_t attempt_count = progress.attempt_count;
  const bool has_other_leader = tablets_.tablets[position]->leader != &server;
  // The next attempt starts at a new leader, or else continues the rotation.
  for (const uint32_t next_count : {has_other_leader ? 0 : attempt_count, attempt_count}) {
    progress.attempt_count = next_count;
    const RemoteServer& alternative = choose_server(position);
    // Overloaded servers are unresponsive in turns, and would otherwise get the same tablet many
    // times.
    if (&alternative != &server && !context_.servers.is_unresponsive(alternative) &&
        !(progress.is_reissued && has_pending_call(alternative, position))) {
      progress.is_reissued = true;
      return true;
    }
  }
  return false;
}

bool FanOut::should_leave_server(const RemoteTablet& tablet, const Call& call,
                                 MonotonicTime now) const {
  const Duration idle_duration = context_.servers.get_idle_duration(*call.server);
  const bool has_other_leader = tablet.leader != call.server;
  if (has_large_response_ && idle_duration < kLongIdleDuration &&
      (!has_other_leader || options_.routing == Routing::kFollowerFirst)) {
    return false;
  }
  // The followers of a silent leader would only wait for it, unless the snapshot is old.
  return context_.servers.is_unresponsive(*call.server) ||
         (has_other_leader && now - call.start_time <= kMaxAbandonedCallAge);
}

bool FanOut::has_timed_out(uint32_t position, const Call& call, MonotonicTime now) const {
  const Duration timeout = options_.retry_timeout;
  const auto failures = failures_.find(position);
  if (now - (failures != failures_.end() ? failures->second.first_failure_time : call.start_time) >=
          timeout &&
      context_.servers.get_idle_duration(*call.server) * 2 >= timeout) {
    return true;
  }
  // Silent replicas take the tablet from each other in turn, so its latest call never fails.
  const auto is_silent = [&](const RemoteServer* replica) {
    return now - std::max(replica->last_response_time, start_time_) >= timeout;
  };
  return is_silent(call.server) &&
         std::ranges::all_of(tablets_.tablets[position]->replicas, is_silent);
}

bool FanOut::has_pending_call(const RemoteServer& server, uint32_t position) const {
  return std::ranges::any_of(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    return call.server == &server && std::ranges::binary_search(call.positions, position);
  });
}

std::optional<uint32_t> FanOut::find_position(TabletId id) {
  const Call& call = *current_call_;
  if (cursor_ == call.positions.size()) cursor_ = 0;
  if (call.tablet_ids[cursor_] == id) return call.positions[cursor_++];
  if (current_positions_.empty()) {
    for (const auto [tablet_id, position] : std::views::zip(call.tablet_ids, call.positions))
      current_positions_[tablet_id] = position;
  }
  const auto found = current_positions_.find(id);
  if (found == current_positions_.end()) return std::nullopt;
  return found->second;
}

Result<bool> FanOut::claim_tablets(std::span<const TabletId> ids) {
  const bool is_whole_call = std::ranges::equal(ids, current_call_->tablet_ids);
  absl::InlinedVector<uint32_t, 64> claimed_positions;
  for (const auto [index, id] : std::views::enumerate(ids)) {
    const std::optional<uint32_t> position =
        is_whole_call ? current_call_->positions[index] : find_position(id);
    if (position && !progress_[*position].is_served) {
      progress_[*position].is_served = true;
      claimed_positions.push_back(*position);
      continue;
    }
    for (const uint32_t claimed : claimed_positions) progress_[claimed].is_served = false;
    if (position) return false;
    return make_error(ErrorCode::kCorruption, "the response names a foreign tablet: tablet={}", id);
  }
  unserved_count_ -= ids.size();
  return true;
}

Duration FanOut::get_elapsed_time() const { return context_.scheduler.get_time() - start_time_; }

std::vector<TabletId> FanOut::get_initial_tablet_ids(std::span<const uint32_t> positions) const {
  std::vector<TabletId> ids;
  if (initial_positions_.empty()) return ids;
  for (const uint32_t position : positions)
    ids.push_back(tablets_.tablets[get_initial_position(position)]->id);
  return ids;
}

void FanOut::cancel_calls() {
  for (const auto& [call_id, call] : calls_)
    context_.servers.cancel_call(*call.server, call.rpc_id);
}

void FanOut::finish_fan_out(Result<void> result) {
  cancel_calls();
  ticker_.reset();
  retry_timer_.cancel_timer();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
