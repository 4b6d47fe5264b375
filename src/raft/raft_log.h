// The in-memory view of one replica's log.
#pragma once

#include <span>
#include <vector>

#include "common/sliding_vector.h"
#include "raft/configuration.h"
#include "raft/log_entry.h"

namespace nyala {

/// Knows the term of every entry after the base and every configuration among them, but holds only
/// a suffix of the entries themselves: the cache. The others are read back from the WAL.
/// Invariant: base.index < first_cached_index <= last_index + 1.
class RaftLog {
 public:
  RaftLog() : RaftLog({}, {}) {}
  /// An empty log. `configuration` is the one in effect at `base`.
  RaftLog(EntryId base, Configuration configuration);

  /// The last entry that was discarded. Entries through it are committed.
  EntryId get_base() const { return term_starts_.front(); }
  LogIndex get_last_index() const { return last_index_; }
  EntryId get_last_id() const { return {term_starts_.back().term, last_index_}; }
  /// Requires base.index <= `index` <= last_index.
  Term get_term(LogIndex index) const;
  /// Returns the sum of the terms of the entries after the base, modulo 2^64.
  uint64_t sum_terms() const;
  /// True if `id` is the base or a later entry of this log.
  bool has_entry(EntryId id) const;
  /// Returns the highest index that can match another log whose entry at `bound.index` has
  /// `bound.term`. Is below the base if no retained entry can, provided that the base is not zero.
  LogIndex find_possible_match(EntryId bound) const;

  const Configuration& get_latest_configuration() const { return configurations_.back(); }
  /// Returns the configuration in effect at `index`, or at the base if `index` is lower.
  const Configuration& get_configuration_at(LogIndex index) const;

  /// Requires entry.index == last_index + 1 and is_entry_valid(entry).
  void append_entry(LogEntry entry);
  /// Removes the entries after `index`. Requires base.index <= `index` <= last_index.
  void truncate_after(LogIndex index);
  /// Moves the base to `index`. Requires base.index <= `index` <= last_index.
  void discard_through(LogIndex index);

  LogIndex get_first_cached_index() const { return last_index_ + 1 - cache_.get_size(); }
  /// Returns the entries from `first_index` to the end, or none if the first is not cached.
  std::span<const LogEntry> get_cached_entries(LogIndex first_index) const;
  void evict_through(LogIndex index);
  size_t get_cached_bytes() const { return cached_bytes_; }

 private:
  /// The base, and then the first entry of each later term.
  std::vector<EntryId> term_starts_;
  /// The configuration at the base, and then one per configuration entry.
  std::vector<Configuration> configurations_;
  LogIndex last_index_;
  SlidingVector<LogEntry> cache_;
  size_t cached_bytes_ = 0;
};

/// Checks an entry from the network or the disk: its kind, and the payload of a configuration.
bool is_entry_valid(const LogEntry& entry);

/// Returns the shortest prefix of `entries` that reaches `max_bytes`, or all of them, and adds its
/// size to `total_bytes`.
std::span<const LogEntry> take_entries(std::span<const LogEntry> entries, size_t max_bytes,
                                       size_t& total_bytes);

}  // namespace nyala
