#include "scenario/master/scale_fixture.h"

namespace nyala {
namespace {

ProcessUsage take_total_usage(const std::deque<SimulatedNode>& nodes) {
  ProcessUsage total;
  for (const SimulatedNode& node : nodes) {
    const ProcessUsage usage = node.get_machine().take_usage();
    for (const auto count :
         {&ProcessUsage::sent_frame_count, &ProcessUsage::sent_bytes, &ProcessUsage::received_bytes,
          &ProcessUsage::sync_count, &ProcessUsage::task_count, &ProcessUsage::connection_count}) {
      total.*count += usage.*count;
    }
    total.cpu_time += usage.cpu_time;
    total.max_task_cpu_time = std::max(total.max_task_cpu_time, usage.max_task_cpu_time);
  }
  return total;
}

}  // namespace

TableHandle ScaleTest::start_loaded_cluster(size_t server_count, size_t tablet_count) {
  client_.reset();
  options_.rack_count = kRackCount;
  start_cluster(3, server_count);
  TableHandle table = create_table("events", tablet_count);
  run_for(options_.master.balance_delay + 1s);
  return table;
}

ClusterUsage ScaleTest::measure_usage(const std::function<void()>& operation) {
  const auto take_usage = [this, start_time = get_time()] {
    return ClusterUsage{get_time() - start_time, take_total_usage(cluster_->get_masters()),
                        take_total_usage(cluster_->get_tservers()),
                        cluster_->get_simulation().get_machine("client").take_usage()};
  };
  take_usage();
  operation();
  return take_usage();
}

void ScaleTest::run_small_ddl() {
  pb::TableChange change = make_create_table("small", 4);
  change.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  *change.mutable_create_table()->add_ranges() = make_range(0, 100);
  check_ok(change_table(change));
  *change.mutable_add_range() = make_range(100, 200);
  check_ok(change_table(change));
  check_ok(insert_rows(open_table("small"), 0, 200));
  change.mutable_drop_table();
  check_ok(change_table(change));
}

Duration ScaleTest::write_batches(const TableHandle& table, size_t batch_count,
                                  size_t batch_row_count, Duration interval) {
  const auto session = client_->create_session();
  Duration max_latency{};
  size_t finished_count = 0;
  for (size_t index = 0; index < batch_count; ++index, run_for(interval)) {
    WriteBatch batch{.rows = {.columns = {Column({})}}};
    for (; batch.rows.row_count < batch_row_count; ++batch.rows.row_count) {
      batch.rows.columns[0].append_int64(next_key_++);
    }
    const auto on_result = [&, start_time = get_time()](const WriteResult& result) {
      EXPECT_FALSE(result.error) << result.error->message;
      max_latency = std::max(max_latency, get_time() - start_time);
      ++finished_count;
    };
    check_ok(session->submit_write(table, {&batch, 1}, {}, on_result));
  }
  NYALA_CHECK(wait_until([&] { return finished_count == batch_count; }));
  return max_latency;
}

void ScaleTest::cut_rack_power() {
  for (size_t index = 0; index < cluster_->get_tservers().size(); index += kRackCount) {
    get_tserver(index).get_machine().cut_power();
  }
}

}  // namespace nyala
