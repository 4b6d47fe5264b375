// The part of TabletState that applies an AttachCommand.
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "protocol/load_protocol.h"
#include "tablet/tablet_state.h"

namespace nyala {
namespace {

/// The command is the only write of a client whose ID is the nonce of its file.
WriteIdentity get_command_identity(const AttachCommand& command) {
  return {.client_id = {command.file_id.nonce | 1},
          .sequence = 1,
          .lowest_unfinished_sequence = 1,
          .first_attempt = command.first_attempt};
}

std::unexpected<Error> make_rejection(std::string_view reason) {
  return make_error(ErrorCode::kConflict, "the load file was not attached: {}", reason);
}

CommandResult convert_earlier_result(const TabletWriteResult& earlier) {
  if (earlier.status != WriteStatus::kApplied)
    return make_error(ErrorCode::kOutcomeUnknown, "the attach is older than its retry record");
  if (earlier.outcomes.front() != RowOutcome::kInserted)
    return make_rejection("an earlier entry has rejected it");
  return CommandReply{{WriteStatus::kApplied, earlier.commit_timestamp}};
}

}  // namespace

Result<void> TabletState::check_attach(const AttachCommand& command, Timestamp timestamp) const {
  if (timestamp > command.file_id.expiry) return make_rejection("it has expired");
  if (command.schema_version != descriptor_->schema->version)
    return make_rejection("the schema has changed");
  absl::flat_hash_set<ClientId> client_ids;
  for (WriteIdentity identity : command.writes | std::views::transform(&AttachedWrite::identity)) {
    // The builder has checked the order of one client's writes within the command.
    if (!client_ids.insert(identity.client_id).second) identity.predecessor_sequence = 0;
    if (check_write({identity, command.schema_version}, timestamp))
      return make_rejection("one of its writes must not apply");
  }
  return {};
}

Result<bool> TabletState::apply_attach(const AttachCommand& command, Timestamp timestamp,
                                       ApplyMode mode, CommandResult& result) {
  if (discards_writes()) return true;
  if (mode == ApplyMode::kMustNotBlock) return false;
  // No earlier entry has this timestamp, and a flush between two slices saves last_write_time_.
  const bool is_continued = last_write_time_ == timestamp;
  const WriteIdentity identity = get_command_identity(command);
  const auto record_outcome = [&](RowOutcome outcome) {
    obsolete_load_files_.push_back(command.file_id);
    retry_records_.record_write(identity, timestamp, {&outcome, 1});
  };
  if (!is_continued) {
    if (const auto earlier = retry_records_.check_write(identity, timestamp)) {
      result = convert_earlier_result(*earlier);
      return true;
    }
    if (const Result<void> valid = check_attach(command, timestamp); !valid) {
      record_outcome(RowOutcome::kNotApplied);
      result = std::unexpected(valid.error());
      return true;
    }
    // A write would wait behind that work. A file cannot, so its builder repeats the command.
    if (!transactions_.get_queue().is_empty()) {
      result = make_error(ErrorCode::kResourceExhausted,
                          "the load file was not attached: a transaction is undecided");
      return true;
    }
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
  if (outcome == LoadFileOutcome::kRejected) {
    record_outcome(RowOutcome::kNotApplied);
    result = make_rejection("a key is in use");
    return true;
  }
  constexpr RowOutcome kOutcome = RowOutcome::kInserted;
  record_outcome(kOutcome);
  for (const AttachedWrite& write : command.writes) {
    retry_records_.record_write(
        write.identity, timestamp, {&kOutcome, 1},
        add_duration(std::max(timestamp, write.identity.first_attempt), kAttachedRecordLifetime));
    applied_row_count_ += write.row_count;
  }
  result->commit_timestamp = timestamp;
  return true;
}

}  // namespace nyala
