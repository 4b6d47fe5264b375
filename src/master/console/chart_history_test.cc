#include "master/console/chart_history.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(ChartHistoryTest, keeps_an_hour_with_its_peaks_and_gaps) {
  ChartHistory history;
  ChartHistory::ProcessMetrics metrics;
  metrics.Add()->set_name("nyala_gateway_statement_seconds:rate");
  metrics.Add()->set_name("nyala_gateway_statement_seconds:p99");
  const std::array<const ChartHistory::ProcessMetrics*, 2> processes = {&metrics, &metrics};
  const MonotonicTime end_time(2h);
  for (MonotonicTime now; now <= end_time; now += ChartHistory::kSampleInterval) {
    const Duration age = end_time - now;
    for (pb::Metric& metric : metrics) metric.set_value(age == 61min ? 9 : age == 10min ? 5 : 1);
    if (age < 30min || age > 31min) history.add_sample(now, processes);
  }
  const auto points = history.describe_charts(end_time, 0us).points();
  EXPECT_LT(points.size(), ChartHistory::kPointCount + 10);
  EXPECT_EQ(points[0].age_ms(), 3'600'000);
  EXPECT_EQ(std::ranges::count_if(points, &pb::Charts::Point::follows_gap), 2);
  const auto peak = std::ranges::max(points, {}, [](const auto& point) { return point.values(0); });
  EXPECT_EQ(std::pair(peak.values(0), peak.values(1)), std::pair(10.0F, 5.0F));
  EXPECT_NEAR(peak.age_ms(), 600'000, 20'000);
}

}  // namespace
}  // namespace nyala
