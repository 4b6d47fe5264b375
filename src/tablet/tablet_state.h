// The deterministic state of a tablet: what its log entries mean.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "raft/log_entry.h"
#include "storage/tablet_store.h"
#include "tablet/retry_records.h"
#include "tablet/snapshot_leases.h"

namespace nyala {

/// An error means that the command had no effect. Commands other than writes set only the status.
using CommandResult = Result<TabletWriteResult>;

enum class ApplyMode : uint8_t { kMayBlock, kMustNotBlock };

/// Counters that only increase, and facts that a maintenance policy needs.
struct StateSummary {
  LogIndex applied_index;
  /// The timestamp of the last applied entry.
  Timestamp log_time;
  /// Earlier snapshots have no rows and are always servable, so that adding a range to a table does
  /// not invalidate its leased snapshots. Zero unless the table has ranges.
  Timestamp empty_until;
  /// The rows and payload bytes of the writes that were applied since the state was opened.
  uint64_t applied_row_count = 0;
  uint64_t applied_bytes = 0;
  size_t retry_record_bytes = 0;
  bool has_expiring_retry_records = false;
  size_t lease_count = 0;
  Timestamp next_lease_expiry = kMaxTimestamp;
};

/// The rows, the descriptor, the retry records and the leases. They are flushed together at one
/// applied index, so recovery and copies never separate a write from its retry record.
/// One thread uses it at a time; the store's thread-safe methods may be called concurrently.
class TabletState {
 public:
  /// Writes an empty tablet to `directory`, durably. Blocks.
  static Result<void> create_state(StorageContext& context, const std::string& directory,
                                   TabletDescriptor descriptor);
  /// Opens the state of the last flush. Blocks.
  static Result<TabletState> open_state(StorageContext& context, const std::string& directory);

  /// Applies the next entry and sets `result`. With kMustNotBlock it returns false if a file has to
  /// be read; the entry must then be applied again. After an error the replica must be rebuilt.
  Result<bool> apply_entry(const LogEntry& entry, ApplyMode mode, CommandResult& result);
  /// See TabletStore::begin_flush.
  std::unique_ptr<FlushJob> begin_flush();

  const std::shared_ptr<TabletStore>& get_store() const { return store_; }
  const std::shared_ptr<const TabletDescriptor>& get_descriptor() const { return descriptor_; }
  StateSummary get_summary() const;

 private:
  TabletState(std::shared_ptr<TabletStore> store, TabletDescriptor descriptor);

  Result<bool> apply_write(const WriteCommand& command, Timestamp timestamp, ApplyMode mode,
                           CommandResult& result);
  void apply_alter(AlterCommand command);
  Result<void> apply_lease(const LeaseCommand& command, Timestamp timestamp);
  void update_history_policy();

  std::shared_ptr<TabletStore> store_;
  std::shared_ptr<const TabletDescriptor> descriptor_;
  RetryRecords retry_records_;
  SnapshotLeases leases_;
  LogIndex applied_index_;
  Timestamp log_time_;
  Timestamp empty_until_;
  uint64_t applied_row_count_ = 0;
  uint64_t applied_bytes_ = 0;
};

}  // namespace nyala
