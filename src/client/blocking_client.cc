#include "client/blocking_client.h"

#include <unistd.h>

#include "client/context.h"
#include "client/query.h"
#include "client/scan/consumer_operation.h"
#include "client/scan/pollable_scanner.h"
#include "client/snapshot/lease_thread.h"
#include "client/write/write_rerouter.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterruptInterval = 10ms;
/// No server restarts within a shorter time.
constexpr Duration kMinIdleDuration = 20ms;

Result<std::unique_ptr<Environment>> create_environment(const ConnectOptions& options) {
  return create_real_environment(
      {.executor_thread_count = 1, .credentials_directory = options.credentials_directory});
}

/// Repeats `encode_rows` if it found no range for a row, which may be newer than the routes.
auto retry_with_new_ranges(BlockingClient& client, const TableHandle& table,
                           const auto& encode_rows) -> decltype(encode_rows()) {
  auto result = encode_rows();
  if (result || result.error().code != ErrorCode::kNotFound ||
      !table->partition_schema.range_key_index) {
    return result;
  }
  RETURN_IF_ERROR(client.open_table(table->id));
  return encode_rows();
}

}  // namespace

class BlockingClient::Impl {
 public:
  Impl(ConnectOptions options, std::unique_ptr<Environment> environment)
      : options_(std::move(options)),
        environment_(std::move(environment)),
        client_(*environment_, options_.client) {
    get_context().is_blocking = true;
    get_context().scheduler.suspend_time();
    get_context().start_lease = [this](client_internal::LeaseDescription lease) {
      return start_lease(std::move(lease));
    };
  }
  ~Impl() { environment_->stop_tasks(); }

  const ConnectOptions& get_options() const { return options_; }
  Client& get_client() { return client_; }
  WorkAccount& get_work_account() { return get_context().servers.get_work_account(); }
  bool is_inherited() const { return getpid() != process_id_; }

  bool run_loop(const std::function<bool()>& is_done, bool is_interruptible) {
    const bool polls_interrupts = is_interruptible && options_.is_interrupted;
    bool has_finished = false;
    const MonotonicTime start_time = environment_->get_loop().get_monotonic_time();
    do {
      // is_interrupted may have made a call, which ended by suspending the time.
      get_context().scheduler.resume_time();
      has_finished = polls_interrupts ? run_until_poll(is_done, start_time)
                                      : environment_->get_loop().run_until(is_done, 1h);
    } while (!has_finished && !(polls_interrupts && options_.is_interrupted()));
    get_context().scheduler.suspend_time();
    last_run_time_ = environment_->get_loop().get_monotonic_time();
    if (last_run_time_ - start_time > kInterruptInterval)
      last_long_wait_ = last_run_time_ - start_time;
    return has_finished;
  }

  /// Notices the connections that have closed while the loop was idle. A commit that is sent on
  /// one has an unknown outcome if its tablet was removed meanwhile.
  void poll_idle_connections() {
    if (environment_->get_loop().get_monotonic_time() - last_run_time_ >= kMinIdleDuration)
      run_ready_events();
  }

  /// Sends the requests of a new submission. If earlier ones are unfinished, also runs the events
  /// that are ready, which costs system calls.
  void advance_writes() {
    if (get_context().writes.get_submission_count() > 1) return run_ready_events();
    run_loop([] { return true; }, false);
  }

  bool has_undelivered_commits() { return !get_context().deliveries.is_empty(); }

  void deliver_commits(Duration timeout) {
    if (!has_undelivered_commits()) return;
    get_context().scheduler.resume_time();
    environment_->get_loop().run_until([this] { return !has_undelivered_commits(); }, timeout);
    get_context().scheduler.suspend_time();
    last_run_time_ = environment_->get_loop().get_monotonic_time();
  }

  /// Waits for `is_done`. After an interrupt, `cancel_work` must make it true.
  void wait_or_cancel(const std::function<bool()>& is_done,
                      const std::function<void()>& cancel_work) {
    if (run_loop(is_done, true)) return;
    cancel_work();
    run_loop(is_done, false);
  }

  /// `start` receives the callback of an operation and returns its ID.
  template <class T, class Start>
  Result<T> run_operation(Start start) {
    poll_idle_connections();
    std::optional<Result<T>> result;
    const OperationId id = start([&result](Result<T> value) { result = std::move(value); });
    wait_or_cancel([&] { return result.has_value(); }, [&] { client_.cancel_operation(id); });
    return *std::move(result);
  }

 private:
  client_internal::Context& get_context() { return *client_.context_; }

  void run_ready_events() {
    bool has_polled = false;
    environment_->get_loop().post_task([&has_polled] { has_polled = true; });
    run_loop([&] { return has_polled; }, false);
  }

  /// Returns is_done(). With a shared client, a poll shares the wakeup of a tick if there is one,
  /// and the interval grows with the wait since `start_time` and with the last long one.
  bool run_until_poll(const std::function<bool()>& is_done, MonotonicTime start_time) {
    EventLoop& loop = environment_->get_loop();
    if (!options_.client.shared_client) return loop.run_until(is_done, kInterruptInterval);
    const MonotonicTime now = loop.get_monotonic_time();
    const MonotonicTime poll_time = now + kInterruptInterval;
    const Duration interval = std::max(get_context().scheduler.get_tick_interval(),
                                       std::min(std::max(now - start_time, 2 * last_long_wait_),
                                                client_internal::Scheduler::kMaxTickInterval));
    loop.run_until([&] { return is_done() || loop.get_monotonic_time() >= poll_time; },
                   interval + kInterruptInterval);
    return is_done();
  }

  std::unique_ptr<SnapshotLease> start_lease(client_internal::LeaseDescription lease) {
    if (!lease_thread_) {
      Result<std::unique_ptr<Environment>> environment = create_environment(options_);
      // Without the thread, the lease is renewed only during calls. It may then expire, which
      // gives kSnapshotTooOld.
      if (!environment) {
        return client_internal::start_renewal(get_context(), std::move(lease));
      }
      ClientOptions thread_options = options_.client;
      thread_options.get_gateway_generation = nullptr;
      lease_thread_.emplace(*std::move(environment), std::move(thread_options));
    }
    return lease_thread_->start_lease(std::move(lease));
  }

  const pid_t process_id_ = getpid();
  MonotonicTime last_run_time_;
  /// A slow cluster must not cost its thousands of waiting sessions further wakeups.
  Duration last_long_wait_{};
  ConnectOptions options_;
  std::unique_ptr<Environment> environment_;
  /// Outlives the client, whose operations may hold leases.
  std::optional<client_internal::LeaseThread> lease_thread_;
  Client client_;
};

Result<std::unique_ptr<BlockingClient>> BlockingClient::create_client(ConnectOptions options) {
  if (options.client.master_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "create_client: master_addresses is empty");
  }
  // The lease thread shares it.
  if (!options.client.cluster_pin) options.client.cluster_pin = std::make_shared<ClusterPin>();
  ASSIGN_OR_RETURN(auto environment, create_environment(options));
  return std::unique_ptr<BlockingClient>(
      new BlockingClient(std::make_unique<Impl>(std::move(options), std::move(environment))));
}

BlockingClient::BlockingClient(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

BlockingClient::~BlockingClient() {
  // A forked child lacks the threads, and shares the descriptors with its parent.
  if (impl_->is_inherited()) {
    std::ignore = impl_.release();
  } else {
    deliver_commits();
  }
}

bool BlockingClient::has_undelivered_commits() const { return impl_->has_undelivered_commits(); }

void BlockingClient::deliver_commits(Duration timeout) { impl_->deliver_commits(timeout); }

Result<void> BlockingClient::create_consumer(TableHandle table, std::string name,
                                             std::chrono::milliseconds retention) {
  return impl_->run_operation<void>([&](auto on_result) {
    return get_async_client().create_consumer(std::move(table), std::move(name), retention,
                                              on_result);
  });
}

Result<void> BlockingClient::drop_consumer(TableHandle table, std::string name,
                                           std::vector<TableHandle> related_tables) {
  return impl_->run_operation<void>([&](auto on_result) {
    return get_async_client().drop_consumer(std::move(table), std::move(name), on_result,
                                            std::move(related_tables));
  });
}

Result<std::vector<ChangeConsumer>> BlockingClient::list_consumers(TableHandle table) {
  return impl_->run_operation<std::vector<ChangeConsumer>>([&](auto on_result) {
    return get_async_client().list_consumers(std::move(table), on_result);
  });
}

Result<ChangeBatch> BlockingClient::open_change_batch(TableHandle table, std::string name,
                                                      std::vector<TableHandle> related_tables) {
  return impl_->run_operation<ChangeBatch>([&](auto on_result) {
    return get_async_client().open_change_batch(std::move(table), std::move(name), on_result,
                                                std::move(related_tables));
  });
}

Result<ChangeBatch> BlockingClient::open_change_batch_at(TableHandle table, std::string name,
                                                         Timestamp until,
                                                         std::chrono::milliseconds retention) {
  return impl_->run_operation<ChangeBatch>([&](auto on_result) {
    return client_internal::open_chosen_batch(*get_async_client().context_, std::move(table),
                                              std::move(name), {until, retention}, on_result);
  });
}

Result<void> BlockingClient::acknowledge_change_batch(TableHandle table, std::string name,
                                                      Timestamp until,
                                                      std::vector<TableHandle> related_tables) {
  return impl_->run_operation<void>([&](auto on_result) {
    return get_async_client().acknowledge_change_batch(std::move(table), std::move(name), until,
                                                       on_result, std::move(related_tables));
  });
}

const ConnectOptions& BlockingClient::get_options() const { return impl_->get_options(); }

WorkAccount& BlockingClient::get_work_account() { return impl_->get_work_account(); }

Client& BlockingClient::get_async_client() { return impl_->get_client(); }

bool BlockingClient::wait_until(const std::function<bool()>& is_done) {
  return impl_->run_loop(is_done, true);
}

Result<TableHandle> BlockingClient::open_table(std::string name) {
  return impl_->run_operation<TableHandle>(
      [&](auto on_result) { return get_async_client().open_table(std::move(name), on_result); });
}

Result<TableHandle> BlockingClient::open_table(TableId id) {
  return impl_->run_operation<TableHandle>(
      [&](auto on_result) { return get_async_client().open_table(id, on_result); });
}

Result<std::vector<TableSummary>> BlockingClient::list_tables() {
  return impl_->run_operation<std::vector<TableSummary>>(
      [&](auto on_result) { return get_async_client().list_tables(on_result); });
}

Result<TableHandle> BlockingClient::create_table(CreateTable request) {
  return impl_->run_operation<TableHandle>([&](auto on_result) {
    return get_async_client().create_table(std::move(request), on_result);
  });
}

Result<void> BlockingClient::drop_table(std::string name) {
  return impl_->run_operation<void>(
      [&](auto on_result) { return get_async_client().drop_table(std::move(name), on_result); });
}

Result<void> BlockingClient::set_tablet_count(std::string name, uint32_t tablet_count) {
  return impl_->run_operation<void>([&](auto on_result) {
    return get_async_client().set_tablet_count(std::move(name), tablet_count, on_result);
  });
}

std::unique_ptr<WriteSession> BlockingClient::create_session(ClientId client_id) {
  return get_async_client().create_session(client_id);
}

Result<OperationId> BlockingClient::submit_write(WriteSession& session, const TableHandle& table,
                                                 std::span<const WriteBatch> batches,
                                                 const WriteOptions& options,
                                                 WriteCallback on_result) {
  // A rejected submission drops its callback, so both attempts refer to a shared one.
  auto callback = std::make_shared<WriteCallback>(std::move(on_result));
  const auto submit_batches = [&]() -> Result<OperationId> {
    const auto has_capacity = [&] { return get_async_client().has_write_capacity(); };
    if (!has_capacity() && !wait_until(has_capacity)) {
      return make_error(ErrorCode::kCancelled, "submit_write: interrupted");
    }
    return session.submit_write(table, batches, options,
                                [callback](WriteResult result) { (*callback)(std::move(result)); });
  };
  Result<OperationId> id = retry_with_new_ranges(*this, table, submit_batches);
  if (id) impl_->advance_writes();
  return id;
}

void BlockingClient::flush_session(WriteSession& session) {
  impl_->wait_or_cancel([&] { return session.get_unfinished_count() == 0; },
                        [&] { session.cancel_writes(); });
}

Result<WriteResult> BlockingClient::write_rows(WriteSession& session, const TableHandle& table,
                                               std::span<const WriteBatch> batches,
                                               const WriteOptions& options) {
  client_internal::WriteRerouter rerouter(*this, session, table);
  std::optional<WriteResult> result;
  ASSIGN_OR_RETURN(const OperationId id,
                   submit_write(session, table, batches, options,
                                [&result](WriteResult value) { result = std::move(value); }));
  const auto start_time = std::chrono::steady_clock::now();
  impl_->wait_or_cancel([&] { return result.has_value(); },
                        [&] { get_async_client().cancel_operation(id); });
  WriteOptions retry_options = options;
  retry_options.timeout = options.timeout.value_or(get_options().client.default_timeout) -
                          (std::chrono::steady_clock::now() - start_time);
  if (*retry_options.timeout > 0s) rerouter.reroute_rows(batches, 1, retry_options, *result);
  return *std::move(result);
}

std::unique_ptr<Transaction> BlockingClient::create_transaction() {
  return get_async_client().create_transaction();
}

Result<void> BlockingClient::add_writes(Transaction& transaction, const TableHandle& table,
                                        const WriteBatch& batch, OutcomeSet allowed_outcomes) {
  RETURN_IF_ERROR(retry_with_new_ranges(
      *this, table, [&] { return transaction.add_writes(table, batch, allowed_outcomes); }));
  return transaction.needs_staging() ? stage_writes(transaction) : Result<void>();
}

Result<void> BlockingClient::stage_writes(Transaction& transaction) {
  return impl_->run_operation<void>(
      [&](auto on_result) { return transaction.stage_writes(on_result); });
}

Result<CommitResult> BlockingClient::commit_writes(Transaction& transaction,
                                                   CommitOptions options) {
  return impl_->run_operation<CommitResult>(
      [&](auto on_result) { return transaction.commit_writes(std::move(options), on_result); });
}

Result<Snapshot> BlockingClient::get_latest_snapshot(std::span<const SnapshotTarget> targets) {
  return impl_->run_operation<Snapshot>(
      [&](auto on_result) { return get_async_client().get_latest_snapshot(targets, on_result); });
}

std::unique_ptr<Scanner> BlockingClient::open_scanner(TableHandle table, ScanPlan plan,
                                                      ScanOptions options) {
  return get_async_client().open_scanner(std::move(table), std::move(plan), std::move(options));
}

Result<std::optional<ColumnBatch>> BlockingClient::read_batch(Scanner& scanner) {
  using client_internal::PollableScanner;
  auto& pollable_scanner = static_cast<PollableScanner&>(scanner);
  if (pollable_scanner.has_finished_reading()) return *pollable_scanner.poll_batch();
  std::optional<PollableScanner::BatchResult> batch;
  scanner.read_batch([&batch](PollableScanner::BatchResult value) { batch = std::move(value); });
  impl_->wait_or_cancel(
      [&] { return batch.has_value(); },
      [&] { pollable_scanner.fail_scan({ErrorCode::kCancelled, "interrupted"}); });
  return *std::move(batch);
}

Result<QueryResult> BlockingClient::run_query(std::vector<TableHandle> tables, QueryPlan plan,
                                              QueryOptions options) {
  return impl_->run_operation<QueryResult>([&](auto on_result) {
    return get_async_client().run_query(std::move(tables), std::move(plan), std::move(options),
                                        on_result);
  });
}

Result<ScanResult> BlockingClient::collect_rows(TableHandle table, ScanPlan plan,
                                                ScanOptions options) {
  return impl_->run_operation<ScanResult>([&](auto on_result) {
    return get_async_client().collect_rows(std::move(table), std::move(plan), std::move(options),
                                           on_result);
  });
}

Result<ScanResult> BlockingClient::get_rows(TableHandle table, const ColumnBatch& keys,
                                            std::span<const ColumnId> columns,
                                            ScanOptions options) {
  return impl_->run_operation<ScanResult>([&](auto on_result) {
    return get_async_client().get_rows(std::move(table), keys, columns, std::move(options),
                                       on_result);
  });
}

Result<std::unique_ptr<SnapshotLease>> BlockingClient::acquire_lease(
    std::vector<TableHandle> tables, Timestamp timestamp) {
  return impl_->run_operation<std::unique_ptr<SnapshotLease>>([&](auto on_result) {
    return get_async_client().acquire_lease(std::move(tables), timestamp, on_result);
  });
}

std::unique_ptr<SnapshotLease> BlockingClient::schedule_lease(std::vector<TableHandle> tables,
                                                              Timestamp timestamp) {
  return get_async_client().schedule_lease(std::move(tables), timestamp);
}

}  // namespace nyala
