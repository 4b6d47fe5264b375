// Creating, opening, failing, copying and deleting a replica's data.
//
// A directory becomes or ceases to be the replica's data when a ReplicaRecord that says so is
// durable. A directory that no record names is removed after the next start, unless a
// copy continues with it.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/hosted_replica.h"

namespace nyala {
namespace {

constexpr size_t kMaxQueuedOperationCount = 64;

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
  if (stored_state_ != StoredState::kPresent) return;
  enqueue_operation([this] { open_state_machine([this] { finish_operation(); }); });
}

void HostedReplica::open_state_machine(Task on_done) {
  context_.run_blocking(
      kReplicaFilePriority,
      [this, directory = context_.get_replica_directory(tablet_id_, directory_id_)] {
        return context_.factory.open_state(tablet_id_, directory);
      },
      [this, on_done = std::move(on_done)](Result<std::unique_ptr<StateMachine>> opened) mutable {
        if (const Result<void> started = start_state_machine(std::move(opened)); !started) {
          spdlog::error("tablet_id={} cannot be opened and will be copied: {}", tablet_id_,
                        started.error());
          has_failed_ = true;
          group_.abandon_data();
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
  group_.restore_commit_index(flushed_index);
  state_machine_ = *std::move(opened);
  ++start_count_;
  checkpoint_token_ = std::make_shared<bool>();
  applier_.emplace(context_, *this, *this, group_, store_, *state_machine_);
  read_waiters_.emplace(context_, *this, *this, group_, *applier_);
  group_.set_may_campaign(!context_.is_resigning);
  if (!group_.get_leader_id()) election_timer_.schedule_first_election();
  state_machine_->start_replica(*this);
  return {};
}

void HostedReplica::stop_state_machine(Task on_stopped) {
  if (!applier_) return on_stopped();
  group_.set_may_campaign(false);
  group_.abandon_data();
  read_waiters_->refuse_requests();
  applier_->abandon_proposals({});
  read_waiters_.reset();
  applier_.reset();
  checkpoint_token_.reset();
  context_.schedule_worker(*this);
  // The deferred tasks run after the proposals' callbacks, and outside the state machine's calls.
  context_.loop.defer_task([this, on_stopped = std::move(on_stopped)]() mutable {
    state_machine_->stop_replica([this, on_stopped = std::move(on_stopped)]() mutable {
      context_.loop.defer_task([this, on_stopped = std::move(on_stopped)]() mutable {
        state_machine_.reset();
        on_stopped();
      });
    });
  });
}

void HostedReplica::report_failure(const Error& reason) {
  if (!is_running()) return;
  spdlog::error("tablet_id={} has failed and will be copied: {}", tablet_id_, reason);
  has_failed_ = true;
  enqueue_operation([this] {
    // An operation that was queued earlier may have replaced the data.
    if (!has_failed_) return finish_operation();
    stop_state_machine([this] { finish_operation(); });
  });
}

void HostedReplica::replace_data(StoredState state, CopiedReplica data, Task on_durable) {
  const DirectoryId old_directory_id = std::exchange(directory_id_, data.directory_id);
  stored_state_ = state;
  has_failed_ = false;
  // The ceiling must cover the timestamps in a checkpoint before the checkpoint counts.
  context_.clock->extend_ceiling();
  store_.reset_store(data.id.index);
  group_.replace_log(RaftLog(data.id, std::move(data.configuration)),
                     /*has_data=*/state == StoredState::kPresent);
  context_.are_members_changed = true;
  context_.schedule_worker(*this);
  context_.run_when_durable(
      *record_position_, [this, old_directory_id, on_durable = std::move(on_durable)]() mutable {
        if (old_directory_id) {
          context_.remove_directory(context_.get_replica_directory(tablet_id_, old_directory_id));
        }
        if (stored_state_ != StoredState::kPresent) return on_durable();
        open_state_machine(std::move(on_durable));
      });
}

void HostedReplica::create_replica(Configuration configuration, std::string metadata,
                                   CompletionCallback on_done) {
  is_creating_ = stored_state_ == StoredState::kVacant;
  enqueue_request(
      [this, configuration = std::move(configuration),
       metadata = std::move(metadata)](CompletionCallback on_done) mutable {
        is_creating_ = stored_state_ == StoredState::kVacant;
        if (!is_creating_) return on_done({});
        CopiedReplica data{context_.draw_directory_id(), {}, std::move(configuration)};
        const std::string directory = context_.get_replica_directory(tablet_id_, data.directory_id);
        context_.run_blocking(
            kReplicaFilePriority,
            [this, directory, metadata = std::move(metadata)]() -> Result<void> {
              RETURN_IF_ERROR(context_.environment.get_file_system().create_directories(directory));
              return context_.factory.create_state(tablet_id_, directory, metadata);
            },
            [this, directory, data = std::move(data),
             on_done = std::move(on_done)](Result<void> created) mutable {
              is_creating_ = false;
              if (!created) {
                context_.remove_directory(directory);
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
  if (stored_state_ == state || stored_state_ == StoredState::kDropped) return on_done({});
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
        delete_data(StoredState::kTombstone, std::move(on_done));
      },
      std::move(on_done));
}

void HostedReplica::drop_replica(CompletionCallback on_done) {
  enqueue_request(std::bind_front(&HostedReplica::delete_data, this, StoredState::kDropped),
                  std::move(on_done));
}

void HostedReplica::handle_copy_offer(ServerId leader_id, const RaftMessage& offer) {
  if (is_copying_ || !operations_.is_empty() || context_.is_disk_full() ||
      group_.can_continue_from(offer.id)) {
    return;
  }
  const Result<Configuration> configuration = decode_configuration(offer.configuration);
  if (!configuration ||
      (stored_state_ == StoredState::kTombstone && configuration->index < membership_index_)) {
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
      context_.remove_directory(context_.get_replica_directory(tablet_id_, copied.directory_id));
      return finish_copy();
    }
    spdlog::info("tablet_id={} was copied at index={}", tablet_id_, copied.id.index);
    stop_state_machine([this, copied = std::move(copied), finish_copy]() mutable {
      replace_data(StoredState::kPresent, std::move(copied), finish_copy);
    });
  });
}

}  // namespace nyala
