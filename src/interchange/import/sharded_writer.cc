#include "interchange/import/sharded_writer.h"

#include <sys/utsname.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <ranges>

#include "common/process/machine_resources.h"
#include "interchange/arrow/write_splitting.h"

namespace nyala {
namespace {

constexpr size_t kMaxShardCount = 8;
/// The other CPUs decode and convert the input.
constexpr size_t kCpusPerShard = 2;
constexpr size_t kMaxQueuedBatchCount = 8;
constexpr auto kInterruptInterval = std::chrono::milliseconds(20);

/// No tablet has keys of two subbuckets with the returned depth.
uint32_t find_min_depth(const Table& table) {
  uint32_t depth = Subbucket::kMaxDepth;
  for (const TabletRoute& route : table.tablets)
    depth = std::min(depth, route.partition.subbucket.get_depth());
  return depth;
}

size_t choose_shard_count(size_t subbucket_count) {
  return std::clamp<size_t>(get_available_cpu_count() / kCpusPerShard, 1,
                            std::min(kMaxShardCount, subbucket_count));
}

std::string make_session_name(const std::string& source_path) {
  utsname system{};
  uname(&system);
  // The sequence numbers come from the monotonic clock, which starts again at each boot.
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code ignored_error;
  return fmt::format(
      "{}:{}:{}", system.nodename, boot_id,
      (std::filesystem::current_path(ignored_error) / source_path).lexically_normal().string());
}

Result<void> check_outcomes(const WriteResult& result) {
  if (result.error) return std::unexpected(*result.error);
  for (const RowOutcome outcome : result.outcomes) {
    if (!is_applied(outcome) && outcome != RowOutcome::kSkipped)
      return make_error(ErrorCode::kConflict, "the table refused a row: outcome={}", outcome);
  }
  return {};
}

}  // namespace

ShardedWriter::ShardedWriter(const ConnectOptions& options, TableHandle table,
                             const std::string& source_path)
    : table_(std::move(table)),
      subbucket_depth_(find_min_depth(*table_)),
      session_name_(make_session_name(source_path)),
      is_interrupted_(options.is_interrupted),
      queues_(
          choose_shard_count(size_t{table_->partition_schema.bucket_count} << subbucket_depth_)) {
  ConnectOptions shard_options = options;
  shard_options.client.max_buffered_write_bytes /= queues_.size();
  shard_options.client.trusts_sql_values = true;  // FileConverter has normalized them.
  shard_options.is_interrupted = [this] { return has_failed(); };
  for (Queue& queue : queues_) {
    threads_.emplace_back([this, shard_options, &queue] {
      if (Result<void> result = run_shard(shard_options, queue); !result)
        record_failure(std::move(result).error());
      const std::lock_guard lock(mutex_);
      ++finished_shard_count_;
      state_changed_.notify_all();
    });
  }
}

ShardedWriter::~ShardedWriter() { record_failure({ErrorCode::kCancelled, "the load has ended"}); }

std::vector<ShardedWriter::Submission> ShardedWriter::split_batches(
    std::span<const WriteBatch> batches) const {
  const std::vector<Type> key_types = table_->schema.get_key_types();
  std::vector<Submission> submissions(queues_.size());
  std::string key;
  for (const WriteBatch& batch : batches) {
    std::vector<std::vector<uint32_t>> rows_by_shard(queues_.size());
    for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
      key.clear();
      append_row_key(key, batch.rows, key_types.size(), row);
      const HashPosition hash = get_partition_key(table_->partition_schema, key_types, key).hash;
      const uint64_t subbucket_index =
          (uint64_t{hash.bucket} << 32 | hash.offset) >> (32 - subbucket_depth_);
      rows_by_shard[subbucket_index % queues_.size()].push_back(row);
    }
    for (auto&& [submission, rows] : std::views::zip(submissions, rows_by_shard)) {
      if (rows.empty()) continue;
      WriteBatch& part = submission.emplace_back(batch.spec, ColumnBatch{.row_count = rows.size()});
      for (const Column& column : batch.rows.columns)
        part.rows.columns.push_back(select_rows(column, rows));
    }
  }
  return submissions;
}

Result<void> ShardedWriter::submit_batches(std::vector<Submission> submissions) {
  std::unique_lock lock(mutex_);
  for (auto&& [submission, queue] : std::views::zip(submissions, queues_)) {
    if (submission.empty()) continue;
    RETURN_IF_ERROR(wait_until(lock, [&] { return queue.size() < kMaxQueuedBatchCount; }));
    queue.push_back(std::move(submission));
    state_changed_.notify_all();
  }
  return {};
}

Result<void> ShardedWriter::finish_writes() {
  std::unique_lock lock(mutex_);
  is_input_complete_ = true;
  state_changed_.notify_all();
  return wait_until(lock, [&] { return finished_shard_count_ == queues_.size(); });
}

Result<void> ShardedWriter::run_shard(const ConnectOptions& options, Queue& queue) {
  ASSIGN_OR_RETURN(const auto client, BlockingClient::create_client(options));
  const std::unique_ptr<WriteSession> session =
      client->get_async_client().create_fencing_session(session_name_);
  const auto record_result = [this](const WriteResult& result) {
    if (Result<void> status = check_outcomes(result); !status)
      record_failure(std::move(status).error());
  };
  while (const std::optional<Submission> batches = take_submission(*client, *session, queue))
    RETURN_IF_ERROR(client->submit_write(*session, table_, *batches, {}, record_result));
  client->flush_session(*session);
  return {};
}

std::optional<ShardedWriter::Submission> ShardedWriter::take_submission(BlockingClient& client,
                                                                        const WriteSession& session,
                                                                        Queue& queue) {
  const auto can_continue = [&] { return !queue.empty() || is_input_complete_ || failure_; };
  // Unfinished writes advance only inside a call of the client.
  client.wait_until([&] {
    const std::lock_guard lock(mutex_);
    return can_continue() || session.get_unfinished_count() == 0;
  });
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, can_continue);
  if (failure_ || queue.empty()) return std::nullopt;
  Submission submission = std::move(queue.front());
  queue.pop_front();
  state_changed_.notify_all();
  return submission;
}

Result<void> ShardedWriter::wait_until(std::unique_lock<std::mutex>& lock,
                                       const std::function<bool()>& is_done) {
  while (
      !state_changed_.wait_for(lock, kInterruptInterval, [&] { return failure_ || is_done(); })) {
    if (is_interrupted_ && is_interrupted_())
      return make_error(ErrorCode::kCancelled, "interrupted");
  }
  if (failure_) return std::unexpected(*failure_);
  return {};
}

void ShardedWriter::record_failure(Error error) {
  const std::lock_guard lock(mutex_);
  if (!failure_) failure_ = std::move(error);
  state_changed_.notify_all();
}

bool ShardedWriter::has_failed() {
  const std::lock_guard lock(mutex_);
  return failure_.has_value();
}

}  // namespace nyala
