// The writes of the current transaction, which reach the cluster only at commit, and the checks
// that make the commit fail unless what the transaction was told still holds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/scan.h"
#include "client/transaction.h"
#include "gateway/postgres.h"
#include "gateway/transaction/buffer/buffer_file.h"
#include "gateway/transaction/buffer/key_index.h"
#include "gateway/transaction/buffer/row_images.h"

namespace nyala {

struct ChunkOptions {
  /// Of the read from which the outcomes were computed.
  Timestamp read_timestamp = kMaxTimestamp;
  /// The transaction commits only if every row has one of these outcomes.
  OutcomeSet allowed_outcomes = kSuccessfulOutcomes;
  /// An existing row is a constraint violation. For other inserts it is a concurrency conflict.
  bool is_plain_insert : 1 = false;
  /// The upserts stand for a plain insert into a table with a version column, and need no read.
  bool is_replacing_insert : 1 = false;
  /// The outcomes were computed from a read, so only a concurrent write can cause another.
  bool is_predicted : 1 = false;
  /// Those outcomes depend on stored values, which no check covers.
  bool has_condition : 1 = false;
  /// The operations change nothing, but their rows count as written. See RowLocks.
  bool is_lock_only : 1 = false;
  /// False if the transaction had created or truncated the relation before.
  bool has_stored_table : 1 = true;
  /// The gateway has evaluated the statement on the stored rows.
  bool is_evaluated : 1 = false;
  /// The checks or locks stem from RolledBackWrites.
  bool is_rolled_back : 1 = false;
};

/// The statement that buffers an operation.
struct WriteOrigin {
  CommandId command_id = FirstCommandId;
  SubTransactionId subtransaction_id = InvalidSubTransactionId;
};

enum class ChunkRole : uint8_t {
  kOperation,
  /// No allowed outcome changes a row. It is undone with its statement.
  kStatementCheck,
  /// The same for a read of written rows. It lasts as long as the operations that the read saw.
  kReadCheck,
  /// From RowLocks. It precedes all operations, and lasts as long as its first_operation does.
  kLockCheck,
};

/// One batch of operations or checks on one relation. A transaction can have one for each row.
struct WriteChunk {
  [[no_unique_address]] ChunkOptions options;
  ChunkRole role : 2 = ChunkRole::kOperation;
  /// These three repeat the batch's WriteSpec, which may be in the spill file.
  OperationKind kind : 3 {};
  bool is_version_check : 1 = false;
  bool checks_purged_keys : 1 = false;
  Oid relation_id = InvalidOid;
  /// Checks are not numbered. They precede the operation with this index.
  OperationIndex first_operation = 0;
  uint32_t row_count = 0;
  uint32_t size_bytes = 0;
  /// Both increase along the buffer, the subtransaction in the sense that a rollback is a suffix.
  CommandId command_id = FirstCommandId;
  SubTransactionId subtransaction_id = InvalidSubTransactionId;
  /// The subtransaction that dropped or truncated the relation afterwards, if one did.
  SubTransactionId discarded_by = InvalidSubTransactionId;
  /// Zero if the batch is in memory.
  uint32_t spill_size_bytes = 0;
  uint8_t key_column_count = 0;
  /// The batch's offset in the spill file, or its key among the batches in memory.
  uint64_t batch_location : 56 = 0;
};
static_assert(sizeof(WriteChunk) == 56);

/// Holds 64 MB of rows in memory and the rest in a file. Methods require C++ mode, except that
/// the const methods, clear_writes and the discard methods raise no error.
class WriteBuffer {
 public:
  /// Both require a valid batch with at least one row, and throw if the transaction gets too large.
  void append_chunk(Oid relation_id, WriteBatch batch, ChunkOptions options, WriteOrigin origin);
  /// The tablets evaluate the check after the first `operation_count` operations. The result is
  /// valid until the next change.
  WriteChunk& append_check(Oid relation_id, ChunkRole role, WriteBatch batch,
                           OutcomeSet allowed_outcomes, OperationIndex operation_count);
  /// True if they would accept `batch`.
  bool has_capacity(const WriteBatch& batch) const;
  /// Returns false if a read check was already registered under `description`.
  bool register_read_check(Oid relation_id, std::string_view description);

  /// The table that held the relation's committed rows when the transaction last wrote to it.
  void set_stored_table(Oid relation_id, const TableHandle& table) {
    stored_tables_[relation_id] = table;
  }
  /// Requires a chunk of the relation with has_stored_table.
  const TableHandle& get_stored_table(Oid relation_id) const {
    return stored_tables_.at(relation_id);
  }

  /// Returns targets that cover the tablets of all operations. They are valid until the buffer
  /// changes.
  std::vector<SnapshotTarget> list_updated_targets();

  bool is_empty() const { return chunks_.empty() && checks_.empty(); }
  std::span<const WriteChunk> get_chunks() const { return chunks_; }
  std::span<const WriteChunk> get_checks() const { return checks_; }
  const WriteChunk& find_chunk(OperationIndex operation) const;
  std::shared_ptr<const WriteBatch> load_batch(const WriteChunk& chunk);
  /// Counts operations and checks.
  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_total_bytes() const { return size_bytes_; }
  OperationIndex get_operation_count() const;
  /// Returns the number of operations that precede a command.
  OperationIndex count_operations_before(CommandId command_id) const;
  /// Returns the operation limit for a command's scan of the relation. Every command sees the rows
  /// that a rewrite has copied. Throws 0A000 if those include a write that it must not see.
  OperationIndex count_visible_operations(Oid relation_id, CommandId command_id);
  /// Calls `copy_rows`, which discards the relation's operations and inserts all of its rows again.
  void run_rewrite(Oid relation_id, absl::FunctionRef<void()> copy_rows);
  /// Calls `function`, whose scans of the relation see at most `operation_limit` operations.
  void run_with_operation_limit(Oid relation_id, OperationIndex operation_limit,
                                absl::FunctionRef<void()> function);
  /// True if the commit sends an operation or a check to the relation.
  bool has_writes(Oid relation_id) const;
  /// True if one of the first `operation_limit` operations is on the relation.
  bool has_operations(Oid relation_id, OperationIndex operation_limit) const;

  /// These follow the operations on a row backwards, up to a truncation of its relation.
  std::optional<OperationIndex> find_last_operation(Oid relation_id, std::string_view key,
                                                    OperationIndex operation_limit);
  std::optional<OperationIndex> find_previous_operation(OperationIndex operation) const;
  /// True if no earlier operation has the same relation and key, not even a discarded one.
  bool is_first_operation_of_row(OperationIndex operation);
  RowImages& get_row_images() { return row_images_; }

  void discard_relation(Oid relation_id);
  /// Undoes what a subtransaction and all later ones did.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void clear_writes();

 private:
  struct WrittenTablets {
    /// Has one key of each.
    ScanPlan plan{.keys = std::vector<std::string>()};
    /// The bucket, the subbucket and the lower bound of each.
    absl::flat_hash_set<std::tuple<uint32_t, uint32_t, std::string>> partitions;
  };

  struct Rewrite {
    Oid relation_id = InvalidOid;
    SubTransactionId subtransaction_id = InvalidSubTransactionId;
    /// The end of the relation's operations before the copy.
    OperationIndex source_end = 0;
    /// Unset while the rows are being copied.
    std::optional<OperationIndex> copy_end;
  };

  void add_written_tablets(const WriteChunk& chunk);
  WriteChunk store_batch(Oid relation_id, WriteBatch batch);
  void release_chunk(const WriteChunk& chunk);
  void remove_last_chunk();
  std::optional<OperationIndex> filter_operation(OperationIndex operation) const;
  /// The index is built on demand, so a transaction of blind writes does not pay for it.
  void extend_index(OperationIndex operation_limit);
  void remove_from_index(const WriteChunk& chunk);
  void clear_index();

  SpillVector<WriteChunk> chunks_;
  SpillVector<WriteChunk> checks_;
  /// The ascending indexes in chunks_ of each relation's chunks. The discarded ones come first.
  absl::flat_hash_map<Oid, SpillVector<size_t>> relation_chunks_;
  absl::flat_hash_map<Oid, TableHandle> stored_tables_;
  /// In execution order.
  std::vector<Rewrite> rewrites_;
  /// The arguments of the running calls of run_with_operation_limit.
  std::vector<std::pair<Oid, OperationIndex>> operation_limits_;
  /// Of the first targeted_chunk_count_ chunks, by relation.
  std::map<Oid, WrittenTablets> written_tablets_;
  size_t targeted_chunk_count_ = 0;
  /// At least the greatest discarded_by.
  SubTransactionId last_discarded_by_ = InvalidSubTransactionId;
  uint64_t row_count_ = 0;
  uint64_t size_bytes_ = 0;
  size_t memory_bytes_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<const WriteBatch>> memory_batches_;
  uint64_t next_batch_key_ = 0;
  std::optional<BufferFile> spill_file_;
  /// The last batch that was read from the spill file.
  std::shared_ptr<const WriteBatch> loaded_batch_;
  uint64_t loaded_offset_ = 0;

  size_t indexed_chunk_count_ = 0;
  KeyIndex last_operations_;
  absl::flat_hash_map<OperationIndex, OperationIndex, absl::Hash<OperationIndex>, std::equal_to<>,
                      SpillAllocator<std::pair<const OperationIndex, OperationIndex>>>
      previous_operations_;
  RowImages row_images_;
  KeyIndex read_checks_;
};

/// Returns the operations and checks of `buffer` in the order in which the tablets execute them.
SpillVector<const WriteChunk*> order_chunks(const WriteBuffer& buffer);

}  // namespace nyala
