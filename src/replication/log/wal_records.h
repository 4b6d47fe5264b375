// What a replica host stores in its WAL, and the state that a replay yields. See
// docs/internals/formats/wal.md.
#pragma once

#include <bit>
#include <map>
#include <optional>
#include <string>

#include "raft/raft_group.h"
#include "replication/lifecycle/retired_tablets.h"
#include "replication/replica_host.h"

namespace nyala {

/// Names a replica's directory, together with its tablet ID. Random; zero if there is none.
using DirectoryId = TaggedInteger<struct DirectoryIdTag>;

/// The number of trailing zero bits that marks the DirectoryId of a system tablet. Other IDs have
/// at most 16; see CopyTarget::choose_directory.
inline constexpr int kSystemDirectoryZeroBitCount = 20;

constexpr bool is_system_directory(DirectoryId directory_id) {
  return std::countr_zero(directory_id.value) == kSystemDirectoryZeroBitCount;
}

std::string make_directory_name(TabletId tablet_id, DirectoryId directory_id);
/// Returns nothing unless `name` is a result of make_directory_name.
std::optional<std::pair<TabletId, DirectoryId>> parse_directory_name(std::string_view name);

/// The durable part of ReplicaState. The values are part of the file format.
enum class StoredState : uint8_t {
  kVacant = 1,  ///< This server has never had the group's data.
  kPresent,
  kTombstone,
  kDropped,
};

/// Everything durable about a replica but its entries. The latest record replaces earlier ones.
struct ReplicaRecord {
  TabletId tablet_id;
  StoredState state = StoredState::kVacant;
  DirectoryId directory_id;
  HardState hard_state;
  /// Of the entries written before this record, those in (base.index, last_index] are valid.
  EntryId base;
  LogIndex last_index;
  /// In effect at `base`. Has no members unless the state is kPresent.
  Configuration configuration;
  /// RaftLog::sum_terms. Absent in the records of releases before 0.4.0.
  std::optional<uint64_t> term_sum;
};

std::string encode_replica_record(const ReplicaRecord& record);
std::string encode_clock_upper_bound_record(Timestamp clock_upper_bound);
/// Replaces `output` with the part of an entry's record that precedes the payload.
void encode_entry_prefix(TabletId tablet_id, const LogEntry& entry, std::string& output);
/// Returns kCorruption unless `record` holds the entry of `tablet_id` at `index`.
Result<LogEntry> decode_entry_record(const SharedBytes& record, TabletId tablet_id, LogIndex index);

struct RecoveredReplica {
  ReplicaRecord record;
  std::optional<WalPosition> record_position;
  /// Caches no entry.
  RaftLog log;
  /// Of each entry after the base.
  SlidingVector<WalPosition> entry_positions;
};

/// Rebuilds every replica's log from the records of a WAL. Errors: kCorruption.
class WalReplay {
 public:
  /// `on_command`, which may be null, gets the payload of each command.
  explicit WalReplay(std::function<void(std::string_view)> on_command = nullptr)
      : on_command_(std::move(on_command)) {}

  Result<void> replay_record(WalPosition position, std::string_view contents);
  /// Discards what is left of the replicas whose records `retired_tablets` has replaced.
  void forget_dropped_replicas(const RetiredTablets& retired_tablets);
  /// Returns the replicas in the order of their IDs. Fails if any lacks entries that it had.
  Result<std::vector<RecoveredReplica>> finish_replay();
  Timestamp get_clock_upper_bound() const { return clock_upper_bound_; }

 private:
  struct StoredEntry {
    /// Only a configuration keeps its payload.
    LogEntry entry;
    WalPosition position;
    /// The entry's term plus this field of the preceding entry.
    uint64_t cumulative_term_sum = 0;
  };
  struct ReplicaHistory {
    RecoveredReplica replica;
    /// Ascending. Released files leave gaps, next to entries that a later record discards.
    SlidingVector<StoredEntry> entries;
    /// The latest replica record found the entries that it describes, or some are overwritten.
    bool has_recorded_entries = false;

    void keep_entries(LogIndex first_index, LogIndex last_index);
    bool matches_record(const ReplicaRecord& record) const;
  };

  std::function<void(std::string_view)> on_command_;
  std::map<TabletId, ReplicaHistory> histories_;
  Timestamp clock_upper_bound_;
};

}  // namespace nyala
