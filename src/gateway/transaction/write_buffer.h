// The writes of the current transaction, which reach the cluster only at commit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/row_operation.h"
#include "gateway/postgres.h"
#include "gateway/transaction/key_index.h"
#include "gateway/transaction/spill_file.h"

namespace nyala {

/// Numbers the buffered rows of a transaction from 0, in order.
using OperationIndex = uint64_t;

struct ChunkOptions {
  /// An existing row is a constraint violation. For other inserts it is a concurrency conflict.
  bool is_plain_insert = false;
  /// Each row holds the combined effect of the earlier operations on its key, which are not sent.
  bool replaces_earlier = false;
  /// The rows delete rows that exist only in this transaction, and are not sent either.
  bool is_local = false;

  friend bool operator==(const ChunkOptions&, const ChunkOptions&) = default;
};

/// One batch of operations on one relation.
struct WriteChunk {
  Oid relation_id = InvalidOid;
  ChunkOptions options;
  OperationIndex first_operation = 0;
  size_t row_count = 0;
  size_t key_column_count = 0;
  size_t size_bytes = 0;
  WriteSpec spec;
  /// Both increase along the buffer, the subtransaction in the sense that a rollback is a suffix.
  CommandId command_id = FirstCommandId;
  SubTransactionId subtransaction_id = InvalidSubTransactionId;
  /// The subtransaction that dropped or truncated the relation afterwards, if one did.
  SubTransactionId discarded_by = InvalidSubTransactionId;
  /// Null if the rows are in the spill file.
  std::shared_ptr<const WriteBatch> batch;
  uint64_t spill_offset = 0;
  size_t spill_size_bytes = 0;
};

/// Holds 64 MB of rows in memory and the rest in a file. Methods require C++ mode, except that
/// has_writes, clear_writes and the discard methods raise no error.
class WriteBuffer {
 public:
  /// Requires a valid batch with at least one row.
  void append_chunk(Oid relation_id, WriteBatch batch, ChunkOptions options);

  std::span<const WriteChunk> get_chunks() const { return chunks_; }
  const WriteChunk& find_chunk(OperationIndex operation) const;
  std::shared_ptr<const WriteBatch> load_batch(const WriteChunk& chunk);
  OperationIndex get_operation_count() const;
  /// Returns the number of operations that precede a command.
  OperationIndex count_operations_before(CommandId command_id) const;
  /// True if one of the first `operation_limit` operations is on the relation.
  bool has_writes(Oid relation_id, OperationIndex operation_limit = UINT64_MAX) const;

  /// Returns the operations on a row among the first `operation_limit`, oldest first, without those
  /// that were replaced or discarded.
  std::vector<OperationIndex> list_operations(Oid relation_id, std::string_view key,
                                              OperationIndex operation_limit);

  /// Returns for each operation whether the commit sends it.
  std::vector<bool> find_live_operations();

  void discard_relation(Oid relation_id);
  /// Undoes what a subtransaction and all later ones did.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void clear_writes();

 private:
  /// The index is built on demand, so a transaction of blind writes does not pay for it.
  void extend_index(OperationIndex operation_limit);
  void clear_index();

  std::vector<WriteChunk> chunks_;
  size_t memory_bytes_ = 0;
  std::optional<SpillFile> spill_file_;
  /// The last batch that was read from the spill file.
  std::shared_ptr<const WriteBatch> loaded_batch_;
  uint64_t loaded_offset_ = 0;

  size_t indexed_chunk_count_ = 0;
  KeyIndex last_operations_;
  absl::flat_hash_map<OperationIndex, OperationIndex> previous_operations_;
};

/// Returns the rows of `chunk` that are set in a result of find_live_operations.
std::vector<uint32_t> list_live_rows(const WriteChunk& chunk, const std::vector<bool>& is_live);

}  // namespace nyala
