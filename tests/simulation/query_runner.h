// Runs random distributed queries on tables that do not change, and checks their rows.
#pragma once

#include "simulation/workload.h"

namespace nyala::simulation {

class QueryRunner {
 public:
  explicit QueryRunner(ClientProcess& process);

 private:
  void schedule_query();
  void start_query(const Snapshot& snapshot);

  ClientProcess& process_;
};

}  // namespace nyala::simulation
