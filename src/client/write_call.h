// One call of the write pipeline, and the request that it sends.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/submission.h"

namespace nyala::client_internal {

/// Writes, and the submissions that keep them alive even after they have finished.
struct WriteList {
  void add_write(PendingWrite& write);

  std::vector<PendingWrite*> writes;
  std::vector<std::shared_ptr<Submission>> owners;
};

struct WriteCall {
  /// Starts an attempt of the queued writes in a prefix of `candidates`, and returns the length of
  /// that prefix. Sets the writes and max_delay of `request`, in which consecutive writes of one
  /// session to one tablet merge into one log entry. Without `clock`, sets is_clock_request
  /// instead.
  size_t add_writes(std::span<PendingWrite* const> candidates, std::optional<Timestamp> clock,
                    WriteRequest& request);
  /// False once `write` has finished or has left for another attempt.
  bool has_write(const PendingWrite& write) const {
    return write.call_id == id &&
           (write.state == WriteState::kInFlight || write.state == WriteState::kFetchingClock);
  }

  uint64_t id = 0;
  RemoteServer* server = nullptr;
  MonotonicTime start_time;
  bool is_isolated = false;
  /// The call only fetches the server's clock, which its writes need before their first attempt.
  bool is_clock_request = false;
  WriteList list;
  /// For each TabletWrite of the request, the number of consecutive writes of `list` in it.
  std::vector<uint32_t> merged_write_counts;
};

}  // namespace nyala::client_internal
