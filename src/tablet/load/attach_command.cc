// The part of TabletState that applies an AttachCommand.
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "tablet/tablet_state.h"

namespace nyala {

Result<void> TabletState::check_attach(const AttachCommand& command, Timestamp timestamp) const {
  const auto reject = [](std::string_view reason) {
    return make_error(ErrorCode::kConflict, "the load file was not attached: {}", reason);
  };
  if (timestamp > command.file_id.expiry) return reject("it has expired");
  if (command.schema_version != descriptor_->schema->version)
    return reject("the schema has changed");
  // A write would wait behind that work, and a file cannot.
  if (!transactions_.get_queue().is_empty()) return reject("a transaction is undecided");
  absl::flat_hash_set<ClientId> client_ids;
  for (WriteIdentity identity : command.writes | std::views::transform(&AttachedWrite::identity)) {
    // The leader has checked the order of one client's writes within the command.
    if (!client_ids.insert(identity.client_id).second) identity.predecessor_sequence = 0;
    if (check_write({identity, command.schema_version}, timestamp))
      return reject("one of its writes must not apply");
  }
  return {};
}

Result<bool> TabletState::apply_attach(const AttachCommand& command, Timestamp timestamp,
                                       ApplyMode mode, CommandResult& result) {
  if (discards_writes()) return true;
  if (mode == ApplyMode::kMustNotBlock) return false;
  // No earlier entry has this timestamp, and a flush between two slices saves last_write_time_.
  const bool is_continued = last_write_time_ == timestamp;
  if (const Result<void> valid = check_attach(command, timestamp); !valid && !is_continued) {
    obsolete_load_files_.push_back(command.file_id);
    result = std::unexpected(valid.error());
    return true;
  }
  ASSIGN_OR_RETURN(
      const LoadFileOutcome outcome,
      store_->apply_load_file(timestamp, load_files_->get_path(command.file_id), is_continued));
  if (outcome != LoadFileOutcome::kRejected) {
    last_write_time_ = timestamp;
    empty_until_ = std::min(empty_until_, timestamp);
    if (EarlyDryRun* early = transactions_.find_early_dry_run()) early->dry_run.reset();
  }
  if (outcome == LoadFileOutcome::kPartlyApplied) return false;
  obsolete_load_files_.push_back(command.file_id);
  if (outcome == LoadFileOutcome::kRejected) {
    result = make_error(ErrorCode::kConflict, "the load file was not attached: a key is in use");
    return true;
  }
  std::vector<RowOutcome> outcomes;
  for (const AttachedWrite& write : command.writes) {
    outcomes.resize(write.row_count, RowOutcome::kInserted);
    retry_records_.record_write(write.identity, timestamp, outcomes, log_time_);
    applied_row_count_ += write.row_count;
  }
  result->commit_timestamp = timestamp;
  return true;
}

}  // namespace nyala
