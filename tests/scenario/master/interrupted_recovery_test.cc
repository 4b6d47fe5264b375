// A recovery of the masters that is interrupted at each of its steps.
#include <algorithm>

#include "protocol/sequence_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class InterruptedRecoveryTest : public MasterTest {
 protected:
  void start_new_cluster() {
    client_.reset();
    start_cluster(3, 3);
    create_table("events", 1);
    run_for(5s);
  }

  void start_recovery(SimulatedNode& survivor) {
    cluster_->get_master_options().recovery_incarnation = 2;
    check_ok(survivor.start_server());
    cluster_->get_master_options().recovery_incarnation.reset();
  }

  /// Recovers master 1 until its `operation_count`-th file operation. Returns false if it has
  /// become ready before that. No master runs afterwards.
  bool interrupt_recovery(size_t operation_count) {
    start_new_cluster();
    for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
    SimulatedNode& survivor = get_master(1);
    start_recovery(survivor);
    survivor.get_machine().cut_power_after(operation_count);
    NYALA_CHECK(
        wait_until([&] { return !survivor.get_server() || survivor.get_server()->is_ready(); }));
    survivor.get_machine().cut_power_after(0);
    if (!survivor.get_server()) return true;
    survivor.get_machine().kill_process();
    return false;
  }

  Result<bool> are_sequences_fenced() {
    return run_call(kReadSequencesMethod, {}, 20s).transform([](const auto& response) {
      return response.recovery_position() > 0;
    });
  }

  /// Starts master 1 alone, as an operator does who takes the recovery for finished.
  void restart_survivor() {
    check_ok(get_master(1).start_server());
    for (const size_t index : {0, 2}) restart_with_disk(get_master(index), nullptr);
  }

  /// Leaves master 1 as the only running master with the whole log.
  void elect_survivor() {
    SimulatedNode& leader = find_leading_master();
    if (&leader == &get_master(1)) return;
    SimulatedNode& follower = get_master(&leader == &get_master(0) ? 2 : 0);
    follower.get_machine().kill_process();
    create_table("later", 1);
    leader.get_machine().kill_process();
    check_ok(follower.start_server());
    NYALA_CHECK(&find_leading_master() == &get_master(1));
  }
};

TEST_F(InterruptedRecoveryTest, a_survivor_that_serves_alone_has_fenced_the_sequences) {
  size_t serving_count = 0;
  for (size_t operation_count = 1; interrupt_recovery(operation_count); ++operation_count) {
    restart_survivor();
    const Result<bool> is_fenced = are_sequences_fenced();
    serving_count += is_fenced.has_value();
    EXPECT_NE(is_fenced, false) << "operation_count=" << operation_count;
  }
  EXPECT_GT(serving_count, 1);
}

TEST_F(InterruptedRecoveryTest, a_recovery_that_forced_no_membership_fences_nothing_later) {
  size_t operation_count = 1;
  for (;; ++operation_count) {
    ASSERT_TRUE(interrupt_recovery(operation_count));
    restart_survivor();
    if (are_sequences_fenced().has_value()) break;

    // The same history again, in which the other masters now return with their disks.
    ASSERT_TRUE(interrupt_recovery(operation_count));
    for (SimulatedNode& master : cluster_->get_masters()) check_ok(master.start_server());
    run_for(10s);
    elect_survivor();
    EXPECT_EQ(are_sequences_fenced(), false) << "operation_count=" << operation_count;
  }
  EXPECT_GT(operation_count, 1);
}

TEST_F(InterruptedRecoveryTest, a_recovery_on_a_full_disk_fences_the_sequences) {
  start_new_cluster();
  get_master(1).get_machine().set_disk_full(true);
  const auto has_full_master = [this] {
    return std::ranges::any_of(get_status().masters(),
                               &pb::GetClusterStatusResponse::Master::is_disk_full);
  };
  // The master notices that only once it needs another WAL segment.
  for (int64_t value = 1; !has_full_master(); ++value) {
    ASSERT_LT(value, 10'000);
    pb::UpdateSequenceRequest request;
    request.mutable_expected()->set_sequence_id(value);
    request.set_new_value(value);
    check_ok(run_call(kUpdateSequenceMethod, request));
  }
  for (SimulatedNode& master : cluster_->get_masters()) master.get_machine().kill_process();
  start_recovery(get_master(1));
  for (const size_t index : {0, 2}) restart_with_disk(get_master(index), nullptr);
  EXPECT_EQ(are_sequences_fenced(), true);
  EXPECT_TRUE(cluster_->wait_until_ready());
}

}  // namespace
}  // namespace nyala
