// What works at each supported cluster version.
#include <algorithm>

#include "io/file/reserved_metadata_file.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/consumer_methods.h"
#include "scenario/client/client_fixture.h"
#include "server/fence/fence_store.h"

namespace nyala {
namespace {

/// True if a file in the directory `path`, or that file, contains `bytes`.
bool contains_bytes(FileSystem& file_system, const std::string& path, std::string_view bytes) {
  if (const auto names = file_system.list_directory(path)) {
    return std::ranges::any_of(*names, [&](const std::string& name) {
      return contains_bytes(file_system, path + "/" + name, bytes);
    });
  }
  const auto file = check_ok(file_system.open_file(path, OpenMode::kRead));
  std::string contents(check_ok(file->get_size()), '\0');
  check_ok(file->read_bytes(0, contents));
  return contents.contains(bytes);
}

/// The parameter is the cluster version.
class VersionGateTest : public ClientTest, public testing::WithParamInterface<ClusterVersion> {
 protected:
  VersionGateTest() {
    cluster_options_.cluster_version = GetParam();
    cluster_options_.tserver_count = 3;
  }

  template <class Request, class Response>
  Result<Response> run_call(ProtobufMethod<Request, Response> method, const Request& request) {
    return client_->get_master_client().run_call(method, request, 1min);
  }

  pb::TableDefinition get_definition(const std::string& table_name) {
    pb::GetTableRequest request;
    request.set_name(table_name);
    return check_ok(run_call(kGetTableMethod, request)).table();
  }

  void run_tablet_recovery() {
    pb::RecoverTabletsRequest request;
    request.set_accepts_data_loss(true);
    check_ok(run_call(kRecoverTabletsMethod, request));
    get_simulation().run_for(10s);
  }

  Result<CommitResult> commit_batch(const WriteBatch& batch) {
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, batch));
    return run_operation<CommitResult>(
        [&](auto on_result) { transaction->commit_writes({}, on_result); });
  }

  void create_consumer(const std::string& name) {
    check_ok(run_operation<void>(
        [&](auto on_result) { client_->create_consumer(table_, name, 24h, on_result); }));
  }

  Result<ChangeBatch> open_batch(const std::string& name) {
    return run_operation<ChangeBatch>(
        [&](auto on_result) { client_->open_change_batch(table_, name, on_result); });
  }

  void expect_invalidation(const std::function<void()>& run_recovery) {
    for (const char* name : {"first", "second"}) create_consumer(name);
    check_ok(open_batch("second"));
    get_simulation().run_for(1s);
    run_recovery();
    for (const char* name : {"first", "second"})
      EXPECT_EQ(get_error_code(open_batch(name)), ErrorCode::kSnapshotTooOld);
    create_consumer("third");
    get_simulation().run_for(30s);
    EXPECT_TRUE(open_batch("third"));
  }
};

INSTANTIATE_TEST_SUITE_P(Versions, VersionGateTest,
                         testing::Values(kSupportedVersions.oldest, kSupportedVersions.newest));

TEST_P(VersionGateTest, a_recovery_of_the_masters_invalidates_consumers) {
  cluster_options_.master_count = 3;
  start_cluster(make_count_table(1));
  expect_invalidation([&] {
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
    cluster_->get_master_options().recovery_incarnation = 2;
    check_ok(cluster_->get_masters()[1].start_server());
    get_simulation().run_for(10s);
  });
}

TEST_P(VersionGateTest, a_recovery_of_a_tablet_invalidates_consumers) {
  start_cluster(make_count_table(1));
  expect_invalidation([&] {
    for (SimulatedNode& node : cluster_->get_tservers() | std::views::drop(1)) {
      node.get_machine().kill_process();
      node.get_machine().restore_disk(nullptr);
      check_ok(node.start_server());
    }
    get_simulation().run_for(10s);
    run_tablet_recovery();
  });
}

TEST_P(VersionGateTest, a_rewritten_table_stores_its_original_table) {
  start_cluster(make_count_table(1));
  pb::ChangeCatalogRequest request;
  request.set_request_id(1);
  request.add_changes()->mutable_drop_table();
  pb::CreateTable& creation = *request.add_changes()->mutable_create_table();
  for (pb::TableChange& change : *request.mutable_changes()) change.set_table_name("counts");
  const pb::TableDefinition original = get_definition("counts");
  creation.set_schema(original.schema());
  *creation.mutable_partition_schema() = original.partition_schema();
  creation.set_is_rewrite(true);
  check_ok(run_call(kChangeCatalogMethod, request));
  EXPECT_EQ(get_definition("counts").original_table_id(), table_->id.value);
}

TEST_P(VersionGateTest, a_table_whose_name_is_reused_gets_a_new_version) {
  start_cluster(make_count_table(1));
  pb::TableChange rename;
  rename.set_rename_table("former");
  change_table(rename);
  const std::string renamed_schema = get_definition("former").schema();
  check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(make_count_table(1), on_result); }));
  EXPECT_NE(get_definition("former").schema(), renamed_schema);
}

TEST_P(VersionGateTest, a_promotion_logs_disk_generations) {
  start_cluster(make_count_table(1));
  SimulatedNode& rebooted = cluster_->get_tservers()[0];
  rebooted.get_machine().cut_power();
  check_ok(rebooted.start_server());
  get_simulation().run_for(10s);
  SimulatedNode& replaced = cluster_->get_tservers()[1];
  replaced.get_machine().kill_process();
  replaced.get_machine().restore_disk(nullptr);
  check_ok(replaced.start_server());
  get_simulation().run_for(1min);
  // In an encoded configuration, a member's flags follow its address.
  const auto has_member_flags = [&](char flags) {
    return contains_bytes(rebooted.get_file_system(), "/data", rebooted.get_address() + flags);
  };
  EXPECT_TRUE(has_member_flags(1));
  EXPECT_TRUE(has_member_flags(3));
}

TEST_P(VersionGateTest, a_new_timestamp_tablet_bounds_the_tables_without_a_majority) {
  cluster_options_.master.balance_delay = 1h;
  start_cluster(make_count_table(1));
  SimulatedNode& survivor = cluster_->add_tserver();
  ASSERT_TRUE(cluster_->wait_until_ready());
  for (SimulatedNode& node : cluster_->get_tservers() | std::views::take(3))
    node.get_machine().kill_process();
  get_simulation().run_for(40s);
  run_tablet_recovery();
  FileSystem& file_system = survivor.get_file_system();
  const pb::FenceFile file =
      check_ok(read_reserved_metadata_file(file_system, "/data/fence", /*max_format_version=*/1)
                   .and_then(parse_message<pb::FenceFile>));
  EXPECT_TRUE(file.route().has_predecessor());
  EXPECT_EQ(file.state().fence().tables_size(), 1);
}

TEST_P(VersionGateTest, a_split_evicts_marks) {
  constexpr int64_t kMarkedCount = 200'000;
  cluster_options_.tserver.memory_limit_bytes = 256 << 20;
  start_cluster(make_count_table(1));
  const Timestamp write_time = increment_rows(0, 1);
  for (int64_t key = 0; key < kMarkedCount; key += 10'000) {
    WriteBatch marks = make_increments(key, key + 10'000);
    marks.spec = {.kind = OperationKind::kUpdate,
                  .mark = {.action = MarkAction::kMarkValues, .can_wait = true, .owner_id = 1}};
    marks.rows.columns.pop_back();
    ASSERT_FALSE(check_ok(commit_batch(marks)).rejected_row);
  }
  check_ok(run_operation<void>(
      [&](auto on_result) { client_->set_tablet_count(table_->name, 8, on_result); }));
  get_simulation().run_for(30s);
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->open_table("counts", on_result); }));
  // An eviction acts as a mark of every key.
  WriteBatch write = make_increments(kMarkedCount, kMarkedCount + 1);
  write.spec.assignments[0].update_action = UpdateAction::kSet;
  write.spec.mark = {.action = MarkAction::kCheck, .owner_id = 2, .write_time = write_time};
  EXPECT_TRUE(check_ok(commit_batch(write)).rejected_row.has_value());
}

TEST_P(VersionGateTest, a_client_asks_tablet_servers_for_the_masters) {
  start_cluster(make_count_table(1));
  bool has_asked = false;
  client_->get_master_client().set_server_source([&] {
    has_asked = true;
    return std::vector<Address>();
  });
  cluster_->get_masters()[0].get_machine().kill_process();
  EXPECT_FALSE(run_call(kListTablesMethod, {}));
  EXPECT_TRUE(has_asked);
}

}  // namespace
}  // namespace nyala
