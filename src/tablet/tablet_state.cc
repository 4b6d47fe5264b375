#include "tablet/tablet_state.h"

#include <algorithm>

#include "common/check.h"
#include "io/file/file_copy.h"
#include "io/resource_errors.h"
#include "protocol/closed_tablet_error.h"
#include "raft/recovery_epoch.h"
#include "tablet/transaction/saved_transactions.h"

namespace nyala {
namespace {

/// Version 2 added the transactions and the pending descriptor, version 3 the last write time,
/// version 4 the position within partly applied operations, version 5 the producers' files,
/// version 6 the aborted bodies, version 7 the split, version 8 the origin, version 9 the term,
/// version 10 Work::min_commit_time, and version 11 the inherited commits.
/// Version 12 added the intents, version 13 the backlog, and version 14 the tombstone clock.
constexpr uint8_t kFormatVersion = 14;
/// Smaller records of producers stay in memory, and are part of each flush.
constexpr size_t kMinSpilledBytes = 16 << 10;
/// The cost of executing held work, apart from its operations.
constexpr size_t kWorkOverheadBytes = 32;
/// The rows of background work between two batches of entries, with and without other writers.
constexpr size_t kMinBackgroundRowCount = 4096;
constexpr size_t kMaxBackgroundRowCount = 32'768;
constexpr Duration kWriterIdleDuration = std::chrono::seconds(1);

/// The fields with which FlushMark::caller_state begins.
struct StatePrefix {
  std::string_view descriptor;
  std::string_view pending_descriptor;
  TransactionTable transactions;
  Timestamp catalog_commit_time;
  std::optional<Timestamp> last_write_time;
  std::vector<RecordFile> producer_files;
  std::shared_ptr<const SplitCommand> split;
  bool is_split = false;
  TabletId origin_id;
  Term applied_term;
  TombstoneClock tombstone_clock;
};

Result<StatePrefix> read_prefix(ByteReader& reader) {
  const auto version = reader.read_fixed<uint8_t>();
  if (version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "tablet state: format_version={} supported={}",
                      version, kFormatVersion);
  }
  StatePrefix prefix{.descriptor = reader.read_string()};
  if (version < 2) return prefix;
  prefix.pending_descriptor = reader.read_string();
  ASSIGN_OR_RETURN(prefix.transactions,
                   SavedTransactions::decode_table(reader.read_string(), version));
  prefix.catalog_commit_time = reader.read_fixed<Timestamp>();
  if (version >= 3) prefix.last_write_time = reader.read_fixed<Timestamp>();
  if (version >= 5) prefix.producer_files = read_record_files(reader);
  if (version < 7) return prefix;
  if (const std::string_view payload = reader.read_string(); !payload.empty()) {
    std::string scratch;
    ASSIGN_OR_RETURN(const TabletCommand command, decode_command(payload, scratch));
    const auto* split = std::get_if<SplitCommand>(&command);
    if (split == nullptr)
      return make_error(ErrorCode::kCorruption, "tablet state: malformed split");
    prefix.split = std::make_shared<const SplitCommand>(*split);
    prefix.is_split = reader.read_fixed<uint8_t>() != 0;
  }
  if (version >= 8) prefix.origin_id = reader.read_fixed<TabletId>();
  if (version >= 9) prefix.applied_term = {reader.read_varint()};
  if (version >= 14) prefix.tombstone_clock = TombstoneClock::read_clock(reader);
  return prefix;
}

/// Writes `transactions` instead of StatePrefix::transactions.
void write_prefix(ByteWriter& writer, const StatePrefix& prefix,
                  const TransactionTable& transactions) {
  writer.write_fixed(kFormatVersion);
  writer.write_string(prefix.descriptor);
  writer.write_string(prefix.pending_descriptor);
  writer.write_string(SavedTransactions::encode_table(transactions));
  writer.write_fixed(prefix.catalog_commit_time);
  writer.write_fixed(*prefix.last_write_time);
  write_record_files(writer, prefix.producer_files);
  writer.write_string(prefix.split ? encode_command(*prefix.split).get_view() : "");
  if (prefix.split) writer.write_fixed<uint8_t>(prefix.is_split);
  writer.write_fixed(prefix.origin_id);
  writer.write_varint(prefix.applied_term.value);
  prefix.tombstone_clock.write_clock(writer);
}

bool has_row_dependent_result(const TabletCommand& command) {
  const auto* transaction = std::get_if<TransactionCommand>(&command);
  if (transaction == nullptr) {
    return std::holds_alternative<WriteCommand>(command) ||
           std::holds_alternative<AttachCommand>(command);
  }
  const TransactionStep step = transaction->header.step;
  return has_operations(step) || step == TransactionStep::kCommit;
}

Result<TabletCommand> decode_entry(const LogEntry& entry, std::string& scratch) {
  if (entry.kind == EntryKind::kCommand) return decode_command(entry.payload.get_view(), scratch);
  if (entry.kind != EntryKind::kConfiguration ||
      get_recovery_epoch(entry.term) < kParentRecoveryEpoch)
    return AdvanceTimeCommand{};
  ASSIGN_OR_RETURN(Configuration configuration, decode_configuration(entry.payload.get_view()));
  return SplitCommand{{}, std::move(configuration)};
}

/// The record of an attached write has one outcome for all its rows.
void expand_attached_outcomes(const WriteCommand& command, TabletWriteResult& result) {
  if (command.identity.is_restartable || result.outcomes != RowOutcomes{RowOutcome::kInserted})
    return;
  size_t row_count = 0;
  OperationReader reader;
  for (reader.reset_input(command.operations); reader.advance_run();) {
    while (reader.advance_row()) ++row_count;
  }
  result.outcomes.resize(std::max<size_t>(row_count, 1), RowOutcome::kInserted);
}

CommandResult make_discarded_result() {
  return make_error(ErrorCode::kOutcomeUnknown,
                    "the tablet was dropped before it applied the write");
}

}  // namespace

Result<void> StateFlush::run_flush() {
  RETURN_IF_ERROR(spill_result);
  RETURN_IF_ERROR(staging.sync_files(staging_files));
  RETURN_IF_ERROR(std::exchange(job, {})->run_flush());
  // The state is durable. A file that cannot be removed now is tried again with the next flush.
  if (may_have_obsolete_files)
    std::ignore = staging.remove_other_files(staging_files, applied_index);
  if (producer_files->has_had_files()) std::ignore = producer_files->remove_other_files();
  std::ignore = load_files->remove_obsolete_files(obsolete_load_files, log_time);
  if (!merge_producer_files) return {};
  Result<void> merged = merge_producer_files(*producer_files);
  return merged || is_resource_error(merged.error()) ? Result<void>() : merged;
}

TabletState::TabletState(std::shared_ptr<TabletStore> store, TabletDescriptor descriptor,
                         FileSystem& file_system, const std::string& directory,
                         std::vector<RecordFile> producer_files)
    : store_(std::move(store)),
      producer_files_(
          std::make_shared<ProducerFiles>(file_system, directory, std::move(producer_files))),
      load_files_(std::make_shared<LoadFiles>(file_system, directory)),
      staging_(file_system, directory) {
  if (const Subbucket subbucket = descriptor.partition.subbucket; !subbucket.is_whole_bucket()) {
    store_->set_key_filter([subbucket, partition_schema = descriptor.partition_schema,
                            key_types = descriptor.key_types](std::string_view key) {
      return subbucket.contains_offset(
          find_hash_position(partition_schema, key_types, key)->offset);
    });
  }
  set_descriptor(std::move(descriptor));
}

void TabletState::set_descriptor(TabletDescriptor descriptor) {
  descriptor.schema = store_->get_schema();
  if (EarlyDryRun* early = transactions_.find_early_dry_run()) early->dry_run.reset();
  descriptor_ = std::make_shared<const TabletDescriptor>(std::move(descriptor));
}

TabletState TabletState::make_empty_state(StorageContext& context, FileSystem& file_system,
                                          const std::string& directory,
                                          TabletDescriptor descriptor) {
  std::unique_ptr<TabletStore> store =
      TabletStore::create_store(context, directory, *descriptor.schema);
  TabletState state(std::move(store), std::move(descriptor), file_system, directory);
  if (state.descriptor_->partition_schema.range_key_index) state.empty_until_ = kMaxTimestamp;
  state.update_history_policy();
  return state;
}

Result<void> TabletState::create_state(StorageContext& context, FileSystem& file_system,
                                       const std::string& directory, TabletDescriptor descriptor) {
  return make_empty_state(context, file_system, directory, std::move(descriptor))
      .begin_flush()
      .run_flush();
}

Result<void> TabletState::create_successor_state(StorageContext& context, FileSystem& file_system,
                                                 const std::string& parent_directory,
                                                 const std::string& directory, TabletId parent_id,
                                                 uint32_t half_index) {
  const auto convert_mark = [&](const FlushMark& parent_mark) -> Result<FlushMark> {
    ByteReader reader(parent_mark.caller_state);
    ASSIGN_OR_RETURN(const StatePrefix parent, read_prefix(reader));
    if (!parent.is_split) {
      return make_error(ErrorCode::kUnavailable, "the last flush precedes the split: directory={}",
                        parent_directory);
    }
    ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(parent.descriptor));
    descriptor.partition.subbucket = descriptor.partition.subbucket.get_half(half_index);
    for (const RecordFile& file : parent.producer_files) {
      RETURN_IF_ERROR(link_or_copy_file(file_system, parent_directory + "/" + file.get_name(),
                                        directory + "/" + file.get_name()));
    }
    FlushMark mark;
    ByteWriter writer(mark.caller_state);

    write_prefix(writer,
                 {.descriptor = encode_descriptor(descriptor),
                  .catalog_commit_time = parent.catalog_commit_time,
                  .last_write_time = parent.last_write_time,
                  .producer_files = parent.producer_files,
                  .origin_id = parent.origin_id ? parent.origin_id : parent_id,
                  .tombstone_clock = parent.tombstone_clock},
                 parent.transactions.make_successor_table());
    // The parent's log time has advanced since the split, by another amount on each replica.
    reader.read_fixed<Timestamp>();
    writer.write_fixed(parent.transactions.get_close_time());
    writer.write_raw(reader.get_remaining());
    return mark;
  };
  return TabletStore::clone_store(context, parent_directory, directory, convert_mark);
}

Result<TabletState> TabletState::open_state(StorageContext& context, FileSystem& file_system,
                                            const std::string& directory,
                                            const std::optional<std::string>& initial_descriptor) {
  auto opened = TabletStore::open_store(context, directory);
  if (initial_descriptor && !opened && opened.error().code == ErrorCode::kNotFound) {
    // The first flush creates it otherwise, but staged chunks may need it earlier.
    std::ignore = file_system.create_directories(directory);
    ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(*initial_descriptor));
    TabletState state = make_empty_state(context, file_system, directory, std::move(descriptor));
    RETURN_IF_ERROR(state.load_files_->recover_files());
    return state;
  }
  ASSIGN_OR_RETURN(std::unique_ptr<TabletStore> store, std::move(opened));
  ASSIGN_OR_RETURN(const StoreCheckpoint checkpoint, store->get_checkpoint());
  const FlushMark& mark = checkpoint.mark;
  ByteReader reader(mark.caller_state);
  Result<StatePrefix> prefix = read_prefix(reader);
  if (!prefix) return add_context(prefix.error(), "open_state: directory=" + directory);
  ASSIGN_OR_RETURN(TabletDescriptor descriptor, decode_descriptor(prefix->descriptor));
  TabletState state(std::move(store), std::move(descriptor), file_system, directory,
                    std::move(prefix->producer_files));
  if (!prefix->pending_descriptor.empty()) {
    ASSIGN_OR_RETURN(state.pending_descriptor_, decode_descriptor(prefix->pending_descriptor));
  }
  state.transactions_ = std::move(prefix->transactions);
  state.catalog_commit_time_ = prefix->catalog_commit_time;
  state.split_ = prefix->split;
  state.is_split_ = prefix->is_split;
  state.origin_id_ = prefix->origin_id;
  state.applied_index_ = mark.applied_index;
  state.applied_term_ = prefix->applied_term;
  state.tombstone_clock_ = prefix->tombstone_clock;
  state.store_->set_tombstone_clock(state.tombstone_clock_);
  state.log_time_ = reader.read_fixed<Timestamp>();
  state.last_write_time_ = prefix->last_write_time.value_or(state.log_time_);
  state.restored_write_time_ = state.last_write_time_;
  state.empty_until_ = reader.read_fixed<Timestamp>();
  state.leases_ = SnapshotLeases::read_leases(reader);
  state.retry_records_ = RetryRecords::read_records(reader);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "open_state: malformed tablet state: directory={}",
                      directory);
  }
  // remove_aborted_chunks may have run since the flush.
  state.transactions_.discard_chunks([&](ClientId, const TransactionBody& body) {
    if (body.file.size_bytes == 0) return false;
    const auto file = state.staging_.open_file(body.file, OpenMode::kRead);
    return !file && file.error().code == ErrorCode::kNotFound;
  });
  state.count_staged_bytes();
  const std::vector<StagingFile> files = state.transactions_.list_staging_files();
  RETURN_IF_ERROR(state.staging_.remove_other_files(files, LogIndex{UINT64_MAX}));
  state.has_staged_files_ = !files.empty();
  // This lookup opens every file.
  RETURN_IF_ERROR(state.producer_files_->find_record({}));
  RETURN_IF_ERROR(state.producer_files_->remove_other_files());
  RETURN_IF_ERROR(state.load_files_->recover_files());
  state.update_history_policy();
  return state;
}

Result<std::vector<StagingFile>> TabletState::list_staging_files(const FlushMark& mark) {
  ByteReader reader(mark.caller_state);
  ASSIGN_OR_RETURN(const StatePrefix prefix, read_prefix(reader));
  return prefix.transactions.list_staging_files();
}

Result<std::vector<RecordFile>> TabletState::list_producer_files(const FlushMark& mark) {
  ByteReader reader(mark.caller_state);
  ASSIGN_OR_RETURN(StatePrefix prefix, read_prefix(reader));
  return std::move(prefix.producer_files);
}

size_t TabletState::get_spilled_bytes() const {
  const size_t size_bytes = retry_records_.get_producer_bytes();
  return size_bytes >= kMinSpilledBytes ? size_bytes : 0;
}

std::optional<ProducerCapture> TabletState::capture_producers() const {
  if (!retry_records_.has_producers() && producer_files_->is_empty()) return std::nullopt;
  return ProducerCapture{retry_records_.capture_records(), producer_files_->list_files(),
                         producer_files_->get_directory(), encode_schema(*descriptor_->schema)};
}

Timestamp TabletState::get_first_unexecuted_time() const {
  const WriteBacklog* backlog = transactions_.find_backlog();
  return backlog != nullptr ? backlog->get_commit_time()
                            : transactions_.get_queue().get_first_unexecuted_time();
}

void TabletState::discard_later_writes() {
  first_discarded_time_ =
      std::min({first_discarded_time_, log_time_ + 1, get_first_unexecuted_time()});
}

void TabletState::remove_aborted_chunks(std::span<const AbortedBody> later_aborts) {
  transactions_.discard_chunks([&](ClientId coordinator_id, const TransactionBody& body) {
    return !body.is_needed_by_replay &&
           std::ranges::any_of(later_aborts, [&](const AbortedBody& aborted) {
             return aborted.coordinator_id == coordinator_id &&
                    aborted.first_sequence == body.first_sequence &&
                    aborted.abort_index > applied_index_;
           });
  });
  // The next flush removes a file that stays.
  for (const StagingFile& file : transactions_.take_aborted_files()) {
    std::ignore = staging_.remove_file(file);
  }
  count_staged_bytes();
}

StateFlush TabletState::begin_flush(bool must_spill) {
  NYALA_CHECK(!discards_writes());
  const bool spills = get_spilled_bytes() != 0 || (must_spill && retry_records_.has_producers());
  Result<void> spilled = spills ? retry_records_.spill_producers(*producer_files_) : Result<void>();
  if (retry_records_.has_only_expired_files()) producer_files_->clear_files();
  store_->set_caller_buffer_bytes(get_spilled_bytes());
  FlushMark mark{.applied_index = applied_index_};
  ByteWriter writer(mark.caller_state);
  write_prefix(
      writer,
      {.descriptor = encode_descriptor(*descriptor_),
       .pending_descriptor = pending_descriptor_ ? encode_descriptor(*pending_descriptor_) : "",
       .catalog_commit_time = catalog_commit_time_,
       .last_write_time = last_write_time_,
       .producer_files = producer_files_->list_files(),
       .split = split_,
       .is_split = is_split_,
       .origin_id = origin_id_,
       .applied_term = applied_term_,
       .tombstone_clock = tombstone_clock_},
      transactions_);
  writer.write_fixed(log_time_);
  writer.write_fixed(empty_until_);
  leases_.write_leases(writer);
  auto write_records = [records = retry_records_.capture_records()](std::string& state) mutable {
    ByteWriter state_writer(state);
    records.write_records(state_writer);
  };
  count_staged_bytes();
  return {store_->begin_flush(std::move(mark), std::move(write_records)),
          staging_,
          transactions_.list_staging_files(),
          applied_index_,
          has_staged_files_,
          producer_files_,
          std::move(spilled),
          spills ? retry_records_.make_merge_task() : nullptr,
          load_files_,
          std::exchange(obsolete_load_files_, {}),
          log_time_};
}

Result<bool> TabletState::apply_entry(const LogEntry& entry, ApplyMode mode,
                                      CommandResult& result) {
  NYALA_CHECK(entry.index == applied_index_ + 1 && entry.timestamp > log_time_,
              "index={} applied_index={} timestamp={} log_time={}", entry.index, applied_index_,
              entry.timestamp, log_time_);
  if (!is_split_) {
    if (entry.kind != EntryKind::kCommand) {
      // The clock may have stepped, so the time before such an entry adds to no age.
      leases_.skip_time(log_time_, entry.timestamp);
      retry_records_.skip_time(log_time_, entry.timestamp);
      if (const Schema& schema = *descriptor_->schema;
          schema.version_column && tombstone_clock_.skip_interval(log_time_, entry.timestamp)) {
        tombstone_clock_.remove_expired_intervals(
            std::min(log_time_, transactions_.get_queue().get_first_decision_time()),
            schema.tombstone_retention);
        store_->set_tombstone_clock(tombstone_clock_);
      }
    }
    if (leases_.remove_expired_leases(entry.timestamp)) update_history_policy();
    // A held write is checked against the records as of its own, earlier timestamp.
    retry_records_.remove_expired_records(
        std::min(entry.timestamp, transactions_.get_queue().get_first_unexecuted_time()));
    if (entry.kind == EntryKind::kConfiguration) split_.reset();
  }
  transactions_.remove_expired_records(entry.timestamp);

  std::string scratch;
  Result<TabletCommand> command = decode_entry(entry, scratch);
  if (!command) return add_context(command.error(), fmt::format("index={}", entry.index));
  result = CommandReply{{WriteStatus::kApplied}};
  ASSIGN_OR_RETURN(const bool is_done, apply_command(*command, entry, mode, result));
  if (!is_done) return false;
  if (discards_writes() && has_row_dependent_result(*command)) result = make_discarded_result();
  applied_index_ = entry.index;
  applied_term_ = entry.term;
  log_time_ = entry.timestamp;
  if (!has_executable_work()) finish_entry();
  return true;
}

Result<bool> TabletState::apply_command(TabletCommand& command, const LogEntry& entry,
                                        ApplyMode mode, CommandResult& result) {
  if (WriteBacklog* backlog = transactions_.find_backlog();
      backlog != nullptr && (std::holds_alternative<AlterCommand>(command) ||
                             std::holds_alternative<AttachCommand>(command) ||
                             std::holds_alternative<CloseCommand>(command) ||
                             std::holds_alternative<EvictMarksCommand>(command) ||
                             std::holds_alternative<SplitCommand>(command))) {
    backlog->mark_awaited();
    return false;
  }
  if (is_split_ && !std::holds_alternative<TransactionCommand>(command)) {
    result = std::unexpected(make_closed_error());
  } else if (const auto* write = std::get_if<WriteCommand>(&command)) {
    WorkQueue& queue = transactions_.get_queue();
    RowOutcomes outcomes;
    if (queue.is_empty()) {
      ASSIGN_OR_RETURN(const bool is_done,
                       apply_write(*write, entry.timestamp, mode, outcomes, result));
      if (is_done || (mode == ApplyMode::kMustNotBlock && outcomes.empty())) return is_done;
    }
    queue.add_local_work(entry.timestamp, {.age = entry.timestamp,
                                           .write_index = entry.index,
                                           .write_command = encode_command(*write),
                                           .write_outcomes = std::move(outcomes)});
    empty_until_ = std::min(empty_until_, entry.timestamp);
    result->is_deferred = true;
  } else if (const auto* step = std::get_if<TransactionCommand>(&command)) {
    return apply_step(*step, entry, mode, result);
  } else if (auto* alter = std::get_if<AlterCommand>(&command)) {
    apply_alter(std::move(*alter));
  } else if (const auto* lease = std::get_if<LeaseCommand>(&command)) {
    const Result<void> leased = apply_lease(*lease, entry.timestamp);
    if (!leased) result = std::unexpected(leased.error());
  } else if (std::holds_alternative<CloseCommand>(command)) {
    transactions_.close_tablet(entry.timestamp);
  } else if (auto* split = std::get_if<SplitCommand>(&command)) {
    if (!split->first_successor_id) transactions_.close_tablet(entry.timestamp);
    split_ = std::make_shared<const SplitCommand>(std::move(*split));
  } else if (const auto* eviction = std::get_if<EvictMarksCommand>(&command)) {
    transactions_.evict_marks(eviction->max_bytes);
  } else if (const auto* attach = std::get_if<AttachCommand>(&command)) {
    // The flush that this makes due removes the file.
    applied_bytes_ += entry.payload.get_size();
    return apply_attach(*attach, entry.timestamp, mode, result);
  }
  return true;
}

Result<bool> TabletState::apply_step(const TransactionCommand& command, const LogEntry& entry,
                                     ApplyMode mode, CommandResult& result) {
  const bool is_catalog_commit =
      command.header.is_decided_in_catalog && is_commit(command.header.step);
  const uint32_t min_version = is_catalog_commit ? find_min_write_version(command.header.id) : 0;
  ASSIGN_OR_RETURN(const bool is_done,
                   transactions_.apply_step(make_context(mode), command, entry.index,
                                            entry.timestamp, is_altering(), result));
  if (!is_done || is_split_) return is_done;
  if (result && is_catalog_commit) {
    catalog_commit_time_ = std::max(catalog_commit_time_, command.header.timestamp);
  }
  // The masters send the new descriptor only after the commit has released the waiting writes.
  if (min_version > descriptor_->min_logged_version &&
      find_min_write_version(command.header.id) == 0) {
    TabletDescriptor descriptor = *descriptor_;
    descriptor.min_logged_version = min_version;
    set_descriptor(std::move(descriptor));
  }
  has_staged_files_ |= command.header.step == TransactionStep::kStage;
  if (command.header.step == TransactionStep::kStage || staged_bytes_ != 0) count_staged_bytes();
  if (has_operations(command.header.step)) empty_until_ = std::min(empty_until_, entry.timestamp);
  // Every step counts, so that a flush follows the one that makes a staging file obsolete.
  applied_bytes_ += kWorkOverheadBytes + command.step.operations.get_size();
  return true;
}

void TabletState::count_staged_bytes() {
  staged_bytes_ = 0;
  for (const StagingFile& file : transactions_.list_staging_files())
    staged_bytes_ += file.size_bytes;
}

uint32_t TabletState::find_min_write_version(TransactionId id) const {
  for (const auto& [prepare_time, work] : transactions_.get_queue().get_prepared_work()) {
    const auto version = work.min_write_versions.find(descriptor_->table_id);
    if (work.id == id && version != work.min_write_versions.end()) return version->second;
  }
  return 0;
}

Result<void> TabletState::execute_blocked_work(ApplyMode mode, size_t& remaining_bytes,
                                               std::vector<DeferredResult>& results) {
  RETURN_IF_ERROR(execute_queue(mode, remaining_bytes, results));
  if (!discards_writes()) return {};
  for (DeferredResult& deferred : results) deferred.result = make_discarded_result();
  return {};
}

Result<void> TabletState::run_background_work(std::vector<DeferredResult>& results) {
  if (!is_staged_work_allowed_ || !transactions_.find_background_work()) return {};
  ExecutionContext context = make_context(ApplyMode::kMayBlock);
  const WriteBacklog* backlog = std::exchange(context.backlog, nullptr);
  if (backlog == nullptr || !backlog->is_awaited()) {
    const bool has_other_writers =
        backlog != nullptr ? backlog->get_memory_bytes() != 0
                           : add_duration(last_write_time_, kWriterIdleDuration) > log_time_;
    context.remaining_row_count =
        has_other_writers ? kMinBackgroundRowCount : kMaxBackgroundRowCount;
  }
  const size_t result_count = results.size();
  ASSIGN_OR_RETURN(const size_t executed_bytes,
                   transactions_.run_background_work(context, results));
  applied_bytes_ += executed_bytes;
  for (DeferredResult& deferred : std::span(results).subspan(result_count)) {
    if (discards_writes()) deferred.result = make_discarded_result();
  }
  if (!has_executable_work()) finish_entry();
  return {};
}

Result<void> TabletState::execute_queue(ApplyMode mode, size_t& remaining_bytes,
                                        std::vector<DeferredResult>& results) {
  WorkQueue& queue = transactions_.get_queue();
  while (auto* next = queue.find_executable_work()) {
    // The outcomes of versioned rows depend on the time at which tombstones are judged.
    if (!pending_descriptor_ && !split_ && !descriptor_->schema->version_column &&
        transactions_.try_start_backlog(*store_))
      continue;
    auto& [position, work] = *next;
    const size_t cost = kWorkOverheadBytes + (work.write_index ? work.write_command.get_size()
                                                               : work.body.get_next_chunk_bytes());
    if (remaining_bytes < (mode == ApplyMode::kMayBlock ? 1 : cost)) return {};
    remaining_bytes -= std::min(remaining_bytes, cost);
    if (!work.write_index) {
      const bool is_staged = work.body.staged_chunk_count != 0;
      ASSIGN_OR_RETURN(const bool is_done,
                       transactions_.execute_chunk(make_context(mode), results));
      if (!is_done) return {};
      // The bytes of a staged chunk may have been counted before an earlier flush.
      if (is_staged) applied_bytes_ += cost;
      continue;
    }
    CommandResult result = CommandReply{{WriteStatus::kApplied}};
    ASSIGN_OR_RETURN(const bool is_done,
                     apply_write(decode_blocked_write(work.write_command), position.first, mode,
                                 work.write_outcomes, result));
    if (!is_done) return {};
    results.push_back({queue.take_executable_work().write_index, std::move(result)});
  }
  finish_entry();
  return {};
}

void TabletState::finish_entry() {
  if (is_split_) return;
  store_->set_caller_buffer_bytes(get_spilled_bytes());
  const WorkQueue& queue = transactions_.get_queue();
  store_->advance_log_time(std::min(log_time_, get_first_unexecuted_time()));
  if (descriptor_->schema->version_column)
    store_->set_tombstone_horizon(std::min(log_time_, queue.get_first_decision_time()));
  if (pending_descriptor_ && queue.get_first_undecided_time() == kMaxTimestamp) {
    store_->alter_schema(*pending_descriptor_->schema);
    set_descriptor(*std::exchange(pending_descriptor_, {}));
    update_history_policy();
  }
  if (split_) advance_split();
}

void TabletState::advance_split() {
  if (split_->first_successor_id &&
      (transactions_.get_close_time() != kMaxTimestamp || transactions_.has_staged_chunks())) {
    split_.reset();
  } else if (!transactions_.has_staged_chunks() &&
             transactions_.get_queue().get_first_undecided_time() == kMaxTimestamp) {
    is_split_ = true;
    transactions_.close_for_split(log_time_);
  }
}

std::optional<CommandResult> TabletState::check_write(const WriteCommand& command,
                                                      Timestamp timestamp) const {
  if (is_split_) return std::unexpected(make_closed_error());
  if (auto earlier_result = retry_records_.check_write(command.identity, timestamp)) {
    if (earlier_result->status == WriteStatus::kPurged &&
        is_never_rejected(*descriptor_->schema, command.operations)) {
      earlier_result = retry_records_.check_write(command.identity, timestamp, true);
    }
    expand_attached_outcomes(command, *earlier_result);
    return CommandReply{*std::move(earlier_result)};
  }
  if (timestamp >= transactions_.get_close_time())
    return std::unexpected(make_unapplied_write_error());
  if (auto error =
          find_stale_catalog_error(command.identity.applied_catalog_time, catalog_commit_time_)) {
    return std::unexpected(*std::move(error));
  }
  if (command.schema_version < descriptor_->min_logged_version) {
    return std::unexpected(make_stale_rules_error(command.schema_version));
  }
  // A schema change was appended before this write, and applied after its validation.
  if (command.schema_version != descriptor_->schema->version) {
    if (auto valid = validate_operations(*descriptor_->schema, command.operations); !valid) {
      return std::unexpected(std::move(valid).error());
    }
  }
  return std::nullopt;
}

Result<bool> TabletState::apply_write(const WriteCommand& command, Timestamp timestamp,
                                      ApplyMode mode, RowOutcomes& earlier_outcomes,
                                      CommandResult& result) {
  // A flush between two slices may have moved the record to a file again.
  if (!producer_files_->is_empty() && retry_records_.needs_files(command.identity)) {
    if (mode == ApplyMode::kMustNotBlock) return false;
    RETURN_IF_ERROR(retry_records_.load_records(command.identity, *producer_files_));
  }
  if (earlier_outcomes.empty()) {
    if (std::optional<CommandResult> rejection = check_write(command, timestamp)) {
      result = *std::move(rejection);
      return true;
    }
  }
  thread_local std::vector<RowOutcome> outcomes;
  outcomes.clear();
  ASSIGN_OR_RETURN(const bool is_done,
                   apply_to_store(make_context(mode), timestamp, command.operations,
                                  earlier_outcomes.size(), outcomes));
  if (!is_done) {
    earlier_outcomes.insert(earlier_outcomes.end(), outcomes.begin(), outcomes.end());
    return false;
  }
  outcomes.insert(outcomes.begin(), earlier_outcomes.begin(), earlier_outcomes.end());
  // The record of a producer outlives a truncated tablet.
  if (discards_writes()) outcomes = {RowOutcome::kUnknown};
  retry_records_.record_write(command.identity, timestamp, outcomes, log_time_);
  empty_until_ = std::min(empty_until_, timestamp);
  result->commit_timestamp = timestamp;
  result->outcomes.assign(outcomes.begin(), outcomes.end());
  applied_row_count_ += outcomes.size();
  applied_bytes_ += command.operations.size();
  return true;
}

void TabletState::apply_alter(AlterCommand command) {
  if (command.descriptor.schema->version <= get_newest_descriptor().schema->version) return;
  pending_descriptor_ = std::move(command.descriptor);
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
  const WorkQueue& queue = transactions_.get_queue();
  const WriteBacklog* backlog = transactions_.find_backlog();
  return {.applied_index = applied_index_,
          .log_time = log_time_,
          .newest_schema_version = get_newest_descriptor().schema->version,
          .empty_until = empty_until_,
          .applied_row_count = applied_row_count_,
          .applied_bytes = applied_bytes_,
          .retry_record_bytes = retry_records_.get_size_bytes() - get_spilled_bytes() +
                                transactions_.get_memory_bytes(),
          .has_expiring_retry_records = retry_records_.has_expiring_records() ||
                                        transactions_.has_records() ||
                                        transactions_.get_mark_bytes() > RowMarks::kMinSizeBytes,
          .lease_count = leases_.get_lease_count(),
          .oldest_leased_timestamp = leases_.get_oldest_timestamp(),
          .next_lease_expiry = leases_.get_next_expiry(),
          .first_unexecuted_time = std::min(get_first_unexecuted_time(), first_discarded_time_),
          .backlog_keys = backlog != nullptr ? backlog->get_keys() : nullptr,
          .first_queued_time = std::min(queue.get_first_unexecuted_time(), first_discarded_time_),
          .first_undecided_time = queue.get_first_undecided_time(),
          .has_undecided_ddl = queue.has_undecided_ddl(),
          .ddl_reservation_age = queue.get_ddl_reservation_age(),
          .max_commit_time = transactions_.get_max_commit_time(),
          .catalog_commit_time = catalog_commit_time_,
          .close_time = transactions_.get_close_time(),
          .split = is_split_ ? split_ : nullptr,
          .origin_id = origin_id_,
          .held_bytes =
              queue.get_memory_bytes() + (backlog != nullptr ? backlog->get_memory_bytes() : 0),
          .mark_bytes = transactions_.get_mark_bytes(),
          .intents = transactions_.get_intents(),
          .staged_bytes = staged_bytes_,
          .unpurged_count = transactions_.get_unpurged_count(),
          .has_open_transactions = !queue.is_empty() || transactions_.has_staged_chunks() ||
                                   transactions_.get_abort_search_index(),
          .has_only_plain_prepares = transactions_.has_only_plain_prepares(),
          .has_parked_work = !queue.get_parked_work().empty(),
          .has_executable_work = queue.has_executable_work(),
          .has_unwritten_chunk = transactions_.has_unwritten_chunk(),
          .running_work = transactions_.find_running_work(),
          .background_work = transactions_.find_background_work(),
          .awaits_backlog = backlog != nullptr && backlog->is_awaited(),
          .abort_search_index = transactions_.get_abort_search_index(),
          .aborted_bodies = transactions_.get_aborted_bodies(),
          .has_aborted_files = transactions_.has_aborted_files()};
}

}  // namespace nyala
