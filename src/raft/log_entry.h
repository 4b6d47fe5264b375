// The unit of replication.
#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "common/ids.h"

namespace nyala {

enum class EntryKind : uint8_t {
  kNoOp = 1,       ///< Appended by a new leader, and after a step of its clock.
  kConfiguration,  ///< A membership change.
  kCommand,        ///< Opaque to Raft; interpreted by the group's state machine.
};

/// Invariant: along one log, index increases by one, term never decreases and timestamp increases
/// strictly. The timestamp is the commit timestamp of everything in the entry. Its distance from
/// the previous one is elapsed time for a kCommand entry, and may be a step of the clock for
/// others.
struct LogEntry {
  Term term;
  LogIndex index;
  Timestamp timestamp;
  EntryKind kind = EntryKind::kNoOp;
  SharedBytes payload;
};

/// Identifies an entry. Ordered as Raft compares the ends of logs: by term, then by index.
struct EntryId {
  Term term;
  LogIndex index;

  friend auto operator<=>(const EntryId&, const EntryId&) = default;
};

/// Where and when a leader appended an entry.
struct LogPosition {
  Term term;
  LogIndex index;
  Timestamp timestamp;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

/// The size that an entry counts for in memory limits and flow control.
inline size_t get_charged_bytes(const LogEntry& entry) {
  return sizeof entry + entry.payload.get_size();
}

}  // namespace nyala
