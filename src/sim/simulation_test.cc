#include "sim/simulation.h"

#include <gtest/gtest.h>

#include <set>

#include "common/check.h"
#include "io/rpc.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr RpcMethod kEcho{1};

class EchoCluster {
 public:
  explicit EchoCluster(uint64_t seed) : simulation(Simulation::create_simulation({.seed = seed})) {
    client_.emplace(simulation->get_machine("client").start_process([this] { client_.reset(); }));
    start_server();
  }

  void start_server() {
    server_.emplace(get_server_machine().start_process([this] { server_.reset(); }));
    server_->register_handler(kEcho, PeerRole::kReadOnly,
                              [](SharedBytes request, RpcResponder responder) {
                                responder.send_response(request.get_view());
                              });
    check_ok(server_->start_listening("server:1"));
  }
  SimulatedMachine& get_server_machine() { return simulation->get_machine("server"); }

  /// Returns the response, or the name of the error.
  std::string call_server() {
    std::string outcome;
    client_->send_call("server:1", kEcho, "echo", 1s, [&](Result<SharedBytes> response) {
      outcome = response ? response->get_view() : get_error_name(response.error().code);
    });
    simulation->run_until([&] { return !outcome.empty(); }, 2s);
    return outcome;
  }

 private:
  std::optional<RpcClient> client_;
  std::optional<RpcServer> server_;

 public:
  std::unique_ptr<Simulation> simulation;
};

TEST(Simulation, kill_resets_connections_and_power_loss_is_unresponsive) {
  EchoCluster cluster(1);
  EXPECT_EQ(cluster.call_server(), "echo");
  cluster.get_server_machine().kill_process();
  EXPECT_EQ(cluster.call_server(), "CONNECTION_LOST");
  EXPECT_EQ(cluster.call_server(), "UNAVAILABLE");
  cluster.start_server();
  EXPECT_EQ(cluster.call_server(), "echo");
  cluster.get_server_machine().cut_power();
  EXPECT_EQ(cluster.call_server(), "TIMED_OUT");
  cluster.start_server();
  EXPECT_EQ(cluster.call_server(), "CONNECTION_LOST");
  EXPECT_EQ(cluster.call_server(), "echo");
}

TEST(Simulation, partitions_and_pauses_delay_frames) {
  EchoCluster cluster(1);
  EXPECT_EQ(cluster.call_server(), "echo");
  cluster.simulation->set_link_blocked("server", "client", true);
  EXPECT_EQ(cluster.call_server(), "TIMED_OUT");
  cluster.simulation->unblock_links();
  cluster.get_server_machine().set_paused(true);
  EXPECT_EQ(cluster.call_server(), "TIMED_OUT");
  cluster.get_server_machine().set_paused(false);
  EXPECT_EQ(cluster.call_server(), "echo");
}

TEST(Simulation, trace_depends_only_on_the_seed) {
  const auto compute_trace = [](uint64_t seed) {
    EchoCluster cluster(seed);
    cluster.call_server();
    return cluster.simulation->get_trace_hash();
  };
  EXPECT_EQ(compute_trace(1), compute_trace(1));
  EXPECT_NE(compute_trace(1), compute_trace(2));
}

TEST(Simulation, metadata_file_is_atomic_under_power_loss) {
  std::set<std::string> observed_contents;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const auto simulation = Simulation::create_simulation({.seed = seed});
    SimulatedMachine& machine = simulation->get_machine("host");
    FileSystem* file_system = &machine.start_process({}).get_file_system();
    check_ok(file_system->create_directories("/data/tablet"));
    check_ok(write_metadata_file(*file_system, "/data/tablet/manifest", 1, "old"));
    machine.cut_power_after(1 + seed % 6);
    const bool is_acknowledged =
        write_metadata_file(*file_system, "/data/tablet/manifest", 1, "new").has_value();
    machine.cut_power();
    file_system = &machine.start_process({}).get_file_system();
    const std::string contents =
        check_ok(read_metadata_file(*file_system, "/data/tablet/manifest", 1));
    EXPECT_TRUE(contents == "new" || !is_acknowledged);
    observed_contents.insert(contents);
  }
  EXPECT_EQ(observed_contents, (std::set<std::string>{"new", "old"}));
}

TEST(Simulation, power_loss_tears_unsynced_writes) {
  std::set<size_t> surviving_sizes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto simulation = Simulation::create_simulation({.seed = seed});
    SimulatedMachine& machine = simulation->get_machine("host");
    FileSystem& file_system = machine.start_process({}).get_file_system();
    check_ok(check_ok(file_system.open_file("/file", OpenMode::kCreate))
                 ->write_bytes(0, std::string(1024, 'x')));
    check_ok(file_system.sync_directory("/"));
    machine.cut_power();
    const auto file =
        machine.start_process({}).get_file_system().open_file("/file", OpenMode::kRead);
    surviving_sizes.insert(check_ok(check_ok(file)->get_size()));
  }
  EXPECT_EQ(surviving_sizes, (std::set<size_t>{0, 512, 1024}));
}

}  // namespace
}  // namespace nyala
