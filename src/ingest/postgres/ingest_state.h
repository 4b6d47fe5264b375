// What `nyala ingest postgres` stores in the cluster beside its position.
#pragma once

#include <map>

#include "ingest/change_sink.h"
#include "ingest/postgres/replication_messages.h"
#include "ingest/postgres/source_catalog.h"

namespace nyala {

struct ReplicatedTable {
  SourceTable source;
  /// TableId::value of the target table.
  uint64_t target_id = 0;

  friend bool operator==(const ReplicatedTable&, const ReplicatedTable&) = default;
};

/// By the OID of the source table.
using ReplicatedTables = std::map<uint32_t, ReplicatedTable>;

struct IngestState {
  /// Counts the claims. No owner of a lower generation can commit.
  uint64_t generation = 0;
  /// The generation of the last committed copy. Its staging tables and columns are complete.
  uint64_t copy_generation = 0;
  /// The source's system identifier and database OID. This and the slot are set by the first copy.
  std::string source_id;
  std::string slot_name;
  /// The slot has been decoded with it. Empty in a state of release 0.5.0.
  std::string publication_name;
  ReplicatedTables tables;
};

/// The claimed position and state of one stream. Invariant: the target tables have the rows that
/// the source had at the position, in the columns of the state.
class StateStore {
 public:
  /// Fences the previous owner, and starts a new generation. `sink` must outlive the result.
  static Result<StateStore> claim_state(ChangeSink& sink);

  Lsn get_position() const { return position_; }
  const IngestState& get_state() const { return state_; }
  /// Returns the last transaction that the stream delivered before the position. Its end_lsn is
  /// zero if there is none. Absent for a position that release 0.5.0 stored.
  const std::optional<CommitMessage>& get_last_commit() const { return last_commit_; }
  /// The next commit of a position from `commit.end_lsn` on makes `commit` the last commit.
  void stage_last_commit(const CommitMessage& commit) { staged_commit_ = commit; }

  /// Commits the sink's staged changes, `position` and, if given, `state`. After kUnavailable, they
  /// may have committed, and the state must be claimed again.
  Result<void> commit_position(Lsn position, std::optional<IngestState> state = {});
  /// See ChangeSink::commit_in_sql.
  Result<void> commit_position_in_sql(Lsn position, const SqlCommitter& commit_update);

 private:
  explicit StateStore(ChangeSink& sink) : sink_(sink) {}

  std::optional<CommitMessage> find_last_commit(Lsn position) const;

  ChangeSink& sink_;
  Lsn position_;
  std::optional<CommitMessage> last_commit_;
  std::optional<CommitMessage> staged_commit_;
  IngestState state_;
};

}  // namespace nyala
