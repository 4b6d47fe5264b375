#include <gtest/gtest.h>

#include <list>

#include "common/check.h"
#include "io/free_address.h"
#include "io/rpc.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = 1 << 20;
/// Responds with the request's size. The second is for servers.
constexpr RpcMethod kMeasure{1};
constexpr RpcMethod kPeerMeasure{2};
/// Responds with 32 MiB, which is more than the kernel buffers.
constexpr RpcMethod kDownload{3};

class SocketMemoryTest : public testing::Test {
 protected:
  struct Client {
    void send_call(const Address& address, RpcMethod method, size_t request_bytes) {
      ++pending_count;
      rpc.send_call(address, method, std::string(request_bytes, 'r'), 5min,
                    [this](Result<SharedBytes> response) {
                      --pending_count;
                      outcomes.emplace_back(response ? response->get_view().substr(0, 16)
                                                     : get_error_name(response.error().code));
                    });
    }

    std::unique_ptr<Environment> environment = check_ok(create_real_environment({}));
    RpcClient rpc{*environment};
    std::vector<std::string> outcomes;
    size_t pending_count = 0;
    bool is_paused = false;
  };

  SocketMemoryTest() {
    const auto send_size = [](SharedBytes request, RpcResponder responder) {
      responder.send_response(std::to_string(request.get_size()));
    };
    server_.register_handler(kMeasure, PeerRole::kReadOnly, send_size);
    server_.register_handler(kPeerMeasure, PeerRole::kServer, send_size);
    server_.register_handler(kDownload, PeerRole::kReadOnly, [this](auto, RpcResponder responder) {
      ++download_count_;
      responder.send_response(std::string(32 * kMebibyte, 'd'));
    });
    check_ok(server_.start_listening(address_));
  }

  Network& get_network() { return environment_->get_network(); }
  size_t get_used_bytes() { return get_network().get_memory_usage().total_bytes; }

  void wait_until(const std::function<bool()>& is_done) {
    while (!environment_->get_loop().run_until(is_done, 100us)) {
      peak_bytes_ = std::max(peak_bytes_, get_used_bytes());
      for (Client& client : clients_) {
        if (!client.is_paused) client.environment->get_loop().run_until([] { return false; }, 10us);
      }
    }
  }
  std::string run_call(Client& client, RpcMethod method, size_t request_bytes) {
    client.send_call(address_, method, request_bytes);
    wait_until([&] { return client.pending_count == 0; });
    return client.outcomes.back();
  }

  const Address address_ = find_free_address();
  const std::unique_ptr<Environment> environment_ = check_ok(create_real_environment({}));
  RpcServer server_{*environment_};
  std::list<Client> clients_;
  size_t peak_bytes_ = 0;
  size_t download_count_ = 0;
};

TEST_F(SocketMemoryTest, receives_large_requests_in_turn) {
  get_network().limit_memory({.request_bytes = 10 * kMebibyte});
  clients_.resize(8);
  for (Client& client : clients_) client.send_call(address_, kMeasure, 8 * kMebibyte);
  for (Client& client : clients_) {
    EXPECT_EQ(run_call(client, kMeasure, 5), "5");
    EXPECT_EQ(client.outcomes.front(), std::to_string(8 * kMebibyte));
  }
  EXPECT_LT(peak_bytes_, 10 * kMebibyte);
}

TEST_F(SocketMemoryTest, refuses_an_oversized_request_of_a_client_and_keeps_the_connection) {
  get_network().limit_memory({.max_request_bytes = 100'000});
  Client& client = clients_.emplace_back();
  client.send_call(address_, kMeasure, 8 * kMebibyte);
  EXPECT_EQ(run_call(client, kMeasure, 90'000), "90000");
  EXPECT_EQ(client.outcomes.front(), "LIMIT_EXCEEDED");
  EXPECT_LT(peak_bytes_, kMebibyte);
  EXPECT_EQ(run_call(client, kPeerMeasure, 1), "1");
  EXPECT_EQ(run_call(client, kPeerMeasure, 200'000), "200000");
}

TEST_F(SocketMemoryTest, disconnects_a_stalled_sender_for_a_waiting_one) {
  get_network().limit_memory({.request_bytes = kMebibyte});
  Client& stalled = clients_.emplace_back();
  stalled.send_call(address_, kMeasure, 128 * kMebibyte);
  wait_until([&] { return get_used_bytes() > kMebibyte; });
  stalled.is_paused = true;
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 100'000), "100000");
  EXPECT_LT(get_used_bytes(), kMebibyte);
}

TEST_F(SocketMemoryTest, disconnects_a_client_that_does_not_read_its_responses) {
  get_network().limit_memory({.response_bytes = kMebibyte});
  Client& stalled = clients_.emplace_back();
  for (int count = 0; count < 4; ++count) stalled.send_call(address_, kDownload, 0);
  wait_until([&] { return download_count_ != 0; });
  stalled.is_paused = true;
  wait_until([&] { return get_used_bytes() == 0; });
  stalled.is_paused = false;
  wait_until([&] { return stalled.pending_count == 0; });
  EXPECT_EQ(stalled.outcomes.back(), "CONNECTION_LOST");
  EXPECT_EQ(run_call(stalled, kDownload, 0), std::string(16, 'd'));
}

TEST_F(SocketMemoryTest, refuses_clients_but_not_servers_above_the_connection_limit) {
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 1), "1");
  get_network().limit_memory({.connection_bytes = 1});
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 1), "UNAVAILABLE");
  EXPECT_EQ(run_call(clients_.emplace_back(), kPeerMeasure, 1), "1");
  EXPECT_EQ(run_call(clients_.front(), kMeasure, 1), "1");
}

}  // namespace
}  // namespace nyala
