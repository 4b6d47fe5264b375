#include "io/rpc_proxy.h"

#include <gtest/gtest.h>

#include "io/proxy_client.h"
#include "io/rpc.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr RpcMethod kEchoMethod{1};
constexpr RpcMethod kHeldMethod{2};
const Address kServerAddress = "server:1";
const std::string kProxyPath = "proxy:1";

class RpcProxyTest : public testing::Test {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<SharedBytes>>>;

  void SetUp() override {
    start_server();
    start_proxy();
    Environment& environment =
        simulation_->get_machine("client").start_process([this] { clients_.clear(); });
    for (int index = 0; index < 2; ++index)
      clients_.emplace_back(environment).use_proxy(kProxyPath);
    simulation_->set_link_blocked("client", "server", true);
  }
  void TearDown() override { simulation_.reset(); }

  void start_server() {
    server_.emplace(simulation_->get_machine("server").start_process([this] { server_.reset(); }));
    server_->register_handler(kEchoMethod, PeerRole::kReadOnly,
                              [](const SharedBytes& request, const RpcResponder& responder) {
                                responder.send_response(request.get_view());
                              });
    server_->register_handler(kHeldMethod, PeerRole::kReadOnly,
                              [this](const SharedBytes&, RpcResponder responder) {
                                held_tokens_.push_back(responder.track_call());
                                held_responders_.push_back(std::move(responder));
                              });
    ASSERT_TRUE(server_->start_listening(kServerAddress));
  }

  void start_proxy() {
    proxy_.emplace(simulation_->get_machine("proxy").start_process([this] { proxy_.reset(); }));
    ASSERT_TRUE(proxy_->start_listening(kProxyPath));
  }

  Outcome send_call(size_t client_index, RpcMethod method, std::string_view request = {}) {
    auto outcome = std::make_shared<Outcome::element_type>();
    clients_[client_index].send_call(kServerAddress, method, request, 1min,
                                     [outcome](Result<SharedBytes> result) { *outcome = result; });
    return outcome;
  }

  /// Returns the response, or the name of the error.
  std::string wait_for_outcome(const Outcome& outcome) {
    simulation_->run_until([&] { return outcome->has_value(); }, 1h);
    const Result<SharedBytes>& result = outcome->value();
    return std::string(result ? result->get_view() : get_error_name(result.error().code));
  }

  Outcome hold_call(size_t client_index) {
    Outcome outcome = send_call(client_index, kHeldMethod);
    simulation_->run_for(1s);
    return outcome;
  }

  std::optional<RpcServer> server_;
  std::optional<RpcProxy> proxy_;
  std::deque<RpcClient> clients_;
  std::vector<std::weak_ptr<void>> held_tokens_;
  std::vector<RpcResponder> held_responders_;
  std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
};

TEST_F(RpcProxyTest, separates_the_equal_call_ids_of_two_clients) {
  const Outcome first = send_call(0, kEchoMethod, "first");
  const Outcome second = send_call(1, kEchoMethod, "second");
  EXPECT_EQ(wait_for_outcome(first), "first");
  EXPECT_EQ(wait_for_outcome(second), "second");
}

TEST_F(RpcProxyTest, cancels_only_the_calls_of_the_client_that_cancels_or_ends) {
  hold_call(1);
  hold_call(0);
  const Outcome remaining = hold_call(0);
  clients_[0].cancel_call(kServerAddress, RpcCallId{1});
  simulation_->run_for(1s);
  EXPECT_FALSE(held_tokens_[0].expired());
  EXPECT_TRUE(held_tokens_[1].expired());
  clients_.pop_back();
  simulation_->run_for(1s);
  EXPECT_TRUE(held_tokens_[0].expired());
  for (const RpcResponder& responder : held_responders_) responder.send_response("late");
  EXPECT_EQ(wait_for_outcome(remaining), "late");
}

TEST_F(RpcProxyTest, distinguishes_a_lost_call_from_an_undelivered_one) {
  const Outcome held = hold_call(0);
  simulation_->get_machine("server").kill_process();
  EXPECT_EQ(wait_for_outcome(held), "CONNECTION_LOST");
  EXPECT_EQ(wait_for_outcome(send_call(0, kEchoMethod)), "UNAVAILABLE");
  start_server();
  EXPECT_EQ(wait_for_outcome(send_call(0, kEchoMethod, "again")), "again");
}

TEST_F(RpcProxyTest, reconnects_to_a_restarted_proxy) {
  const Outcome held = hold_call(0);
  simulation_->get_machine("proxy").kill_process();
  EXPECT_EQ(wait_for_outcome(held), "CONNECTION_LOST");
  start_proxy();
  EXPECT_EQ(wait_for_outcome(send_call(0, kEchoMethod, "again")), "again");
}

TEST_F(RpcProxyTest, sends_a_large_request_directly_and_keeps_the_earlier_calls) {
  const Outcome held = hold_call(0);
  const std::string request(ProxyClient::kMaxSharedRequestBytes + 1, 'x');
  const Outcome large = send_call(0, kEchoMethod, request);
  held_responders_[0].send_response("earlier");
  EXPECT_EQ(wait_for_outcome(held), "earlier");
  simulation_->run_for(1s);
  EXPECT_FALSE(large->has_value());
  simulation_->unblock_links();
  EXPECT_EQ(wait_for_outcome(large), request);
}

TEST_F(RpcProxyTest, reports_a_delivered_call_as_lost_when_the_direct_connection_fails) {
  const Outcome held = hold_call(0);
  simulation_->set_link_blocked("server", "proxy", true);
  simulation_->set_link_blocked("client", "server", false);
  simulation_->get_machine("server").kill_process();
  send_call(0, kEchoMethod, std::string(ProxyClient::kMaxSharedRequestBytes + 1, 'x'));
  EXPECT_EQ(wait_for_outcome(held), "CONNECTION_LOST");
}

}  // namespace
}  // namespace nyala
