#include "client/bulk_writer.h"

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <ranges>
#include <thread>

#include "client/context.h"
#include "client/write/batch_preparation.h"
#include "client/write/bulk_sender.h"
#include "common/check.h"
#include "common/process/machine_resources.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using client_internal::BulkSender;
using client_internal::Context;

constexpr size_t kMaxQueuedCount = 2;
constexpr Duration kInterruptInterval = 20ms;
/// With this much, each of 60 loaders can fill whole rowsets of 3,000 tablets.
constexpr size_t kMaxFileBytes = size_t{2} << 30;
constexpr size_t kMaxCompressionThreadCount = 8;

class ThreadedBulkWriter : public BulkWriter {
 public:
  ThreadedBulkWriter(ConnectOptions options, std::unique_ptr<Environment> environment,
                     TableHandle table, std::string session_name)
      : options_(std::move(options)),
        environment_(std::move(environment)),
        table_(std::move(table)),
        next_writer_id_(environment_->draw_secret()),
        thread_(&ThreadedBulkWriter::run_thread, this, std::move(session_name)) {}

  ~ThreadedBulkWriter() override {
    environment_->get_loop().post_task([this] { is_cancelled_ = true; });
    thread_.join();
  }

  Result<EncodedRows> encode_rows(std::span<const WriteBatch> batches) override {
    const auto create_key_generator = [&] {
      return HiddenKeyGenerator(next_writer_id_++, environment_->get_loop().get_wall_time());
    };
    ASSIGN_OR_RETURN(
        const std::vector<WriteBatch> prepared,
        client_internal::prepare_batches(*table_, batches, options_.client.trusts_sql_values,
                                         create_key_generator));
    EncodedRows rows;
    for (size_t index = 0; index < batches.size(); ++index) {
      const WriteSpec& spec = batches[index].spec;
      if (!options_.client.ignores_sql_rules)
        RETURN_IF_ERROR(reject_affected_writes(table_->sql_rules, table_->schema, {&spec, 1}));
      const WriteBatch& batch = prepared.empty() ? batches[index] : prepared[index];
      RETURN_IF_ERROR(validate_write_batch(table_->schema, batch));
      rows.emplace_back(batch, spec);
    }
    return rows;
  }

  Result<void> write_rows(EncodedRows rows) override {
    std::unique_lock lock(mutex_);
    NYALA_CHECK(!is_input_complete_);
    RETURN_IF_ERROR(wait_for_state(lock, [&] { return queue_.size() < kMaxQueuedCount; }));
    queue_.push_back(std::move(rows));
    wake_thread();
    return {};
  }

  Result<Timestamp> finish_writes() override {
    std::unique_lock lock(mutex_);
    is_input_complete_ = true;
    wake_thread();
    RETURN_IF_ERROR(wait_for_state(lock, [&] { return result_.has_value(); }));
    return *result_;
  }

  uint64_t get_acknowledged_row_count() const override { return acknowledged_row_count_; }

 private:
  void wake_thread() {
    environment_->get_loop().post_task([] {});
  }

  /// Runs on a caller's thread.
  Result<void> wait_for_state(std::unique_lock<std::mutex>& lock,
                              const std::function<bool()>& is_done) {
    while (!state_changed_.wait_for(lock, kInterruptInterval,
                                    [&] { return result_.has_value() || is_done(); })) {
      if (options_.is_interrupted && options_.is_interrupted())
        return make_error(ErrorCode::kCancelled, "interrupted");
    }
    if (result_ && !*result_) return std::unexpected(result_->error());
    return {};
  }

  void run_thread(const std::string& session_name) {
    Context context(*environment_, options_.client);
    BulkSender sender(context, table_,
                      session_name.empty() ? context.writes.create_session({})
                                           : context.writes.create_fencing_session(session_name),
                      std::min(kMaxFileBytes, get_available_memory_bytes() / 8));
    const Result<void> sent = send_input(context, sender);
    environment_->stop_tasks();
    const std::lock_guard lock(mutex_);
    result_ = sent.transform([&] { return sender.get_max_commit_timestamp(); });
    state_changed_.notify_all();
  }

  Result<void> send_input(Context& context, BulkSender& sender) {
    const auto has_input = [&] {
      const std::lock_guard lock(mutex_);
      return !queue_.empty() || is_input_complete_;
    };
    for (;;) {
      RETURN_IF_ERROR(run_loop(sender, has_input));
      const std::optional<EncodedRows> rows = take_rows();
      if (!rows) break;
      for (const EncodedBatch& batch : *rows) {
        Result<void> added = add_rows(sender, batch);
        if (!added && added.error().code == ErrorCode::kNotFound && !sender.get_failure()) {
          // The range may be newer than the routes.
          added = fetch_routes(context, sender).and_then([&] { return add_rows(sender, batch); });
        }
        RETURN_IF_ERROR(added);
      }
      // Reads the responses even if the next rows are ready.
      environment_->get_loop().run_until([] { return false; }, 0s);
    }
    sender.flush_rows();
    return run_loop(sender, [&] { return sender.is_idle(); });
  }

  /// Returns nothing if the queue is empty.
  std::optional<EncodedRows> take_rows() {
    const std::lock_guard lock(mutex_);
    if (queue_.empty()) return std::nullopt;
    EncodedRows rows = std::move(queue_.front());
    queue_.pop_front();
    state_changed_.notify_all();
    return rows;
  }

  Result<void> add_rows(BulkSender& sender, const EncodedBatch& batch) {
    do {
      RETURN_IF_ERROR(run_loop(sender, [&] { return sender.has_capacity(); }));
    } while (!sender.update_routes());
    return sender.add_rows(batch);
  }

  Result<void> fetch_routes(Context& context, const BulkSender& sender) {
    const auto fetched = std::make_shared<std::optional<Result<void>>>();
    context.router.fetch_tables({&table_, 1}, options_.client.default_timeout,
                                [fetched](Result<void> result) { *fetched = std::move(result); });
    RETURN_IF_ERROR(run_loop(sender, [&] { return fetched->has_value(); }));
    return **fetched;
  }

  Result<void> run_loop(const BulkSender& sender, const std::function<bool()>& is_done) {
    const auto can_return = [&] {
      acknowledged_row_count_ = sender.get_acknowledged_row_count();
      return is_cancelled_ || sender.get_failure() || is_done();
    };
    while (!environment_->get_loop().run_until(can_return, 1h)) {
    }
    if (sender.get_failure()) return std::unexpected(*sender.get_failure());
    if (is_cancelled_) return make_error(ErrorCode::kCancelled, "the load has ended");
    return {};
  }

  const ConnectOptions options_;
  const std::unique_ptr<Environment> environment_;
  const TableHandle table_;
  /// For hidden keys.
  std::atomic<uint64_t> next_writer_id_;
  std::atomic<uint64_t> acknowledged_row_count_ = 0;
  /// Only thread_ uses it.
  bool is_cancelled_ = false;

  /// Guards the three fields after state_changed_.
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<EncodedRows> queue_;
  bool is_input_complete_ = false;
  std::optional<Result<Timestamp>> result_;

  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<BulkWriter>> BulkWriter::create_writer(ConnectOptions options,
                                                              TableHandle table,
                                                              std::string session_name) {
  if (options.client.master_addresses.empty())
    return make_error(ErrorCode::kInvalidArgument, "create_writer: master_addresses is empty");
  ASSIGN_OR_RETURN(
      auto environment,
      create_real_environment(
          {.executor_thread_count = std::min(kMaxCompressionThreadCount, get_available_cpu_count()),
           .credentials_directory = options.credentials_directory}));
  return std::make_unique<ThreadedBulkWriter>(std::move(options), std::move(environment),
                                              std::move(table), std::move(session_name));
}

}  // namespace nyala
