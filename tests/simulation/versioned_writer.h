// Sends upserts and deletions out of order to a table with a version column, and checks that the
// highest version of each key wins. Every third version is a deletion.
#pragma once

#include "simulation/workload.h"

namespace nyala::simulation {

/// Half of the tables have tombstones that expire during a run. The comparison of the replicas'
/// checksums then shows whether they have decided alike.
CreateTable make_versioned_table(const Scenario& scenario, Random& random);

class VersionedWriter {
 public:
  explicit VersionedWriter(ClientProcess& process);

 private:
  void schedule_step();
  WriteBatch draw_batch(OperationKind kind);
  void write_events();
  void record_acknowledgment();
  void read_rows();
  void check_rows(const ScanResult& result,
                  const std::map<int64_t, int64_t>& acknowledged_versions);

  ClientProcess& process_;
  VersionedTable& state_;
  const std::unique_ptr<WriteSession> session_;
  const std::unique_ptr<Transaction> transaction_;
  std::vector<WriteBatch> batches_;
};

}  // namespace nyala::simulation
