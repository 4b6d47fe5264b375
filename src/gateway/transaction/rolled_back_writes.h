// Stands in for the row locks that PostgreSQL held until a subtransaction was rolled back.
//
// Taking them would have waited for other holders, so the commit locks the rows, which fails a
// holder that has read other rows. Holding them would have kept the subtransaction's reads in
// agreement, so after several reads the commit also requires that others have not written the rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// Opens a table whose lock a rollback may have released. Returns null if DDL has dropped the
/// relation, or is changing it. Requires C++ mode.
TableHandle reopen_table(Oid relation_id);

/// Methods require C++ mode, except that is_empty and clear_writes raise no error.
class RolledBackWrites {
 public:
  explicit RolledBackWrites(WriteBuffer& buffer) : buffer_(buffer) {}

  /// Records a read under the locks of the first `operation_count` operations.
  void record_read(OperationIndex operation_count, Timestamp timestamp, bool reveals_values);
  /// Call it before WriteBuffer::discard_subtransaction. It raises no PostgreSQL error.
  void add_subtransaction(SubTransactionId subtransaction_id);

  bool is_empty() const { return writes_.empty(); }
  void append_checks(WriteBuffer& checks);
  /// Appends them to the transaction's buffer, as far as its size limits allow.
  void append_locks();
  void clear_writes();

 private:
  struct TimeSpan {
    void add_span(TimeSpan other);

    Timestamp first = kMaxTimestamp;
    Timestamp last;
  };

  struct Reads {
    /// The subtransaction that was current.
    SubTransactionId subtransaction_id = InvalidSubTransactionId;
    OperationIndex operation_count = 0;
    TimeSpan all_times;
    /// Of the reads that revealed values.
    TimeSpan value_times;
  };

  /// What the commit requires of a row.
  struct Requirement {
    friend bool operator==(const Requirement&, const Requirement&) = default;

    /// If set, the row exists or is absent as at this timestamp.
    Timestamp existence_time;
    /// If set, the row was not written or locked after this timestamp.
    Timestamp unchanged_since;
    /// Both need to hold only until this timestamp, if the history can show that.
    Timestamp last_read_time;
  };

  struct Write {
    WriteChunk chunk;
    /// Of the chunk's keys in encoded_keys_. A spilled batch stays in its file instead.
    size_t key_offset = 0;
    Requirement requirement;
  };

  struct KeyGroup {
    Oid relation_id = InvalidOid;
    TableHandle table;
    Requirement requirement;
    std::vector<std::string> keys;
    size_t size_bytes = 0;
  };

  /// `reads` are those that followed `chunk`.
  static Requirement make_requirement(const WriteChunk& chunk, Reads reads);
  void add_write(const WriteChunk& chunk, Requirement requirement);
  static bool is_confirmed_by_history(const KeyGroup& group, size_t stored_row_count);
  std::vector<std::string> list_keys(const Write& write);
  void visit_keys(bool needs_requirement, absl::FunctionRef<void(const KeyGroup&)> visit_group);

  WriteBuffer& buffer_;
  SpillVector<Reads> reads_;
  SpillVector<Write> writes_;
  SpillVector<char> encoded_keys_;
  bool has_checks_ = false;
};

}  // namespace nyala
