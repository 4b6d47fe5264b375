// The part of TransactionTable that checks and executes staged chunks between log entries.
#include "tablet/transaction/transaction_table.h"

namespace nyala {

std::optional<RunningWork> TransactionTable::find_background_work() const {
  if (backlog_) {
    const Work* commit = backlog_->find_commit();
    return RunningWork{.transaction_id = commit != nullptr ? commit->id : TransactionId()};
  }
  // It pauses while its coordinator is unresponsive.
  if (!early_dry_run_ || early_dry_run_->dry_run == nullptr ||
      !queue_.get_reservations().contains(early_dry_run_->id.coordinator_id) ||
      early_dry_run_->dry_run->has_verified_outcomes()) {
    return std::nullopt;
  }
  return RunningWork{.transaction_id = early_dry_run_->id, .is_dry_run = true};
}

Result<size_t> TransactionTable::run_background_work(const ExecutionContext& context,
                                                     std::vector<DeferredResult>& results) {
  if (backlog_) return apply_backlog(context, results);
  if (context.discards_writes) early_dry_run_.reset();
  if (find_background_work())
    RETURN_IF_ERROR(early_dry_run_->dry_run->verify_outcomes(context, early_dry_run_->body));
  return 0;
}

bool TransactionTable::try_start_backlog(TabletStore& store) {
  const auto& [position, work] = *queue_.find_executable_work();
  const Timestamp commit_time = position.first;
  if (backlog_ || !work.body.summary || work.body.summary->has_unequal_releases ||
      !position.second.coordinator_id || work.locks_all_keys ||
      work.body.chunks.back().get_size() != 0 || close_time_ != kMaxTimestamp ||
      records_.at(work.id.coordinator_id).reply.state != TransactionState::kCommitted) {
    return false;
  }
  if (const auto& release = work.body.summary->release) marks_.release_marks(*release, commit_time);
  backlog_.emplace(store, commit_time, queue_.take_executable_work());
  return true;
}

Result<size_t> TransactionTable::apply_backlog(const ExecutionContext& context,
                                               std::vector<DeferredResult>& results) {
  size_t executed_bytes = 0;
  if (Work* commit = backlog_->find_commit()) {
    TransactionRecord& record = records_.at(commit->id.coordinator_id);
    while (!commit->body.is_executed() && !context.discards_writes) {
      const size_t chunk_bytes = commit->body.get_next_chunk_bytes();
      ASSIGN_OR_RETURN(const bool is_done, commit->body.execute_chunk(
                                               context, backlog_->get_commit_time(), record.reply));
      if (!is_done) return executed_bytes;
      executed_bytes += chunk_bytes;
    }
    backlog_->finish_commit();
    finish_execution(record, results);
  }
  ASSIGN_OR_RETURN(const bool is_done, backlog_->apply_writes(context));
  if (is_done) backlog_.reset();
  return executed_bytes;
}

bool TransactionTable::admit_step(const TransactionCommand& command, Timestamp timestamp) {
  if (!backlog_) return true;
  const TransactionHeader& header = command.header;
  // The reply to DDL describes the last write to the store.
  bool must_wait = header.locks_all_keys;
  // The record of the large commit differs from that of a replica which has executed it.
  if (const Work* commit = backlog_->find_commit();
      commit != nullptr && commit->id.coordinator_id == header.id.coordinator_id) {
    must_wait |= header.id.sequence > commit->id.sequence || has_operations(header.step) ||
                 timestamp > records_.at(header.id.coordinator_id).expiry_time;
  }
  if (must_wait) backlog_->mark_awaited();
  return !must_wait;
}

void TransactionTable::start_early_dry_run(const TransactionHeader& header, Timestamp timestamp) {
  const auto staged = staged_bodies_.find(header.id.coordinator_id);
  if (staged == staged_bodies_.end() ||
      (early_dry_run_ && queue_.get_reservations().contains(early_dry_run_->id.coordinator_id))) {
    return;
  }
  const TransactionBody& body = staged->second;
  // Otherwise the result can depend on other keys, or on the timestamp of the prepare.
  if (!body.has_checked_rows || body.is_discarded() || !body.summary ||
      body.summary->checks_locks || body.summary->max_compared_time >= timestamp) {
    return;
  }
  early_dry_run_ = {header.id, body, std::make_unique<DryRun>(header.id, timestamp)};
  early_dry_run_->body.add_last_chunk({.schema_version = body.chunks.back().schema_version});
}

std::unique_ptr<DryRun> TransactionTable::take_early_dry_run(const Work& work) {
  if (!early_dry_run_ || early_dry_run_->id.coordinator_id != work.id.coordinator_id)
    return nullptr;
  EarlyDryRun early = *std::exchange(early_dry_run_, std::nullopt);
  if (early.dry_run == nullptr || early.body.first_sequence != work.body.first_sequence ||
      early.body.chunks.size() != work.body.chunks.size() ||
      work.body.chunks.back().get_size() != 0 ||
      early.body.chunks.back().schema_version != work.body.chunks.back().schema_version) {
    return nullptr;
  }
  early.dry_run->set_transaction_id(work.id);
  return std::move(early.dry_run);
}

void TransactionTable::remove_early_dry_run(ClientId coordinator_id) {
  if (early_dry_run_ && early_dry_run_->id.coordinator_id == coordinator_id) early_dry_run_.reset();
}

}  // namespace nyala
