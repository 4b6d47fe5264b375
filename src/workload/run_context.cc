#include "workload/run_context.h"

#include <csignal>
#include <thread>

namespace nyala::workload {
namespace {

/// Long enough to outlast the restart of a whole cluster.
constexpr Duration kClientTimeout = std::chrono::minutes(3);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(500);

std::atomic<bool> is_interrupted = false;

}  // namespace

void install_interrupt_handler() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { is_interrupted = true; });
  }
}

RunContext::RunContext(Dataset dataset, const ClusterEndpoint& endpoint, std::string dsn,
                       std::string table_name)
    : dataset(dataset),
      dsn(std::move(dsn)),
      table_name(std::move(table_name)),
      next_shipment_id(dataset.get_initial_row_count()),
      connect_options_{.client = {.master_addresses = endpoint.master_addresses,
                                  .default_timeout = kClientTimeout},
                       .credentials_directory = endpoint.credentials_directory,
                       .is_interrupted = [this] { return is_stopped(); }} {}

Result<RunContext::Connection> RunContext::connect_client() const {
  Connection connection;
  ASSIGN_OR_RETURN(connection.client, BlockingClient::create_client(connect_options_));
  ASSIGN_OR_RETURN(connection.table, connection.client->open_table(table_name));
  RETURN_IF_ERROR(check_shipment_columns(connection.table->schema));
  return connection;
}

void RunContext::run_threads(size_t thread_count,
                             const std::function<Result<void>(size_t)>& function) {
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      if (auto result = function(index); !result) stop_run(std::move(result).error());
    });
  }
}

void RunContext::stop_run(Error error) {
  const std::lock_guard lock(mutex_);
  if (!error_) error_ = std::move(error);
  has_failed_ = true;
}

bool RunContext::is_stopped() const { return has_failed_ || is_interrupted; }

Result<void> RunContext::get_status() const {
  if (is_interrupted) return make_error(ErrorCode::kCancelled, "interrupted");
  const std::lock_guard lock(mutex_);
  if (error_) return std::unexpected(*error_);
  return {};
}

bool RunContext::sleep_until(Clock::time_point time) const {
  while (!is_stopped() && Clock::now() < time) {
    std::this_thread::sleep_until(std::min(time, Clock::now() + kStopPollInterval));
  }
  return !is_stopped();
}

double convert_to_unix_seconds(Clock::time_point time) {
  static const Duration offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  return get_seconds(time.time_since_epoch() + offset);
}

size_t get_generator_thread_count() {
  return std::max(1U, std::thread::hardware_concurrency() / 5);
}

void run_in_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min<size_t>(count, std::thread::hardware_concurrency())) {
    threads.emplace_back([&] {
      for (size_t index; (index = next_index++) < count;) function(index);
    });
  }
}

}  // namespace nyala::workload
