#include "master/membership/majority_clock.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::chrono_literals;

class MajorityClockTest : public testing::Test {
 protected:
  /// A `wall_time` of 0 sends no report.
  pb::ServerRecord& add_server(const std::string& address, std::chrono::hours wall_time) {
    const ServerId id{servers_.size() + 1};
    pb::HeartbeatRequest heartbeat;
    heartbeat.set_server_id(id.value);
    heartbeat.set_incarnation(1);
    heartbeat.set_wall_time_us(std::chrono::microseconds(wall_time).count());
    if (wall_time != 0h) view_.apply_heartbeat(heartbeat);
    servers_[id].set_address(address);
    return servers_[id];
  }
  std::chrono::microseconds get_time() const { return compute_majority_time(servers_, view_); }

  MasterOptions options_;
  ClusterView view_{options_, MonotonicTime()};
  std::map<ServerId, pb::ServerRecord> servers_;
};

TEST_F(MajorityClockTest, ignores_a_minority_in_either_direction) {
  add_server("a:1", 10h);
  add_server("b:1", 900h);
  EXPECT_EQ(get_time(), 10h);
  add_server("c:1", 1h);
  EXPECT_EQ(get_time(), 10h);
}

TEST_F(MajorityClockTest, counts_machines_instead_of_servers) {
  add_server("a:1", 10h);
  add_server("b:1", 10h);
  for (const char* address : {"c:1", "c:2", "c:3"}) add_server(address, 900h);
  EXPECT_EQ(get_time(), 10h);
}

TEST_F(MajorityClockTest, counts_a_silent_server_until_it_has_left) {
  add_server("a:1", 900h);
  pb::ServerRecord& silent_server = add_server("b:1", 0h);
  EXPECT_EQ(get_time(), 0h);
  silent_server.set_is_declared_lost(true);
  EXPECT_EQ(get_time(), 900h);
  view_.advance_time(view_.get_time() + kMaxClockReportAge + 1s);
  EXPECT_EQ(get_time(), 0h);
}

}  // namespace
}  // namespace nyala
