#include <gtest/gtest.h>

#include <thread>

#include "common/check.h"
#include "io/environment.h"
#include "io/network/free_address.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Both ends of its connections are in one environment.
class ThreadedNetworkTest : public testing::Test {
 protected:
  ThreadedNetworkTest() { start_listening(); }

  void start_listening() {
    listener_ = check_ok(get_network().open_listener(address_, [this](auto connection) {
      Connection& accepted = *accepted_.emplace_back(std::move(connection));
      return ConnectionCallbacks{
          .on_frame = [this, &accepted](const SharedBytes& frame) { on_request_(accepted, frame); },
          .on_close = [this](const Error&) { ++closed_count_; }};
    }));
  }

  Network& get_network() const { return environment_->get_network(); }
  bool wait_until(const std::function<bool()>& is_done) const {
    return environment_->get_loop().run_until(is_done, 60s);
  }
  std::unique_ptr<Connection> open_connection(std::vector<std::string>& frames) {
    return get_network().open_connection(
        address_,
        {.on_frame = [&frames](const SharedBytes& frame) { frames.emplace_back(frame.get_view()); },
         .on_close = [this](const Error& error) { errors_.push_back(error.code); }});
  }

  const std::unique_ptr<Environment> environment_ =
      check_ok(create_real_environment({.socket_thread_count = 2}));
  const Address address_ = find_free_address();
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> accepted_;
  std::function<void(Connection&, const SharedBytes&)> on_request_ = [](Connection& connection,
                                                                        const SharedBytes& frame) {
    connection.send_shared_frame({}, frame);
  };
  size_t closed_count_ = 0;
  std::vector<ErrorCode> errors_;
};

TEST_F(ThreadedNetworkTest, delivers_the_frames_of_each_connection_in_order) {
  std::vector<std::string> expected;
  for (size_t size = 1; size < 3'000'000; size = size * 3 + 1)
    expected.emplace_back(size, 'a' + size % 26);
  for (int number = 0; number < 1000; ++number) expected.push_back(std::to_string(number));
  std::array<std::vector<std::string>, 5> responses;
  std::vector<std::unique_ptr<Connection>> connections;
  for (std::vector<std::string>& frames : responses) {
    connections.push_back(open_connection(frames));
    for (const std::string_view frame : expected)
      connections.back()->send_frame(frame.substr(0, 1), frame.substr(1));
    EXPECT_GT(connections.back()->get_queued_bytes(), expected.size());
  }
  for (const std::vector<std::string>& frames : responses) {
    ASSERT_TRUE(wait_until([&] { return frames.size() == expected.size(); }));
    EXPECT_TRUE(frames == expected);
  }
  EXPECT_EQ(accepted_[0]->get_peer_role(), PeerRole::kServer);
  while (connections[0]->get_queued_bytes() != 0)
    environment_->get_loop().run_until([] { return false; }, 1ms);
}

TEST_F(ThreadedNetworkTest, reports_a_close_to_the_other_end_only) {
  std::vector<std::string> frames;
  std::unique_ptr<Connection> connection = open_connection(frames);
  connection->send_frame("a", {});
  ASSERT_TRUE(wait_until([&] { return frames.size() == 1; }));
  connection.reset();
  ASSERT_TRUE(wait_until([&] { return closed_count_ == 1; }));

  // The second frame arrives with the first, but finds its connection destroyed.
  size_t request_count = 0;
  on_request_ = [&](Connection&, const SharedBytes&) {
    ++request_count;
    accepted_.clear();
  };
  connection = open_connection(frames);
  connection->send_frame("a", {});
  connection->send_frame("b", {});
  ASSERT_TRUE(wait_until([&] { return !errors_.empty(); }));
  EXPECT_EQ(errors_, std::vector{ErrorCode::kConnectionLost});
  EXPECT_FALSE(connection->is_rejected());
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(closed_count_, 1);
}

TEST_F(ThreadedNetworkTest, a_listener_holds_its_address_until_it_is_destroyed) {
  EXPECT_FALSE(get_network().open_listener(address_, {}));
  listener_.reset();
  std::vector<std::string> frames;
  const std::unique_ptr<Connection> connection = open_connection(frames);
  ASSERT_TRUE(wait_until([&] { return !errors_.empty(); }));
  EXPECT_EQ(errors_, std::vector{ErrorCode::kUnavailable});
  EXPECT_TRUE(connection->is_rejected());
  start_listening();
}

TEST_F(ThreadedNetworkTest, a_task_after_input_follows_the_frames_that_the_kernel_has) {
  const auto server = check_ok(create_real_environment({}));
  const Address address = find_free_address();
  std::unique_ptr<Connection> accepted;
  bool has_request = false;
  const auto listener = check_ok(server->get_network().open_listener(address, [&](auto connection) {
    accepted = std::move(connection);
    return ConnectionCallbacks{.on_frame = [&](const SharedBytes&) { has_request = true; }};
  }));
  size_t frame_count = 0;
  const auto connection = get_network().open_connection(
      address, {.on_frame = [&](const SharedBytes&) { ++frame_count; }});
  connection->send_frame("a", {});
  wait_until([] { return true; });
  ASSERT_TRUE(server->get_loop().run_until([&] { return has_request; }, 60s));
  for (size_t sent_count = 1; sent_count <= 200; ++sent_count) {
    accepted->send_frame("b", {});
    server->get_loop().run_until([] { return true; }, 0s);
    std::optional<size_t> observed_count;
    environment_->get_loop().run_after_input([&] { observed_count = frame_count; });
    ASSERT_TRUE(wait_until([&] { return observed_count.has_value(); }));
    ASSERT_EQ(*observed_count, sent_count);
  }
}

TEST_F(ThreadedNetworkTest, a_response_passes_the_backlog_of_accepted_connections) {
  std::vector<std::string> frames;
  const std::unique_ptr<Connection> connection = open_connection(frames);
  size_t request_count = 0;
  on_request_ = [&](Connection& accepted, const SharedBytes&) {
    if (request_count++ == 0) accepted.send_frame("response", {});
    std::this_thread::sleep_for(1ms);
  };
  constexpr size_t kRequestCount = 30'000;
  for (size_t index = 0; index < kRequestCount; ++index) connection->send_frame("a", {});
  ASSERT_TRUE(wait_until([&] { return !frames.empty(); }));
  // One read of the socket has over 6,000 requests.
  EXPECT_LT(request_count, 6000);
}

}  // namespace
}  // namespace nyala
