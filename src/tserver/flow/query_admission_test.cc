#include "tserver/flow/query_admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// One server that runs its scans in order. An admitted query returns as a scan after kRoundTrip.
class QueryAdmissionTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 100us;
  static constexpr Duration kRoundTrip = 5ms;

  struct Totals {
    size_t completed_count = 0;
    size_t rejected_count = 0;
    Duration max_wait{};
    /// From the admission to the end of the scan.
    Duration max_snapshot_age{};
  };

  ScanLoad get_load() const {
    const Duration lateness = scans_.size() < 4 ? 0s : now_ - scans_[3] - kRoundTrip;
    if (lateness >= 60ms) return ScanLoad::kOverloaded;
    return lateness >= 15ms ? ScanLoad::kLate : ScanLoad::kOnTime;
  }

  void submit_query() {
    if (!admission_.must_wait(get_load())) return scans_.push_back(now_);
    if (!admission_.check_queue_length(1min, now_)) {
      ++totals_.rejected_count;
      return;
    }
    admission_.add_query(token_, [this, arrival_time = now_] {
      totals_.max_wait = std::max(totals_.max_wait, now_ - arrival_time);
      if (++admitted_count_ % loss_interval_ != 0) scans_.push_back(now_);
    });
  }

  Totals run_load(Duration duration, Duration arrival_interval, Duration scan_time) {
    totals_ = {};
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      if (now_.time_since_epoch() % arrival_interval == 0s) submit_query();
      if (now_.time_since_epoch() % QueryAdmission::kTickInterval == 0s &&
          admission_.has_waiting_queries()) {
        admission_.handle_tick(get_load());
      }
      if (scans_.empty() || now_ < scans_.front() + kRoundTrip) continue;
      if (cpu_time_ += kStep; cpu_time_ < scan_time) continue;
      cpu_time_ = {};
      ++totals_.completed_count;
      totals_.max_snapshot_age = std::max(totals_.max_snapshot_age, now_ - scans_.front());
      scans_.pop_front();
      admission_.handle_scan_end(get_load(), now_);
    }
    return totals_;
  }

  QueryAdmission admission_;
  const std::shared_ptr<void> token_ = std::make_shared<int>();
  MonotonicTime now_;
  /// One admitted query in this many never returns as a scan.
  size_t loss_interval_ = SIZE_MAX;

 private:
  /// Their admission times.
  std::deque<MonotonicTime> scans_;
  Duration cpu_time_{};
  size_t admitted_count_ = 0;
  Totals totals_;
};

TEST_F(QueryAdmissionTest, delays_nothing_below_the_capacity) {
  const Totals totals = run_load(5s, 1100us, 1ms);
  EXPECT_EQ(totals.rejected_count, 0U);
  EXPECT_EQ(totals.max_wait, 0s);
}

TEST_F(QueryAdmissionTest, completes_the_capacity_and_rejects_the_excess_at_any_scan_cost) {
  for (const Duration scan_time : {300us, 900us, 3000us}) {
    SCOPED_TRACE(scan_time.count());
    run_load(3s, scan_time / 3, scan_time);
    const Totals totals = run_load(3s, scan_time / 3, scan_time);
    const double capacity = static_cast<double>(3s / scan_time);
    EXPECT_NEAR(totals.completed_count, capacity, 0.02 * capacity);
    EXPECT_NEAR(totals.rejected_count, 2 * capacity, 0.1 * capacity);
    EXPECT_LT(totals.max_wait, 1.2 * QueryAdmission::kMaxWait);
    EXPECT_LT(totals.max_snapshot_age, 70ms);
  }
}

TEST_F(QueryAdmissionTest, completes_the_capacity_although_admitted_queries_do_not_return) {
  loss_interval_ = 3;
  run_load(3s, 300us, 900us);
  EXPECT_GT(run_load(9s, 300us, 900us).completed_count, 9500U);
}

TEST_F(QueryAdmissionTest, stops_delaying_within_two_seconds_after_the_overload) {
  run_load(5s, 300us, 900us);
  run_load(2s, 1800us, 900us);
  EXPECT_FALSE(admission_.must_wait(get_load()));
  EXPECT_EQ(run_load(1s, 1800us, 900us).max_wait, 0s);
}

TEST_F(QueryAdmissionTest, empties_its_queue_if_no_scan_arrives) {
  for (size_t count = 0; count < QueryAdmission::kMaxWaitingCount; ++count) {
    admission_.add_query(token_, [] {});
  }
  for (int tick = 0; tick < 100; ++tick) admission_.handle_tick(ScanLoad::kOnTime);
  EXPECT_FALSE(admission_.has_waiting_queries());
}

TEST_F(QueryAdmissionTest, admits_in_order_and_skips_cancelled_queries) {
  std::vector<int> admitted;
  for (int index = 0; index < 6; ++index) {
    admission_.add_query(index == 1 ? std::make_shared<int>() : token_,
                         [&, index] { admitted.push_back(index); });
  }
  admission_.handle_scan_end(ScanLoad::kOverloaded, now_);
  EXPECT_TRUE(admitted.empty());
  admission_.handle_scan_end(ScanLoad::kOnTime, now_);
  admission_.handle_scan_end(ScanLoad::kLate, now_);
  EXPECT_EQ(admitted, (std::vector{0, 2, 3}));
  for (Duration time{}; time < QueryAdmission::kOverloadInterval;
       time += QueryAdmission::kTickInterval) {
    admission_.handle_tick(ScanLoad::kOverloaded);
  }
  EXPECT_EQ(admitted, (std::vector{0, 2, 3, 4}));
}

TEST_F(QueryAdmissionTest, rejects_a_query_that_would_wait_beyond_its_timeout) {
  run_load(3s, 300us, 200us);
  for (int count = 0; count < 500; ++count) admission_.add_query(token_, [] {});
  EXPECT_TRUE(admission_.check_queue_length(1s, now_));
  EXPECT_EQ(admission_.check_queue_length(100ms, now_).error().code, ErrorCode::kResourceExhausted);
}

}  // namespace
}  // namespace nyala
