#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "common/check.h"
#include "io/network/free_address.h"
#include "io/rpc.h"
#include "io/rpc/rpc_frame.h"
#include "io/rpc/rpc_relay.h"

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

TEST_F(SocketMemoryTest, rejects_an_oversized_request_of_a_client_and_keeps_the_connection) {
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

TEST_F(SocketMemoryTest, keeps_a_sender_that_was_paused_together_with_the_server) {
  get_network().limit_memory({.request_bytes = kMebibyte});
  Client& waiting = clients_.emplace_back();
  ASSERT_EQ(run_call(waiting, kMeasure, 1), "1");
  Client& sender = clients_.emplace_back();
  sender.send_call(address_, kMeasure, 32 * kMebibyte);
  wait_until([&] { return get_used_bytes() > kMebibyte; });
  const auto run_loop = [](Environment& environment, Duration duration) {
    environment.get_loop().run_until([] { return false; }, duration);
  };
  run_loop(*environment_, 200ms);
  waiting.send_call(address_, kMeasure, 100'000);
  run_loop(*waiting.environment, 20ms);
  run_loop(*environment_, 20ms);
  std::this_thread::sleep_for(600ms);
  run_loop(*environment_, 20ms);
  wait_until([&] { return sender.pending_count == 0; });
  EXPECT_EQ(sender.outcomes.back(), std::to_string(32 * kMebibyte));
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

TEST_F(SocketMemoryTest, rejects_clients_but_not_servers_above_the_connection_limit) {
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 1), "1");
  get_network().limit_memory({.connection_bytes = 1});
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 1), "UNAVAILABLE");
  EXPECT_EQ(run_call(clients_.emplace_back(), kPeerMeasure, 1), "1");
  EXPECT_EQ(run_call(clients_.front(), kMeasure, 1), "1");
}

/// The fixture's environment relays to `target_`. RpcServer would exempt a caller without
/// credentials.
class RelayMemoryTest : public SocketMemoryTest {
 protected:
  struct Session {
    std::unique_ptr<Connection> caller;
    std::unique_ptr<RpcRelay> relay;
  };

  RelayMemoryTest() {
    target_.register_handler(kEcho, PeerRole::kReadOnly,
                             [](SharedBytes request, RpcResponder responder) {
                               responder.send_response(request.get_view());
                             });
    target_.register_handler(kDownload, PeerRole::kReadOnly, [](auto, RpcResponder responder) {
      responder.send_response(std::string(32 * kMebibyte, 'd'));
    });
    check_ok(target_.start_listening(target_address_));
    listener_ = check_ok(get_network().open_listener(
        relay_address_, std::bind_front(&RelayMemoryTest::start_relay, this)));
  }

  ConnectionCallbacks start_relay(std::unique_ptr<Connection> caller) {
    Session& session = sessions_.emplace_back(std::move(caller));
    const auto close_session = [&session] { session = {}; };
    session.relay = std::make_unique<RpcRelay>(
        get_network(), *session.caller, PeerRole::kReadOnly, /*caller_group_id=*/0, target_address_,
        get_gauge(environment_->get_metrics(), "relays", "Relays"), close_session);
    return {.on_frame = std::bind_front(&RpcRelay::forward_frame, session.relay.get()),
            .on_close = [close_session](const Error&) { close_session(); }};
  }

  Connection& open_relayed_connection(Client& client) {
    return *connections_.emplace_back(client.environment->get_network().open_connection(
        relay_address_,
        {.on_frame =
             [this](SharedBytes frame) { frame_kinds_.push_back(split_header(frame).kind); },
         .on_close = [this](const Error&) { ++closed_count_; }}));
  }

  static constexpr RpcMethod kEcho{4};
  const Address target_address_ = find_free_address();
  const Address relay_address_ = find_free_address();
  std::list<Session> sessions_;
  std::unique_ptr<Listener> listener_;
  RpcServer target_{*clients_.emplace_back().environment};
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<FrameKind> frame_kinds_;
  size_t closed_count_ = 0;
};

TEST_F(RelayMemoryTest, forwards_the_frames_of_many_connections_within_one_share) {
  constexpr size_t kConnectionCount = 8;
  constexpr size_t kCallCount = 16;
  get_network().limit_memory({.request_bytes = 64 * kMebibyte});
  Client& client = clients_.emplace_back();
  for (size_t index = 0; index < kConnectionCount; ++index) {
    Connection& connection = open_relayed_connection(client);
    for (uint64_t call_id = 1; call_id <= kCallCount; ++call_id) {
      send_rpc_frame(connection, {FrameKind::kRequest, kEcho.value, call_id},
                     std::string(kMebibyte, 'r'));
    }
  }
  wait_until(
      [&] { return frame_kinds_.size() == kConnectionCount * kCallCount || closed_count_ != 0; });
  EXPECT_EQ(closed_count_, 0);
  EXPECT_LT(peak_bytes_, 64 * kMebibyte);
}

TEST_F(RelayMemoryTest, holds_one_response_for_a_stalled_reader_until_others_need_the_memory) {
  get_network().limit_memory({.request_bytes = kMebibyte});
  Client& stalled = clients_.emplace_back();
  Connection& connection = open_relayed_connection(stalled);
  for (uint64_t call_id = 1; call_id <= 4; ++call_id) {
    send_rpc_frame(connection, {FrameKind::kRequest, kDownload.value, call_id}, {});
  }
  wait_until([&] { return get_used_bytes() > kMebibyte; });
  stalled.is_paused = true;
  EXPECT_EQ(run_call(clients_.emplace_back(), kMeasure, 100'000), "100000");
  wait_until([&] { return get_used_bytes() < kMebibyte; });
  EXPECT_LT(peak_bytes_, 34 * kMebibyte);
}

TEST_F(RelayMemoryTest, turns_an_oversized_response_into_an_error) {
  get_network().limit_memory({.max_request_bytes = kMebibyte});
  Connection& connection = open_relayed_connection(clients_.emplace_back());
  send_rpc_frame(connection, {FrameKind::kRequest, kDownload.value, 1}, {});
  send_rpc_frame(connection, {FrameKind::kRequest, kEcho.value, 2}, {});
  wait_until([&] { return frame_kinds_.size() == 2; });
  EXPECT_EQ(frame_kinds_, std::vector({FrameKind::kError, FrameKind::kResponse}));
  EXPECT_LT(peak_bytes_, kMebibyte);
}

}  // namespace
}  // namespace nyala
