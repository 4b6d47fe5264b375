// The messages of PostgreSQL's streaming replication, and of version 1 of its plugin pgoutput.
// Decoded messages refer to their input. A malformed one gives kCorruption.
#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

/// A byte position in the source's write-ahead log.
using Lsn = TaggedInteger<struct LsnTag>;

Result<Lsn> parse_lsn(std::string_view text);
std::string format_lsn(Lsn lsn);

struct StreamMessage {
  /// A pgoutput message, or empty for a keepalive.
  std::string_view payload;
  /// Of a keepalive: every transaction that has committed before it has been sent.
  Lsn sent_lsn;
  bool needs_reply = false;
};

Result<StreamMessage> decode_stream_message(std::string_view message);
/// Lets the source discard the transactions before `flushed_lsn`.
std::string encode_status_update(Lsn received_lsn, Lsn flushed_lsn, bool requests_reply);

/// The first byte of a pgoutput message. Messages of other kinds change no row.
enum class PgoutputMessageKind : char {
  kBegin = 'B',
  kCommit = 'C',
  kRelation = 'R',
  kInsert = 'I',
  kUpdate = 'U',
  kDelete = 'D',
  kTruncate = 'T',
};

/// Requires a message that is not empty.
inline PgoutputMessageKind get_message_kind(std::string_view message) {
  return PgoutputMessageKind{message[0]};
}

inline bool is_row_change(PgoutputMessageKind kind) {
  return kind == PgoutputMessageKind::kInsert || kind == PgoutputMessageKind::kUpdate ||
         kind == PgoutputMessageKind::kDelete;
}

struct BeginMessage {
  /// The start of the transaction's commit record.
  Lsn commit_lsn;
  uint32_t transaction_id = 0;
};

struct CommitMessage {
  Lsn end_lsn;
  std::chrono::system_clock::time_point commit_time;

  friend bool operator==(const CommitMessage&, const CommitMessage&) = default;
};

/// Precedes a table's first change in a stream, and its first one after any DDL.
struct RelationMessage {
  struct Column {
    std::string_view name;
    uint32_t type_oid = 0;
    int32_t type_modifier = 0;
    bool is_identity = false;
  };

  uint32_t table_oid = 0;
  /// As pg_class.relreplident.
  char replica_identity = 0;
  std::vector<Column> columns;
};

struct TupleValue {
  /// kUnchanged stands for a value in TOAST storage that an update has kept.
  enum class Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't' };

  Kind kind = Kind::kUnchanged;
  std::string_view text;
};

using Tuple = std::vector<TupleValue>;

/// An insert, update or delete.
struct RowMessage {
  uint32_t table_oid = 0;
  /// Has NULL outside the replica identity. Empty for an insert, and for most updates that keep
  /// that identity.
  Tuple old_tuple;
  /// Empty for a delete.
  Tuple new_tuple;
};

Result<BeginMessage> decode_begin_message(std::string_view message);
Result<CommitMessage> decode_commit_message(std::string_view message);
Result<RelationMessage> decode_relation_message(std::string_view message);
/// Reuses the memory of `row`.
Result<void> decode_row_message(std::string_view message, RowMessage& row);
/// True for an update that has the old replica identity, but not the other old values.
bool is_identity_update(std::string_view message);
/// Returns the OIDs of the tables.
Result<std::vector<uint32_t>> decode_truncate_message(std::string_view message);

}  // namespace nyala
