// Counts what the processes of a simulated cluster use for an operation.
#pragma once

#include "scenario/master/master_fixture.h"

namespace nyala {

struct ClusterUsage {
  /// In virtual time.
  Duration duration{};
  /// The sums over all processes of a kind.
  ProcessUsage masters;
  ProcessUsage tservers;
  ProcessUsage client;
};

class ScaleTest : public MasterTest {
 protected:
  static constexpr size_t kTabletsPerServer = 50;
  static constexpr size_t kRackCount = 3;

  /// Replaces the cluster by one with three masters and kRackCount racks, and returns its table.
  TableHandle start_loaded_cluster(size_t server_count, size_t tablet_count);
  ClusterUsage measure_usage(const std::function<void()>& operation);
  /// Creates a table of 4 tablets, adds a range, writes to it and drops it.
  void run_small_ddl();
  /// Inserts a batch of `batch_row_count` new rows every `interval`, without waiting for the
  /// previous ones. Returns the longest latency once all have succeeded.
  Duration write_batches(const TableHandle& table, size_t batch_count, size_t batch_row_count,
                         Duration interval);
  void cut_rack_power();

 private:
  int64_t next_key_ = 0;
};

}  // namespace nyala
