// The socket network with a mock name lookup. Every name that resolves is the loopback address.
#include "io/network/host_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "io/network/free_address.h"
#include "io/network/socket_network.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Shared with the lookup threads, which may outlive a test.
struct MockNames {
  std::latch release{1};
  std::atomic<int> blocked_count = 0;
  std::atomic<bool> blocks_every_name = false;
  std::atomic<bool> fails_every_name = false;
};

class HostResolverTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto look_up_host = [names = names_](const std::string& host_name) -> HostAddresses {
      if (host_name.starts_with("slow") || names->blocks_every_name) {
        ++names->blocked_count;
        names->release.wait();
      }
      if (names->fails_every_name) return make_error(ErrorCode::kUnavailable, "no such host");
      return std::vector<asio::ip::address>{asio::ip::address_v4::loopback()};
    };
    network_ = create_socket_network(loop_, {}, look_up_host).value();
    const Address address = find_free_address();
    port_suffix_ = address.substr(address.rfind(':'));
    listener_ = network_
                    ->open_listener(address,
                                    [this](std::unique_ptr<Connection> connection) {
                                      connections_.push_back(std::move(connection));
                                      return ConnectionCallbacks{
                                          [this](const SharedBytes&) { ++frame_count_; },
                                          [](const Error&) {}};
                                    })
                    .value();
  }

  void TearDown() override {
    connections_.clear();
    listener_.reset();
    loop_.discard_tasks();
    network_.reset();
    names_->release.count_down();
  }

  void send_frame(const std::string& host_name) {
    connections_.push_back(network_->open_connection(
        host_name + port_suffix_,
        {[](const SharedBytes&) {}, [this](const Error& error) { errors_.push_back(error); }}));
    connections_.back()->send_frame("frame", {});
  }

  bool wait_for_frames(int count) {
    return loop_.run_until([&] { return frame_count_ == count; }, 60s);
  }

  const std::shared_ptr<MockNames> names_ = std::make_shared<MockNames>();
  AsioEventLoop loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::string port_suffix_;
  std::vector<Error> errors_;
  int frame_count_ = 0;
};

TEST_F(HostResolverTest, blocked_names_delay_neither_other_names_nor_destruction) {
  for (int index = 0; index < 100; ++index) send_frame(fmt::format("slow{}.test", index % 10));
  send_frame("fast.test");
  ASSERT_TRUE(wait_for_frames(1));
  while (names_->blocked_count < 10) loop_.run_until([] { return false; }, 1ms);
  EXPECT_EQ(names_->blocked_count, 10);
}

TEST_F(HostResolverTest, uses_known_addresses_while_lookups_fail_or_block) {
  send_frame("server.test");
  ASSERT_TRUE(wait_for_frames(1));
  names_->fails_every_name = true;
  send_frame("server.test");
  ASSERT_TRUE(wait_for_frames(2));
  names_->blocks_every_name = true;
  send_frame("server.test");
  ASSERT_TRUE(wait_for_frames(3));
  send_frame("server.test");
  ASSERT_TRUE(wait_for_frames(4));
}

TEST_F(HostResolverTest, reports_an_unknown_name_and_looks_it_up_again) {
  names_->fails_every_name = true;
  send_frame("server.test");
  ASSERT_TRUE(loop_.run_until([&] { return !errors_.empty(); }, 60s));
  EXPECT_EQ(errors_.front().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(errors_.front().message.contains("no such host"));
  names_->fails_every_name = false;
  send_frame("server.test");
  EXPECT_TRUE(wait_for_frames(1));
}

}  // namespace
}  // namespace nyala
