// Compares two commit protocols on skewed keys, in virtual time: ordered execution, which Nyala
// uses, and per-row intents with wound-wait or without waiting. A tablet is a log with a latency,
// so CPU time and queues in servers are left out. See journal/design/atomic-commits.md.
#include <absl/container/flat_hash_map.h>
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "common/random.h"
#include "workload/shipments.h"

namespace nyala {
namespace {

/// Milliseconds.
using Time = double;

constexpr size_t kServerCount = 6;
constexpr size_t kTabletCount = 48;
constexpr uint64_t kActiveRowCount = 2'000'000;
constexpr Time kRunDuration = 20'000;
constexpr Time kNetworkDelay = 0.25;
constexpr Time kProbeInterval = 1;

enum class Protocol : uint8_t { kOrdered, kWoundWait, kNoWait };

struct Transaction {
  /// Also its age.
  size_t index = 0;
  Time start_time = 0;
  std::map<size_t, std::vector<uint64_t>> keys_by_tablet;
  uint32_t attempt = 0;
  size_t pending_count = 0;
  Time commit_timestamp = 0;
  bool is_decided = false;
  std::map<size_t, Time> prepare_times;
};

struct Tablet {
  /// Ordered execution: the undecided prepares, and what waits until none is at or below its key.
  std::multiset<Time> undecided_times;
  std::multimap<Time, std::function<void()>> blocked_work;
  /// Intents: the owner of each key, and what waits for the next release on this tablet, oldest
  /// first.
  absl::flat_hash_map<uint64_t, Transaction*> intents;
  std::multimap<size_t, std::function<void()>> waiters;
};

class Model {
 public:
  Model(Protocol protocol, size_t row_count, bool has_slow_server)
      : protocol_(protocol), row_count_(row_count), has_slow_server_(has_slow_server) {}

  void run_model(double transactions_per_second) {
    for (Time time = 0; time < kRunDuration;
         time += draw_exponential(1000 / transactions_per_second)) {
      events_.emplace(time, [this] { start_transaction(); });
    }
    for (Time time = 0; time < kRunDuration; time += draw_exponential(kProbeInterval)) {
      events_.emplace(time, [this] { start_probe(); });
    }
    while (!events_.empty() && events_.begin()->first < kRunDuration) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
  }

  void report_results(benchmark::State& state) {
    const auto get_percentile = [](std::vector<Time>& values, double fraction) {
      std::ranges::sort(values);
      return values.empty()
                 ? 0
                 : values[static_cast<size_t>(fraction * static_cast<double>(values.size()))];
    };
    const auto commit_count = static_cast<double>(commit_latencies_.size());
    state.counters["commits_per_second"] = commit_count / kRunDuration * 1000;
    state.counters["aborts_per_commit"] = static_cast<double>(abort_count_) / commit_count;
    state.counters["commit_p50_ms"] = get_percentile(commit_latencies_, 0.5);
    state.counters["commit_p99_ms"] = get_percentile(commit_latencies_, 0.99);
    state.counters["bystander_p99_ms"] = get_percentile(probe_latencies_, 0.99);
  }

 private:
  /// The connections of a gateway: further transactions queue.
  static constexpr size_t kMaxRunningCount = 64;

  Time draw_exponential(Time mean) { return -mean * std::log(1 - random_.draw_fraction()); }

  uint64_t draw_key() {
    return random_.draw_below(6) == 0 ? random_.draw_below(kActiveRowCount)
                                      : distribution_.get_rank(random_.draw_fraction());
  }
  static size_t find_tablet(uint64_t key) { return Random(key).draw_below(kTabletCount); }

  /// Runs `apply` with the entry's timestamp when a tablet has committed an entry that is sent now.
  /// The slow server is stopped for 300 ms of every second.
  void append_entry(size_t tablet_index, std::function<void(Time)> apply) {
    const size_t server_index = tablet_index % kServerCount;
    Time arrival_time = now_ + kNetworkDelay;
    if (const Time phase = std::fmod(arrival_time, 1000);
        has_slow_server_ && server_index == 0 && phase < 300) {
      arrival_time += 300 - phase;
    }
    // Entries that arrive together share one sync, and a server's entries commit in order.
    auto& [last_arrival_time, commit_time] = server_logs_[server_index];
    if (std::exchange(last_arrival_time, arrival_time) != arrival_time) {
      commit_time = std::max(commit_time, arrival_time + 1 + draw_exponential(0.7));
    }
    events_.emplace(commit_time, [arrival_time, apply = std::move(apply)] { apply(arrival_time); });
  }

  void send_reply(std::function<void()> receive) {
    events_.emplace(now_ + kNetworkDelay, std::move(receive));
  }

  /// A native write of one row to a healthy server.
  void start_probe() {
    const uint64_t key = draw_key();
    const size_t index = find_tablet(key);
    if (index % kServerCount == 0) return;
    append_entry(index, [this, index, key, start_time = now_](Time timestamp) {
      const auto finish = [this, start_time] {
        probe_latencies_.push_back(now_ + kNetworkDelay - start_time);
      };
      if (protocol_ == Protocol::kOrdered) return hold_work(tablets_[index], timestamp, finish);
      wait_for_key(tablets_[index], key, finish);
    });
  }

  void wait_for_key(Tablet& tablet, uint64_t key, const std::function<void()>& finish) {
    if (!tablet.intents.contains(key)) return finish();
    tablet.waiters.emplace(0, [=, this, &tablet] { wait_for_key(tablet, key, finish); });
  }

  static void hold_work(Tablet& tablet, Time timestamp, std::function<void()> finish) {
    tablet.blocked_work.emplace(timestamp, std::move(finish));
    while (!tablet.blocked_work.empty() &&
           (tablet.undecided_times.empty() ||
            tablet.blocked_work.begin()->first < *tablet.undecided_times.begin())) {
      tablet.blocked_work.extract(tablet.blocked_work.begin()).mapped()();
    }
  }

  void start_transaction() {
    Transaction& transaction = transactions_.emplace_back(transactions_.size(), now_);
    for (size_t row = 0; row < row_count_; ++row) {
      const uint64_t key = draw_key();
      transaction.keys_by_tablet[find_tablet(key)].push_back(key);
    }
    admit_transactions();
  }

  void admit_transactions() {
    while (admitted_count_ < transactions_.size() &&
           admitted_count_ - commit_latencies_.size() < kMaxRunningCount) {
      send_prepares(transactions_[admitted_count_++]);
    }
  }

  void send_prepares(Transaction& transaction) {
    transaction.pending_count = transaction.keys_by_tablet.size();
    for (const auto& [index, keys] : transaction.keys_by_tablet) {
      append_entry(
          index, [this, &transaction, index, attempt = transaction.attempt](Time timestamp) {
            if (protocol_ != Protocol::kOrdered)
              return acquire_intents(transaction, index, attempt);
            tablets_[index].undecided_times.insert(transaction.prepare_times[index] = timestamp);
            transaction.commit_timestamp = std::max(transaction.commit_timestamp, timestamp);
            send_vote(transaction, attempt);
          });
    }
  }

  /// A waiting prepare needs no further log entry, and a wound no message but the coordinator's.
  void acquire_intents(Transaction& transaction, size_t index, uint32_t attempt) {
    if (attempt != transaction.attempt) return;
    Tablet& tablet = tablets_[index];
    bool is_blocked = false;
    for (const uint64_t key : transaction.keys_by_tablet[index]) {
      const auto intent = tablet.intents.try_emplace(key, &transaction).first;
      if (intent->second == &transaction) continue;
      is_blocked = true;
      Transaction& victim = protocol_ == Protocol::kNoWait ? transaction : *intent->second;
      if (victim.index < transaction.index) continue;
      send_reply([this, &victim, victim_attempt = victim.attempt] {
        abort_attempt(victim, victim_attempt);
      });
    }
    if (!is_blocked) {
      send_vote(transaction, attempt);
    } else if (protocol_ == Protocol::kWoundWait) {
      tablet.waiters.emplace(transaction.index, [=, this, &transaction] {
        acquire_intents(transaction, index, attempt);
      });
    }
  }

  void release_intents(Transaction& transaction, size_t index) {
    Tablet& tablet = tablets_[index];
    bool has_released = false;
    for (const uint64_t key : transaction.keys_by_tablet[index]) {
      const auto intent = tablet.intents.find(key);
      if (intent == tablet.intents.end() || intent->second != &transaction) continue;
      tablet.intents.erase(intent);
      has_released = true;
    }
    if (!has_released) return;
    for (const auto& [age, waiter] : std::exchange(tablet.waiters, {})) waiter();
  }

  void abort_attempt(Transaction& transaction, uint32_t attempt) {
    if (attempt != transaction.attempt || transaction.is_decided) return;
    ++transaction.attempt;
    ++abort_count_;
    for (const auto& [index, keys] : transaction.keys_by_tablet) {
      append_entry(index,
                   [this, &transaction, index](Time) { release_intents(transaction, index); });
    }
    const Time backoff = protocol_ == Protocol::kNoWait
                             ? draw_exponential(1 << std::min(transaction.attempt, 9U))
                             : 0;
    events_.emplace(now_ + backoff, [this, &transaction] { send_prepares(transaction); });
  }

  void send_vote(Transaction& transaction, uint32_t attempt) {
    send_reply([this, &transaction, attempt] {
      if (attempt == transaction.attempt && --transaction.pending_count == 0)
        send_commits(transaction);
    });
  }

  void send_commits(Transaction& transaction) {
    transaction.is_decided = true;
    transaction.pending_count = transaction.keys_by_tablet.size();
    const auto acknowledge = [this, &transaction] {
      send_reply([this, &transaction] {
        if (--transaction.pending_count != 0) return;
        commit_latencies_.push_back(now_ - transaction.start_time);
        admit_transactions();
      });
    };
    for (const auto& [index, keys] : transaction.keys_by_tablet) {
      append_entry(index, [this, &transaction, index, acknowledge](Time) {
        if (protocol_ != Protocol::kOrdered) {
          release_intents(transaction, index);
          return acknowledge();
        }
        Tablet& tablet = tablets_[index];
        tablet.undecided_times.erase(tablet.undecided_times.find(transaction.prepare_times[index]));
        hold_work(tablet, transaction.commit_timestamp, acknowledge);
      });
    }
  }

  const Protocol protocol_;
  const size_t row_count_;
  const bool has_slow_server_;
  const workload::ZipfDistribution distribution_{kActiveRowCount};
  Random random_{1};
  Time now_ = 0;
  std::multimap<Time, std::function<void()>> events_;
  std::array<Tablet, kTabletCount> tablets_;
  std::array<std::pair<Time, Time>, kServerCount> server_logs_{};
  std::deque<Transaction> transactions_;
  size_t admitted_count_ = 0;
  uint64_t abort_count_ = 0;
  std::vector<Time> commit_latencies_;
  std::vector<Time> probe_latencies_;
};

void compare_protocols(benchmark::State& state) {
  const auto row_count = static_cast<size_t>(state.range(1));
  while (state.KeepRunning()) {
    Model model(static_cast<Protocol>(state.range(0)), row_count, state.range(2) != 0);
    model.run_model(row_count == 1000 ? 250 : 2000);
    model.report_results(state);
  }
}
BENCHMARK(compare_protocols)
    ->ArgNames({"protocol", "rows", "slow_server"})
    ->ArgsProduct({{0, 1, 2}, {2, 20, 1000}, {0, 1}})
    ->Iterations(1);

}  // namespace
}  // namespace nyala
