#include "tablet/transaction/transaction_table.h"

#include <ranges>

#include "tablet/apply/increment_bounds.h"
#include "tablet/apply/returned_row.h"

namespace nyala {
namespace {

using enum TransactionState;

/// A coordinator gets the result of slow work by repeating its step, so the record must outlast the
/// work. A row of 20 bytes may load a page in the dry run and in the execution.
constexpr Duration kRecordDurationPerByte = std::chrono::milliseconds(1);
constexpr Duration kMaxRecordDuration = std::chrono::hours(24);

CommandReply make_reply(TransactionReply reply) {
  CommandReply result{{WriteStatus::kApplied}};
  result.transaction = std::make_shared<const TransactionReply>(std::move(reply));
  return result;
}

bool may_create_record(TransactionStep step) {
  return has_operations(step) || step == TransactionStep::kAbort || step == TransactionStep::kFence;
}

bool has_voted_no(const TransactionReply& reply) { return reply.error || reply.rejection; }

/// True if a yes to the prepare at `timestamp` is timely.
bool is_prepare_timely(const TransactionHeader& header, Timestamp timestamp) {
  return header.is_one_round && timestamp <= header.min_commit_time &&
         header.min_commit_time <= add_duration(timestamp, kMaxTimelyCommitDelay);
}

void reject_attempt(TransactionRecord& record, Error error) {
  record.reply = {.state = kAborted, .error = std::move(error)};
}

Error make_lost_chunk_error(uint32_t expected_count, uint32_t actual_count) {
  return {ErrorCode::kTimedOut,
          fmt::format("the transaction's staged rows were discarded after {} s without a message: "
                      "expected_chunk_count={} actual_chunk_count={}",
                      kStagingTimeout / std::chrono::seconds(1), expected_count, actual_count)};
}

/// Returns false, and fills `reply`, if the gateway of `work` lacks DDL whose rows the tablet has.
bool verify_catalog_time(const ExecutionContext& context, const Work& work,
                         TransactionReply& reply) {
  reply.error = find_stale_catalog_error(work.applied_catalog_time, context.catalog_commit_time);
  if (reply.error) reply.timestamp = context.catalog_commit_time;
  return !reply.error;
}

}  // namespace

Error make_closed_error() { return {ErrorCode::kNotFound, "the tablet is being deleted"}; }

std::optional<Error> find_stale_catalog_error(std::optional<Timestamp> applied_catalog_time,
                                              Timestamp catalog_commit_time) {
  if (!applied_catalog_time || *applied_catalog_time >= catalog_commit_time) return std::nullopt;
  return Error{ErrorCode::kStaleCatalog,
               fmt::format("a transaction with DDL has written the table: "
                           "catalog_commit_time={} applied_catalog_time={}",
                           catalog_commit_time, *applied_catalog_time)};
}

struct TransactionTable::Step {
  const ExecutionContext& context;
  const TransactionCommand& command;
  const TransactionHeader& header;
  const TabletStep& tablet_step;
  LogIndex index;
  Timestamp timestamp;
  bool is_altering;
  TransactionRecord& record;

  ClientId get_coordinator_id() const { return header.id.coordinator_id; }
  bool is_open() const { return record.reply.state == kOpen && !record.is_executing; }
};

bool TransactionTable::is_expired(ClientId coordinator_id, const TransactionRecord& record,
                                  Timestamp log_time) const {
  return log_time > record.expiry_time && record.reply.state != kPrepared && !record.is_executing &&
         record.participants.get_size() == 0 && !staged_bodies_.contains(coordinator_id) &&
         !queue_.get_reservations().contains(coordinator_id);
}

void TransactionTable::close_for_split(Timestamp timestamp) {
  close_tablet(timestamp);
  for (const auto& [coordinator_id, record] : records_) {
    if (record.reply.state != kCommitted) continue;
    inherited_commits_[coordinator_id] = {
        .sequence = record.sequence, .expiry_time = record.expiry_time, .reply = record.reply};
  }
  // The replicas have swept at different times.
  std::erase_if(inherited_commits_,
                [&](const auto& entry) { return timestamp > entry.second.expiry_time; });
}

TransactionTable TransactionTable::make_successor_table() const {
  TransactionTable table;
  table.inherited_commits_ = inherited_commits_;
  table.marks_ = marks_;
  return table;
}

void TransactionTable::remove_expired_records(Timestamp log_time) {
  // The successors of a split tablet must get the same marks from each replica.
  if (close_time_ == kMaxTimestamp) marks_.remove_expired_marks(log_time);
  if (log_time < next_sweep_time_) return;
  next_sweep_time_ = add_duration(log_time, kRetryWindow / 4);
  std::erase_if(records_,
                [&](const auto& entry) { return is_expired(entry.first, entry.second, log_time); });
  if (close_time_ != kMaxTimestamp) return;
  std::erase_if(inherited_commits_,
                [&](const auto& entry) { return log_time > entry.second.expiry_time; });
}

Result<TransactionRecord*> TransactionTable::find_record(const TransactionHeader& header,
                                                         Timestamp timestamp) {
  const auto [coordinator_id, sequence] = header.id;
  auto entry = records_.find(coordinator_id);
  if (entry != records_.end() && is_expired(coordinator_id, entry->second, timestamp)) {
    records_.erase(entry);
    entry = records_.end();
  }
  const uint64_t known_sequence = entry == records_.end() ? 0 : entry->second.sequence;
  if (sequence < known_sequence) return nullptr;
  const Timestamp expiry_time = add_duration(header.attempt_time, kRetryWindow);
  if (sequence > known_sequence) {
    if (!may_create_record(header.step) || timestamp > expiry_time) return nullptr;
    if (entry == records_.end()) entry = records_.try_emplace(coordinator_id).first;
    TransactionRecord& record = entry->second;
    if (record.reply.state == kPrepared || record.is_executing) {
      // `nyala recover` can discard the decision, which the resolver then repeats.
      return make_error(ErrorCode::kUnavailable,
                        "an earlier attempt is unfinished: sequence={} earlier_sequence={}",
                        sequence, known_sequence);
    }
    forget_commit(record);
    record = {.sequence = sequence, .expiry_time = record.expiry_time, .reply = {.state = kOpen}};
  }
  TransactionRecord& record = entry->second;
  record.attempt_time = std::max(record.attempt_time, header.attempt_time);
  record.expiry_time = std::max(record.expiry_time, expiry_time);
  return &record;
}

Result<bool> TransactionTable::apply_step(const ExecutionContext& context,
                                          const TransactionCommand& command, LogIndex index,
                                          Timestamp timestamp, bool is_altering,
                                          CommandResult& result) {
  if (!admit_step(command, timestamp)) return false;
  if (command.max_mark_bytes != 0) marks_.set_capacity(command.max_mark_bytes);
  const TransactionStep kind = command.header.step;
  if (kind == TransactionStep::kCommit) {
    const auto inherited = inherited_commits_.find(command.header.id.coordinator_id);
    if (inherited != inherited_commits_.end() &&
        inherited->second.sequence == command.header.id.sequence &&
        timestamp <= inherited->second.expiry_time) {
      result = make_reply(inherited->second.reply);
      return true;
    }
  }
  const Result<TransactionRecord*> found = find_record(command.header, timestamp);
  if (!found || *found == nullptr) {
    result = found.transform(
        [&](const auto*) { return make_reply({.state = kUnknown, .timestamp = timestamp}); });
    return true;
  }
  TransactionRecord& record = **found;
  const Step step{context, command,   command.header, command.step,
                  index,   timestamp, is_altering,    record};
  if (kind == TransactionStep::kCommit || kind == TransactionStep::kForceCommit) {
    if (Result<void> committed = commit_work(step); !committed) {
      result = std::unexpected(std::move(committed).error());
      return true;
    }
  } else {
    ASSIGN_OR_RETURN(const bool is_done, dispatch_step(step));
    if (!is_done) return false;
  }
  // A coordinator repeats a decision that the tablet ignores, which must not postpone the recovery.
  const bool is_ignored = kind == TransactionStep::kCommit
                              ? record.is_fenced
                              : kind == TransactionStep::kAbort && record.reply.is_pinned;
  if (!is_ignored) record.last_index = index;
  queue_.resume_parked_work(timestamp);
  if (kind == TransactionStep::kFence && command.header.is_one_round && record.is_vote_unknown &&
      record.reply.is_timely) {
    result = make_error(ErrorCode::kOutcomeUnknown, "the dropped tablet has not checked the rows");
    return true;
  }
  if (record.is_executing &&
      (kind == TransactionStep::kCommit || kind == TransactionStep::kExecute)) {
    if (context.has_proposals) record.waiting_indexes.push_back(index);
    result->is_deferred = true;
  } else if (context.has_proposals) {
    TransactionReply reply = record.reply;
    // Only a prepare learns the vote: the recovery must abort held work, and a commit follows the
    // yes of another replica, whose staging file this one may have lost.
    if (reply.state == kPrepared && has_voted_no(reply) && has_operations(kind)) {
      reply.state = kAborted;
    }
    reply.is_contended |= kind == TransactionStep::kAbort && !is_ignored &&
                          command.step.operations.get_size() != 0 &&
                          must_delay_prepare(command.header.id.coordinator_id);
    if (command.header.locks_all_keys) {
      reply.last_write_time = context.last_write_time;
      reply.last_row_growth_time =
          std::max(context.restored_write_time, context.store.get_last_row_growth_time());
    }
    reply.is_unpurged = kind == TransactionStep::kFence && reply.state == kCommitted &&
                        record.participants.get_size() != 0;
    result = make_reply(std::move(reply));
  }
  return true;
}

std::optional<CommandReply> TransactionTable::find_early_reply(const TransactionHeader& header,
                                                               LogIndex index) const {
  const auto entry = records_.find(header.id.coordinator_id);
  if (entry == records_.end() || header.id.sequence > entry->second.sequence) return std::nullopt;
  const TransactionRecord& record = entry->second;
  if (header.id.sequence < record.sequence) return make_reply({.state = kUnknown});
  const bool is_fence = header.step == TransactionStep::kFence;
  if (record.reply.state == kCommitted) {
    return make_reply({.state = kCommitted,
                       .timestamp = record.reply.timestamp,
                       .is_unpurged = is_fence && record.participants.get_size() != 0});
  }
  if (is_fence && !header.is_one_round && abort_search_ != nullptr &&
      abort_search_->get_header().id == header.id && abort_search_->get_fence_index() >= index) {
    // Another replica may have voted yes.
    return make_reply({.state = kPrepared, .is_timely = abort_search_->get_header().is_one_round});
  }
  return std::nullopt;
}

bool TransactionTable::may_have_seen_attempt(const TransactionHeader& header,
                                             Timestamp log_time) const {
  const auto entry = records_.find(header.id.coordinator_id);
  return (entry != records_.end() && entry->second.sequence >= header.id.sequence) ||
         log_time > add_duration(header.attempt_time, kRetryWindow);
}

Result<bool> TransactionTable::dispatch_step(const Step& step) {
  switch (step.header.step) {
    case TransactionStep::kStage:
      return !step.is_open() || stage_chunk(step);
    case TransactionStep::kPrepare:
      if (step.is_open()) return prepare_work(step);
      break;
    case TransactionStep::kExecute:
      if (step.is_open()) enqueue_local_work(step);
      break;
    case TransactionStep::kAbort:
      abort_attempt(step);
      break;
    case TransactionStep::kFence:
      step.record.is_fenced = true;
      // That must not depend on the vote, which a replica may have omitted. The home's own log
      // orders an abort and the decision of its recovery.
      step.record.reply.is_pinned |= step.header.is_one_round &&
                                     step.record.reply.state == kPrepared &&
                                     !lists_other_participants(step.record.participants);
      last_fence_time_ = step.timestamp;
      if (step.is_open()) step.record.reply.state = kAborted;
      break;
    case TransactionStep::kForget:
      forget_commit(step.record);
      break;
    case TransactionStep::kRelease:
      queue_.remove_reservation(step.get_coordinator_id());
      if (!step.header.keeps_staged_chunks)
        abort_staged_body(step.get_coordinator_id(), step.index);
      break;
    default:
      break;
  }
  return true;
}

bool TransactionTable::stage_chunk(const Step& step) {
  if (step.context.mode == ApplyMode::kMustNotBlock) return false;
  if (step.timestamp >= close_time_) {
    reject_attempt(step.record, make_closed_error());
    return true;
  }
  if (const auto earlier = staged_bodies_.find(step.get_coordinator_id());
      earlier != staged_bodies_.end() &&
      earlier->second.first_sequence != step.header.first_sequence) {
    abort_staged_body(step.get_coordinator_id(), step.index);
  }
  remove_early_dry_run(step.get_coordinator_id());
  TransactionBody& body = staged_bodies_[step.get_coordinator_id()];
  body.first_sequence = step.header.first_sequence;
  const uint32_t chunk_index = step.tablet_step.staged_chunk_count;
  if (chunk_index == body.staged_chunk_count) {
    has_unwritten_chunk_ = !body.stage_chunk(step.context, step.index, step.tablet_step);
    if (has_unwritten_chunk_) return false;
  } else if (chunk_index > body.staged_chunk_count) {
    reject_attempt(step.record, make_lost_chunk_error(chunk_index, body.staged_chunk_count));
  }
  return true;
}

std::optional<Work> TransactionTable::make_work(const Step& step) {
  Work work = make_transaction_work(step.header);
  if (auto staged = staged_bodies_.extract(step.get_coordinator_id());
      staged && staged.mapped().first_sequence == step.header.first_sequence) {
    work.body = std::move(staged.mapped());
  } else {
    remove_early_dry_run(step.get_coordinator_id());
  }
  if (step.timestamp >= close_time_) {
    reject_attempt(step.record, make_closed_error());
    return std::nullopt;
  }
  if (work.body.staged_chunk_count != step.tablet_step.staged_chunk_count) {
    reject_attempt(step.record, make_lost_chunk_error(step.tablet_step.staged_chunk_count,
                                                      work.body.staged_chunk_count));
    return std::nullopt;
  }
  if (const auto reserved = queue_.get_reservations().find(step.get_coordinator_id());
      reserved != queue_.get_reservations().end() && !work.locks_all_keys &&
      reserved->second.id.sequence >= step.header.first_sequence &&
      work.body.staged_chunk_count != 0 && reserved->second.get_read_write_set().has_interval()) {
    work.reserved_keys = reserved->second.reserved_keys;
  }
  work.body.reports_row_outcomes = step.header.reports_row_outcomes;
  work.body.add_last_chunk(step.tablet_step);
  const int64_t counted_bytes = std::min(static_cast<int64_t>(work.body.get_size_bytes()),
                                         kMaxRecordDuration / kRecordDurationPerByte);
  // The next slice of the same entry must find the record again.
  step.record.expiry_time =
      std::max({step.record.expiry_time, step.timestamp,
                add_duration(step.header.attempt_time, counted_bytes * kRecordDurationPerByte)});
  return work;
}

void TransactionTable::retain_staged_chunks(Work work) {
  if (work.body.staged_chunk_count == 0) return;
  work.body.remove_last_chunk();
  staged_bodies_[work.id.coordinator_id] = std::move(work.body);
}

Result<bool> TransactionTable::verify_work(const ExecutionContext& context, const Work& work,
                                           Timestamp timestamp, TransactionReply& reply) {
  if (context.discards_writes && work.needs_verification) {
    // Nothing but its rows and its reply depends on the result of a transaction with one tablet.
    end_dry_run();
    return true;
  }
  if (context.discards_writes && work.body.has_checked_rows) {
    return make_error(ErrorCode::kDiskFull,
                      "a vote of the dropped tablet needs its discarded rows");
  }
  if (dry_run_ == nullptr) {
    if (backlog_ && work.body.has_checked_rows && !backlog_->admit_body(work.body)) return false;
    dry_run_ = take_early_dry_run(work);
  }
  if (dry_run_ == nullptr) dry_run_ = std::make_unique<DryRun>(work.id, timestamp);
  ASSIGN_OR_RETURN(const bool is_done,
                   dry_run_->verify_operations(context, work.body, marks_, reply));
  if (is_done || context.mode == ApplyMode::kMustNotBlock) end_dry_run();
  return is_done;
}

// A replica may skip a dry run or discard staged chunks, so the marks must depend on neither.
void TransactionTable::update_marks(const Work& work, Timestamp timestamp,
                                    TransactionReply& reply) {
  if (work.body.staged_chunk_count != 0) return;
  auto rejection = marks_.record_vote(work.body.chunks.back().groups.get_view(), timestamp);
  if (!has_voted_no(reply)) reply.rejection = std::move(rejection);
}

void TransactionTable::end_dry_run() {
  dry_run_.reset();
  abort_search_.reset();
}

std::optional<RunningWork> TransactionTable::find_running_work() const {
  if (const auto* executable = queue_.find_executable_work()) {
    const Work& work = executable->second;
    return RunningWork{work.id, work.write_index, work.needs_verification,
                       work.body.staged_chunk_count != 0};
  }
  if (dry_run_ == nullptr) return std::nullopt;
  const TransactionId id = dry_run_->get_transaction_id();
  return RunningWork{.transaction_id = id,
                     .is_dry_run = true,
                     .has_staged_chunks = staged_bodies_.contains(id.coordinator_id)};
}

Result<bool> TransactionTable::verify_vote(const Step& step, const Work& work,
                                           TransactionReply& reply) {
  const absl::flat_hash_set<uint64_t> shared_keys = queue_.find_shared_keys(work);
  if (shared_keys.empty()) return verify_work(step.context, work, step.timestamp, reply);
  if (const auto bounded = add_bound_checks(step.context.schema, queue_, work, shared_keys)) {
    ASSIGN_OR_RETURN(const bool is_done,
                     verify_work(step.context, *bounded, step.timestamp, reply));
    if (!is_done || !reply.rejection || !depends_on_shared_keys(*reply.rejection)) return is_done;
  }
  reply.rejection.reset();
  reply.error = Error{ErrorCode::kConflict, "concurrent increments of the same rows may overflow"};
  reply.is_contended = true;
  return true;
}

Result<bool> TransactionTable::compute_vote(const Step& step, const Work& work,
                                            TransactionReply& reply) {
  if (!step.command.holds_rejected_work)
    return verify_work(step.context, work, step.timestamp, reply);
  if (is_dry_run_aborted()) {
    reply.error =
        Error{ErrorCode::kTransactionFenced, "the transaction was aborted during its dry run"};
  } else if (work.body.is_discarded()) {
    reply.error = make_lost_chunk_error(work.body.staged_chunk_count, 0);
  } else if (!step.context.discards_writes) {
    ASSIGN_OR_RETURN(const bool is_done, verify_vote(step, work, reply));
    if (dry_run_ != nullptr && abort_search_ == nullptr) {
      abort_search_ = std::make_unique<AbortSearch>(step.command, step.index);
    }
    return is_done;
  }
  end_dry_run();
  return true;
}

Result<bool> TransactionTable::prepare_work(const Step& step) {
  if (step.context.mode == ApplyMode::kMustNotBlock && step.tablet_step.staged_chunk_count != 0) {
    return false;
  }
  std::optional<Work> work = make_work(step);
  if (!work) {
    remove_early_dry_run(step.get_coordinator_id());
    return true;
  }
  TransactionReply reply{.state = kAborted};
  if (dry_run_ == nullptr && (step.is_altering || queue_.has_conflict(*work))) {
    reply.error = Error{ErrorCode::kConflict, "concurrent work uses the same rows"};
  } else if (verify_catalog_time(step.context, *work, reply)) {
    work->body.is_needed_by_replay |= !step.command.holds_rejected_work;
    ASSIGN_OR_RETURN(const bool is_done, compute_vote(step, *work, reply));
    if (!is_done) {
      retain_staged_chunks(*std::move(work));
      return false;
    }
    update_marks(*work, step.timestamp, reply);
    if (step.command.holds_rejected_work || !has_voted_no(reply)) {
      reply.state = kPrepared;
      reply.timestamp = step.timestamp;
      reply.is_timely = !has_voted_no(reply) && is_prepare_timely(step.header, step.timestamp);
      step.record.is_vote_unknown = step.context.discards_writes && work->body.has_checked_rows;
    }
  }
  step.record.reply = std::move(reply);
  if (step.record.reply.state == kAborted) {
    retain_staged_chunks(*std::move(work));
    return true;
  }
  remove_early_dry_run(step.get_coordinator_id());
  step.record.participants = copy_bytes(step.tablet_step.participants);
  queue_.remove_reservation(step.get_coordinator_id());
  queue_.add_prepared_work(step.timestamp, *std::move(work));
  return true;
}

void TransactionTable::enqueue_local_work(const Step& step) {
  std::optional<Work> work = make_work(step);
  remove_early_dry_run(step.get_coordinator_id());
  queue_.remove_reservation(step.get_coordinator_id());
  if (!work) return;
  work->needs_verification = true;
  step.record.is_executing = true;
  queue_.add_local_work(step.timestamp, *std::move(work));
}

Result<void> TransactionTable::commit_work(const Step& step) {
  TransactionRecord& record = step.record;
  if (record.reply.state != kPrepared) return {};
  if (record.is_fenced && step.header.step == TransactionStep::kCommit) return {};
  const Timestamp prepare_time = record.reply.timestamp;
  const Timestamp commit_time = step.header.timestamp;
  const Timestamp min_commit_time =
      std::max(prepare_time, queue_.get_prepared_work().at(prepare_time).min_commit_time);
  if (commit_time < min_commit_time || commit_time >= step.timestamp) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the commit timestamp is out of range: commit={} minimum={} entry={}",
                      commit_time, min_commit_time, step.timestamp);
  }
  Work work = queue_.take_prepared_work(prepare_time);
  // The execution of a discarded body fails the replica, which has then lost a file that it needs.
  if (has_voted_no(record.reply) && !work.body.is_discarded()) {
    work.body.is_needed_by_replay = true;
    queue_.add_prepared_work(prepare_time, std::move(work));
    return {};
  }
  if (work.body.removes_tablet) close_tablet(commit_time);
  work.prepare_time = prepare_time;
  queue_.add_committed_work(commit_time, std::move(work));
  max_commit_time_ = std::max(max_commit_time_, commit_time);
  record.reply = {.state = kCommitted, .timestamp = commit_time};
  record.is_executing = true;
  if (record.participants.get_size() != 0) ++unpurged_count_;
  return {};
}

void TransactionTable::abort_attempt(const Step& step) {
  TransactionRecord& record = step.record;
  if (record.reply.state == kCommitted || record.is_executing) return;
  if (record.reply.is_pinned && step.header.is_one_round) return;
  record.reply.is_timely = record.reply.is_pinned = false;
  if (record.reply.state == kPrepared) {
    retain_staged_chunks(queue_.take_prepared_work(record.reply.timestamp));
    record.participants = {};
  }
  record.reply.state = kAborted;
  if (!step.header.keeps_staged_chunks) abort_staged_body(step.get_coordinator_id(), step.index);
  record.reply.is_contended = false;
  if (step.tablet_step.operations.get_size() == 0) {
    return queue_.remove_reservation(step.get_coordinator_id());
  }
  const Work& reservation = queue_.add_reservation(
      {.id = step.header.id,
       .age = step.header.timestamp,
       .reserved_keys = SharedBytes(std::string(step.tablet_step.operations.get_view())),
       .locks_all_keys = step.header.locks_all_keys});
  record.reply.is_contended = step.is_altering || queue_.has_conflict(reservation);
  record.reply.preceding_reservation_count = queue_.count_preceding_reservations(reservation);
  // A tombstone can expire before the prepare.
  if (!record.reply.is_contended && !step.context.schema.version_column &&
      reservation.get_read_write_set().has_interval())
    start_early_dry_run(step.header, step.timestamp);
}

void TransactionTable::forget_commit(TransactionRecord& record) {
  if (record.reply.state != kCommitted || record.participants.get_size() == 0) return;
  record.participants = {};
  --unpurged_count_;
}

bool TransactionTable::wait_for_later_votes(const Work& work, Timestamp timestamp) {
  const auto& prepared = queue_.get_prepared_work();
  if (prepared.empty() || prepared.rbegin()->first <= timestamp ||
      !has_marking_group(work.body.chunks.back().groups.get_view())) {
    return false;
  }
  queue_.add_local_work(
      prepared.rbegin()->first,
      {.id = work.id, .age = work.age, .body = {.chunks = {TransactionBody::Chunk()}}});
  return true;
}

Result<bool> TransactionTable::execute_chunk(const ExecutionContext& context,
                                             std::vector<DeferredResult>& results) {
  auto& [position, work] = *queue_.find_executable_work();
  const Timestamp timestamp = position.first;
  const bool is_local = !position.second.coordinator_id;
  TransactionRecord& record = records_.at(work.id.coordinator_id);
  if (work.needs_verification) {
    TransactionReply reply{.timestamp = timestamp};
    if (timestamp >= close_time_) {
      reply.error = make_closed_error();
    } else if (verify_catalog_time(context, work, reply)) {
      ASSIGN_OR_RETURN(bool is_done, verify_work(context, work, timestamp, reply));
      if (is_done && !has_voted_no(reply)) {
        ASSIGN_OR_RETURN(is_done, evaluate_returned_row(context, work.body, timestamp, reply));
      }
      if (!is_done) return false;
      update_marks(work, timestamp, reply);
    }
    work.needs_verification = false;
    reply.state = has_voted_no(reply) ? kAborted : kCommitted;
    record.reply = std::move(reply);
  }
  if (record.reply.state == kCommitted && !context.discards_writes) {
    if (backlog_ && work.body.staged_chunk_count != 0) {
      backlog_->mark_awaited();
      return false;
    }
    if (!marks_.is_empty() && work.body.sorted_chunk == nullptr &&
        (work.body.staged_chunk_count == 0 || context.may_read_staged_chunks)) {
      ASSIGN_OR_RETURN(const SharedBytes groups,
                       work.body.load_groups(context.staging, work.body.next_chunk_index));
      marks_.record_commit(groups.get_view(), timestamp);
    }
    // A tombstone that has expired since the vote must not change the outcomes.
    const bool uses_prepare_time = work.prepare_time && context.schema.version_column;
    if (uses_prepare_time) context.store.set_decision_time(work.prepare_time);
    const Result<bool> executed = work.body.execute_chunk(context, timestamp, record.reply);
    if (uses_prepare_time) context.store.set_decision_time(kMaxTimestamp);
    ASSIGN_OR_RETURN(const bool is_done, executed);
    if (!is_done || !work.body.is_executed()) return is_done;
  }
  const Work executed_work = queue_.take_executable_work();
  if (is_local && wait_for_later_votes(executed_work, timestamp)) return true;
  finish_execution(record, results);
  return true;
}

void TransactionTable::finish_execution(TransactionRecord& record,
                                        std::vector<DeferredResult>& results) {
  record.is_executing = false;
  for (const LogIndex index : record.waiting_indexes) {
    results.push_back({index, make_reply(record.reply)});
  }
  record.waiting_indexes.clear();
}

std::vector<UnresolvedTransaction> TransactionTable::list_unresolved(Timestamp commit_bound) const {
  using Kind = UnresolvedTransaction::Kind;
  std::vector<UnresolvedTransaction> transactions;
  const auto add_transaction = [&](Kind kind, ClientId coordinator_id) {
    const TransactionRecord& record = records_.at(coordinator_id);
    transactions.push_back({kind,
                            {coordinator_id, record.sequence},
                            record.attempt_time,
                            record.last_index,
                            record.is_fenced,
                            record.participants});
  };
  for (const Work& work : queue_.get_prepared_work() | std::views::values) {
    add_transaction(Kind::kPrepared, work.id.coordinator_id);
    transactions.back().min_commit_time = work.min_commit_time;
  }
  if (abort_search_ != nullptr && abort_search_->get_next_index()) {
    const TransactionHeader& header = abort_search_->get_header();
    add_transaction(Kind::kChecking, header.id.coordinator_id);
    transactions.back().is_fenced = static_cast<bool>(abort_search_->get_fence_index());
    transactions.back().participants = abort_search_->get_participants();
    transactions.back().min_commit_time = header.min_commit_time;
    transactions.back().earlier_attempt_count = header.id.sequence - header.first_sequence;
  }
  for (const ClientId id : queue_.get_reservations() | std::views::keys) {
    add_transaction(Kind::kReserved, id);
  }
  for (const ClientId id : staged_bodies_ | std::views::keys) add_transaction(Kind::kStaged, id);
  if (!commit_bound || unpurged_count_ == 0) return transactions;
  for (const auto& [id, record] : records_) {
    if (record.reply.state == kCommitted && record.participants.get_size() != 0 &&
        record.attempt_time < commit_bound) {
      add_transaction(Kind::kCommitted, id);
    }
  }
  return transactions;
}

size_t TransactionTable::get_memory_bytes() const {
  // The estimate includes the map's node and a typical reply and participant list.
  constexpr size_t kRecordBytes = sizeof(TransactionRecord) + 200;
  size_t size_bytes = records_.size() * kRecordBytes + marks_.get_size_bytes();
  for (const TransactionBody& body : staged_bodies_ | std::views::values) {
    size_bytes += body.get_memory_bytes();
  }
  return size_bytes;
}

std::vector<StagingFile> TransactionTable::list_staging_files() const {
  std::vector<StagingFile> files;
  const auto add_file = [&](const TransactionBody& body) {
    if (body.file.size_bytes != 0) files.push_back(body.file);
  };
  for (const TransactionBody& body : staged_bodies_ | std::views::values) add_file(body);
  queue_.visit_work([&](const Work& work) { add_file(work.body); });
  if (backlog_ && backlog_->find_commit() != nullptr) add_file(backlog_->find_commit()->body);
  return files;
}

}  // namespace nyala
