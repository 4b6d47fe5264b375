// Snapshots, scans and leases of a client whose routes lack a range.
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

/// Range N has the keys [100 * N, 100 * N + 100). The parameter is the initial number of ranges.
class AddedRangeTest : public ClientTest, public testing::WithParamInterface<int64_t> {
 protected:
  void SetUp() override {
    CreateTable definition = make_count_table(2);
    definition.partition_schema.range_key_index = 0;
    definition.history_window = 10s;
    if (GetParam() == 1) definition.ranges = {make_range(0, 100)};
    start_cluster(definition);
  }

  TableHandle open_table() {
    return check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table("counts", on_result); }));
  }

  /// Adds range 1, and returns the commit timestamp of its rows.
  Timestamp load_range() {
    pb::ChangeCatalogRequest request;
    request.set_request_id(environment_->get_random().draw_uint64());
    pb::TableChange& change = *request.add_changes();
    change.set_table_id(table_->id.value);
    *change.mutable_add_range() = convert_to_message(make_range(100, 200));
    check_ok(client_->get_master_client().run_call(kChangeCatalogMethod, request, 1min));
    open_table();
    return increment_rows(100, 200);
  }

  void drop_range() {
    pb::TableChange change;
    *change.mutable_drop_range() = convert_to_message(make_range(100, 200));
    change_table(change);
  }
};

INSTANTIATE_TEST_SUITE_P(RangeCounts, AddedRangeTest, testing::Values(0, 1));

TEST_P(AddedRangeTest, the_latest_snapshot_covers_it) {
  const Timestamp commit_timestamp = load_range();
  restart_client();
  const Snapshot snapshot = get_latest_snapshot();
  EXPECT_GE(snapshot.timestamp, commit_timestamp);
  EXPECT_EQ(read_counts({snapshot}), make_counts(100, 200, 1));
}

TEST_P(AddedRangeTest, an_earlier_snapshot_omits_it) {
  const Snapshot snapshot = get_latest_snapshot();
  load_range();
  EXPECT_EQ(read_counts({snapshot}), Counts{});
  const auto parts = split_scan(*open_table(), make_plan(), snapshot, 1);
  ASSERT_TRUE(parts);
  EXPECT_EQ(read_counts(check_ok(decode_scan_part(parts->at(0))).options), Counts{});
}

TEST_P(AddedRangeTest, a_lease_covers_it) {
  const Timestamp timestamp = load_range();
  Client holder(*environment_, client_options_);
  const auto lease = holder.schedule_lease({table_}, timestamp);
  for (int round = 0; round < 20; ++round, get_simulation().run_for(10s)) increment_rows(100, 200);
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), make_counts(100, 200, 1));
}

TEST_P(AddedRangeTest, a_part_without_a_known_tablet_finds_it) {
  load_range();
  const TableHandle old_table = open_table();
  drop_range();
  const TableHandle worker_table = open_table();
  const Snapshot snapshot{load_range()};
  Counts counts;
  for (const std::string& part : check_ok(split_scan(*old_table, make_plan(), snapshot, 4))) {
    restart_client();
    table_ = worker_table;
    counts.merge(check_ok(read_counts(check_ok(decode_scan_part(part)).options)));
  }
  EXPECT_EQ(counts, make_counts(100, 200, 1));
}

TEST_P(AddedRangeTest, a_delayed_response_with_routes_does_not_hide_it) {
  load_range();
  table_ = open_table();
  drop_range();
  Environment& environment = cluster_->create_client_environment("reader");
  Client reader(environment, client_options_);
  const auto read_rows = [&](Duration timeout) {
    return run_operation<ScanResult>([&](auto on_result) {
      reader.collect_rows(table_, make_plan(), {.timeout = timeout}, on_result);
    });
  };
  check_ok(reader.get_master_client().run_call(kListTablesMethod, {}, 1s));
  get_simulation().set_link_blocked("master0", "reader", true);
  ASSERT_FALSE(read_rows(100ms));
  load_range();
  get_simulation().schedule_task(5ms, [this] { get_simulation().unblock_links(); });
  EXPECT_FALSE(check_ok(read_rows(10s)).batches.empty());
  environment.stop_tasks();
}

using RotatedRangeTest = ClientTest;

TEST_F(RotatedRangeTest, a_new_range_takes_no_write_while_a_dropped_one_serves_old_routes) {
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 100)};
  start_cluster(definition);
  increment_rows(0, 1);
  // The masters cannot tell this from a server that is cut off and still answers reads.
  SimulatedNode& old_node = find_leader(0);
  old_node.get_machine().kill_process();
  get_simulation().run_for(10s);
  const auto start_change = [&](pb::TableChange change) {
    change.set_table_id(table_->id.value);
    pb::ChangeCatalogRequest request;
    request.set_request_id(environment_->get_random().draw_uint64());
    *request.add_changes() = std::move(change);
    std::ignore = client_->get_master_client().run_call(kChangeCatalogMethod, request, 5s);
  };
  const auto count_replicas = [&] {
    double count = 0;
    for (SimulatedNode& node : cluster_->get_tservers()) {
      if (&node != &old_node) count += node.get_metric("nyala_tablet_replicas");
    }
    return count;
  };
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(100, 200));
  start_change(change);
  *change.mutable_drop_range() = convert_to_message(make_range(0, 100));
  start_change(change);
  EXPECT_EQ(count_replicas(), 0);

  check_ok(old_node.start_server());
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table("counts", on_result); }));
  increment_rows(100, 101);
  EXPECT_EQ(read_counts(), make_counts(100, 101, 1));
}

/// With the parameter, the old ranges are dropped before they have the version of the addition.
class UnstartedRangeTest : public ClientTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Drops, UnstartedRangeTest, testing::Bool());

TEST_P(UnstartedRangeTest, it_starts_while_transactions_that_need_it_are_prepared) {
  cluster_options_.master_count = 1;
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 100)};
  start_cluster(definition);
  definition.name = "other";
  const std::array old_tables = {table_, check_ok(run_operation<TableHandle>([&](auto on_result) {
                                   client_->create_table(definition, on_result);
                                 }))};
  for (const TableHandle& table : old_tables) {
    table_ = table;
    increment_rows(0, 1);
  }
  for (SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_link_blocked("master0", node.get_host_name(), true);
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(make_range(100, 200));
  std::vector<TableHandle> new_tables;
  for (const TableHandle& table : old_tables) {
    table_ = table;
    start_table_change(change);
    get_simulation().run_for(100ms);
    new_tables.push_back(check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table(table->id, on_result); })));
  }
  // Each commit is prepared on one table's old range, and needs the other's added range.
  for (const size_t index : {0, 1}) {
    SimulatedMachine& machine = get_simulation().get_machine(fmt::format("writer{}", index));
    std::optional<Client> writer;
    std::unique_ptr<Transaction> transaction;
    const auto stop_writer = [&] {
      transaction.reset();
      writer.reset();
    };
    writer.emplace(machine.start_process(stop_writer), client_options_);
    transaction = writer->create_transaction();
    check_ok(transaction->add_writes(old_tables[index], make_increments(1, 2)));
    check_ok(transaction->add_writes(new_tables[1 - index], make_increments(101, 102)));
    transaction->commit_writes({}, [](const Result<CommitResult>&) {});
    get_simulation().run_for(300ms);
    machine.kill_process();
  }
  *change.mutable_drop_range() = convert_to_message(make_range(0, 100));
  for (const TableHandle& table : old_tables) {
    table_ = table;
    if (GetParam()) start_table_change(change);
  }
  get_simulation().run_for(100ms);
  // The commands that are in transit would deliver that version.
  if (GetParam()) get_simulation().reset_connections("master0");
  get_simulation().unblock_links();
  // A snapshot from before the drop is too old.
  if (GetParam()) get_simulation().run_for(30s);
  for (const TableHandle& table : new_tables) {
    table_ = table;
    increment_rows(100, 101);
    EXPECT_EQ(read_counts(), (GetParam() ? Counts{{100, 1}} : Counts{{0, 1}, {100, 1}}));
  }
}

}  // namespace
}  // namespace nyala
