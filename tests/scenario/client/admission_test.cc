// Queries at overloaded servers.
#include "scenario/client/client_fixture.h"
#include "tserver/flow/query_admission.h"

namespace nyala {
namespace {

class AdmissionTest : public ClientTest {
 protected:
  void SetUp() override {
    start_cluster();
    increment_rows(0, kRowCount);
  }

  void set_executor_delays(Duration delay) {
    for (SimulatedNode& node : cluster_->get_tservers()) {
      node.get_machine().set_executor_delay(delay);
    }
  }

  /// Starts a query each millisecond. Checks each answer, and that each rejection is prompt.
  void start_queries(size_t count, const ScanPlan& plan) {
    for (size_t index = 0; index < count; ++index, get_simulation().run_for(1ms)) {
      ++running_count_;
      client_->collect_rows(table_, plan, {},
                            [this, start_time = get_time()](const Result<ScanResult>& result) {
                              --running_count_;
                              if (!result) {
                                ++rejected_count_;
                                EXPECT_EQ(result.error().code, ErrorCode::kResourceExhausted)
                                    << result.error().message;
                                EXPECT_LT(get_time() - start_time, 100ms);
                                return;
                              }
                              Counts counts;
                              for (const ColumnBatch& batch : result->batches)
                                add_rows(counts, batch);
                              EXPECT_EQ(counts, make_counts(0, kRowCount, 1));
                            });
    }
  }

  void check_rejection_and_recovery(const ScanPlan& plan) {
    set_executor_delays(400ms);
    start_queries(400, plan);
    EXPECT_GT(rejected_count_, 0U);
    EXPECT_LT(rejected_count_, 400 - QueryAdmission::kMinRejectingLength);
    set_executor_delays(0s);
    get_simulation().run_for(2s);
    EXPECT_EQ(running_count_, 0U);
    EXPECT_TRUE(read_counts());
    const uint64_t delayed_count = client_->get_statistics().delayed_scan_count;
    EXPECT_TRUE(read_counts());
    EXPECT_EQ(client_->get_statistics().delayed_scan_count, delayed_count);
  }

  ScanPlan make_merged_plan() const {
    ScanPlan plan = make_plan();
    plan.limit = kRowCount;
    return plan;
  }

  static constexpr int64_t kRowCount = 60;
  size_t running_count_ = 0;
  size_t rejected_count_ = 0;
};

TEST_F(AdmissionTest, rejects_the_excess_scans_promptly_and_recovers) {
  check_rejection_and_recovery(make_merged_plan());
}

TEST_F(AdmissionTest, rejects_the_excess_row_streams_promptly_and_recovers) {
  check_rejection_and_recovery(make_plan());
}

TEST_F(AdmissionTest, counts_the_wait_in_the_queue_of_the_caller) {
  for (SimulatedNode& node : cluster_->get_tservers()) {
    node.get_machine().set_scan_task_time(1ms, /*cpu_share=*/1);
  }
  const auto start_scan = [&](Duration queue_wait) {
    ++running_count_;
    client_->collect_rows(table_, make_merged_plan(), {.queue_wait = queue_wait},
                          [this](const Result<ScanResult>& result) {
                            --running_count_;
                            rejected_count_ +=
                                get_error_code(result) == ErrorCode::kResourceExhausted;
                          });
  };
  // The queue is then long enough to reject a query, and still shorter than kMaxWait.
  for (; running_count_ < 4 * QueryAdmission::kMinRejectingLength;
       get_simulation().run_for(400us)) {
    start_scan(0s);
  }
  start_scan(QueryAdmission::kMaxWait);
  wait_until([&] { return running_count_ == 0; });
  EXPECT_EQ(rejected_count_, 1U);
}

TEST_F(AdmissionTest, continues_a_row_stream_that_only_one_server_rejects) {
  find_leader(0).get_machine().set_executor_delay(400ms);
  start_queries(120, make_plan());
  wait_until([&] { return running_count_ == 0; });
  EXPECT_EQ(rejected_count_, 0U);
  EXPECT_GT(client_->get_statistics().delayed_scan_count, 0U);
}

TEST_F(AdmissionTest, does_not_wait_for_a_server_that_has_stopped_responding) {
  set_executor_delays(400ms);
  start_queries(120, make_merged_plan());
  find_leader(0).get_machine().set_paused(true);
  set_executor_delays(0s);
  get_simulation().run_for(5s);
  EXPECT_EQ(running_count_, 0U);
  EXPECT_EQ(rejected_count_, 0U);
}

}  // namespace
}  // namespace nyala
