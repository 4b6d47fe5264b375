// The operations of one transaction on one tablet: their storage and their execution.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "protocol/read_write_set.h"
#include "storage/tablet_store.h"
#include "tablet/apply/command_result.h"
#include "tablet/transaction/sorted_chunk.h"
#include "tablet/transaction/staging_directory.h"

namespace nyala {

struct EarlyDryRun;
class WriteBacklog;

struct ExecutionContext {
  /// Counts work toward remaining_row_count.
  void consume_rows(size_t row_count) const {
    remaining_row_count -= std::min(remaining_row_count, row_count);
  }
  bool has_task_ended() const { return remaining_row_count == 0 || store.has_slice_ended(); }

  TabletStore& store;
  const Schema& schema;
  const StagingDirectory& staging;
  ApplyMode mode;
  /// See StateSummary.
  Timestamp catalog_commit_time;
  /// No row has changed after it.
  Timestamp& last_write_time;
  /// last_write_time when the store was opened.
  Timestamp restored_write_time;
  /// See TabletDescriptor.
  uint32_t min_logged_version = 0;
  /// If false, the dry run and the execution of staged chunks stop before they start.
  bool may_read_staged_chunks = true;
  /// See TabletState::discard_later_writes.
  bool discards_writes = false;
  /// If false, a chunk that cannot be written to its file is not staged.
  bool may_hold_unwritten_chunks = true;
  /// If set, it takes the writes instead of the store.
  WriteBacklog* backlog = nullptr;
  /// If set, it observes the writes to the store.
  EarlyDryRun* early_dry_run = nullptr;
  /// If false, no request waits for the result of an entry.
  bool has_proposals = true;
  /// Background work stops after about so many rows, since entries wait for it.
  mutable size_t remaining_row_count = SIZE_MAX;
};

/// Returns a copy that does not keep the owner of `bytes` in memory.
SharedBytes copy_bytes(const SharedBytes& bytes);

/// The error of a logged write whose `schema_version` is below min_logged_version.
Error make_stale_rules_error(uint32_t schema_version);

/// See TabletStore::apply_slice.
Result<bool> apply_to_store(const ExecutionContext& context, Timestamp timestamp,
                            std::string_view operations, size_t first_row_index,
                            std::vector<RowOutcome>& outcomes);

/// Where a chunk is stored differs between replicas, and affects no result. Methods that return a
/// bool return false if they would have to block, and must then be called again with kMayBlock.
struct TransactionBody {
  /// OperationGroups, in memory or in `file`.
  struct Chunk {
    /// The version under which the leader validated the operations.
    uint32_t schema_version = 0;
    SharedBytes groups;
    std::optional<ChunkLocation> location;

    size_t get_size() const { return location ? location->size_bytes : groups.get_size(); }
  };

  /// Blocks. Returns false if the chunk can neither be written nor stay in memory.
  bool stage_chunk(const ExecutionContext& context, LogIndex index, const TabletStep& step);
  /// Adds the operations of a kPrepare or kExecute step.
  void add_last_chunk(const TabletStep& step);
  /// Undoes add_last_chunk, for another attempt.
  void remove_last_chunk();

  /// Keeps only the sizes of the staged chunks, and of those that follow. The body then votes no.
  void discard_chunks();
  bool is_discarded() const {
    return staged_chunk_count != 0 && !file.index && chunks.front().location;
  }

  ReadWriteSet make_read_write_set() const;
  size_t get_memory_bytes() const;
  /// Includes the staged chunks.
  uint64_t get_size_bytes() const;
  /// Returns the bytes that the next execute_chunk applies.
  size_t get_next_chunk_bytes() const;
  bool is_executed() const { return next_chunk_index == chunks.size(); }

  /// Blocks if the chunk is in `file`.
  Result<SharedBytes> load_groups(const StagingDirectory& staging, size_t chunk_index) const;
  /// Applies the rest of the next chunk and adds its outcomes to `reply`. Requires !is_executed().
  /// Also returns false at the end of a slice.
  Result<bool> execute_chunk(const ExecutionContext& context, Timestamp timestamp,
                             TransactionReply& reply);

  absl::InlinedVector<Chunk, 1> chunks;
  uint32_t staged_chunk_count = 0;
  /// See TransactionHeader.
  uint64_t first_sequence = 0;
  StagingFile file;
  bool has_checked_rows = false;
  bool removes_tablet = false;
  bool reports_row_outcomes = false;
  /// The position of the first row that has not been applied. The last one is an index into the
  /// SortedChunk of the groups from next_group_offset on, which only state version 3 has set.
  uint32_t next_chunk_index = 0;
  uint64_t next_group_offset = 0;
  uint64_t next_row_index = 0;
  /// That SortedChunk between two slices, or null. Not saved.
  std::shared_ptr<SortedChunk> sorted_chunk;
  /// Of the staged chunks, if this process has staged them all. Not saved.
  std::shared_ptr<StagedSummary> summary;
  /// An entry has depended on its vote, so its file must outlast an abort until a flush.
  bool is_needed_by_replay = false;
};

}  // namespace nyala
