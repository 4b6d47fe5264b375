// One replica's entries in the shared WAL.
#pragma once

#include <functional>
#include <vector>

#include "replication/host_context.h"

namespace nyala {

/// Holds the WAL position of every entry after the log's base. Positions increase with indexes.
/// Thread ownership: the event loop.
class LogStore {
 public:
  using FetchCallback = std::move_only_function<void(Result<std::vector<LogEntry>>)>;

  LogStore(HostContext& context, TabletId tablet_id, LogIndex base_index,
           SlidingVector<WalPosition> positions);

  /// Appends `entry` to the WAL, in place of the entries from its index on.
  void append_entry(const LogEntry& entry);
  void discard_through(LogIndex index);
  /// Forgets every entry.
  void reset_store(LogIndex base_index);

  /// Returns the last index whose record lies before `position`, or the base's index.
  LogIndex find_last_index_before(WalPosition position) const;
  LogIndex get_durable_index() const {
    return find_last_index_before(context_.wal->get_durable_position());
  }
  /// Returns the positions in [begin, end). The span is valid until the store changes.
  std::span<const WalPosition> get_positions(WalPosition begin, WalPosition end) const;

  /// Reads at least the first and at most a few megabytes of the durable entries in
  /// [first_index, last_index] on the executor. Errors: kCorruption, kIoError.
  void fetch_entries(LogIndex first_index, LogIndex last_index, FetchCallback on_done) const;

 private:
  void truncate_to(size_t entry_count);

  HostContext& context_;
  const TabletId tablet_id_;
  LogIndex base_index_;
  SlidingVector<WalPosition> positions_;
};

}  // namespace nyala
