// Which of a replica's entries may be discarded.
#include <algorithm>

#include "common/check.h"
#include "replication/hosted_replica.h"
#include "replication/rpc_methods.h"

namespace nyala {
namespace {

/// A leader keeps its log for a member that is down for this long, so that a restart needs no copy.
constexpr size_t kMaxAnchoredDownTicks = 30 * kTicksPerFailureTimeout;
/// Every voter keeps it for this long, while the missed entries cost less than a copy.
constexpr size_t kMaxAwaitedDownTicks = 30 * 60 * kTicksPerFailureTimeout;
/// Reading, sending, logging and applying a small entry takes about as long as copying this much.
constexpr uint64_t kCopiedBytesPerEntry = 1 << 10;

constexpr uint64_t kLogRetentionTicks = 10 * kTicksPerFailureTimeout;
constexpr Duration kCheckpointFlushTimeout = kCopyCallTimeout / 2;
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(20);

}  // namespace

void HostedReplica::retain_log(LogIndex index) {
  retained_index_ = index;
  retention_end_tick_ = context_.tick_count + kLogRetentionTicks;
}

// Any voter may lead until the member has caught up, and only a leader knows which entries it has.
bool HostedReplica::retains_log_for_down_member() const {
  const auto may_return = [this](const Member& member) {
    const size_t down_tick_count = context_.transport->get_down_tick_count(member.server_id);
    return (down_tick_count != 0 && down_tick_count <= kMaxAwaitedDownTicks) ||
           context_.transport->is_peer_returning(member.server_id);
  };
  const RaftLog& log = group_.get_log();
  return is_running() && context_.has_spare_spill_space &&
         std::ranges::any_of(group_.get_configuration().members, may_return) &&
         (log.get_last_index() - log.get_base().index) * kCopiedBytesPerEntry <
             phase_.find_runtime()->state_machine->get_disk_bytes();
}

LogIndex HostedReplica::get_anchored_index() const {
  LogIndex index = group_.get_log().get_last_index();
  if (context_.tick_count < retention_end_tick_) index = std::min(index, retained_index_);
  if (!is_leader()) return retains_log_for_down_member() ? LogIndex{} : index;
  for (const Progress& progress : group_.get_progress()) {
    const size_t down_tick_count = context_.transport->get_down_tick_count(progress.server_id);
    if (down_tick_count <= kMaxAnchoredDownTicks || retains_log_for_down_member()) {
      index = std::min(index, progress.match_index);
    }
  }
  return index;
}

void HostedReplica::discard_entries_before(WalPosition position, bool honors_anchors) {
  if (!is_running() || phase_.find_runtime()->checkpoint_token.use_count() > 1) return;
  LogIndex index = std::min({store_.find_last_index_before(position), get_flushed_index(),
                             get_applier()->get_delivered_index()});
  if (honors_anchors) index = std::min(index, get_anchored_index());
  if (index <= group_.get_log().get_base().index) return;
  store_.discard_through(index);
  group_.discard_through(index);
  context_.schedule_worker(*this);
}

LogIndex HostedReplica::find_committed_index_before(WalPosition position) const {
  return std::min(store_.find_last_index_before(position), group_.get_commit_index());
}

bool HostedReplica::needs_flush_before(WalPosition position) const {
  if (!is_running()) return get_state() == ReplicaState::kOpening;
  return find_committed_index_before(position) > get_flushed_index();
}

void HostedReplica::request_flush_before(WalPosition position) {
  if (is_running() && needs_flush_before(position) &&
      get_applier()->get_applied_index() >= find_committed_index_before(position) &&
      context_.tick_count >= next_flush_request_tick_) {
    next_flush_request_tick_ = context_.tick_count + kTicksPerFailureTimeout;
    get_state_machine().request_flush();
  }
}

void HostedReplica::rewrite_record_before(WalPosition position) {
  const bool is_needed =
      !phase_.is_in<phase::Dropped>() || !context_.retired_tablets.contains_id(tablet_id_);
  if (is_needed && record_position_ && *record_position_ < position) persist_state();
}

void HostedReplica::create_checkpoint(CheckpointCallback on_done) {
  if (!is_running()) return open_checkpoint(std::move(on_done));
  // What is not flushed would be sent as log entries, which are larger than files, are not
  // throttled, and cost the target a WAL write and an apply. See journal/design/failover-stalls.md.
  const LogIndex index = get_applier()->get_applied_index();
  if (get_flushed_index() < index) get_state_machine().request_flush();
  wait_for_flush(index, context_.loop.get_monotonic_time() + kCheckpointFlushTimeout,
                 std::move(on_done));
}

void HostedReplica::wait_for_flush(LogIndex index, MonotonicTime deadline,
                                   CheckpointCallback on_done) {
  if (!is_running() || get_flushed_index() >= index ||
      context_.loop.get_monotonic_time() >= deadline) {
    return open_checkpoint(std::move(on_done));
  }
  context_.loop.start_timer(kFlushPollInterval, [=, this, token = callback_token_,
                                                 on_done = std::move(on_done)]() mutable {
    wait_for_flush(index, deadline, std::move(on_done));
  });
}

void HostedReplica::open_checkpoint(CheckpointCallback on_done) {
  const auto make_stopped_error = [this] {
    return make_error(ErrorCode::kNotFound, "no replica of tablet_id={} is running", tablet_id_);
  };
  if (!is_running()) return on_done(make_stopped_error());
  get_state_machine().create_checkpoint(
      [this, pin = pin_log(), make_stopped_error,
       on_done = std::move(on_done)](Result<Checkpoint> checkpoint) mutable {
        const bool is_same_runtime = is_pin_valid(pin);
        pin.checkpoint_token.reset();
        if (!is_same_runtime) {
          return on_done(make_stopped_error());
        }
        if (!checkpoint) {
          // A single voter cannot be rebuilt, and its rows may still be readable.
          if (checkpoint.error().code == ErrorCode::kCorruption &&
              group_.get_configuration().count_voters() > 1) {
            report_failure(checkpoint.error());
          }
          return on_done(std::unexpected(checkpoint.error()));
        }
        const RaftLog& log = group_.get_log();
        const LogIndex index = checkpoint->index;
        NYALA_CHECK(index <= group_.get_commit_index(), "index={} commit_index={}", index,
                    group_.get_commit_index());
        on_done(ReplicaCheckpoint{
            {log.get_term(index), index}, log.get_configuration_at(index), *std::move(checkpoint)});
      });
}

}  // namespace nyala
