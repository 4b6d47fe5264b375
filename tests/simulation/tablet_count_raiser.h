// Has the masters split the tablets of every table, at random times.
#pragma once

#include <map>

#include "simulation/workload.h"

namespace nyala::simulation {

class TabletCountRaiser {
 public:
  explicit TabletCountRaiser(ClientProcess& process);

  bool is_busy() const { return is_busy_; }

 private:
  void schedule_change();

  ClientProcess& process_;
  std::map<TableId, uint32_t> tablet_counts_;
  bool is_busy_ = false;
};

}  // namespace nyala::simulation
