// Runs bulk loads, which mostly become attached files, and checks their rows. Each row increments
// its key, so that a write which applies twice is visible.
#pragma once

#include "client/context.h"
#include "client/write/bulk_sender.h"
#include "simulation/workload.h"

namespace nyala::simulation {

CreateTable make_loaded_table(const Scenario& scenario, Random& random);

/// Reads LoadedTable::table, and reports a row that contradicts the loads as a violation.
void read_loaded_rows(ClientProcess& process, ReplicaPreference preference, Callback<void> on_done);

class Loader {
 public:
  Loader(ClientProcess& process, ClientOptions options);

 private:
  void start_load();
  void schedule_step();
  void add_rows();
  void finish_load();

  ClientProcess& process_;
  LoadedTable& state_;
  client_internal::Context context_;
  std::optional<client_internal::BulkSender> sender_;
  /// Of the running load: its index in LoadedTable::loads, and the batches that it has yet to add.
  size_t load_index_ = 0;
  size_t remaining_batch_count_ = 0;
};

}  // namespace nyala::simulation
