// The servers that reads avoid, in a form that several processes of one machine can share.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "common/ids.h"

namespace nyala {

enum class AvoidanceCause : uint8_t {
  kNone,
  /// The server's own verdict, which holds until it answers another ping.
  kReportedSlow,
  /// It has failed a call or is unresponsive. Any response ends that.
  kUnreachable,
};

/// Lock-free. A race costs only the accuracy of an avoidance, on which no promise depends.
class ServerAvoidance {
 public:
  AvoidanceCause get_cause() const { return cause_; }
  void set_cause(AvoidanceCause cause) { cause_ = cause; }
  /// Returns true at most once per `interval`, to the one process that should ping the server.
  bool claim_poll(MonotonicTime now, Duration interval);

 private:
  std::atomic<AvoidanceCause> cause_ = AvoidanceCause::kNone;
  std::atomic<MonotonicTime> next_poll_time_ = MonotonicTime::min();
};

/// Has no pointers, so it can be constructed in shared memory.
class AvoidanceTable {
 public:
  /// Returns null if the table is full.
  ServerAvoidance* find_or_add_server(std::string_view address);

 private:
  struct Slot {
    /// Zero if the slot is free.
    std::atomic<size_t> address_hash = 0;
    ServerAvoidance avoidance;
  };

  std::array<Slot, 4096> slots_;
};

}  // namespace nyala
