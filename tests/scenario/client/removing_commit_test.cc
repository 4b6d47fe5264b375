// A commit that stages chunks on the tablets that its catalog change removes, under faults.
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kInitialKeyCount = 30;
constexpr int64_t kBatchKeyCount = 200;
constexpr int64_t kKeyCount = 5 * kBatchKeyCount;

enum class Fault : uint8_t { kNone, kServerCrash, kPowerLoss, kMasterCrash, kCoordinatorCrash };

/// The transaction increments the rows of two tables, and truncates the first one. The second
/// parameter selects the time of the fault.
class RemovingCommitTest : public ClientTest,
                           public testing::WithParamInterface<std::tuple<Fault, int>> {
 protected:
  ~RemovingCommitTest() override {
    if (machine_ != nullptr && machine_->is_running()) machine_->kill_process();
  }

  void start_commit(const TableHandle& kept_table) {
    const uint64_t position =
        check_ok(client_->get_master_client().run_call(kListTablesMethod, {}, 1min))
            .catalog_version();
    machine_ = &get_simulation().get_machine("writer");
    Environment& environment = machine_->start_process([this] {
      transaction_.reset();
      writer_.reset();
    });
    ClientOptions options = client_options_;
    options.max_transaction_buffer_bytes = 1;
    writer_.emplace(environment, options);
    transaction_ = writer_->create_transaction();
    transaction_->remove_tablets(table_);
    for (int64_t key = 0; key < kKeyCount; key += kBatchKeyCount) {
      for (const TableHandle& table : {table_, kept_table})
        check_ok(transaction_->add_writes(table, make_increments(key, key + kBatchKeyCount)));
      if (key + kBatchKeyCount == kKeyCount) break;
      check_ok(run_operation<void>([&](auto on_result) { transaction_->stage_writes(on_result); }));
    }
    transaction_->commit_writes(
        {.decide_in_catalog =
             std::bind_front(&RemovingCommitTest::send_truncation, this, position)},
        [this](Result<CommitResult> result) { result_ = std::move(result); });
  }

  void send_truncation(uint64_t position, TransactionId id, Timestamp min_timestamp,
                       Callback<Timestamp> on_decision) {
    pb::ChangeCatalogRequest request;
    request.set_request_id(id.coordinator_id.value + id.sequence);
    request.set_expected_position(position);
    *request.mutable_transaction_id() = convert_to_message(id);
    request.set_min_timestamp(min_timestamp.value);
    (*request.add_changes() = make_truncation()).set_table_id(table_->id.value);
    writer_->get_master_client().send_call(
        kChangeCatalogMethod, request, 1min,
        [on_decision = std::move(on_decision)](Result<pb::ChangeCatalogResponse> response) mutable {
          on_decision(response.transform(
              [](const auto& value) { return Timestamp{value.entry().commit_timestamp()}; }));
        });
  }

  void inject_fault(Fault fault, SimulatedNode& leader) {
    std::vector<SimulatedNode*> nodes;
    if (fault == Fault::kServerCrash) nodes = {&leader};
    if (fault == Fault::kMasterCrash) nodes = {&cluster_->get_masters()[0]};
    if (fault == Fault::kCoordinatorCrash) machine_->kill_process();
    for (SimulatedNode* node : nodes) node->get_machine().kill_process();
    if (fault == Fault::kPowerLoss) {
      for (SimulatedNode& node : cluster_->get_tservers())
        nodes.emplace_back(&node)->get_machine().cut_power();
    }
    get_simulation().run_for(2s);
    for (SimulatedNode* node : nodes) check_ok(node->start_server());
  }

  SimulatedMachine* machine_ = nullptr;
  std::optional<Client> writer_;
  std::unique_ptr<Transaction> transaction_;
  std::optional<Result<CommitResult>> result_;
};

TEST_P(RemovingCommitTest, takes_effect_entirely_or_not_at_all) {
  const auto [fault, delay_index] = GetParam();
  start_cluster(make_count_table(2));
  increment_rows(0, kInitialKeyCount);
  CreateTable definition = make_count_table(2);
  definition.name = "kept";
  const TableHandle kept_table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  SimulatedNode& leader = find_leader(0);
  for (const SimulatedNode& node : cluster_->get_tservers())
    get_simulation().set_send_delay(node.get_host_name(), 2ms, 1);
  start_commit(kept_table);
  get_simulation().run_for(delay_index * 6ms);
  inject_fault(fault, leader);
  get_simulation().run_for(1min);

  restart_client();
  const Counts truncated_counts = check_ok(read_counts());
  const bool is_committed = truncated_counts.empty();
  if (fault != Fault::kCoordinatorCrash || result_) {
    EXPECT_EQ(get_error_code(result_.value()), std::nullopt);
    EXPECT_TRUE(is_committed);
  }
  EXPECT_EQ(truncated_counts, make_counts(0, is_committed ? 0 : kInitialKeyCount, 1));
  increment_rows(0, kKeyCount);
  table_ = kept_table;
  EXPECT_EQ(check_ok(read_counts()), make_counts(0, is_committed ? kKeyCount : 0, 1));
  double replica_count = 0;
  for (const SimulatedNode& node : cluster_->get_tservers())
    replica_count += node.get_metric("nyala_tablet_replicas");
  EXPECT_EQ(replica_count, 4 * 3);
}

INSTANTIATE_TEST_SUITE_P(without_faults, RemovingCommitTest,
                         testing::Values(std::tuple(Fault::kNone, 0)));
INSTANTIATE_TEST_SUITE_P(faults, RemovingCommitTest,
                         testing::Combine(testing::Values(Fault::kServerCrash, Fault::kPowerLoss,
                                                          Fault::kMasterCrash,
                                                          Fault::kCoordinatorCrash),
                                          testing::Range(0, 12)));

}  // namespace
}  // namespace nyala
