// Passes the sums of this gateway's statements to the masters. The status worker has the one
// instance. Requires C++ mode.
#pragma once

#include <string>
#include <vector>

#include "server/monitoring/history_publisher.h"

namespace nyala {

class HistoryReporter {
 public:
  explicit HistoryReporter(std::string gateway_address);

  /// Takes the statements that have ended, and returns their rows. Requires a transaction.
  std::vector<HistoryRow> collect_statements();
  /// Waits for the masters until `timeout`. The calls continue during the worker's later ones.
  void publish_rows(Duration timeout);

 private:
  const std::string gateway_address_;
  HistoryPublisher publisher_;
};

}  // namespace nyala
