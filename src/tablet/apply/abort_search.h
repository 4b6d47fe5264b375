// The search of the log for the abort of a transaction whose dry run is unfinished.
#pragma once

#include <span>

#include "raft/log_entry.h"
#include "tablet/tablet_command.h"

namespace nyala {

/// Another replica may already have finished the dry run, with either vote. Both votes hold the
/// work until the decision, so no entry before an abort depends on the vote unless it is a commit.
class AbortSearch {
 public:
  /// Requires `prepare.holds_rejected_work`.
  AbortSearch(const TransactionCommand& prepare, LogIndex prepare_index);

  /// Returns the index at which the search continues, or zero if it has ended.
  LogIndex get_next_index() const { return next_index_; }
  /// `entries` must be committed. Those that do not continue the search are ignored.
  void search_entries(std::span<const LogEntry> entries);
  /// True if the replica may vote no without a dry run.
  bool has_found_abort() const { return has_found_abort_; }
  /// Returns the index of the last fence that was found, or zero. No commit precedes it.
  LogIndex get_fence_index() const { return fence_index_; }

  /// These two are those of the prepare.
  const TransactionHeader& get_header() const { return header_; }
  const SharedBytes& get_participants() const { return participants_; }

 private:
  TransactionHeader header_;
  SharedBytes participants_;
  LogIndex next_index_;
  LogIndex fence_index_;
  bool has_found_pin_ = false;
  bool has_found_abort_ = false;
};

}  // namespace nyala
