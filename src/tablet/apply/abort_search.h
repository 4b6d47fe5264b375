// The search of the log for the abort of a transaction whose dry run is unfinished.
#pragma once

#include <optional>
#include <span>

#include "raft/log_entry.h"
#include "tablet/apply/work_queue.h"
#include "tablet/tablet_command.h"

namespace nyala {

/// Another replica may already have finished the dry run, with either vote. So an abort counts only
/// if every entry between the prepare and it has the same effect after a yes as after a no.
class AbortSearch {
 public:
  /// `work` is that of the prepare at `prepare_index`, and `queue` is as before that entry. After
  /// a no, the attempt's record may be removed from `expiry_time` on.
  AbortSearch(const WorkQueue& queue, Work work, LogIndex prepare_index, Timestamp expiry_time);

  /// Returns the index at which the search continues, or zero if it has ended.
  LogIndex get_next_index() const { return next_index_; }
  /// Returns true if the replica may vote no without a dry run. `entries` must be committed. Those
  /// that do not continue the search are ignored.
  bool find_abort(std::span<const LogEntry> entries);

 private:
  enum class Effect : uint8_t { kIgnoresVote, kMayDependOnVote, kAborts };

  Effect classify_entry(const LogEntry& entry);
  /// For the steps of the prepare's coordinator.
  Effect classify_own_step(const TransactionHeader& header);
  Effect classify_work(const Work& other);
  /// True if the locks of a yes exclude `other`, and so does the reservation that a no leaves.
  bool is_excluded(const Work& other) const;

  Work work_;
  std::optional<Work> reservation_;
  Timestamp expiry_time_;
  LogIndex next_index_;
  /// Work that may be parked precedes next_index_.
  bool has_excluded_work_ = false;
};

}  // namespace nyala
