// The governor and its windows, in virtual time.
#include "io/heavy_work_governor.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/version_gate.h"
#include "io/rpc.h"
#include "io/rpc/response_parts.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = TransferWindow::kPartBytes;

class HeavyWorkGovernorTest : public testing::Test {
 protected:
  /// Has one light request per millisecond, beside heavy work that uses its whole thread budget if
  /// `has_heavy_work`. Returns the mean budget.
  double run_requests(Duration duration, bool has_heavy_work,
                      const std::function<Duration(double thread_count)>& get_delay,
                      DelaySignal signal = DelaySignal::kWalWrite) {
    double mean_budget = 0;
    for (Duration time{}; time < duration; time += 1ms) {
      const double thread_count = has_heavy_work ? governor_.get_thread_budget() : 0;
      governor_.record_light_request();
      governor_.record_step_time(duration_cast<Duration>(1ms * thread_count));
      governor_.record_delay(signal, get_delay(thread_count));
      mean_budget += thread_count * (1.0ms / duration);
      simulation_->run_for(1ms);
    }
    return mean_budget;
  }

  const std::unique_ptr<Simulation> simulation_ =
      Simulation::create_simulation({.executor_thread_count = 16});
  Environment& environment_ = simulation_->get_machine("server").start_process([] {});
  HeavyWorkGovernor& governor_ = environment_.get_governor();
};

TEST_F(HeavyWorkGovernorTest, finds_the_thread_count_at_which_any_signal_rises) {
  for (const DelaySignal signal :
       {DelaySignal::kRoundTrip, DelaySignal::kWalWrite, DelaySignal::kQueueWait}) {
    for (const double capacity : {3.0, 10.0}) {
      const auto get_delay = [&](double thread_count) {
        return thread_count > capacity ? 50ms : 2ms;
      };
      run_requests(1s, /*has_heavy_work=*/false, get_delay, signal);
      run_requests(2s, /*has_heavy_work=*/true, get_delay, signal);
      const double budget = run_requests(3s, /*has_heavy_work=*/true, get_delay, signal);
      EXPECT_GT(budget, 0.7 * capacity);
      EXPECT_LT(budget, capacity);
    }
  }
}

TEST_F(HeavyWorkGovernorTest, keeps_a_floor_and_learns_a_delay_that_heavy_work_does_not_cause) {
  run_requests(1s, /*has_heavy_work=*/false, [](double) { return 1ms; });
  const auto get_raised_delay = [](double) { return 30ms; };
  EXPECT_GE(run_requests(1s, /*has_heavy_work=*/true, get_raised_delay), 1);
  run_requests(4s, /*has_heavy_work=*/true, get_raised_delay);
  EXPECT_EQ(governor_.get_thread_budget(), 16);
}

TEST_F(HeavyWorkGovernorTest, does_not_learn_its_baseline_beside_heavy_work) {
  const auto get_delay = [](double thread_count) { return thread_count > 4 ? 50ms : 2ms; };
  run_requests(2s, /*has_heavy_work=*/true, get_delay);
  EXPECT_LT(run_requests(5s, /*has_heavy_work=*/true, get_delay), 4);
}

TEST_F(HeavyWorkGovernorTest, forgets_the_excess_of_a_signal_that_has_no_more_samples) {
  run_requests(1s, /*has_heavy_work=*/false, [](double) { return 1ms; });
  run_requests(200ms, /*has_heavy_work=*/true, [](double) { return 50ms; });
  EXPECT_LT(governor_.get_thread_budget(), 4);
  run_requests(4s, /*has_heavy_work=*/true, [](double) { return 1ms; }, DelaySignal::kRoundTrip);
  EXPECT_EQ(governor_.get_thread_budget(), 16);
}

TEST_F(HeavyWorkGovernorTest, limits_nothing_without_frequent_light_requests) {
  for (int count = 0; count < 20; ++count) {
    governor_.record_light_request();
    simulation_->run_for(200ms);
    EXPECT_FALSE(governor_.is_active());
  }
  run_requests(100ms, /*has_heavy_work=*/false, [](double) { return 1ms; });
  EXPECT_LT(governor_.get_thread_budget(), 16);
  simulation_->run_for(3s);
  EXPECT_EQ(governor_.get_thread_budget(), 16);
}

TEST_F(HeavyWorkGovernorTest, stream_that_is_not_confirmed_holds_the_window_only_briefly) {
  TransferWindow window(environment_.get_loop());
  window.set_size_bytes(kPartBytes);
  TransferStream stalled(window);
  TransferStream other(window);
  std::string grants;
  stalled.request_part(kPartBytes, [&] {
    grants += "stalled ";
    stalled.request_part(kPartBytes, [&] { grants += "again"; });
  });
  other.request_part(kPartBytes, [&] {
    grants += "other ";
    other.finish_part();
  });
  simulation_->run_for(TransferWindow::kMaxPartTime - 1ms);
  EXPECT_EQ(grants, "stalled ");
  simulation_->run_for(1s);
  EXPECT_EQ(grants, "stalled other ");
  stalled.finish_part();
  simulation_->run_for(1ms);
  EXPECT_EQ(grants, "stalled other again");
}

/// Each server pings the next one, which is its light work, and they fetch background responses.
class BackgroundTransferTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 24;
  static constexpr double kBytesPerSecond = 50e6;
  static constexpr size_t kResponseBytes = 1 << 20;
  static constexpr RpcMethod kPingMethod{1};
  static constexpr RpcMethod kFetchMethod{2};

  struct Server {
    Environment* environment = nullptr;
    std::optional<RpcServer> rpc_server;
    std::optional<RpcClient> rpc_client;
  };

  BackgroundTransferTest() {
    for (size_t index = 0; index < kServerCount; ++index) start_server(index);
    simulation_->run_for(1s);
    max_ping_time_ = {};
  }

  static std::string get_host_name(size_t index) { return fmt::format("server{}", index); }
  static Address get_address(size_t index) { return get_host_name(index) + ":1"; }

  void start_server(size_t index) {
    Server& server = servers_[index];
    server.environment = &simulation_->get_machine(get_host_name(index)).start_process([&server] {
      server.rpc_client.reset();
      server.rpc_server.reset();
    });
    simulation_->set_bandwidth(get_host_name(index), kBytesPerSecond);
    server.environment->get_version_gate().observe_cluster_version(kResponsePartsFeature.version);
    server.rpc_client.emplace(*server.environment);
    RpcServer& rpc_server = server.rpc_server.emplace(*server.environment);
    rpc_server.register_handler(
        kPingMethod, PeerRole::kReadOnly,
        [](const SharedBytes&, const RpcResponder& responder) { responder.send_response({}); });
    rpc_server.register_handler(kFetchMethod, PeerRole::kReadOnly,
                                [this](const SharedBytes&, const RpcResponder& responder) {
                                  responder.send_shared_response(response_,
                                                                 TrafficClass::kBackground);
                                });
    check_ok(rpc_server.start_listening(get_address(index)));
    send_ping(index);
  }

  void send_ping(size_t index) {
    Environment& environment = *servers_[index].environment;
    EventLoop& loop = environment.get_loop();
    const MonotonicTime start_time = loop.get_monotonic_time();
    environment.get_governor().record_light_request();
    servers_[index].rpc_client->send_call(
        get_address((index + 1) % kServerCount), kPingMethod, {}, 1min,
        [&, start_time](const Result<SharedBytes>&) {
          const Duration delay = loop.get_monotonic_time() - start_time;
          environment.get_governor().record_delay(DelaySignal::kRoundTrip, delay);
          max_ping_time_ = std::max(max_ping_time_, delay);
        });
    loop.start_timer(5ms, [this, index] { send_ping(index); });
  }

  void start_fetch(size_t receiver_index, size_t sender_index, Duration timeout = 1min) {
    ++running_count_;
    servers_[receiver_index].rpc_client->send_call(
        get_address(sender_index), kFetchMethod, {}, timeout,
        [this](const Result<SharedBytes>& response) {
          --running_count_;
          if (!response) return static_cast<void>(++failed_count_);
          EXPECT_TRUE(response->get_view() == response_.get_view());
        });
  }

  /// Each link needs the time of `kServerCount` responses at most.
  void check_fetches() {
    const Duration min_time =
        duration_cast<Duration>(1s * (kServerCount * kResponseBytes / kBytesPerSecond));
    EXPECT_TRUE(simulation_->run_until([&] { return running_count_ == 0; }, min_time * 2));
    EXPECT_EQ(failed_count_, 0);
    EXPECT_LT(max_ping_time_, 20ms);
  }

  std::array<Server, kServerCount> servers_;
  const SharedBytes response_{std::string(kResponseBytes, 'r')};
  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  size_t running_count_ = 0;
  size_t failed_count_ = 0;
  Duration max_ping_time_{};
};

TEST_F(BackgroundTransferTest, all_to_all_exchange_leaves_the_queues_short) {
  for (size_t receiver = 0; receiver < kServerCount; ++receiver) {
    for (size_t offset = 1; offset < kServerCount; ++offset) {
      start_fetch(receiver, (receiver + offset) % kServerCount);
    }
  }
  check_fetches();
}

TEST_F(BackgroundTransferTest, many_senders_share_the_window_of_one_receiver) {
  for (size_t sender = 1; sender < kServerCount; ++sender) start_fetch(0, sender);
  check_fetches();
}

TEST_F(BackgroundTransferTest, many_receivers_share_the_window_of_one_sender_without_a_timeout) {
  for (size_t receiver = 1; receiver < kServerCount; ++receiver) start_fetch(receiver, 0, 250ms);
  check_fetches();
}

TEST_F(BackgroundTransferTest, call_times_out_if_its_sender_stops_after_the_offer) {
  start_fetch(0, 5, 250ms);
  simulation_->run_for(5ms);
  simulation_->get_machine(get_host_name(5)).set_paused(true);
  simulation_->run_for(600ms);
  EXPECT_EQ(failed_count_, 1);
}

}  // namespace
}  // namespace nyala
