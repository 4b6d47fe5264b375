// Reads hot keys through a new client each time, from routes that are some seconds old, as the new
// backends of a gateway do. Established clients learn of a new leader too quickly to ever ask the
// deposed one, so this is what tests the confirmation of leadership.
#pragma once

#include <list>
#include <optional>

#include "simulation/reader.h"

namespace nyala::simulation {

class CachedRouteReader {
 public:
  /// `process` supplies the routes, and refreshes them from the master.
  CachedRouteReader(ClientProcess& process, ClientOptions options);

 private:
  struct Read {
    std::optional<ClientProcess> backend;
    std::optional<RecordedScan> scan;
    bool is_finished = false;
  };

  void update_routes();
  void start_read();

  ClientProcess& process_;
  const ClientOptions options_;
  TableHandle cached_table_;
  std::list<Read> reads_;
};

}  // namespace nyala::simulation
