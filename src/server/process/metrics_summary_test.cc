#include "server/process/metrics_summary.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

class MetricsSummaryTest : public testing::Test {
 protected:
  /// Returns the values of the report that follows the previous one by a second.
  std::map<std::string, double> take_report() {
    std::map<std::string, double> values;
    for (const pb::Metric& metric : summary_.summarize_metrics(registry_, now_ += 1s)) {
      values[metric.name()] = metric.value();
    }
    return values;
  }

  MetricRegistry registry_;
  prometheus::Histogram& latency_ = get_latency_histogram(registry_, "latency", "");
  MetricsSummary summary_;
  MonotonicTime now_;
};

TEST_F(MetricsSummaryTest, rate_of_periodic_requests_is_the_same_in_every_report) {
  for (int second = 0; second < 30; ++second) {
    if (second % 2 == 0) latency_.Observe(1);
    const auto values = take_report();
    if (second < 10) continue;
    EXPECT_DOUBLE_EQ(values.at("latency:rate"), 0.5);
    EXPECT_DOUBLE_EQ(values.at("latency:p99"), 1);
  }
}

TEST_F(MetricsSummaryTest, p99_of_a_slow_request_among_fast_ones_is_its_time) {
  for (const double seconds : {0.3, 1.0, 4.5, 300.0, 1e5}) {
    for (int second = 0; second < 10; ++second) take_report();
    EXPECT_EQ(take_report().at("latency:p99"), 0);
    for (int count = 0; count < 20; ++count) latency_.Observe(0.001);
    latency_.Observe(seconds);
    EXPECT_NEAR(take_report().at("latency:p99"), seconds, 0.005);
  }
}

TEST_F(MetricsSummaryTest, p99_ignores_a_rare_request_beyond_the_last_bucket) {
  take_report();
  for (int count = 0; count < 1000; ++count) latency_.Observe(0.001);
  latency_.Observe(1e5);
  EXPECT_NEAR(take_report().at("latency:p99"), 0.001, 0.0005);
}

}  // namespace
}  // namespace nyala
