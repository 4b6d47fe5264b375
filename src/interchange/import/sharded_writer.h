// Bulk writes through several clients, since one thread encodes and sends fewer rows than a cluster
// accepts. See journal/design/import-and-restore.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "client/blocking_client.h"

namespace nyala {

/// Each shard has a thread, a client and a fixed set of hash buckets. So the writes to one row
/// apply in the order of the submit_batches calls. Only split_batches may be called from several
/// threads. Destruction cancels the unfinished writes.
class ShardedWriter {
 public:
  using Submission = std::vector<WriteBatch>;

  /// `options.is_interrupted` is polled on the caller's thread only. The writer fences the delayed
  /// writes of this machine's earlier loads of `source_path`.
  ShardedWriter(const ConnectOptions& options, TableHandle table, const std::string& source_path);
  ~ShardedWriter();

  /// Returns one submission per shard. Requires a result of FileConverter::convert_batch.
  std::vector<Submission> split_batches(std::span<const WriteBatch> batches) const;
  /// Queues a result of split_batches, and waits while a queue is full. Returns the first failure
  /// of any earlier write. A row that is neither applied nor skipped is a failure.
  Result<void> submit_batches(std::vector<Submission> submissions);
  /// Waits until every write is acknowledged, or one has failed.
  Result<void> finish_writes();

 private:
  using Queue = std::deque<Submission>;

  Result<void> run_shard(const ConnectOptions& options, Queue& queue);
  /// Returns nothing at the end of the input or after a failure.
  std::optional<Submission> take_submission(BlockingClient& client, const WriteSession& session,
                                            Queue& queue);
  Result<void> wait_until(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done);
  void record_failure(Error error);
  bool has_failed();

  const TableHandle table_;
  /// Each subbucket of this depth belongs to one shard.
  const uint32_t subbucket_depth_;
  /// The shards can share it, because they share no tablet.
  const std::string session_name_;
  const std::function<bool()> is_interrupted_;

  /// Guards the elements of queues_, and the three fields after it.
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::vector<Queue> queues_;
  bool is_input_complete_ = false;
  size_t finished_shard_count_ = 0;
  std::optional<Error> failure_;

  std::vector<std::jthread> threads_;
};

}  // namespace nyala
