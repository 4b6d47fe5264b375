// The CPU time of the client's thread, against mock servers on another thread over loopback.
// The counter user_us excludes the time spent in system calls.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <list>
#include <thread>

#include "client/blocking_client.h"
#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_codec.h"
#include "exec/scan_executor.h"
#include "io/network/free_address.h"
#include "protocol/timestamp_protocol.h"
#include "protocol/tserver_protocol.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kValueColumnCount = 8;
constexpr size_t kBatchRowCount = 1000;
constexpr size_t kChunkRowCount = 14'000;
constexpr size_t kChunksPerTablet = 8;

Schema make_schema() {
  Schema schema{.columns = {{{1}, "id", {TypeKind::kInt64}, false}}, .key_columns = {{1}}};
  for (uint32_t index = 0; index < kValueColumnCount; ++index) {
    const TypeKind kind = index == 0  ? TypeKind::kText
                          : index < 4 ? TypeKind::kFloat64
                                      : TypeKind::kInt64;
    schema.columns.push_back({{index + 2}, fmt::format("value_{}", index), {kind}});
  }
  return schema;
}

ColumnBatch make_rows(size_t row_count, Random& random) {
  ColumnBatch rows{.row_count = row_count};
  for (const ColumnSchema& column_schema : make_schema().columns) {
    Column& column = rows.columns.emplace_back(column_schema.type);
    for (size_t row = 0; row < row_count; ++row) {
      if (column_schema.type.kind == TypeKind::kText) {
        column.append_bytes("in_transit");
      } else if (column_schema.type.kind == TypeKind::kFloat64) {
        column.append_double(random.draw_fraction());
      } else {
        column.append_int64(static_cast<int64_t>(random.draw_uint64() >> 16));
      }
    }
  }
  return rows;
}

/// Acknowledges every write, returns empty partial results, and streams one fixed chunk.
class MockCluster {
 public:
  MockCluster(size_t server_count, uint32_t tablet_count) {
    Random random(1);
    std::string chunk;
    ByteWriter writer(chunk);
    write_column_batch(writer, make_rows(kChunkRowCount, random));
    chunk_ = SharedBytes(std::move(chunk));
    std::vector<Address> addresses;
    while (addresses.size() < server_count) addresses.push_back(start_server());

    auto table = std::make_shared<Table>(TableId{1}, "table", make_schema(),
                                         PartitionSchema{tablet_count}, 1h);
    for (uint32_t bucket = 0; bucket < tablet_count; ++bucket) {
      table->tablets.push_back(
          {{bucket + 2},
           {bucket},
           {addresses[bucket % server_count], addresses[(bucket + 1) % server_count],
            addresses[(bucket + 2) % server_count]}});
    }
    table_ = std::move(table);
    client_ = check_ok(BlockingClient::create_client({.client = {.master_addresses = addresses}}));
    thread_ = std::thread(
        [this] { environment_->get_loop().run_until([&] { return is_stopped_; }, 1h); });
  }
  ~MockCluster() {
    environment_->get_loop().post_task([this] { is_stopped_ = true; });
    thread_.join();
    environment_->stop_tasks();
  }

  BlockingClient& get_client() { return *client_; }
  const TableHandle& get_table() const { return table_; }

 private:
  template <class Request, class Response>
  void register_mock(RpcMethod method, Response (MockCluster::*handler)(const Request&)) {
    servers_.back().register_handler(
        method, PeerRole::kReadOnly, [=, this](const SharedBytes& bytes, RpcResponder responder) {
          Response response = (this->*handler)(check_ok(decode_message<Request>(bytes)));
          response.server_clock = make_timestamp(environment_->get_loop().get_wall_time());
          responder.send_response(encode_message(response));
        });
  }

  Address start_server() {
    const Address address = find_free_address();
    check_ok(servers_.emplace_back(*environment_).start_listening(address));
    register_mock(kWriteMethod, &MockCluster::handle_write);
    register_mock(kLatestSnapshotMethod, &MockCluster::handle_latest_snapshot);
    register_timestamp_mocks(address);
    register_mock(kScanMethod, &MockCluster::handle_scan);
    register_mock(kReadChunkMethod, &MockCluster::handle_read_chunk);
    return address;
  }

  WriteResponse handle_write(const WriteRequest& request) {
    WriteResponse response;
    OperationReader reader;
    for (const TabletWrite& write : request.writes) {
      reader.reset_input(write.operations.get_view());
      reader.advance_run();
      response.results.push_back(
          {WriteStatus::kApplied, Timestamp{1},
           RowOutcomes(reader.get_remaining_row_count(), RowOutcome::kUpdated)});
    }
    return response;
  }

  LatestSnapshotResponse handle_latest_snapshot(const LatestSnapshotRequest& request) {
    return {.confirmed_tablets = request.tablets};
  }

  /// The first three servers are the voters of the timestamp tablet.
  void register_timestamp_mocks(const Address& address) {
    if (vote_.voters_size() < 3) {
      pb::TimestampVote::Voter& voter = *vote_.add_voters();
      voter.set_server_id(servers_.size());
      voter.set_address(address);
      fetched_.mutable_route()->add_voter_addresses(address);
    }
    vote_.set_clock(make_timestamp(environment_->get_loop().get_wall_time()).value);
    fetched_.set_timestamp(vote_.clock());
    servers_.back().register_handler(
        kClientVoteMethod, PeerRole::kReadOnly,
        [this, server_id = servers_.size()](const SharedBytes&, RpcResponder responder) {
          vote_.set_server_id(server_id);
          responder.send_response(vote_.SerializeAsString());
        });
    servers_.back().register_handler(kProxyFetchMethod, PeerRole::kReadOnly,
                                     [this](const SharedBytes&, RpcResponder responder) {
                                       responder.send_response(fetched_.SerializeAsString());
                                     });
  }

  ScanResponse handle_scan(const ScanRequest& request) {
    const ScanPlan plan = check_ok(decode_scan_plan(request.plan.get_view()));
    ScanExecutor executor(check_ok(compile_scan_plan(plan, table_->schema)));
    return {.snapshot = request.timestamp,
            .covered_tablets = request.tablets,
            .partial_result = SharedBytes(executor.take_partial_result())};
  }

  /// The length of a start key counts the chunks that were read.
  ReadChunkResponse handle_read_chunk(const ReadChunkRequest& request) {
    ReadChunkResponse response{.snapshot = request.scan.timestamp};
    for (size_t index = 0; index < request.start_keys.size(); ++index) {
      response.chunks.push_back({request.scan.tablets[index], request.start_keys[index]});
    }
    TabletChunk& first = response.chunks.front();
    first.batches = {chunk_};
    first.next_key->push_back('.');
    if (first.next_key->size() == kChunksPerTablet) first.next_key.reset();
    return response;
  }

  std::unique_ptr<Environment> environment_ = check_ok(create_real_environment({}));
  std::list<RpcServer> servers_;
  SharedBytes chunk_;
  pb::TimestampVote vote_;
  pb::FetchedTimestamp fetched_;
  TableHandle table_;
  std::unique_ptr<BlockingClient> client_;
  bool is_stopped_ = false;
  std::thread thread_;
};

double get_user_microseconds() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec * 1'000'000 + usage.ru_utime.tv_usec);
}

void run_iterations(benchmark::State& state, const std::function<void()>& run_iteration) {
  run_iteration();  // Opens the connections.
  const double start = get_user_microseconds();
  for (auto _ : state) run_iteration();
  state.counters["user_us"] = {get_user_microseconds() - start, benchmark::Counter::kAvgIterations};
}

void write_batches(benchmark::State& state) {
  constexpr size_t kPipelineDepth = 8;
  MockCluster cluster(state.range(0), state.range(1));
  BlockingClient& client = cluster.get_client();
  Random random(2);
  std::vector<WriteBatch> batches(64);
  for (WriteBatch& batch : batches) {
    batch.rows = make_rows(kBatchRowCount, random);
    for (uint32_t index = 0; index < kValueColumnCount; ++index) {
      batch.spec.assignments.push_back({{index + 2}});
    }
  }
  const auto session = client.create_session();
  run_iterations(state, [&] {
    client.wait_until([&] { return session->get_unfinished_count() < kPipelineDepth; });
    check_ok(client.submit_write(*session, cluster.get_table(),
                                 {&batches[random.draw_below(batches.size())], 1}, {},
                                 [](const WriteResult& result) { NYALA_CHECK(!result.error); }));
  });
  client.flush_session(*session);
  state.SetItemsProcessed(state.iterations() * kBatchRowCount);
}
BENCHMARK(write_batches)->Args({6, 48})->Args({60, 3000})->Unit(benchmark::kMicrosecond);

void aggregate_table(benchmark::State& state) {
  MockCluster cluster(state.range(0), state.range(1));
  const std::vector<ColumnSchema>& columns = cluster.get_table()->schema.columns;
  const ScanPlan plan{.projections = {make_column_reference(columns[1])},
                      .aggregates = {{AggregateKind::kSum, make_column_reference(columns[5])}},
                      .is_aggregation = true};
  run_iterations(state,
                 [&] { check_ok(cluster.get_client().collect_rows(cluster.get_table(), plan)); });
}
BENCHMARK(aggregate_table)->Args({6, 48})->Args({60, 3000})->Unit(benchmark::kMicrosecond);

void read_one_key(benchmark::State& state) {
  MockCluster cluster(state.range(0), state.range(1));
  ColumnBatch keys{1, {Column({TypeKind::kInt64})}};
  keys.columns[0].append_int64(42);
  run_iterations(state,
                 [&] { check_ok(cluster.get_client().get_rows(cluster.get_table(), keys, {})); });
}
BENCHMARK(read_one_key)->Args({60, 3000})->Unit(benchmark::kMicrosecond);

void stream_rows(benchmark::State& state) {
  MockCluster cluster(state.range(0), state.range(1));
  BlockingClient& client = cluster.get_client();
  const ScanPlan plan = check_ok(make_projection_plan(cluster.get_table()->schema, {}));
  int64_t size_bytes = 0;
  run_iterations(state, [&] {
    size_bytes = 0;
    const auto scanner = client.open_scanner(cluster.get_table(), plan);
    while (const auto batch = check_ok(client.read_batch(*scanner)))
      size_bytes += get_size_bytes(*batch);
  });
  state.SetBytesProcessed(state.iterations() * size_bytes);
}
BENCHMARK(stream_rows)->Args({6, 48})->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace nyala
