#include "tablet/tablet.h"

#include <ranges>

#include "tablet/closed_rejection.h"

#include "common/check.h"
#include "io/heavy_work_governor.h"
#include "io/resource_errors.h"

namespace nyala {

struct AppliedBatch {
  std::vector<LogEntry> entries;
  /// Of the leading entries that were applied.
  std::vector<CommandResult> results;
  std::vector<DeferredResult> deferred_results;
};

namespace {

/// About 30 narrow rows, which take as long to apply as a hand-off to the executor and back.
constexpr size_t kMaxInlineBytes = 2 << 10;
/// A leader accepts a longer stall of the loop, since its client would wait for the hand-off.
constexpr size_t kMaxLeaderInlineBytes = 8 << 10;
/// Bounds the time until the first entry of an executor task is acknowledged. A task also ends with
/// the store's slice, which bounds the memory that it consumes.
constexpr size_t kMaxTaskBytes = 256 << 10;
/// A tablet that discards writes cannot flush, so it keeps its buffers for at most this long.
constexpr Duration kDiscardTimeout = std::chrono::seconds(10);
constexpr Duration kChunkWriteDelay = std::chrono::milliseconds(200);
/// The cost of an entry apart from its payload.
constexpr size_t kEntryOverheadBytes = 32;

size_t get_apply_cost(const LogEntry& entry) {
  return (entry.kind == EntryKind::kCommand ? get_uncompressed_size(entry.payload.get_view()) : 0) +
         kEntryOverheadBytes;
}

bool is_small_batch(std::span<const LogEntry> entries, size_t max_bytes) {
  size_t cost = 0;
  for (const LogEntry& entry : entries) {
    cost += get_apply_cost(entry);
    if (cost > max_bytes) return false;
  }
  return true;
}

bool has_small_write(const LogEntry& entry) {
  return entry.kind == EntryKind::kCommand && is_small_write(entry.payload.get_view());
}

bool needs_resolution(const StateSummary& summary) {
  return summary.has_open_transactions || summary.close_time != kMaxTimestamp;
}

Result<AppliedBatch> apply_batch(TabletState& state, std::vector<LogEntry> entries,
                                 ApplyMode mode) {
  AppliedBatch batch{std::move(entries)};
  batch.results.reserve(batch.entries.size());
  size_t remaining_bytes = mode == ApplyMode::kMayBlock ? kMaxTaskBytes : kMaxLeaderInlineBytes;
  while (true) {
    if (state.has_executable_work()) {
      RETURN_IF_ERROR(state.execute_blocked_work(mode, remaining_bytes, batch.deferred_results));
    }
    if (state.has_executable_work() || batch.results.size() == batch.entries.size()) return batch;
    if (state.get_store()->has_slice_ended()) return batch;
    const LogEntry& entry = batch.entries[batch.results.size()];
    CommandResult result;
    ASSIGN_OR_RETURN(const bool is_done, state.apply_entry(entry, mode, result));
    if (!is_done) return batch;
    batch.results.push_back(std::move(result));
  }
}

Result<Checkpoint> open_checkpoint(FileSystem& file_system, const TabletStore& store,
                                   const std::string& directory) {
  ASSIGN_OR_RETURN(StoreCheckpoint stored, store.get_checkpoint());
  Checkpoint checkpoint{.index = stored.mark.applied_index, .metadata = std::move(stored.manifest)};
  for (const StoreCheckpoint::FileEntry& entry : stored.files) {
    ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                     file_system.open_file(directory + "/" + entry.name, OpenMode::kRead));
    checkpoint.files.push_back({entry.name, std::move(file), entry.size_bytes});
  }
  ASSIGN_OR_RETURN(const auto staging_files, TabletState::list_staging_files(stored.mark));
  for (const StagingFile& staged : staging_files) {
    auto opened = StagingDirectory(file_system, directory).open_file(staged, OpenMode::kRead);
    if (!opened && opened.error().code == ErrorCode::kNotFound) {
      // Unless a later flush has removed it, the copy discards those chunks as a restart would.
      ASSIGN_OR_RETURN(const StoreCheckpoint latest, store.get_checkpoint());
      if (latest.manifest == checkpoint.metadata) continue;
    }
    ASSIGN_OR_RETURN(std::shared_ptr<File> file, std::move(opened));
    checkpoint.files.push_back({staged.get_name(), std::move(file), staged.size_bytes});
  }
  ASSIGN_OR_RETURN(const auto producer_files, TabletState::list_producer_files(stored.mark));
  for (const RecordFile& records : producer_files) {
    ASSIGN_OR_RETURN(std::shared_ptr<File> file,
                     file_system.open_file(directory + "/" + records.get_name(), OpenMode::kRead));
    checkpoint.files.push_back({records.get_name(), std::move(file), records.size_bytes});
  }
  return checkpoint;
}

}  // namespace

Tablet::Tablet(Environment& environment, TabletOwner& owner, TabletId tablet_id,
               std::string directory, TabletState state)
    : environment_(environment),
      owner_(owner),
      tablet_id_(tablet_id),
      directory_(std::move(directory)),
      state_(std::move(state)),
      store_(state_.get_store()),
      descriptor_(state_.get_descriptor()),
      summary_(state_.get_summary()),
      flushed_index_(summary_.applied_index),
      has_flushed_split_(summary_.split != nullptr),
      initial_descriptor_(summary_.log_time ? nullptr : descriptor_) {}

template <class Work, class Callback>
Task Tablet::make_work_task(Work work, Callback on_done) {
  ++running_work_count_;
  return [this, work = std::move(work), on_done = std::move(on_done)] mutable {
    environment_.get_loop().post_task(
        [this, result = work(), on_done = std::move(on_done)] mutable {
          on_done(std::move(result));
          finish_work();
        });
  };
}

void Tablet::finish_work() {
  // The callback may destroy this object.
  if (--running_work_count_ == 0 && on_stopped_) std::exchange(on_stopped_, [] {})();
}

template <class Work, class Callback>
void Tablet::submit_work(TaskPriority priority, Work work, Callback on_done) {
  Task task = make_work_task(std::move(work), std::move(on_done));
  if (priority != TaskPriority::kLongScan)
    return environment_.get_executor().submit_task(priority, std::move(task));
  auto bulk_task = std::make_shared<BulkTask>(std::move(task));
  bulk_task_ = bulk_task;
  owner_.submit_bulk_apply(std::bind_front(&BulkTask::run_once, std::move(bulk_task)));
}

void Tablet::expedite_applies(LogIndex index) {
  expedited_index_ = std::max(expedited_index_, index);
  std::shared_ptr<BulkTask> bulk_task = std::exchange(bulk_task_, {}).lock();
  if (bulk_task == nullptr) return;
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, std::bind_front(&BulkTask::run_once, std::move(bulk_task)));
}

void Tablet::run_directory_work(std::move_only_function<Result<void>()> work,
                                CompletionCallback on_done) {
  // No read or write waits for it, so expedite_applies must not find it in bulk_task_.
  owner_.submit_bulk_apply(make_work_task(std::move(work), std::move(on_done)));
}

void Tablet::start_replica(Replica& replica) {
  replica_ = &replica;
  owner_.add_tablet(*this);
  if (needs_resolution(summary_)) owner_.handle_unresolved_state(*this);
  run_next_writer_task();
}

void Tablet::stop_replica(Task on_stopped) {
  if (replica_ != nullptr && !has_failed_) owner_.remove_tablet(*this);
  on_stopped_ = std::move(on_stopped);
  fail_proposals(Term{UINT64_MAX});
  for (auto& [index, on_done] : std::exchange(deferred_proposals_, {})) {
    on_done(make_error(ErrorCode::kOutcomeUnknown, "tablet {} stopped before index={} was executed",
                       tablet_id_, index));
  }
  notify_observers(nullptr);
  queued_entries_.clear();
  if (running_work_count_ == 0) std::exchange(on_stopped_, [] {})();
}

void Tablet::report_failure(const Error& reason) {
  if (!is_active()) return;
  has_failed_ = true;
  owner_.remove_tablet(*this);
  replica_->report_failure(reason);
}

Result<void> Tablet::propose_command(SharedBytes payload, CommandCallback on_done,
                                     ProposalClass proposal_class) {
  if (has_final_rows(summary_) && proposal_class == ProposalClass::kNormal) {
    if (is_writer_busy_)
      return make_error(ErrorCode::kResourceExhausted, "closed tablet {} is busy", tablet_id_);
    if (std::optional<CommandResult> rejection =
            find_closed_rejection(state_, payload.get_view())) {
      environment_.get_loop().defer_task(
          std::bind_front(std::move(on_done), *std::move(rejection)));
      return {};
    }
  }
  // The tablet may be gone by the time this runs, so it is looked up again.
  auto handle_replication_result = [&owner = owner_, tablet_id = tablet_id_,
                                    term = replica_->get_term()](const Result<void>& replicated) {
    if (replicated) return;
    if (Tablet* tablet = owner.find_tablet(tablet_id)) tablet->fail_proposals(term);
  };
  const bool must_wait =
      summary_.running_work || summary_.awaits_backlog || !queued_entries_.empty();
  const std::optional<TransactionHeader> header =
      must_wait && proposal_class == ProposalClass::kReserved
          ? decode_control_step(payload.get_view())
          : std::nullopt;
  ASSIGN_OR_RETURN(const LogPosition position,
                   replica_->propose_entry(payload, handle_replication_result, proposal_class));
  if (get_uncompressed_size(payload.get_view()) < kMinBulkEntryBytes)
    expedite_applies(position.index);
  proposals_.push_back({position, std::move(on_done), std::move(payload)});
  if (header &&
      (header->step == TransactionStep::kFence || header->step == TransactionStep::kForceCommit)) {
    recovery_steps_.push_back({position.index, position.term, *header});
    environment_.get_loop().defer_task([&owner = owner_, tablet_id = tablet_id_] {
      if (Tablet* tablet = owner.find_tablet(tablet_id)) tablet->resume_apply();
    });
  }
  return {};
}

void Tablet::answer_recovery_steps() {
  for (RecoveryStep& step : std::exchange(recovery_steps_, {})) {
    const auto proposal = std::ranges::find_if(proposals_, [&](const Proposal& candidate) {
      return candidate.position.index == step.index && candidate.position.term == step.term;
    });
    if (proposal == proposals_.end()) continue;
    if (auto reply = state_.get_transactions().find_early_reply(step.header, step.index)) {
      std::exchange(proposal->on_done, [](const CommandResult&) {})(*std::move(reply));
    } else {
      recovery_steps_.push_back(std::move(step));
    }
  }
}

void Tablet::remove_aborted_chunks(std::vector<AbortedBody> later_aborts) {
  if (!pending_chunk_removal_ || !later_aborts.empty())
    pending_chunk_removal_ = std::move(later_aborts);
  run_next_writer_task();
}

void Tablet::submit_chunk_removal() {
  is_writer_busy_ = true;
  submit_work(
      TaskPriority::kWrite,
      [this, later_aborts = *std::exchange(pending_chunk_removal_, std::nullopt)] {
        state_.remove_aborted_chunks(later_aborts);
        return std::monostate();
      },
      [this](std::monostate) {
        is_writer_busy_ = false;
        if (is_active()) publish_state();
        run_next_writer_task();
      });
}

void Tablet::finish_proposal(const LogEntry& entry, CommandResult& result) {
  if (proposals_.empty()) return;
  if (proposals_.front().position.term < entry.term) fail_proposals(entry.term - 1);
  if (proposals_.empty()) return;
  const LogPosition position = proposals_.front().position;
  if (position.index != entry.index || position.term != entry.term) return;
  CommandCallback on_done = std::move(proposals_.front().on_done);
  proposals_.pop_front();
  if (result && result->is_deferred) {
    deferred_proposals_.emplace_hint(deferred_proposals_.end(), entry.index, std::move(on_done));
  } else {
    on_done(std::move(result));
  }
}

void Tablet::finish_deferred_proposals(std::vector<DeferredResult> results) {
  for (auto& [index, result] : results) {
    if (auto proposal = deferred_proposals_.extract(index)) proposal.mapped()(std::move(result));
  }
}

void Tablet::observe_summary(std::weak_ptr<void> token,
                             std::move_only_function<bool(const StateSummary*)> observer) {
  if (observers_.size() == observers_.capacity()) {
    std::erase_if(observers_, [](const SummaryObserver& entry) { return entry.token.expired(); });
  }
  observers_.push_back({std::move(token), std::move(observer)});
}

void Tablet::notify_observers(const StateSummary* summary) {
  std::erase_if(observers_, [&](SummaryObserver& entry) {
    return entry.token.expired() || entry.observer(summary) || summary == nullptr;
  });
}

void Tablet::inspect_transactions(std::move_only_function<void(const TransactionTable&)> inspect) {
  if (!is_writer_busy_) return inspect(state_.get_transactions());
  pending_inspection_ = std::move(inspect);
}

void Tablet::fail_proposals(Term last_term) {
  while (!proposals_.empty() && proposals_.front().position.term <= last_term) {
    Proposal proposal = std::move(proposals_.front());
    proposals_.pop_front();
    proposal.on_done(make_error(ErrorCode::kOutcomeUnknown,
                                "tablet {} stopped leading in term={} before index={} was applied",
                                tablet_id_, proposal.position.term, proposal.position.index));
  }
}

void Tablet::discard_waiting_writes() {
  const bool is_waiting = !is_writer_busy_ && (has_waiting_entries() || summary_.background_work);
  if (!is_waiting || discard_deadline_) return;
  discard_deadline_ = environment_.get_loop().get_monotonic_time() + kDiscardTimeout;
  state_.discard_later_writes();
  run_next_writer_task();
}

bool Tablet::admit_slice() {
  const bool continues_slice =
      has_background_slice_ && has_long_work_ && !store_->has_slice_ended();
  bool admits_long_work = has_long_work_;
  if (!discard_deadline_) {
    if (chunk_delay_lifetime_ && summary_.has_unwritten_chunk) return false;
    if ((store_->needs_split() && owner_.request_split()) || !owner_.admit_apply()) return false;
    // The transactions of a simulation are too small for entries to pass them otherwise.
    const bool is_background = summary_.background_work && !is_delivery_suspended_;
    if (is_background && !chunk_delay_lifetime_ &&
        environment_.should_inject_fault("tablet.delay_background_work"))
      delay_chunk_write();
    if ((is_background && chunk_delay_lifetime_) ||
        (has_long_work_ && !continues_slice && !owner_.admit_long_slice(*this))) {
      // The holders of all slots may be in the same dry run, and wait for this tablet's abort.
      const bool is_aborted = state_.get_transactions().is_dry_run_aborted();
      if ((is_delivery_suspended_ && !is_aborted) || !has_waiting_entries()) return false;
      admits_long_work = false;
    }
  }
  has_background_slice_ = admits_long_work && !is_delivery_suspended_;
  state_.set_staged_work_allowed(admits_long_work);
  state_.set_has_proposals(!proposals_.empty());
  const bool may_hold_chunk = summary_.has_unwritten_chunk && owner_.admit_unwritten_chunk();
  state_.set_unwritten_chunks_allowed(may_hold_chunk);
  if (summary_.has_unwritten_chunk && !may_hold_chunk) delay_chunk_write();
  if (!continues_slice) store_->start_slice();
  return true;
}

void Tablet::delay_chunk_write() {
  chunk_delay_lifetime_.emplace();
  environment_.get_loop().start_timer(kChunkWriteDelay,
                                      chunk_delay_lifetime_->guard_callback([this] {
                                        chunk_delay_lifetime_.reset();
                                        run_next_writer_task();
                                      }));
}

void Tablet::update_long_work() {
  const std::optional<RunningWork>& work = summary_.running_work;
  const bool is_long = work && (work->has_staged_chunks || is_work_repeated_);
  set_delivery_suspended(is_long || summary_.awaits_backlog);
  const bool has_long_work = is_long || summary_.background_work;
  if (std::exchange(has_long_work_, has_long_work) != has_long_work)
    owner_.handle_long_work_change(*this);
}

void Tablet::set_delivery_suspended(bool is_suspended) {
  if (std::exchange(is_delivery_suspended_, is_suspended) == is_suspended) return;
  if (!is_suspended) {
    fetch_lifetime_.reset();
    later_entries_.clear();
    replica_->resume_delivery();
  } else if (summary_.has_executable_work || !summary_.running_work) {
    queued_entries_.clear();
    replica_->suspend_delivery(summary_.applied_index, summary_.log_time);
  } else {
    // The first entry is the prepare whose dry run is unfinished.
    queued_entries_.resize(1);
    replica_->suspend_delivery(queued_entries_.front().index, queued_entries_.front().timestamp);
  }
}

void Tablet::apply_entries(std::span<const LogEntry> entries) {
  if (!is_active()) return;
  for (const LogEntry& entry : entries) applied_bytes_ += entry.payload.get_view().size();
  if (std::ranges::any_of(entries, has_small_write))
    environment_.get_governor().record_light_request();
  const size_t max_inline_bytes = proposals_.empty() ? kMaxInlineBytes : kMaxLeaderInlineBytes;
  if (!is_writer_busy_ && !has_waiting_entries() && !has_long_work_ &&
      is_small_batch(entries, max_inline_bytes) && !owner_.should_batch_apply() && admit_slice() &&
      !environment_.should_inject_fault("tablet.apply_on_executor")) {
    entries = entries.subspan(apply_inline(entries, max_inline_bytes));
    if (entries.empty() && !summary_.has_executable_work && !summary_.background_work) return;
    must_block_ = !entries.empty();
  }
  queued_entries_.insert(queued_entries_.end(), entries.begin(), entries.end());
  run_next_writer_task();
}

size_t Tablet::apply_inline(std::span<const LogEntry> entries, size_t max_held_bytes) {
  size_t applied_count = 0;
  CommandResult result;
  for (const LogEntry& entry : entries) {
    const Result<bool> is_done = state_.apply_entry(entry, ApplyMode::kMustNotBlock, result);
    if (!is_done) report_failure(is_done.error());
    if (!is_done.value_or(false)) break;
    ++applied_count;
    finish_proposal(entry, result);
    if (!state_.has_executable_work()) continue;
    std::vector<DeferredResult> results;
    const Result<void> executed =
        state_.execute_blocked_work(ApplyMode::kMustNotBlock, max_held_bytes, results);
    if (!executed) report_failure(executed.error());
    finish_deferred_proposals(std::move(results));
    if (state_.has_executable_work()) break;
  }
  if (applied_count != 0 && is_active()) publish_state();
  return applied_count;
}

void Tablet::run_next_writer_task() {
  if (is_writer_busy_) return;
  if (pending_inspection_ && is_active()) {
    std::exchange(pending_inspection_, nullptr)(state_.get_transactions());
  }
  if (!later_entries_.empty()) state_.skip_aborted_dry_run(std::exchange(later_entries_, {}));
  if (is_active() && !recovery_steps_.empty()) answer_recovery_steps();
  if (is_active()) update_long_work();
  if (pending_flush_) {
    submit_flush();
  } else if (is_active() && pending_chunk_removal_ && !is_in_maintenance_) {
    submit_chunk_removal();
  } else if (is_active() && (has_waiting_entries() || summary_.background_work) && admit_slice()) {
    submit_queued_entries();
  }
}

void Tablet::submit_queued_entries() {
  std::vector<LogEntry> entries;
  size_t cost = 0;
  bool has_bulk_entry = false;
  while (cost < kMaxTaskBytes && !queued_entries_.empty()) {
    has_bulk_entry |= get_apply_cost(queued_entries_.front()) >= kMinBulkEntryBytes;
    cost += get_apply_cost(queued_entries_.front());
    entries.push_back(std::move(queued_entries_.front()));
    queued_entries_.pop_front();
  }
  is_writer_busy_ = true;
  const size_t reserved_bytes = store_->estimate_block_bytes() + cost;
  owner_.reserve_apply_memory(reserved_bytes);
  fetch_later_entries();
  if (!must_block_ && cost <= kMaxLeaderInlineBytes && !has_long_work_ && !summary_.running_work &&
      !summary_.background_work && owner_.should_batch_apply()) {
    ++running_work_count_;
    auto result = std::make_unique<Result<AppliedBatch>>(AppliedBatch{std::move(entries)});
    Result<AppliedBatch>& batch = *result;
    return owner_.submit_small_apply(
        [this, &batch] {
          batch = apply_batch(state_, std::move(batch->entries), ApplyMode::kMustNotBlock);
        },
        [this, reserved_bytes, result = std::move(result)] {
          finish_apply(std::move(*result), reserved_bytes);
          finish_work();
        });
  }
  // The tablet's small writes and reads wait for each slice of long work.
  const bool is_bulk =
      has_bulk_entry && !has_long_work_ && entries.front().index > expedited_index_;
  submit_work(
      is_bulk ? TaskPriority::kLongScan : TaskPriority::kWrite,
      [this, entries = std::move(entries)] mutable -> Result<AppliedBatch> {
        ASSIGN_OR_RETURN(AppliedBatch batch,
                         apply_batch(state_, std::move(entries), ApplyMode::kMayBlock));
        RETURN_IF_ERROR(state_.run_background_work(batch.deferred_results));
        return batch;
      },
      [this, reserved_bytes, is_light = !has_bulk_entry && !has_long_work_,
       start_time = environment_.get_loop().get_monotonic_time()](Result<AppliedBatch> batch) {
        if (is_light) {
          environment_.get_governor().record_delay(
              DelaySignal::kApply, environment_.get_loop().get_monotonic_time() - start_time);
        }
        finish_apply(std::move(batch), reserved_bytes);
      });
}

void Tablet::finish_apply(Result<AppliedBatch> batch, size_t reserved_bytes) {
  is_writer_busy_ = false;
  if (!batch) report_failure(batch.error());
  if (is_active()) {
    const size_t applied_count = batch->results.size();
    must_block_ = applied_count != batch->entries.size();
    for (size_t index = 0; index < applied_count; ++index) {
      finish_proposal(batch->entries[index], batch->results[index]);
    }
    finish_deferred_proposals(std::move(batch->deferred_results));
    queued_entries_.prepend_range(std::span(batch->entries).subspan(applied_count));
    publish_state();
  }
  owner_.release_apply_memory(reserved_bytes);
  run_next_writer_task();
}

void Tablet::fetch_later_entries() {
  if (!is_delivery_suspended_ || !summary_.abort_search_index || fetch_lifetime_ ||
      !later_entries_.empty())
    return;
  auto on_done =
      fetch_lifetime_.emplace().guard_callback([this](Result<std::vector<LogEntry>> entries) {
        fetch_lifetime_.reset();
        // The delivery of these entries reports a lasting error.
        if (!entries) return;
        later_entries_ = *std::move(entries);
        run_next_writer_task();
      });
  if (!replica_->fetch_committed_entries(summary_.abort_search_index, std::move(on_done))) {
    fetch_lifetime_.reset();
  }
}

void Tablet::publish_state() {
  const std::optional<RunningWork> previous_work = summary_.running_work;
  const uint32_t previous_version = summary_.newest_schema_version;
  summary_ = state_.get_summary();
  is_work_repeated_ = summary_.running_work == previous_work;
  if (has_final_rows(summary_)) {
    for (Proposal& proposal : proposals_) {
      if (auto rejection = find_closed_rejection(state_, proposal.payload.get_view())) {
        environment_.get_loop().defer_task(std::bind_front(
            std::exchange(proposal.on_done, [](const CommandResult&) {}), *std::move(rejection)));
      }
    }
  }
  if (needs_resolution(summary_)) owner_.handle_unresolved_state(*this);
  if (!observers_.empty()) notify_observers(&summary_);
  if (descriptor_ != state_.get_descriptor() ||
      summary_.newest_schema_version != previous_version) {
    descriptor_ = state_.get_descriptor();
    owner_.handle_schema_change(*this);
  }
  replica_->report_applied(summary_.applied_index);
}

void Tablet::start_flush(TaskPriority priority, CompletionCallback on_done) {
  NYALA_CHECK(!is_in_maintenance_, "tablet_id={}", tablet_id_);
  is_in_maintenance_ = true;
  pending_flush_.emplace(priority, std::move(on_done));
  run_next_writer_task();
}

void Tablet::submit_flush() {
  PendingFlush flush = *std::exchange(pending_flush_, std::nullopt);
  if (!is_active()) {
    finish_maintenance({}, std::move(flush.on_done));
    return;
  }
  if (discard_deadline_) {
    const Error error{ErrorCode::kDiskFull,
                      "the dropped tablet has discarded writes on a full disk"};
    if (environment_.get_loop().get_monotonic_time() >= *discard_deadline_) report_failure(error);
    return submit_work(
        flush.priority, [error] { return Result<void>(std::unexpected(error)); },
        [this, on_done = std::move(flush.on_done)](Result<void> rejection) mutable {
          finish_maintenance(std::move(rejection), std::move(on_done));
        });
  }
  auto run_job = [this, summary = summary_, flush = std::move(flush)](StateFlush job) mutable {
    const StagingDirectory staging = job.staging;
    submit_work(
        flush.priority,
        [job = std::move(job)] mutable { return StateFlush(std::move(job)).run_flush(); },
        [this, summary, staging, on_done = std::move(flush.on_done)](Result<void> flushed) mutable {
          if (flushed) {
            flushed_index_ = summary.applied_index;
            has_flushed_split_ = summary.split != nullptr;
            if (flushed_index_) initial_descriptor_.reset();
            flushed_bytes_ = summary.applied_bytes;
            is_flush_requested_ = false;
          } else if (staging.may_have_lost_writes()) {
            report_failure(flushed.error());
          }
          finish_maintenance(std::move(flushed), std::move(on_done));
        });
    is_writer_busy_ = false;
    run_next_writer_task();
  };
  // Encoding many retry records takes too long for the event loop.
  is_writer_busy_ = true;
  const bool must_spill = environment_.should_inject_fault("tablet.spill_producers");
  submit_work(
      TaskPriority::kWrite, [this, must_spill] { return state_.begin_flush(must_spill); },
      std::move(run_job));
}

void Tablet::start_compaction(CompletionCallback on_done) {
  NYALA_CHECK(!is_in_maintenance_, "tablet_id={}", tablet_id_);
  is_in_maintenance_ = true;
  submit_work(
      TaskPriority::kMaintenance, [this] { return store_->run_compaction(); },
      [this, on_done = std::move(on_done)](Result<void> compacted) mutable {
        finish_maintenance(std::move(compacted), std::move(on_done));
      });
}

void Tablet::finish_maintenance(Result<void> result, CompletionCallback on_done) {
  is_in_maintenance_ = false;
  if (!result && !is_resource_error(result.error())) report_failure(result.error());
  on_done(std::move(result));
  // The writer may have waited for a split.
  run_next_writer_task();
}

void Tablet::create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) {
  submit_work(
      TaskPriority::kMaintenance,
      [this, descriptor = initial_descriptor_]() -> Result<Checkpoint> {
        // These come first, because only a flush after the checkpoint's could remove a needed one.
        ASSIGN_OR_RETURN(auto load_files, get_load_files()->open_files());
        Result<Checkpoint> checkpoint =
            descriptor != nullptr
                ? Checkpoint{.metadata = encode_descriptor(*descriptor)}
                : open_checkpoint(environment_.get_file_system(), *store_, directory_);
        if (checkpoint) checkpoint->files.append_range(load_files | std::views::as_rvalue);
        return checkpoint;
      },
      std::move(on_done));
}

}  // namespace nyala
