// A simulated cluster under open-loop traffic at half of its capacity for scans.
#pragma once

#include <array>

#include "scenario/client/client_fixture.h"

namespace nyala {

enum class RequestKind : uint8_t { kWrite, kAggregate, kPointRead, kDistributedQuery };
inline constexpr std::array kRequestKinds{RequestKind::kWrite, RequestKind::kAggregate,
                                          RequestKind::kPointRead, RequestKind::kDistributedQuery};

/// The latencies of the requests that have succeeded.
class Latencies {
 public:
  void record_latency(RequestKind kind, Duration latency) { samples_[kind].push_back(latency); }
  size_t get_count(RequestKind kind) const { return samples_.at(kind).size(); }
  Duration get_percentile(RequestKind kind, size_t percent) const;
  Duration get_p99(RequestKind kind) const { return get_percentile(kind, 99); }
  Duration get_maximum() const;
  std::string format_summary() const;

 private:
  std::map<RequestKind, std::vector<Duration>> samples_;
};

class TrafficTest : public ClientTest {
 protected:
  static constexpr Duration kScanTaskTime = 4ms;

  void start_servers(size_t server_count);
  /// Starts requests of each kind until `is_done`, and waits for them. All but the point reads
  /// involve nearly every tablet.
  Latencies run_traffic_until(const std::function<bool()>& is_done);
  Latencies run_traffic(Duration duration);
  /// Fails the test unless each kind's p99 is at most `max_ratio` times that in `normal`.
  static void check_p99_ratio(const Latencies& latencies, const Latencies& normal,
                              double max_ratio);
  /// Fails the test unless each write was applied exactly once.
  void check_counts();
  double sum_metric(std::string_view name);
  std::vector<std::string> list_problems();

 private:
  void start_request(RequestKind kind, std::function<void(Result<void>)> on_done);

  int64_t write_count_ = 1;
};

}  // namespace nyala
