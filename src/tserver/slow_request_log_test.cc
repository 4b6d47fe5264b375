#include "tserver/slow_request_log.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(SlowRequestLogTest, logs_the_stages_of_slow_requests_at_a_limited_rate) {
  SlowRequestLog log("read");
  log.set_threshold(100ms);
  const SlowRequestLog::Stage stages[] = {{"queue_wait", 1500us}, {"scan", 90ms}};
  const auto record_request = [&](Duration end_time, Duration latency) {
    const MonotonicTime now(end_time);
    return log.record_request(now - latency, now, "tablets", 3, stages,
                              [] { return " query_id=7"; });
  };
  EXPECT_EQ(record_request(1s, 99ms), std::nullopt);
  EXPECT_EQ(
      record_request(1s, 100ms),
      "slow read: total_ms=100.0 queue_wait_ms=1.5 scan_ms=90.0 tablets=3 omitted=0 query_id=7");
  EXPECT_EQ(record_request(1399ms, 1s), std::nullopt);
  EXPECT_EQ(
      record_request(1400ms, 1s),
      "slow read: total_ms=1000.0 queue_wait_ms=1.5 scan_ms=90.0 tablets=3 omitted=1 query_id=7");
}

}  // namespace
}  // namespace nyala
