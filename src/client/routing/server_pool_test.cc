#include "client/routing/server_pool.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

class ServerPoolTest : public testing::Test {
 protected:
  void start_server() {
    rpc_server_.emplace(server_machine_.start_process([this] { rpc_server_.reset(); }));
    for (const RpcMethod method : {kPingMethod, kWriteMethod}) {
      rpc_server_->register_handler(
          method, PeerRole::kReadOnly,
          [](const SharedBytes&, const RpcResponder& responder) { responder.send_response({}); });
    }
    check_ok(rpc_server_->start_listening(server_.address));
  }
  void send_call(RemoteServer& server) {
    servers_.send_call(server, kWriteMethod, {}, [](const auto&) {});
  }

  std::optional<RpcServer> rpc_server_;
  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  SimulatedMachine& server_machine_ = simulation_->get_machine("server");
  Environment& environment_ = simulation_->get_machine("client").start_process([] {});
  Scheduler scheduler_{environment_.get_loop()};
  ClusterClock clock_{environment_.get_loop()};
  ServerPool servers_{environment_, scheduler_, clock_};
  RemoteServer& server_ = servers_.get_server("server:1");
};

TEST_F(ServerPoolTest, avoids_a_failed_server_until_it_answers_a_ping) {
  send_call(server_);
  simulation_->run_for(10s);
  EXPECT_TRUE(servers_.is_avoided(server_));
  start_server();
  send_call(servers_.get_server("other:1"));
  simulation_->run_for(10ms);
  EXPECT_FALSE(servers_.is_avoided(server_));
}

TEST_F(ServerPoolTest, a_late_client_does_not_suspect_a_server_whose_response_it_has_not_read) {
  start_server();
  bool is_suspected = false;
  servers_.set_silence_handler([&](RemoteServer&) { is_suspected = true; });
  const Ticker ticker(scheduler_, [&] { is_suspected |= servers_.is_unresponsive(server_); });
  send_call(server_);
  simulation_->run_for(1s);
  // The client's timers are due before the response, which also arrives during its pause.
  simulation_->set_send_delay("server", 30ms, 1);
  servers_.check_server(server_);
  simulation_->get_machine("client").set_paused(true);
  simulation_->run_for(1s);
  simulation_->get_machine("client").set_paused(false);
  simulation_->run_for(1s);
  EXPECT_FALSE(is_suspected);
}

}  // namespace
}  // namespace nyala::client_internal
