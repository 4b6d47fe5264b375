// The short, frequent pauses of a machine that shares its CPUs with other tenants.
#pragma once

#include "io/lifetime.h"
#include "sim/simulation.h"

namespace nyala {

/// Pauses `machine` for 20 to 100 ms at a time, at independent times, until it is destroyed. The
/// simulation must outlive it.
class RandomStalls {
 public:
  /// `stalled_fraction` of the time is in (0, 1).
  RandomStalls(Simulation& simulation, SimulatedMachine& machine, double stalled_fraction);
  RandomStalls(const RandomStalls&) = delete;
  ~RandomStalls();

 private:
  void schedule_stall();

  Simulation& simulation_;
  SimulatedMachine& machine_;
  const double stalled_fraction_;
  bool is_stalled_ = false;
  Lifetime lifetime_;
};

}  // namespace nyala
