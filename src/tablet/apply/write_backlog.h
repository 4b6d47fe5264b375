// Lets writes and reads of other keys pass the execution of a large commit.
#pragma once

#include <array>
#include <atomic>
#include <list>

#include "tablet/apply/work_queue.h"

namespace nyala {

/// A superset of the keys that a WriteBacklog writes. It only grows. Thread-safe.
class BacklogKeys {
 public:
  explicit BacklogKeys(KeyInterval commit_interval)
      : commit_interval_(std::move(commit_interval)) {}

  const KeyInterval& get_commit_interval() const { return commit_interval_; }
  void add_key(std::string_view key);
  bool may_contain_key(std::string_view key) const;

 private:
  const KeyInterval commit_interval_;
  /// A Bloom filter with one word per key.
  std::array<std::atomic<uint64_t>, 4096> words_{};
};

/// A store applies writes in the order of their timestamps. So the writes that follow a large
/// commit get their outcomes from a dry run, and wait here until the store has that commit's rows.
/// To the rest of the state, all of them count as executed. No result depends on whether a replica
/// uses a backlog. Not thread-safe.
class WriteBacklog {
 public:
  /// A backlog that was restored admits nothing.
  WriteBacklog() = default;
  /// Requires that `commit` has a StagedSummary.
  WriteBacklog(TabletStore& store, Timestamp commit_time, Work commit);

  /// Returns the large commit, or null once the store has its rows.
  Work* find_commit() { return commit_ ? &*commit_ : nullptr; }
  const Work* find_commit() const { return commit_ ? &*commit_ : nullptr; }
  void finish_commit() { commit_.reset(); }
  Timestamp get_commit_time() const { return commit_time_; }
  /// Null if the keys are unknown.
  std::shared_ptr<const BacklogKeys> get_keys() const { return keys_; }
  size_t get_memory_bytes() const { return size_bytes_; }

  /// True once work has to wait for the end of the backlog.
  bool is_awaited() const { return is_awaited_; }
  void mark_awaited() { is_awaited_ = true; }
  /// False, after mark_awaited, if the outcomes of `operations` are unknown until the backlog ends.
  bool admit_operations(std::string_view operations);
  bool admit_body(const TransactionBody& body);
  /// Starts a dry run of admitted operations.
  std::unique_ptr<OperationEvaluator> create_evaluator(TabletStore& store,
                                                       Timestamp timestamp) const;
  /// Appends the outcomes of all `operations`, or returns false without an effect. Blocks.
  Result<bool> add_operations(Timestamp timestamp, std::string_view operations,
                              std::vector<RowOutcome>& outcomes);
  /// Applies the added operations to the store, and returns false if the slice ends first. Requires
  /// finish_commit, and a `context` without a backlog.
  Result<bool> apply_writes(const ExecutionContext& context);

 private:
  friend struct SavedTransactions;

  Timestamp commit_time_;
  std::optional<Work> commit_;
  std::list<std::pair<Timestamp, SharedBytes>> writes_;
  /// The leading rows of the first write that the store has.
  uint64_t applied_row_count_ = 0;
  size_t size_bytes_ = 0;
  std::shared_ptr<BacklogKeys> keys_;
  /// Has evaluated every added operation. Null if they have exceeded its memory.
  std::shared_ptr<OperationEvaluator> evaluator_;
  bool is_awaited_ = false;
};

}  // namespace nyala
