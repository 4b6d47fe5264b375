// Runs one seed: a cluster, a workload and faults, then convergence and the history check.
// docs/internals/simulation.md describes it.
#pragma once

#include <optional>
#include <string>

#include "simulation/workload.h"

namespace nyala::simulation {

struct SimulationReport {
  /// Includes the scenario and the command that replays it.
  std::optional<std::string> violation;
  /// Equal for equal seeds.
  uint64_t trace_hash = 0;
  Statistics statistics;
};

struct RunOptions {
  /// The log of every process goes to standard error, with the virtual time.
  bool is_verbose = false;
  /// If not empty, it replaces the faults that the seed selects.
  std::vector<FaultKind> faults;
};

SimulationReport run_simulation(uint64_t seed, const RunOptions& options = {});

std::string get_replay_command(uint64_t seed, const RunOptions& options);

}  // namespace nyala::simulation
