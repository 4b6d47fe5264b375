// Runs chains of operations in which each begins as soon as the previous one has ended, in a client
// that knows nothing of it. The other clients leave milliseconds between such operations, which
// hides a small error in the order of their timestamps.
#pragma once

#include <deque>
#include <optional>

#include "simulation/reader.h"

namespace nyala::simulation {

class OrderProber {
 public:
  /// `process` supplies the routes for new clients.
  OrderProber(ClientProcess& process, ClientOptions options);

 private:
  /// It uses one key, so that it usually hears of time from one tablet only.
  struct Probe {
    RowKey key = 0;
    std::optional<ClientProcess> process;
    std::optional<RecordedScan> scan;
    bool is_busy = false;
  };

  void start_chain();
  void continue_chain(int remaining_count);
  void write_key(Probe& probe, Callback<void> on_done);
  static void read_key(Probe& probe, Callback<void> on_done);
  void read_future_timestamp(Probe& probe, Callback<void> on_done);

  ClientProcess& process_;
  Workload& workload_;
  Random& random_;
  const ClientOptions options_;
  std::deque<Probe> probes_;
  size_t next_probe_index_ = 0;
};

}  // namespace nyala::simulation
