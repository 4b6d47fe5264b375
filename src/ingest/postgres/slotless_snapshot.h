// A snapshot for a source on which a new replication slot would wait for ever, or end too late.
// See journal/bugs/fixed/ingest/repeated-truncation-stalls-whole-stream.md.
#pragma once

#include <set>

#include "ingest/postgres/snapshot_locator.h"
#include "ingest/postgres/source_snapshot.h"

namespace nyala {

/// Locks the tables before it takes a snapshot, and waits for no other transaction. Requires a
/// source that is not a standby. The arguments must outlive the object.
class SlotlessSnapshotSource {
 public:
  struct Options {
    std::string publication_name;
    /// The tables to copy, whose definitions were read before the construction.
    std::vector<SourceTable> tables;
    /// Those whose messages depend on DDL that does not wait for their writers.
    std::set<uint32_t> republished_oids;
    size_t connection_count = 1;
    bool has_lock_timeout = false;
  };

  SlotlessSnapshotSource(const PostgresEndpoint& source, PostgresConnection& connection,
                         Options options)
      : source_(source), connection_(connection), options_(std::move(options)) {}

  /// Makes a few attempts, and returns nothing if none has a position in `stream`. The target must
  /// be at `start_lsn`, where `stream` starts.
  Result<std::optional<SourceSnapshot>> take_snapshot(ReplicationStream& stream, Lsn start_lsn);
  /// After take_snapshot has returned nothing: false if the stream has delivered transactions, and
  /// none of them awaits a synchronous standby.
  bool may_block_commits() const { return may_block_commits_; }

 private:
  /// `writer_ids` may have committed before the stream's start without being visible.
  Result<std::optional<SourceSnapshot>> attempt_snapshot(SnapshotLocator& locator,
                                                         std::span<const uint32_t> writer_ids);

  const PostgresEndpoint& source_;
  PostgresConnection& connection_;
  const Options options_;
  /// The transactions that may have written to republished_oids before their DDL.
  std::optional<std::vector<uint32_t>> early_writer_ids_;
  bool may_block_commits_ = false;
};

}  // namespace nyala
