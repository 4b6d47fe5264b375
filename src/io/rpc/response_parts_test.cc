#include "io/rpc/response_parts.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/limits.h"
#include "common/version_gate.h"
#include "io/network/free_address.h"
#include "io/rpc.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = 1 << 20;
/// The request is the size of the response.
constexpr RpcMethod kDownload{1};

std::string make_response(size_t size_bytes) {
  std::string response(size_bytes, 0);
  for (size_t index = 0; index < size_bytes; ++index) {
    response[index] = static_cast<char>(index % 251);
  }
  return response;
}

class ResponsePartsTest : public testing::Test {
 protected:
  ResponsePartsTest() {
    server_.register_handler(
        kDownload, PeerRole::kReadOnly, [this](SharedBytes request, RpcResponder responder) {
          ++request_count_;
          responder.send_response(make_response(std::stoul(std::string(request.get_view()))));
        });
    check_ok(server_.start_listening(address_));
  }

  void enable_parts() {
    server_environment_->get_version_gate().observe_cluster_version(kResponsePartsFeature.version);
  }
  RpcCallId start_download(size_t size_bytes) {
    return client_.send_call(
        address_, kDownload, std::to_string(size_bytes), 5min,
        [this, size_bytes](const Result<SharedBytes>& response) {
          EXPECT_TRUE(response && response->get_view() == make_response(size_bytes));
          finished_sizes_.push_back(size_bytes);
        });
  }
  void wait_until(const std::function<bool()>& is_done) {
    while (!server_environment_->get_loop().run_until(is_done, 100us)) {
      client_environment_->get_loop().run_until(is_done, 100us);
    }
  }
  size_t get_unsent_bytes() const {
    return server_environment_->get_network().get_memory_usage().response_bytes;
  }

  const Address address_ = find_free_address();
  const std::unique_ptr<Environment> server_environment_ = check_ok(create_real_environment({}));
  const std::unique_ptr<Environment> client_environment_ = check_ok(create_real_environment({}));
  RpcServer server_{*server_environment_};
  RpcClient client_{*client_environment_};
  size_t request_count_ = 0;
  std::vector<size_t> finished_sizes_;
};

TEST_F(ResponsePartsTest, smaller_responses_overtake_larger_ones) {
  enable_parts();
  for (const size_t size_bytes : {40 * kMebibyte + 1, kMebibyte, size_t{10}}) {
    start_download(size_bytes);
  }
  wait_until([&] { return finished_sizes_.size() == 3; });
  EXPECT_EQ(finished_sizes_, (std::vector<size_t>{10, kMebibyte, 40 * kMebibyte + 1}));
  EXPECT_EQ(get_unsent_bytes(), 0);
}

TEST_F(ResponsePartsTest, response_is_one_frame_before_the_upgrade_is_finalized) {
  start_download(8 * kMebibyte);
  start_download(10);
  wait_until([&] { return finished_sizes_.size() == 2; });
  EXPECT_EQ(finished_sizes_, (std::vector<size_t>{8 * kMebibyte, 10}));
}

TEST_F(ResponsePartsTest, cancellation_drops_the_unsent_parts) {
  enable_parts();
  const RpcCallId call_id = start_download(64 * kMebibyte);
  wait_until([&] { return request_count_ == 1; });
  EXPECT_GE(get_unsent_bytes(), 64 * kMebibyte);
  client_.cancel_call(address_, call_id);
  start_download(kMebibyte);
  wait_until([&] { return !finished_sizes_.empty(); });
  EXPECT_EQ(finished_sizes_, std::vector{kMebibyte});
  EXPECT_EQ(get_unsent_bytes(), 0);
}

TEST_F(ResponsePartsTest, client_that_confirms_no_part_is_disconnected_at_the_memory_limit) {
  enable_parts();
  server_environment_->get_network().limit_memory({.response_bytes = kMebibyte});
  std::optional<ErrorCode> code;
  client_.send_call(address_, kDownload, std::to_string(8 * kMebibyte), 5min,
                    [&](const Result<SharedBytes>& response) { code = response.error().code; });
  wait_until([&] { return request_count_ == 1; });
  EXPECT_TRUE(
      server_environment_->get_loop().run_until([&] { return get_unsent_bytes() == 0; }, 1min));
  wait_until([&] { return code.has_value(); });
  EXPECT_EQ(code, ErrorCode::kConnectionLost);
}

TEST_F(ResponsePartsTest, assembler_rejects_parts_that_contradict_the_size_or_lack_a_grant) {
  TransferWindow window(client_environment_->get_loop());
  const std::unique_ptr<Connection> connection = client_environment_->get_network().open_connection(
      address_, {.on_frame = [](SharedBytes) {}, .on_close = [](const Error&) {}});
  const auto create_assembler = [&] { return ResponseAssembler(window, *connection); };
  EXPECT_FALSE(create_assembler().add_part({.fence = kMaxMessageBytes + 1}, "a"));
  EXPECT_FALSE(create_assembler().add_part({.fence = 1}, "ab"));
  ResponseAssembler offered = create_assembler();
  ASSERT_TRUE(offered.add_part({.fence = 2}, ""));
  EXPECT_FALSE(offered.add_part({.fence = 2}, "ab"));
  ResponseAssembler assembler = create_assembler();
  ASSERT_TRUE(assembler.add_part({.fence = 3}, "ab"));
  EXPECT_FALSE(assembler.add_part({.fence = 4}, "c"));
  EXPECT_FALSE(assembler.is_complete());
  ASSERT_TRUE(assembler.add_part({.fence = 3}, "c"));
  ASSERT_TRUE(assembler.is_complete());
  EXPECT_EQ(assembler.get_response().get_view(), "abc");
}

}  // namespace
}  // namespace nyala
