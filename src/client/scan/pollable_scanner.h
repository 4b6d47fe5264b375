// What BlockingClient needs of a scanner. Every scanner that Client opens is one of these.
#pragma once

#include <optional>

#include "client/scan.h"

namespace nyala::client_internal {

class PollableScanner : public Scanner {
 public:
  using BatchResult = Result<std::optional<ColumnBatch>>;

  /// True once the scan sends no more requests, so that poll_batch has a result.
  virtual bool has_finished_reading() const = 0;
  /// Returns what read_batch would deliver, if that needs no waiting.
  virtual std::optional<BatchResult> poll_batch() = 0;
  /// Ends the scan. A pending read_batch gets `error` at once.
  virtual void fail_scan(Error error) = 0;
};

}  // namespace nyala::client_internal
