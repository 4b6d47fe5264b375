#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <filesystem>

#include "common/check.h"
#include "common/random.h"
#include "common/resource_group.h"
#include "common/version_gate.h"
#include "io/network/free_address.h"
#include "io/network/socket_stream.h"
#include "io/rpc.h"
#include "io/rpc/rpc_frame.h"
#include "io/security/credentials.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr RpcMethod kEcho{1};
constexpr RpcMethod kAdminEcho{2};
constexpr Duration kTimeout = 60s;

class RealEnvironmentTest : public testing::Test {
 protected:
  RealEnvironmentTest() { NYALA_CHECK(mkdtemp(directory_.data()) != nullptr); }
  ~RealEnvironmentTest() override { std::filesystem::remove_all(directory_); }

  std::string create_credentials(const std::string& authority, PeerRole role,
                                 const std::string& resource_group = {}) {
    const std::string authority_directory = directory_ + "/" + authority;
    if (!std::filesystem::exists(authority_directory))
      check_ok(create_certificate_authority(authority_directory));
    std::string output_directory = fmt::format("{}/{}", authority_directory, role);
    check_ok(issue_credentials(authority_directory, role, output_directory, {}, resource_group));
    return output_directory;
  }

  void start_server(const std::string& credentials_directory) {
    server_.reset();
    server_environment_ =
        check_ok(create_real_environment({.credentials_directory = credentials_directory}));
    server_.emplace(*server_environment_);
    const auto echo_request = [](SharedBytes request, RpcResponder responder) {
      responder.send_response(request.get_view());
    };
    server_->register_handler(kEcho, PeerRole::kReadOnly, echo_request);
    server_->register_handler(kAdminEcho, PeerRole::kAdmin, echo_request);
    check_ok(server_->start_listening(address_));
  }

  /// Sends the requests on one connection. Returns each response, or the name of its error.
  std::vector<std::string> call_server(const std::string& credentials_directory, RpcMethod method,
                                       const std::vector<std::string>& requests) {
    const auto environment =
        check_ok(create_real_environment({.credentials_directory = credentials_directory}));
    RpcClient client(*environment);
    std::vector<std::string> outcomes;
    for (const std::string& request : requests) {
      client.send_call(address_, method, request, kTimeout, [&](Result<SharedBytes> response) {
        outcomes.emplace_back(response ? response->get_view()
                                       : get_error_name(response.error().code));
      });
    }
    while (!environment->get_loop().run_until([&] { return outcomes.size() == requests.size(); },
                                              100us)) {
      if (server_) server_environment_->get_loop().run_until([] { return false; }, 100us);
    }
    return outcomes;
  }

  std::string directory_ = testing::TempDir() + "/nyala-io-XXXXXX";
  const Address address_ = find_free_address();
  std::unique_ptr<Environment> server_environment_;
  std::optional<RpcServer> server_;
};

TEST_F(RealEnvironmentTest, delivers_frames_of_every_size_in_order) {
  EXPECT_EQ(call_server("", kEcho, {"a"})[0], "UNAVAILABLE");
  start_server("");
  std::vector<std::string> requests = {""};
  for (size_t size = 1; size < 20'000'000; size = size * 3 + 1)
    requests.emplace_back(size, 'a' + size % 26);
  requests.insert(requests.end(), 5000, "small");
  EXPECT_TRUE(call_server("", kEcho, requests) == requests);
  EXPECT_EQ(call_server("", RpcMethod{99}, {"a"})[0], "UNAVAILABLE");
}

TEST_F(RealEnvironmentTest, keeps_serving_after_mutated_byte_streams) {
  start_server("");
  const auto [host, port] = check_ok(split_address(address_));
  const auto wait_until = [&](const std::function<bool()>& is_done) {
    while (!server_environment_->get_loop().run_until(is_done, 100us)) continue;
  };
  asio::io_context context;
  Random random(1);
  for (int attempt = 0; attempt < 500; ++attempt) {
    asio::ip::tcp::socket socket(context);
    socket.connect({asio::ip::make_address(host), port});
    socket.non_blocking(true);
    // The server's greeting is also a valid one of a client.
    std::string stream(8, '\0');
    wait_until([&] { return socket.available() >= stream.size(); });
    socket.read_some(asio::buffer(stream));
    ByteWriter writer(stream);
    for (uint64_t call_id = 1; call_id <= 3; ++call_id) {
      writer.write_fixed<uint32_t>(sizeof(FrameHeader) + 4);
      writer.write_fixed(FrameHeader{FrameKind::kRequest, kEcho.value, call_id});
      writer.write_raw("body");
    }
    const std::string valid_stream = stream;
    for (uint64_t count = random.draw_below(4); count > 0; --count)
      stream[random.draw_below(stream.size())] ^= static_cast<char>(1 << random.draw_below(8));
    asio::write(socket, asio::buffer(stream));
    if (stream == valid_stream) wait_until([&] { return socket.available() > 0; });
    socket.shutdown(asio::socket_base::shutdown_send);

    std::string response(256, '\0');
    asio::error_code error;
    wait_until([&] {
      if (!error || error == asio::error::would_block)
        socket.read_some(asio::buffer(response), error);
      return error && error != asio::error::would_block;
    });
  }
  EXPECT_EQ(call_server("", kEcho, {"a"})[0], "a");
}

TEST_F(RealEnvironmentTest, enforces_authority_and_role) {
  start_server(create_credentials("cluster", PeerRole::kServer));
  const std::string reader = create_credentials("cluster", PeerRole::kReadOnly);
  EXPECT_EQ(call_server(reader, kEcho, {"a"})[0], "a");
  EXPECT_EQ(call_server(reader, kAdminEcho, {"a"})[0], "PERMISSION_DENIED");
  EXPECT_EQ(call_server(create_credentials("cluster", PeerRole::kAdmin), kAdminEcho, {"a"})[0],
            "a");
  EXPECT_EQ(call_server("", kEcho, {"a"})[0], "PERMISSION_DENIED");

  const std::string foreigner = create_credentials("other", PeerRole::kAdmin);
  EXPECT_EQ(call_server(foreigner, kEcho, {"a"})[0], "PERMISSION_DENIED");
  std::filesystem::copy(reader + "/ca.pem", foreigner,
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(call_server(foreigner, kEcho, {"a"})[0], "PERMISSION_DENIED");

  start_server(reader);
  EXPECT_EQ(call_server(reader, kEcho, {"a"})[0], "PERMISSION_DENIED");
}

TEST_F(RealEnvironmentTest, a_relay_keeps_the_role_of_its_caller_and_serves_only_allowed_targets) {
  const std::string server_credentials = create_credentials("cluster", PeerRole::kServer);
  start_server(server_credentials);
  const Address relay_address = find_free_address();
  RpcServer relay(*server_environment_);
  bool is_allowed = true;
  relay.serve_as_relay([&](const Address& target) { return is_allowed && target == address_; });
  check_ok(relay.start_listening(relay_address));
  // Returns the kind of the response, or nothing if the relay closes the connection.
  const auto call_through_relay = [&](PeerRole role, RpcMethod method) {
    const auto environment = check_ok(
        create_real_environment({.credentials_directory = create_credentials("cluster", role)}));
    std::optional<FrameKind> kind;
    bool is_closed = false;
    const auto connection = open_routed_connection(
        environment->get_network(), address_, relay_address,
        {[&](SharedBytes frame) { kind = FrameKind{split_header(frame).kind}; },
         [&](const Error&) { is_closed = true; }});
    const char claimed_role = static_cast<char>(PeerRole::kServer);
    send_rpc_frame(*connection, {FrameKind::kRelayedRole}, {&claimed_role, 1});
    send_rpc_frame(*connection, {FrameKind::kRequest, method.value, 1}, "a");
    while (!environment->get_loop().run_until([&] { return kind || is_closed; }, 100us)) {
      server_environment_->get_loop().run_until([] { return false; }, 100us);
    }
    return kind;
  };
  EXPECT_EQ(call_through_relay(PeerRole::kReadOnly, kEcho), FrameKind::kResponse);
  EXPECT_EQ(call_through_relay(PeerRole::kReadOnly, kAdminEcho), FrameKind::kError);
  EXPECT_EQ(call_through_relay(PeerRole::kAdmin, kAdminEcho), FrameKind::kResponse);
  is_allowed = false;
  EXPECT_EQ(call_through_relay(PeerRole::kAdmin, kEcho), std::nullopt);
}

TEST_F(RealEnvironmentTest, a_client_cannot_leave_the_resource_group_of_its_credentials) {
  start_server(create_credentials("cluster", PeerRole::kServer));
  server_environment_->get_version_gate().observe_cluster_version(kResourceGroupFeature.version);
  const Address relay_address = find_free_address();
  RpcServer relay(*server_environment_);
  relay.serve_as_relay([](const Address&) { return true; });
  check_ok(relay.start_listening(relay_address));
  const Address target_address = find_free_address();
  RpcServer target(*server_environment_);
  std::optional<uint64_t> group_id;
  target.register_handler(kEcho, PeerRole::kReadOnly, [&](SharedBytes, RpcResponder responder) {
    group_id = responder.get_group_id(/*claimed_group_id=*/7);
  });
  check_ok(target.start_listening(target_address));
  const std::string credentials = create_credentials("cluster", PeerRole::kReadOnly, "analysts");
  const auto environment =
      check_ok(create_real_environment({.credentials_directory = credentials}));
  for (const Address& via : {Address(), relay_address}) {
    const auto connection = open_routed_connection(environment->get_network(), target_address, via,
                                                   {[](SharedBytes) {}, [](const Error&) {}});
    send_rpc_frame(*connection, {FrameKind::kRelayedRole}, "\3claimed!");
    send_rpc_frame(*connection, {FrameKind::kRequest, kEcho.value, 1}, "a");
    for (group_id.reset();
         !server_environment_->get_loop().run_until([&] { return group_id.has_value(); }, 100us);)
      environment->get_loop().run_until([] { return false; }, 100us);
    EXPECT_EQ(group_id, get_resource_group_id("analysts"));
  }
}

TEST_F(RealEnvironmentTest, a_relay_limits_the_size_of_requests_only_for_clients) {
  const std::string server_credentials = create_credentials("cluster", PeerRole::kServer);
  start_server(server_credentials);
  const auto relay_environment =
      check_ok(create_real_environment({.credentials_directory = server_credentials}));
  relay_environment->get_network().limit_memory({.max_request_bytes = 256 << 10});
  const Address relay_address = find_free_address();
  RpcServer relay(*relay_environment);
  relay.serve_as_relay([&](const Address& target) { return target == address_; });
  check_ok(relay.start_listening(relay_address));
  for (const PeerRole role : {PeerRole::kServer, PeerRole::kReadOnly}) {
    const auto environment = check_ok(
        create_real_environment({.credentials_directory = create_credentials("cluster", role)}));
    std::optional<FrameKind> kind;
    const auto connection = open_routed_connection(
        environment->get_network(), address_, relay_address,
        {[&](SharedBytes frame) { kind = FrameKind{split_header(frame).kind}; },
         [&](const Error&) { kind = FrameKind::kCancel; }});
    send_rpc_frame(*connection, {FrameKind::kRequest, kEcho.value, 1}, std::string(1 << 20, 'a'));
    while (!environment->get_loop().run_until([&] { return kind.has_value(); }, 100us)) {
      relay_environment->get_loop().run_until([] { return false; }, 100us);
      server_environment_->get_loop().run_until([] { return false; }, 100us);
    }
    EXPECT_EQ(kind, role == PeerRole::kServer ? FrameKind::kResponse : FrameKind::kError);
  }
}

TEST_F(RealEnvironmentTest, a_relay_for_a_client_takes_no_descriptor_that_storage_needs) {
  start_server(create_credentials("cluster", PeerRole::kServer));
  const Address relay_address = find_free_address();
  RpcServer relay(*server_environment_);
  relay.serve_as_relay([&](const Address& target) { return target == address_; });
  check_ok(relay.start_listening(relay_address));
  const auto environment = check_ok(create_real_environment(
      {.credentials_directory = create_credentials("cluster", PeerRole::kReadOnly)}));
  size_t pong_count = 0;
  size_t closed_count = 0;
  const auto wait_for_replies = [&](size_t count) {
    const auto is_complete = [&] { return pong_count + closed_count >= count; };
    while (!environment->get_loop().run_until(is_complete, 100us)) {
      server_environment_->get_loop().run_until([] { return false; }, 100us);
    }
  };
  constexpr size_t kConnectionCount = 65;
  std::vector<std::unique_ptr<Connection>> connections;
  while (connections.size() < kConnectionCount) {
    connections.push_back(environment->get_network().open_connection(
        relay_address,
        {[&](SharedBytes) { ++pong_count; }, [&](const Error&) { ++closed_count; }}));
    send_rpc_frame(*connections.back(), {FrameKind::kPing}, {});
    wait_for_replies(connections.size());
  }

  // Clients may now use 128 descriptors, which is enough for 64 relayed connections.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low_limit{256, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low_limit);
  for (size_t index = 0; index < 2; ++index) {
    send_rpc_frame(*connections[index], {FrameKind::kRelayTo}, address_);
    send_rpc_frame(*connections[index], {FrameKind::kPing}, {});
    wait_for_replies(kConnectionCount + index + 1);
    EXPECT_EQ(closed_count, 1);
  }
  setrlimit(RLIMIT_NOFILE, &limit);
}

TEST_F(RealEnvironmentTest, rejects_public_address_without_credentials) {
  const auto environment = check_ok(create_real_environment({}));
  EXPECT_EQ(RpcServer(*environment).start_listening("0.0.0.0:0").error().code,
            ErrorCode::kPermissionDenied);
}

TEST_F(RealEnvironmentTest, runs_timers_in_order_and_tasks_from_other_threads) {
  const auto environment = check_ok(create_real_environment({}));
  EventLoop& loop = environment->get_loop();
  std::string order;
  loop.start_timer(1ms, [&] { order += 'a'; });
  loop.cancel_timer(loop.start_timer(2ms, [&] { order += 'x'; }));
  loop.start_timer(3ms, [&] {
    order += 'b';
    environment->get_executor().submit_task(TaskPriority::kMaintenance,
                                            [&] { loop.post_task([&] { order += 'c'; }); });
  });
  loop.run_until([&] { return order.size() == 3; }, kTimeout);
  EXPECT_EQ(order, "abc");
}

TEST_F(RealEnvironmentTest, reads_back_a_durable_write_after_a_rename) {
  const auto environment = check_ok(create_real_environment({}));
  FileSystem& file_system = environment->get_file_system();
  const std::string directory = directory_ + "/a/b";
  check_ok(file_system.create_directories(directory));
  const auto file = check_ok(file_system.open_file(directory + "/old", OpenMode::kCreate));
  check_ok(file->resize_file(2 * kDiskBlockBytes));
  check_ok(file_system.rename_file(directory + "/old", directory + "/new"));
  bool is_durable = false;
  file->write_durably(kDiskBlockBytes, SharedBytes(std::string(kDiskBlockBytes, 'x')),
                      [&](Result<void> result) { is_durable = result.has_value(); });
  ASSERT_TRUE(environment->get_loop().run_until([&] { return is_durable; }, kTimeout));
  std::string bytes(2, ' ');
  check_ok(file->read_bytes(kDiskBlockBytes - 1, bytes));
  EXPECT_EQ(bytes, std::string("\0x", 2));
  EXPECT_EQ(file->read_bytes(2 * kDiskBlockBytes - 1, bytes).error().code, ErrorCode::kCorruption);
  EXPECT_EQ(check_ok(file_system.list_directory(directory)), std::vector<std::string>{"new"});
  check_ok(file_system.lock_directory(directory));
  EXPECT_EQ(file_system.lock_directory(directory).error().code, ErrorCode::kAlreadyExists);
}

TEST_F(RealEnvironmentTest, does_not_create_the_root_of_an_unmounted_disk) {
  const auto environment = check_ok(create_real_environment({}));
  FileSystem& file_system = environment->get_file_system();
  const std::string mount_point = directory_ + "/mount";
  check_ok(file_system.create_directories(mount_point + "/locked"));
  check_ok(file_system.lock_directory(mount_point + "/locked/"));
  EXPECT_FALSE(file_system.lock_directory(mount_point + "/absent"));
  check_ok(file_system.create_directories(mount_point + "/locked/a/b"));
  check_ok(file_system.rename_file(mount_point, directory_ + "/unmounted"));
  check_ok(file_system.create_directories(mount_point));
  for (const char* path : {"/locked", "/locked/a/b", "/absent/a"})
    EXPECT_EQ(file_system.create_directories(mount_point + path).error().code, ErrorCode::kIoError);
  EXPECT_TRUE(check_ok(file_system.list_directory(mount_point)).empty());
}

}  // namespace
}  // namespace nyala
