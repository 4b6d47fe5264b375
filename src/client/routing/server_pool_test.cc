#include "client/routing/server_pool.h"

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

TEST(ServerPool, stops_avoiding_a_server_while_the_application_is_idle) {
  const auto simulation = Simulation::create_simulation({});
  Environment& environment = simulation->get_machine("client").start_process([] {});
  Scheduler scheduler(environment.get_loop());
  ClusterClock clock(environment.get_loop());
  ServerPool servers(environment, scheduler, clock);
  RemoteServer& server = servers.get_server("server:1");

  servers.record_slowness(server);
  scheduler.suspend_time();
  simulation->run_for(200ms);
  EXPECT_TRUE(servers.is_avoided(server));
  simulation->run_for(100ms);
  scheduler.resume_time();
  EXPECT_FALSE(servers.is_avoided(server));
}

}  // namespace
}  // namespace nyala::client_internal
