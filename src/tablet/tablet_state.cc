#include "tablet/tablet_state.h"

#include <algorithm>

#include "common/check.h"

namespace nyala {
namespace {

constexpr uint8_t kFormatVersion = 1;

}  // namespace

TabletState::TabletState(std::shared_ptr<TabletStore> store, TabletDescriptor descriptor)
    : store_(std::move(store)),
      descriptor_(std::make_shared<const TabletDescriptor>(std::move(descriptor))) {}

Result<void> TabletState::create_state(StorageContext& context, const std::string& directory,
                                       TabletDescriptor descriptor) {
  std::unique_ptr<TabletStore> store =
      TabletStore::create_store(context, directory, descriptor.schema);
  TabletState state(std::move(store), std::move(descriptor));
  if (state.descriptor_->partition_schema.range_key_index) state.empty_until_ = kMaxTimestamp;
  state.update_history_policy();
  return state.begin_flush()->run_flush();
}

Result<TabletState> TabletState::open_state(StorageContext& context, const std::string& directory) {
  ASSIGN_OR_RETURN(std::unique_ptr<TabletStore> store, TabletStore::open_store(context, directory));
  const FlushMark mark = store->get_flush_mark();
  ByteReader reader(mark.caller_state);
  if (const auto version = reader.read_fixed<uint8_t>(); version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "open_state: directory={} format_version={} supported={}", directory, version,
                      kFormatVersion);
  }
  ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(reader.read_string()));
  TabletState state(std::move(store), std::move(descriptor));
  state.applied_index_ = mark.applied_index;
  state.log_time_ = reader.read_fixed<Timestamp>();
  state.empty_until_ = reader.read_fixed<Timestamp>();
  state.leases_ = SnapshotLeases::read_leases(reader);
  state.retry_records_ = RetryRecords::read_records(reader);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "open_state: malformed tablet state: directory={}",
                      directory);
  }
  state.update_history_policy();
  return state;
}

std::unique_ptr<FlushJob> TabletState::begin_flush() {
  FlushMark mark{.applied_index = applied_index_};
  ByteWriter writer(mark.caller_state);
  writer.write_fixed(kFormatVersion);
  writer.write_string(encode_descriptor(*descriptor_));
  writer.write_fixed(log_time_);
  writer.write_fixed(empty_until_);
  leases_.write_leases(writer);
  return store_->begin_flush(
      std::move(mark), [records = retry_records_.capture_records()](std::string& state) mutable {
        ByteWriter state_writer(state);
        records.write_records(state_writer);
      });
}

Result<bool> TabletState::apply_entry(const LogEntry& entry, ApplyMode mode,
                                      CommandResult& result) {
  NYALA_CHECK(entry.index == applied_index_ + 1 && entry.timestamp > log_time_,
              "index={} applied_index={} timestamp={} log_time={}", entry.index, applied_index_,
              entry.timestamp, log_time_);
  if (leases_.remove_expired_leases(entry.timestamp)) update_history_policy();
  retry_records_.remove_expired_records(entry.timestamp);

  std::string scratch;
  Result<TabletCommand> command = entry.kind == EntryKind::kCommand
                                      ? decode_command(entry.payload.get_view(), scratch)
                                      : AdvanceTimeCommand{};
  if (!command) return add_context(command.error(), fmt::format("index={}", entry.index));
  result = TabletWriteResult{WriteStatus::kApplied};
  if (const auto* write = std::get_if<WriteCommand>(&*command)) {
    ASSIGN_OR_RETURN(const bool is_done, apply_write(*write, entry.timestamp, mode, result));
    if (!is_done) return false;
  } else if (auto* alter = std::get_if<AlterCommand>(&*command)) {
    apply_alter(std::move(*alter));
  } else if (const auto* lease = std::get_if<LeaseCommand>(&*command)) {
    const Result<void> leased = apply_lease(*lease, entry.timestamp);
    if (!leased) result = std::unexpected(leased.error());
  }
  store_->advance_log_time(entry.timestamp);
  applied_index_ = entry.index;
  log_time_ = entry.timestamp;
  return true;
}

Result<bool> TabletState::apply_write(const WriteCommand& command, Timestamp timestamp,
                                      ApplyMode mode, CommandResult& result) {
  if (auto earlier_result = retry_records_.check_write(command.identity, timestamp)) {
    result = *std::move(earlier_result);
    return true;
  }
  // A schema change was appended before this write, and applied after its validation.
  if (command.schema_version != descriptor_->schema.version) {
    if (auto valid = validate_operations(descriptor_->schema, command.operations); !valid) {
      result = std::unexpected(std::move(valid).error());
      return true;
    }
  }
  thread_local std::vector<RowOutcome> outcomes;
  outcomes.clear();
  if (mode == ApplyMode::kMayBlock) {
    RETURN_IF_ERROR(store_->apply_operations(timestamp, command.operations, outcomes));
  } else {
    ASSIGN_OR_RETURN(const bool is_done,
                     store_->try_apply_operations(timestamp, command.operations, outcomes));
    if (!is_done) return false;
  }
  retry_records_.record_write(command.identity, timestamp, outcomes);
  empty_until_ = std::min(empty_until_, timestamp);
  result->commit_timestamp = timestamp;
  result->outcomes.assign(outcomes.begin(), outcomes.end());
  applied_row_count_ += outcomes.size();
  applied_bytes_ += command.operations.size();
  return true;
}

void TabletState::apply_alter(AlterCommand command) {
  if (command.descriptor.schema.version <= descriptor_->schema.version) return;
  store_->alter_schema(command.descriptor.schema);
  descriptor_ = std::make_shared<const TabletDescriptor>(std::move(command.descriptor));
  update_history_policy();
}

Result<void> TabletState::apply_lease(const LeaseCommand& command, Timestamp timestamp) {
  if (command.timestamp < std::min(empty_until_, timestamp)) return {};
  RETURN_IF_ERROR(leases_.apply_command(command, timestamp, descriptor_->history_window));
  update_history_policy();
  return {};
}

void TabletState::update_history_policy() {
  store_->set_history_policy({descriptor_->history_window, leases_.get_leased_timestamps()});
}

StateSummary TabletState::get_summary() const {
  return {.applied_index = applied_index_,
          .log_time = log_time_,
          .empty_until = empty_until_,
          .applied_row_count = applied_row_count_,
          .applied_bytes = applied_bytes_,
          .retry_record_bytes = retry_records_.get_size_bytes(),
          .has_expiring_retry_records = retry_records_.has_expiring_records(),
          .lease_count = leases_.get_lease_count(),
          .next_lease_expiry = leases_.get_next_expiry()};
}

}  // namespace nyala
