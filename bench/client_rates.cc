// The client library's scenarios of interface_rates.py. Prints its measurement as JSON.
//
// Usage: client_rates write|stream CLUSTER_DIRECTORY TABLE SECONDS
// The table's first column is its key, with the values from 0 up, and its second is a counter.
#include <chrono>
#include <span>
#include <string_view>

#include "client/blocking_client.h"
#include "common/check.h"
#include "common/random.h"

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kClientIdCount = 90'000;
/// The sessions take turns, so that this many have a row in flight.
constexpr size_t kInFlightCount = 4096;

struct StreamTotals {
  size_t row_count = 0;
  size_t size_bytes = 0;
  int64_t key_sum = 0;
};

StreamTotals stream_table(BlockingClient& client, const TableHandle& table) {
  StreamTotals totals;
  const auto scanner =
      client.open_scanner(table, check_ok(make_projection_plan(table->schema, {})));
  while (const std::optional<ColumnBatch> rows = check_ok(client.read_batch(*scanner))) {
    totals.row_count += rows->row_count;
    totals.size_bytes += get_size_bytes(*rows);
    for (size_t row = 0; row < rows->row_count; ++row) {
      totals.key_sum += rows->columns[0].get_int64(row);
    }
  }
  return totals;
}

void measure_streams(BlockingClient& client, const TableHandle& table, Duration duration) {
  const int64_t key_sum = stream_table(client, table).key_sum;
  const Clock::time_point start_time = Clock::now();
  size_t size_bytes = 0;
  while (Clock::now() < start_time + duration) {
    const StreamTotals totals = stream_table(client, table);
    NYALA_CHECK(totals.key_sum == key_sum, "expected={} actual={}", key_sum, totals.key_sum);
    size_bytes += totals.size_bytes;
  }
  fmt::println(R"({{"size_bytes": {}, "key_sum": {}, "seconds": {}}})", size_bytes, key_sum,
               Seconds(Clock::now() - start_time).count());
}

WriteBatch make_increment(const Schema& schema, int64_t key) {
  const ColumnSchema& counter = schema.columns[1];
  WriteBatch batch{
      .spec = {OperationKind::kUpsert, {{counter.id, UpdateAction::kIncrement}}},
      .rows = {.row_count = 1, .columns = {Column(schema.columns[0].type), Column(counter.type)}}};
  batch.rows.columns[0].append_int64(key);
  batch.rows.columns[1].append_int64(1);
  return batch;
}

/// Random keys give each client ID a retry record on every tablet, which is the worst case.
void measure_writes(BlockingClient& client, const TableHandle& table, Duration duration) {
  const size_t key_count = stream_table(client, table).row_count;
  std::vector<std::unique_ptr<WriteSession>> sessions(kClientIdCount);
  for (auto& session : sessions) session = client.create_session();
  Random random(1);
  size_t submitted_count = 0;
  size_t applied_count = 0;
  const auto count_result = [&](const WriteResult& result) {
    NYALA_CHECK(result.outcomes.front() == RowOutcome::kUpdated, "a row was not updated");
    ++applied_count;
  };
  const auto has_capacity = [&] { return submitted_count < applied_count + kInFlightCount; };
  const Clock::time_point start_time = Clock::now();
  while (Clock::now() < start_time + duration) {
    for (client.wait_until(has_capacity); has_capacity(); ++submitted_count) {
      const WriteBatch batch =
          make_increment(table->schema, static_cast<int64_t>(random.draw_uint64() % key_count));
      WriteSession& session = *sessions[submitted_count % kClientIdCount];
      check_ok(session.submit_write(table, {&batch, 1}, {}, count_result));
    }
  }
  client.wait_until([&] { return applied_count == submitted_count; });
  fmt::println(R"({{"row_count": {}, "seconds": {}}})", applied_count,
               Seconds(Clock::now() - start_time).count());
}

}  // namespace
}  // namespace nyala

int main(int argument_count, char** arguments) {
  using namespace nyala;
  if (argument_count != 5) {
    fmt::println(stderr, "usage: client_rates write|stream CLUSTER_DIRECTORY TABLE SECONDS");
    return EXIT_FAILURE;
  }
  const auto client =
      check_ok(BlockingClient::create_client(check_ok(read_cluster_directory(arguments[2]))));
  const auto measure_scenario =
      std::string_view(arguments[1]) == "write" ? measure_writes : measure_streams;
  measure_scenario(*client, check_ok(client->open_table(arguments[3])),
                   std::chrono::seconds(std::atoi(arguments[4])));
}
