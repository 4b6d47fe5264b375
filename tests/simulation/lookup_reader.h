// Runs index lookups at the same time, so that they share rounds and batches.
#pragma once

#include <list>
#include <optional>

#include "simulation/reader.h"

namespace nyala::simulation {

class LookupReader {
 public:
  explicit LookupReader(ClientProcess& process);

 private:
  struct Lookup {
    std::optional<RecordedScan> scan;
    bool is_finished = false;
  };

  void start_burst();
  void start_lookup();

  ClientProcess& process_;
  std::list<Lookup> lookups_;
};

}  // namespace nyala::simulation
