// Upgrades to a simulated next release, in which text expressions are a new feature.
#include <gmock/gmock.h>

#include "common/data/row_program.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_features.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/console_methods.h"
#include "protocol/version_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using testing::HasSubstr;

constexpr ClusterVersion kOldVersion = kSupportedVersions.newest;
constexpr ClusterVersion kNewVersion = kOldVersion + 1;
constexpr int64_t kRowCount = 60;

ProgramVersion make_next_release() {
  return {.release = "next",
          .supported_versions = {kOldVersion, kNewVersion},
          .postponed_features = {{kNewVersion, kTextExpressionsFeature.name},
                                 {kNewVersion, kTombstoneReplacementFeature.name}}};
}

/// True for every row.
Expression make_text_condition(Expression integer) {
  Expression text =
      make_operation(ExpressionKind::kFormatInteger, {TypeKind::kText}, {std::move(integer)});
  return make_comparison(ExpressionKind::kNotEqual, std::move(text), std::string("x"));
}

class RollingUpgradeTest : public ClientTest {
 protected:
  void SetUp() override {
    cluster_options_.master_count = 3;
    start_cluster();
    for (SimulatedNode& node : cluster_->get_masters()) nodes_.push_back(&node);
    for (SimulatedNode& node : cluster_->get_tservers()) nodes_.push_back(&node);
    run_load(1s);
  }

  /// Increments and reads every row, and checks each result.
  void run_load(Duration duration) {
    for (const MonotonicTime end = get_time() + duration; get_time() < end;) {
      increment_rows(0, kRowCount);
      ASSERT_EQ(check_ok(read_counts()), make_counts(0, kRowCount, ++expected_count_));
      get_simulation().run_for(50ms);
    }
  }

  static Result<void> restart_node(SimulatedNode& node, const ProgramVersion& program) {
    node.get_machine().kill_process();
    node.get_machine().install_program(program);
    return node.start_server();
  }

  /// Kills each node while a write is in flight.
  void install_under_load(std::span<SimulatedNode*> nodes, const ProgramVersion& program) {
    for (SimulatedNode* node : nodes) {
      get_simulation().schedule_task(1ms, [=] { check_ok(restart_node(*node, program)); });
      run_load(3s);
      ASSERT_TRUE(cluster_->wait_until_ready());
      ASSERT_TRUE(node->get_machine().is_running());
    }
  }

  void install_client(const ProgramVersion& program) {
    const std::string host_name = fmt::format("client{}", ++client_count_);
    get_simulation().get_machine(host_name).install_program(program);
    environment_ = &cluster_->create_client_environment(host_name);
    restart_client();
  }

  Result<pb::VersionStatus> get_version_status() {
    return client_->get_master_client().run_call(kGetVersionStatusMethod, {}, 1min);
  }
  Result<pb::VersionStatus> finalize_upgrade() {
    return client_->get_master_client().run_call(kFinalizeUpgradeMethod, {}, 1min);
  }

  void upgrade_all_processes() {
    install_under_load(nodes_, make_next_release());
    install_client(make_next_release());
  }

  Result<ScanResult> scan_with_new_feature() {
    ScanPlan plan = make_plan();
    plan.filter = make_text_condition(plan.projections[0]);
    return collect_rows(std::move(plan));
  }

  WriteResult write_with_new_feature() {
    WriteBatch batch = make_increments(0, kRowCount);
    batch.spec.program =
        encode_row_program({.conditions = {make_text_condition(
                                make_stored_reference(kCountColumn, {TypeKind::kInt64}))}});
    return write_batches({batch});
  }

  void expect_new_feature_works() {
    EXPECT_EQ(get_error_code(scan_with_new_feature()), std::nullopt);
    EXPECT_FALSE(write_with_new_feature().error);
    ++expected_count_;
    run_load(1s);
  }

  std::vector<SimulatedNode*> nodes_;
  int64_t expected_count_ = 0;
  size_t client_count_ = 0;
};

TEST_F(RollingUpgradeTest, upgrades_rolls_back_and_finalizes_under_load) {
  upgrade_all_processes();
  install_under_load(nodes_, get_build_version());
  install_client(get_build_version());
  EXPECT_EQ(check_ok(finalize_upgrade()).versions().cluster_version(), kOldVersion);

  std::ranges::reverse(nodes_);
  upgrade_all_processes();
  client_->get_master_client().send_call(
      kFinalizeUpgradeMethod, {}, 1min,
      [](const Result<pb::VersionStatus>& status) { EXPECT_TRUE(status); });
  run_load(5s);
  EXPECT_EQ(check_ok(get_version_status()).versions().cluster_version(), kNewVersion);
  EXPECT_TRUE(environment_->get_version_gate().is_feature_enabled(kTextExpressionsFeature));
  install_under_load(nodes_, make_next_release());
  expect_new_feature_works();
}

TEST_F(RollingUpgradeTest, rejects_a_new_expression_until_finalization) {
  upgrade_all_processes();
  EXPECT_FALSE(environment_->get_version_gate().is_feature_enabled(kTextExpressionsFeature));
  EXPECT_EQ(get_error_code(scan_with_new_feature()), ErrorCode::kUnsupported);
  EXPECT_THAT(write_with_new_feature().error.value().message, HasSubstr("upgrade finalize"));
  run_load(1s);
  check_ok(finalize_upgrade());
  expect_new_feature_works();
}

TEST_F(RollingUpgradeTest, rejects_tombstone_replacement_until_finalization) {
  upgrade_all_processes();
  WriteBatch batch = make_increments(0, kRowCount);
  batch.spec.replaces_equal_tombstone = true;
  EXPECT_THAT(write_batches({batch}).error.value().message, HasSubstr("upgrade finalize"));
  check_ok(finalize_upgrade());
  EXPECT_FALSE(write_batches({batch}).error);
}

TEST_F(RollingUpgradeTest, rejects_finalization_while_a_server_is_older_or_down) {
  upgrade_all_processes();
  for (SimulatedNode*& node : nodes_) {
    install_under_load({&node, 1}, get_build_version());
    EXPECT_THAT(finalize_upgrade().error_or(Error{}).message,
                HasSubstr(node->get_address() + " runs"));
    node->get_machine().kill_process();
    EXPECT_THAT(finalize_upgrade().error_or(Error{}).message,
                HasSubstr(node->get_address() + " does not answer"));
    install_under_load({&node, 1}, make_next_release());
  }
  EXPECT_EQ(check_ok(get_version_status()).versions().min_version(), kOldVersion);
}

TEST_F(RollingUpgradeTest, rejects_finalization_while_an_older_gateway_runs) {
  upgrade_all_processes();
  pb::ReportGatewayRequest report;
  report.set_address("gateway:5432");
  *report.mutable_version() = describe_program(get_build_version());
  check_ok(client_->get_master_client().run_call(kReportGatewayMethod, report, 1min));
  EXPECT_THAT(finalize_upgrade().error_or(Error{}).message, HasSubstr("gateway:5432 runs"));
  *report.mutable_version() = describe_program(make_next_release());
  check_ok(client_->get_master_client().run_call(kReportGatewayMethod, report, 1min));
  EXPECT_EQ(check_ok(finalize_upgrade()).versions().cluster_version(), kNewVersion);
}

TEST_F(RollingUpgradeTest, rejects_finalization_while_an_older_gateway_shares_its_address) {
  upgrade_all_processes();
  for (const uint64_t reader_id : {1, 2, 1, 2}) {
    pb::ReportGatewayRequest report;
    report.set_address("127.0.0.1:5432");
    report.set_reader_id(reader_id);
    *report.mutable_version() =
        describe_program(reader_id == 1 ? get_build_version() : make_next_release());
    check_ok(client_->get_master_client().run_call(kReportGatewayMethod, report, 1min));
  }
  EXPECT_THAT(finalize_upgrade().error_or(Error{}).message, HasSubstr("127.0.0.1:5432 runs"));
}

TEST_F(RollingUpgradeTest, rejects_older_programs_after_finalization) {
  MasterClient old_client(*environment_, cluster_->get_master_addresses());
  upgrade_all_processes();
  check_ok(old_client.run_call(kListTablesMethod, {}, 1min));
  check_ok(finalize_upgrade());
  EXPECT_THAT(old_client.run_call(kListTablesMethod, {}, 1min).error_or(Error{}).message,
              HasSubstr("upgrade this program"));
  for (SimulatedNode*& node : nodes_) {
    EXPECT_THAT(restart_node(*node, get_build_version()).error_or(Error{}).message,
                HasSubstr("cannot be rolled back"));
    install_under_load({&node, 1}, make_next_release());
  }
  SimulatedMachine& added_machine = cluster_->add_tserver().get_machine();
  wait_until([&] { return !added_machine.is_running(); });
  EXPECT_THAT(added_machine.get_abort_reason().value().message, HasSubstr("upgrade this program"));

  install_client(get_build_version());
  EXPECT_THAT(write_batches({make_increments(0, kRowCount)}).error.value().message,
              HasSubstr("upgrade this program"));
  EXPECT_THAT(read_counts().error_or(Error{}).message, HasSubstr("upgrade this program"));
  install_client(make_next_release());
  run_load(1s);
}

TEST_F(RollingUpgradeTest, enables_nothing_if_a_server_rolls_back_during_finalization) {
  upgrade_all_processes();
  // One attempt commits only the minimum version, which this server cannot store.
  SimulatedNode& node = *nodes_.back();
  RpcClient rpc_client(*environment_);
  bool is_min_version_committed = false;
  for (const Address& address : cluster_->get_master_addresses()) {
    rpc_client.send_call(
        address, kFinalizeUpgradeMethod.id, {}, 10s, [&](const Result<SharedBytes>& response) {
          is_min_version_committed |= get_error_code(response) == ErrorCode::kUnavailable;
        });
  }
  node.get_machine().set_file_errors(ErrorCode::kResourceExhausted, 1);
  wait_until([&] { return is_min_version_committed; });
  node.get_machine().set_file_errors(ErrorCode::kResourceExhausted, 0);
  check_ok(restart_node(node, get_build_version()));

  run_load(5s);
  EXPECT_EQ(get_error_code(finalize_upgrade()), ErrorCode::kConflict);
  EXPECT_EQ(check_ok(get_version_status()).versions().min_version(), kNewVersion);
  EXPECT_EQ(get_error_code(scan_with_new_feature()), ErrorCode::kUnsupported);
  install_under_load({&nodes_.back(), 1}, make_next_release());
  check_ok(finalize_upgrade());
  expect_new_feature_works();
}

TEST_F(RollingUpgradeTest, a_server_with_an_empty_disk_adopts_the_finalized_version) {
  upgrade_all_processes();
  check_ok(finalize_upgrade());
  for (SimulatedNode* node : {nodes_.front(), nodes_.back()}) {
    node->get_machine().kill_process();
    node->get_machine().restore_disk(nullptr);
    install_under_load({&node, 1}, make_next_release());
  }
  const pb::VersionStatus status = check_ok(get_version_status());
  EXPECT_EQ(status.processes_size(), std::ssize(nodes_));
  for (const auto& process : status.processes()) {
    EXPECT_EQ(process.version().stored_min_version(), kNewVersion) << process.address();
  }
  expect_new_feature_works();
}

TEST_F(RollingUpgradeTest, rejects_a_program_that_skips_a_release) {
  const ProgramVersion program{"later", {kNewVersion, kNewVersion + 1}};
  EXPECT_THAT(restart_node(*nodes_.back(), program).error_or(Error{}).message,
              HasSubstr("one release at a time"));
  install_under_load({&nodes_.back(), 1}, get_build_version());
  install_client(program);
  EXPECT_THAT(get_version_status().error_or(Error{}).message, HasSubstr("one release at a time"));
}

}  // namespace
}  // namespace nyala
