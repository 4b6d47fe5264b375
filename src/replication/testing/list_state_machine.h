// A state machine for tests, whose state is the list of the entries that it has applied.
#pragma once

#include <map>
#include <vector>

#include "replication/replica_host.h"

namespace nyala {

struct AppliedEntry {
  Term term;
  Timestamp timestamp;
  /// The first 8 bytes of a command, or zero for another kind of entry.
  uint64_t value = 0;

  bool operator==(const AppliedEntry&) const = default;
};

/// What the replicas of one group have applied and promised. Its methods report violations as test
/// failures.
class GroupHistory {
 public:
  /// Checks that all replicas apply the same entries, and none that a closure has ruled out.
  void record_entry(LogIndex index, const AppliedEntry& entry);
  /// Records the promise that no entry after `index` is at or below `timestamp`.
  void record_closure(Timestamp timestamp, LogIndex index);
  void record_acknowledgement(const LogPosition& position, uint64_t value);

  const std::vector<AppliedEntry>& get_entries() const { return entries_; }
  Timestamp get_acknowledged_timestamp() const { return acknowledged_timestamp_; }

 private:
  std::vector<AppliedEntry> entries_;
  Timestamp closed_timestamp_;
  Timestamp acknowledged_timestamp_;
};

using History = std::map<TabletId, GroupHistory>;

/// Applies entries inline or through the executor, at random, and flushes on request.
class ListStateMachine final : public StateMachine {
 public:
  ListStateMachine(Environment& environment, GroupHistory& history, std::string directory,
                   std::vector<AppliedEntry> entries, const bool& is_flush_blocked);

  void start_replica(Replica& replica) override;
  void apply_entries(std::span<const LogEntry> entries) override;
  LogIndex get_flushed_index() const override { return flushed_index_; }
  Term get_restored_term() const override {
    return entries_.empty() ? Term{} : entries_.back().term;
  }
  uint64_t get_disk_bytes() const override { return disk_bytes; }
  void request_flush() override;
  void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) override;
  void handle_leadership_change(bool is_leader) override;
  void stop_replica(Task on_stopped) override;

  const std::vector<AppliedEntry>& get_entries() const { return entries_; }
  bool is_leader() const { return is_leader_; }

  /// What it claims to have stored.
  uint64_t disk_bytes = 0;

 private:
  /// Runs `task` after a trip through the executor, which stop_replica waits for.
  void run_later(Task task);
  void apply_queued_entries();

  Environment& environment_;
  GroupHistory& history_;
  const std::string directory_;
  const bool& is_flush_blocked_;
  Replica* replica_ = nullptr;
  std::vector<AppliedEntry> entries_;
  std::vector<LogEntry> queued_entries_;
  LogIndex flushed_index_;
  bool is_leader_ = false;
  size_t pending_task_count_ = 0;
  Task on_stopped_;
};

class ListStateMachineFactory final : public StateMachineFactory {
 public:
  ListStateMachineFactory(Environment& environment, History& history)
      : environment_(environment), history_(history) {}

  Result<void> create_state(TabletId tablet_id, const std::string& directory,
                            std::string_view metadata) override;
  Result<void> install_checkpoint(TabletId tablet_id, const std::string& directory, LogIndex index,
                                  std::string_view metadata) override;
  Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                   const std::string& directory) override;

  /// While true, requests to flush are ignored.
  bool is_flush_blocked = false;
  size_t installed_checkpoint_count = 0;

 private:
  Environment& environment_;
  History& history_;
};

}  // namespace nyala
