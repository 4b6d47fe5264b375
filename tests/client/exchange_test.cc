// Exchanges among the tablet servers, under failures and memory limits. Durations are virtual.
#include "client/client_fixture.h"
#include "client/distributed_plan.h"
#include "exec/expression_builder.h"
#include "protocol/exchange_protocol.h"

namespace nyala {
namespace {

constexpr Type kBigintType{TypeKind::kInt64};
constexpr Type kTextType{TypeKind::kText};
constexpr int64_t kRowCount = 3000;

Expression make_key_column() {
  return make_column_reference({.id = kKeyColumn, .type = kBigintType});
}

/// A unique text that does not determine the bucket.
Expression make_key_text(size_t padding_bytes = 0) {
  return make_operation(
      ExpressionKind::kConcatenate, kTextType,
      {make_operation(ExpressionKind::kFormatInteger, kTextType, {make_key_column()}),
       make_constant(kTextType, std::string(padding_bytes, 'x'))});
}

ScanPlan make_distinct_count(size_t padding_bytes = 0) {
  return {.aggregates = {{AggregateKind::kCountDistinct, make_key_text(padding_bytes)}},
          .is_aggregation = true};
}

class ExchangeTest : public ClientTest {
 protected:
  void start_filled_cluster() {
    start_cluster(make_count_table(12));
    snapshot_ = {increment_rows(0, kRowCount)};
    get_simulation().run_for(5s);
  }

  ScanOptions make_options() const { return {.snapshot = snapshot_, .exchange_threshold = 16}; }

  DistributedPlan make_self_join(const Expression& key) const {
    auto build = std::make_shared<DistributedPlan>(
        DistributedPlan{.table = table_, .plan = {.projections = {key}}});
    return {
        .table = table_,
        .joins = {{.input = std::move(build), .first_column = kFirstDerivedColumn, .keys = {key}}},
        .plan = {.aggregates = {{AggregateKind::kCount}}, .is_aggregation = true}};
  }

  /// Returns the number of stages.
  uint64_t expect_row_count(const std::unique_ptr<Scanner>& scanner) {
    const Result<std::optional<ColumnBatch>> batch = read_batch(*scanner);
    EXPECT_TRUE(batch) << batch.error().message;
    if (batch) {
      EXPECT_EQ(batch->value().columns[0].get_int64(0), kRowCount);
    }
    return scanner->get_timing().exchange.stage_count;
  }

  double sum_metric(std::string_view name) {
    double total = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) total += node.get_metric(name);
    return total;
  }

  Snapshot snapshot_;
};

TEST_F(ExchangeTest, a_server_that_fails_at_any_moment_costs_only_time) {
  start_filled_cluster();
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(expect_row_count(client_->open_scanner(table_, make_distinct_count(), make_options())),
            2);
  const Duration healthy_duration = get_time() - start_time;
  constexpr int kMomentCount = 40;
  int repeated_count = 0;
  for (int moment = 0; moment < kMomentCount; ++moment) {
    snapshot_ = {increment_rows(0, 1)};
    SimulatedNode& node = find_leader(moment % 12);
    const bool is_crash = moment % 2 == 0;
    const auto scanner = client_->open_scanner(table_, make_distinct_count(), make_options());
    get_simulation().run_for(healthy_duration * moment / kMomentCount);
    is_crash ? node.get_machine().kill_process() : node.get_machine().set_paused(true);
    const MonotonicTime failure_time = get_time();
    repeated_count += expect_row_count(scanner) > 2 ? 1 : 0;
    EXPECT_LT(get_time() - failure_time, 4s) << "moment=" << moment;
    is_crash ? node.start_server().value() : node.get_machine().set_paused(false);
    get_simulation().run_for(20s);
  }
  EXPECT_GT(repeated_count, 2);
  EXPECT_EQ(sum_metric("nyala_exchange_memory_bytes"), 0);
}

TEST_F(ExchangeTest, a_broken_link_between_two_servers_is_relayed) {
  start_filled_cluster();
  get_simulation().set_link_blocked("tserver0", "tserver1", true);
  get_simulation().set_link_blocked("tserver1", "tserver0", true);
  expect_row_count(client_->open_scanner(make_self_join(make_key_text()), make_options()));
}

TEST_F(ExchangeTest, a_join_on_the_partition_key_sends_no_rows_of_one_server) {
  start_filled_cluster();
  expect_row_count(client_->open_scanner(make_self_join(make_key_column()), make_options()));
  EXPECT_LT(sum_metric("nyala_exchanged_bytes_total"), 100);
}

TEST_F(ExchangeTest, rows_that_exceed_the_memory_are_processed_in_passes) {
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  start_filled_cluster();
  // The rows have 6 MB per server, whose outputs may use 3 MiB. A join has them twice.
  constexpr size_t kPaddingBytes = 120;
  constexpr int64_t kLargeRowCount = 64 * kRowCount;
  for (int64_t key = kRowCount; key < kLargeRowCount; key += kRowCount) {
    snapshot_ = {increment_rows(key, key + kRowCount)};
  }
  const ScanOptions options{.snapshot = snapshot_};
  for (const bool is_join : {false, true}) {
    const auto scanner =
        is_join ? client_->open_scanner(make_self_join(make_key_text(kPaddingBytes / 2)), options)
                : client_->open_scanner(table_, make_distinct_count(kPaddingBytes), options);
    const Result<std::optional<ColumnBatch>> batch = read_batch(*scanner);
    ASSERT_TRUE(batch) << "is_join=" << is_join << ": " << batch.error().message;
    EXPECT_EQ(batch->value().columns[0].get_int64(0), kLargeRowCount);
    EXPECT_GT(scanner->get_timing().exchange.stage_count, 8);
  }
}

TEST_F(ExchangeTest, a_bucket_that_exceeds_the_memory_is_joined_in_partitions) {
  cluster_options_.tserver.memory_limit_bytes = 32 << 20;
  start_cluster(make_count_table(1));
  constexpr int64_t kLargeRowCount = 64 * kRowCount;
  for (int64_t key = 0; key < kLargeRowCount; key += kRowCount) {
    snapshot_ = {increment_rows(key, key + kRowCount)};
  }
  const auto scanner = client_->open_scanner(make_self_join(make_key_column()), make_options());
  const Result<std::optional<ColumnBatch>> batch = read_batch(*scanner);
  ASSERT_TRUE(batch) << batch.error().message;
  EXPECT_EQ(batch->value().columns[0].get_int64(0), kLargeRowCount);
  EXPECT_GT(scanner->get_timing().exchange.stage_count, 8);
}

TEST_F(ExchangeTest, the_outputs_of_a_client_that_has_ended_expire) {
  start_filled_cluster();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(1s);
  auto scanner = client_->open_scanner(table_, make_distinct_count(), make_options());
  wait_until([&] { return sum_metric("nyala_exchange_memory_bytes") > 0; });
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_link_blocked("client", node.get_host_name(), true);
  }
  scanner.reset();
  get_simulation().run_for(kOutputLifetime + 10s);
  EXPECT_EQ(sum_metric("nyala_exchange_memory_bytes"), 0);
}

TEST_F(ExchangeTest, a_server_fetches_only_from_tablet_servers) {
  start_filled_cluster();
  const StageRequest request{
      .stage = SharedBytes(encode_stage_plan({.source = PartitionSource{}})),
      .inputs = {{.outputs = {{cluster_->get_master_addresses()[0], OutputId{1}}}}}};
  RpcClient rpc_client(*environment_);
  const Result<SharedBytes> response = run_operation<SharedBytes>([&](auto on_response) {
    rpc_client.send_call(find_leader(0).get_address(), kStageMethod, encode_message(request), 5s,
                         on_response);
  });
  const std::optional<Error> error = decode_message<StageResponse>(response.value())->input_error;
  EXPECT_TRUE(error.value().message.contains("is not a known tablet server")) << error->message;
}

}  // namespace
}  // namespace nyala
