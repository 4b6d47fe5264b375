// Creating, opening, failing, copying and deleting a replica's data.
//
// A directory becomes or ceases to be the replica's data when a ReplicaRecord that says so is
// durable. A directory that no record names is removed after the next start, unless a
// copy continues with it.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/backoff.h"
#include "io/resource_errors.h"
#include "replication/hosted_replica.h"

namespace nyala {
namespace {

constexpr size_t kMaxQueuedOperationCount = 64;
/// The delay before files are opened again.
constexpr Backoff<uint64_t> kReopenBackoffTicks{1, 64};
/// After this many failures, which take 8 s at least, an I/O error counts as damage.
constexpr size_t kMaxIoFailureCount = 7;
constexpr uint64_t kFailureCountResetTicks = 600 * kTicksPerFailureTimeout;
/// Damaged files are opened again if the group has had no leader, and so no copy, for this long.
constexpr uint64_t kCopySourceTimeoutTicks = 5 * kTicksPerFailureTimeout;
/// A damaged replica campaigns for this long before it opens its files again.
constexpr uint64_t kTransferCampaignTicks = 2 * kTicksPerFailureTimeout;
constexpr uint64_t kTicksPerTransferCampaign = kTicksPerFailureTimeout / 2;
constexpr uint64_t kMaxTransferLeaderTicks = 5 * kTicksPerFailureTimeout;
/// Each attempt makes its source flush.
constexpr uint64_t kTicksAfterRejectedCopy = 10 * kTicksPerFailureTimeout;

}  // namespace

void HostedReplica::enqueue_operation(Task operation) {
  operations_.push_back(std::move(operation));
  if (operations_.get_size() == 1) context_.loop.defer_task(std::move(operations_.get_front()));
}

void HostedReplica::finish_operation() {
  operations_.remove_prefix(1);
  if (!operations_.is_empty()) context_.loop.defer_task(std::move(operations_.get_front()));
  context_.schedule_worker(*this);
}

void HostedReplica::enqueue_request(std::move_only_function<void(CompletionCallback)> operation,
                                    CompletionCallback on_done) {
  if (operations_.get_size() >= kMaxQueuedOperationCount) {
    return context_.defer_error(
        {ErrorCode::kResourceExhausted, fmt::format("tablet_id={} has {} queued operations",
                                                    tablet_id_, kMaxQueuedOperationCount)},
        std::move(on_done));
  }
  enqueue_operation(
      [this, operation = std::move(operation), on_done = std::move(on_done)]() mutable {
        operation([this, on_done = std::move(on_done)](Result<void> result) mutable {
          finish_operation();
          on_done(std::move(result));
        });
      });
}

void HostedReplica::open_replica() {
  if (!phase_.is_in<phase::Opening>()) return;
  enqueue_operation([this] { open_state_machine([this] { finish_operation(); }); });
}

void HostedReplica::open_state_machine(Task on_done) {
  const size_t disk_index = context_.disks.find_disk(get_directory_name());
  context_.run_blocking(
      kReplicaFilePriority,
      [this, directory = context_.disks.get_path(get_directory_name())] {
        return context_.factory.open_state(tablet_id_, directory);
      },
      [this, disk_index,
       on_done = std::move(on_done)](Result<std::unique_ptr<StateMachine>> opened) mutable {
        if (const Result<void> started = start_state_machine(std::move(opened)); !started) {
          enter_failure(started.error());
        } else {
          context_.disks.assign_directory(get_directory_name(), disk_index);
        }
        on_done();
      });
}

Result<void> HostedReplica::start_state_machine(Result<std::unique_ptr<StateMachine>> opened) {
  if (!opened) return std::unexpected(opened.error());
  const LogIndex flushed_index = (*opened)->get_flushed_index();
  const LogIndex base_index = group_.get_log().get_base().index;
  if (flushed_index < base_index || flushed_index > group_.get_durable_index()) {
    return make_error(ErrorCode::kCorruption,
                      "the log does not continue the state: flushed_index={} base_index={} "
                      "durable_index={}",
                      flushed_index, base_index, group_.get_durable_index());
  }
  // An old WAL may have an entry that was overwritten before the newer files were flushed.
  if (const Term term = (*opened)->get_restored_term();
      term && term != group_.get_log().get_term(flushed_index)) {
    return make_error(ErrorCode::kCorruption,
                      "the state is from another log: flushed_index={} state_term={} log_term={}",
                      flushed_index, term, group_.get_log().get_term(flushed_index));
  }
  group_.restore_commit_index(flushed_index);
  group_.restore_data();
  ReplicaRuntime& runtime =
      *phase_.enter_phase(phase::Running{std::make_unique<ReplicaRuntime>()}).runtime;
  runtime.state_machine = *std::move(opened);
  runtime.start_tick = context_.tick_count;
  runtime.applier.emplace(context_, *this, *this, group_, store_, *runtime.state_machine);
  runtime.read_waiters.emplace(context_, *this, *this, group_, *runtime.applier);
  ++start_count_;
  group_.set_may_campaign(!context_.is_resigning);
  if (!group_.get_leader_id()) election_timer_.schedule_first_election();
  runtime.state_machine->start_replica(*this);
  return {};
}

void HostedReplica::stop_state_machine(Task on_stopped) {
  if (auto* running = phase_.find_phase<phase::Running>()) {
    phase_.enter_phase(phase::Stopping{std::move(running->runtime)});
  }
  ReplicaRuntime* runtime = phase_.find_runtime();
  if (runtime == nullptr) return on_stopped();
  group_.set_may_campaign(false);
  if (is_leader() || !has_leader()) group_.step_down();
  runtime->read_waiters->reject_requests();
  runtime->applier->abandon_proposals({});
  runtime->read_waiters.reset();
  runtime->applier.reset();
  urgent_commit_index_.reset();
  context_.schedule_worker(*this);
  // The deferred tasks run after the proposals' callbacks, and outside the state machine's calls.
  context_.loop.defer_task([this, runtime, on_stopped = std::move(on_stopped)]() mutable {
    runtime->state_machine->stop_replica([this, on_stopped = std::move(on_stopped)]() mutable {
      context_.loop.defer_task(std::move(on_stopped));
    });
  });
}

void HostedReplica::report_failure(const Error& reason) {
  auto* running = phase_.find_phase<phase::Running>();
  if (running == nullptr) return;
  if (context_.tick_count - running->runtime->start_tick > kFailureCountResetTicks) {
    failure_count_ = 0;
  }
  phase_.enter_phase(phase::Stopping{std::move(running->runtime), reason});
  enqueue_operation([this] {
    // An operation that was queued earlier may have replaced the data.
    if (!phase_.is_in<phase::Stopping>()) return finish_operation();
    stop_state_machine([this] {
      enter_failure(*phase_.get_failure());
      finish_operation();
    });
  });
}

void HostedReplica::enter_failure(Error failure) {
  const uint64_t delay_ticks = kReopenBackoffTicks.get_delay(++failure_count_);
  const ReplicaDisks& disks = context_.disks;
  const bool is_damaged =
      !is_resource_error(failure) ||
      disks.get_disks()[disks.find_disk(get_directory_name())].failure ||
      (failure.code == ErrorCode::kIoError && failure_count_ >= kMaxIoFailureCount &&
       !disks.is_suspended(get_directory_name()));
  spdlog::error("tablet_id={} has failed and will be {}: failure_count={}: {}", tablet_id_,
                is_damaged ? "copied" : "reopened", failure_count_, failure);
  context_.replica_failures.Increment();
  // Otherwise the log keeps growing, so the replica still counts toward a majority.
  if (is_damaged) group_.abandon_data();
  phase_.enter_phase(phase::Failed{
      std::move(failure),
      context_.tick_count + delay_ticks + (is_damaged ? kCopySourceTimeoutTicks : 0)});
}

void HostedReplica::hand_over_log(phase::Failed& failed) {
  context_.schedule_worker(*this);
  if (is_leader()) {
    if (++failed.leader_tick_count > kMaxTransferLeaderTicks || group_.has_committed_in_term()) {
      group_.end_log_transfer();
    }
  } else if (has_leader() || failed.leader_tick_count > 0 || context_.is_resigning) {
    group_.end_log_transfer();
  } else if (context_.tick_count + kTransferCampaignTicks >= failed.reopen_tick &&
             context_.tick_count % kTicksPerTransferCampaign == 0 &&
             group_.get_configuration().count_voters() > 1) {
    group_.begin_log_transfer();
    start_campaign();
  }
}

void HostedReplica::reopen_if_due(phase::Failed& failed) {
  const ReplicaDisks::Disk& disk =
      context_.disks.get_disks()[context_.disks.find_disk(get_directory_name())];
  // A directory that was not found may be on a disk that the server has started without.
  const bool may_be_on_failed_disk =
      failed.failure.code == ErrorCode::kNotFound &&
      std::ranges::any_of(context_.disks.get_disks(),
                          [](const auto& other) { return other.failure.has_value(); });
  const bool is_disk_unusable =
      disk.failure || disk.failed_probe_count != 0 || may_be_on_failed_disk;
  failed.has_failed_disk |= is_disk_unusable;
  if (failed.has_failed_disk && !is_disk_unusable && !is_copying_) {
    // The backoff ends with its cause. A leader may be another failed replica, which has no copy.
    failure_count_ = 0;
    failed.reopen_tick = 0;
  } else if (!group_.has_data() && (has_leader() || is_copying_)) {
    failed.reopen_tick =
        std::max(failed.reopen_tick, context_.tick_count + kCopySourceTimeoutTicks);
  }
  if (context_.tick_count < failed.reopen_tick || !operations_.is_empty()) return;
  // Attempts on a disk that may be merely busy would count toward kMaxIoFailureCount.
  if (disk.is_suspended && !disk.failure && group_.has_data()) return;
  group_.end_log_transfer();
  phase_.enter_phase(phase::Opening{std::move(failed.failure)});
  open_replica();
}

void HostedReplica::replace_data(StoredState state, CopiedReplica data, Task on_durable) {
  if (state == StoredState::kPresent) {
    phase_.enter_phase(phase::Opening{});
  } else if (state == StoredState::kTombstone) {
    phase_.enter_phase(phase::Tombstone{});
  } else {
    phase_.enter_phase(phase::Dropped{});
  }
  failure_count_ = 0;
  DirectoryId old_directory_id = std::exchange(directory_id_, data.directory_id);
  if (state == StoredState::kDropped && old_directory_id && context_.is_disk_full()) {
    // The record may need this space. If a crash loses it, the masters repeat the drop.
    context_.disks.remove_directory({tablet_id_, std::exchange(old_directory_id, {})});
  }
  // The clock upper bound must cover the timestamps in a checkpoint before the checkpoint counts.
  context_.clock->extend_clock_upper_bound();
  store_.reset_store(data.id.index);
  group_.replace_log(RaftLog(data.id, std::move(data.configuration)),
                     /*has_data=*/state == StoredState::kPresent);
  context_.are_members_changed = true;
  context_.schedule_worker(*this);
  context_.run_when_durable(*record_position_,
                            [this, old_directory_id, on_durable = std::move(on_durable)]() mutable {
                              if (old_directory_id) {
                                context_.disks.remove_directory({tablet_id_, old_directory_id});
                              }
                              if (!phase_.is_in<phase::Opening>()) return on_durable();
                              open_state_machine(std::move(on_durable));
                            });
}

void HostedReplica::create_replica(Configuration configuration, std::string metadata,
                                   CompletionCallback on_done) {
  // The masters would take a report of the vacant replica for a failure.
  if (phase_.is_in<phase::Vacant>() && operations_.is_empty())
    phase_.enter_phase(phase::Creating{});
  enqueue_request(
      [this, configuration = std::move(configuration),
       metadata = std::move(metadata)](CompletionCallback on_done) mutable {
        if (phase_.is_in<phase::Vacant>()) phase_.enter_phase(phase::Creating{});
        if (!phase_.is_in<phase::Creating>()) return on_done({});
        CopiedReplica data{context_.draw_directory_id(context_.factory.is_system_state(metadata)),
                           {},
                           std::move(configuration)};
        const Result<size_t> disk_index = context_.disks.choose_creation_disk(
            data.directory_id, context_.factory.get_linked_directory(metadata));
        if (!disk_index) {
          phase_.enter_phase(phase::Vacant{});
          return on_done(std::unexpected(disk_index.error()));
        }
        const DirectoryName name(tablet_id_, data.directory_id);
        context_.disks.assign_directory(name, *disk_index);
        context_.run_blocking(
            kReplicaFilePriority,
            [this, directory = context_.disks.get_path(name),
             metadata = std::move(metadata)]() -> Result<void> {
              Result<void> made =
                  context_.environment.get_file_system().create_directories(directory);
              if (!made && made.error().code != ErrorCode::kDiskFull) return made;
              return context_.factory.create_state(tablet_id_, directory, metadata)
                  .transform_error([&](const Error& error) { return made.error_or(error); });
            },
            [this, name, data = std::move(data),
             on_done = std::move(on_done)](Result<void> created) mutable {
              if (!created) {
                phase_.enter_phase(phase::Vacant{});
                context_.disks.remove_directory(name);
                return on_done(std::move(created));
              }
              replace_data(StoredState::kPresent, std::move(data),
                           [on_done = std::move(on_done)]() mutable { on_done({}); });
            });
      },
      std::move(on_done));
}

void HostedReplica::delete_data(StoredState state, CompletionCallback on_done) {
  ++deletion_count_;
  if (phase_.get_stored_state() == state || phase_.is_in<phase::Dropped>()) return on_done({});
  if (group_.has_data()) group_.abandon_data();
  stop_state_machine([this, state, on_done = std::move(on_done)]() mutable {
    replace_data(state, {}, [on_done = std::move(on_done)]() mutable { on_done({}); });
  });
}

void HostedReplica::remove_replica(LogIndex configuration_index, CompletionCallback on_done) {
  enqueue_request(
      [this, configuration_index](CompletionCallback on_done) {
        const Configuration& configuration = group_.get_configuration();
        const LogIndex member_index = configuration.find_member(context_.options.server_id)
                                          ? std::max(membership_index_, configuration.index)
                                          : membership_index_;
        if (member_index > configuration_index) {
          return on_done(make_error(ErrorCode::kConflict,
                                    "the removal of tablet_id={} is stale: configuration_index={} "
                                    "known_index={}",
                                    tablet_id_, configuration_index, member_index));
        }
        membership_index_ = configuration_index;
        if (!configuration.members.empty()) former_peers_ = configuration.members;
        std::erase_if(former_peers_, [this](const Member& member) {
          return member.server_id == context_.options.server_id;
        });
        delete_data(StoredState::kTombstone, std::move(on_done));
      },
      std::move(on_done));
}

void HostedReplica::discard_replica(CompletionCallback on_done) {
  enqueue_request(
      [this](CompletionCallback on_done) {
        membership_index_ = {};
        delete_data(StoredState::kTombstone, std::move(on_done));
      },
      std::move(on_done));
}

void HostedReplica::drop_replica(CompletionCallback on_done) {
  enqueue_request(std::bind_front(&HostedReplica::delete_data, this, StoredState::kDropped),
                  std::move(on_done));
}

void HostedReplica::switch_directory(DirectoryId directory_id, LogPin pin) {
  enqueue_operation([this, directory_id, pin = std::move(pin)] {
    if (!is_pin_valid(pin)) {
      context_.disks.remove_directory({tablet_id_, directory_id});
      return finish_operation();
    }
    stop_state_machine([this, directory_id] {
      phase_.enter_phase(phase::Opening{});
      const DirectoryId old_directory_id = std::exchange(directory_id_, directory_id);
      persist_state();
      context_.run_when_durable(*record_position_, [this, old_directory_id] {
        context_.disk_moves.Increment();
        context_.disks.remove_directory({tablet_id_, old_directory_id});
        open_state_machine([this] { finish_operation(); });
      });
    });
  });
}

void HostedReplica::handle_copy_offer(ServerId leader_id, const RaftMessage& offer) {
  if (is_copying_ || !operations_.is_empty() || context_.is_disk_full() ||
      context_.tick_count < next_copy_tick_ || group_.can_continue_from(offer.id)) {
    return;
  }
  const Result<Configuration> configuration = decode_configuration(offer.configuration);
  if (!configuration ||
      (phase_.is_in<phase::Tombstone>() && configuration->index < membership_index_)) {
    return;
  }
  membership_index_ = std::max(membership_index_, configuration->index);

  // Followers come first, because the leader has the most other work. Repeated copies start with
  // different sources, since a source's files may be damaged without its knowledge.
  std::vector<ServerId> sources;
  for (const Member& member : configuration->members) {
    if (member.is_voter && member.server_id != leader_id &&
        member.server_id != context_.options.server_id) {
      sources.push_back(member.server_id);
    }
  }
  sources.push_back(leader_id);
  std::ranges::rotate(sources,
                      sources.begin() + static_cast<ptrdiff_t>(copy_count_++ % sources.size()));
  is_copying_ = true;
  copy_target_.start_copy(
      {tablet_id_, std::move(sources), offer.id.index,
       [this, id = offer.id, deletion_count = deletion_count_] {
         return deletion_count == deletion_count_ && !group_.can_continue_from(id);
       },
       [this, deletion_count = deletion_count_](Result<CopiedReplica> copied) {
         if (copied) return install_copy(*std::move(copied), deletion_count);
         spdlog::info("copy of tablet_id={} has ended early: {}", tablet_id_, copied.error());
         is_copying_ = false;
         if (copied.error().code == ErrorCode::kDiskFull && context_.disks.has_several_disks()) {
           next_copy_tick_ = context_.tick_count + kTicksAfterRejectedCopy;
         }
         context_.schedule_worker(*this);
       }});
}

void HostedReplica::install_copy(CopiedReplica copied, uint64_t deletion_count) {
  enqueue_operation([this, copied = std::move(copied), deletion_count]() mutable {
    const auto finish_copy = [this] {
      is_copying_ = false;
      finish_operation();
    };
    if (deletion_count != deletion_count_ || group_.can_continue_from(copied.id)) {
      context_.disks.remove_directory({tablet_id_, copied.directory_id});
      return finish_copy();
    }
    spdlog::info("tablet_id={} was copied at index={}", tablet_id_, copied.id.index);
    if (group_.has_data()) group_.abandon_data();
    stop_state_machine([this, copied = std::move(copied), finish_copy]() mutable {
      replace_data(StoredState::kPresent, std::move(copied), finish_copy);
    });
  });
}

}  // namespace nyala
