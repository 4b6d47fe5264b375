// Decides when a query may choose its snapshot. See journal/design/read-overload.md.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "common/ids.h"
#include "common/result.h"
#include "protocol/admission_protocol.h"

namespace nyala {

/// How far a server's short scans are behind their due times.
enum class ScanLoad : uint8_t { kOnTime, kLate, kOverloaded };

/// A scan reverts every write that is newer than its snapshot, so time in the executor's queue
/// makes it more expensive, which lengthens the queue. Waiting here, before the snapshot exists,
/// has no such feedback.
///
/// Each scan that ends admits two queries, one or none, depending on the ScanLoad. The rate thus
/// follows the cost of the scans and the available CPU time without an estimate of either. The
/// order is that of arrival, which all servers of a query share. Performs no I/O and reads no
/// clock.
class QueryAdmission {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(10);
  static constexpr Duration kMaxWait = kMaxAdmissionWait;
  /// A shorter queue rejects nothing, so a pool of fewer connections only slows down.
  static constexpr size_t kMinRejectingLength = 128;
  /// Beyond this, the oldest query is admitted although the server is overloaded.
  static constexpr size_t kMaxWaitingCount = 4096;
  /// During overload one query is admitted in this time, so that reads which need no admission
  /// cannot starve the queries.
  static constexpr Duration kOverloadInterval = std::chrono::milliseconds(500);

  bool has_waiting_queries() const { return !waiting_queries_.empty(); }
  bool must_wait(ScanLoad load) const {
    return has_waiting_queries() || load == ScanLoad::kOverloaded;
  }
  /// Gives kResourceExhausted if another query would wait longer than kMaxWait or `timeout`.
  Result<void> check_queue_length(Duration timeout, MonotonicTime now) const;
  /// `start_query` runs in a later call, unless `call_token` expires first.
  void add_query(std::weak_ptr<void> call_token, std::move_only_function<void()> start_query);

  /// `load` is ignored unless has_waiting_queries.
  void handle_scan_end(ScanLoad load, MonotonicTime now);
  /// Call it every kTickInterval while has_waiting_queries.
  void handle_tick(ScanLoad load);

 private:
  struct WaitingQuery {
    std::weak_ptr<void> call_token;
    std::move_only_function<void()> start_query;
  };

  /// Returns about the number of scans that ended within kMaxWait before `now`.
  double get_recent_scan_count(MonotonicTime now) const;
  void admit_queries(size_t count);

  std::deque<WaitingQuery> waiting_queries_;
  /// The ticks since the last admission, and since the last end of a scan.
  size_t stalled_tick_count_ = 0;
  size_t idle_tick_count_ = 0;
  /// Decays exponentially from last_scan_time_ on.
  double recent_scan_count_ = 0;
  MonotonicTime last_scan_time_;
};

}  // namespace nyala
