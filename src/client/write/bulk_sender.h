// Collects the rows of a load into large log entries, and sends them at each server's own rate.
// See journal/design/bulk-writer.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/routing/router.h"
#include "client/write.h"
#include "client/write/encoded_rows.h"
#include "client/write/send_window.h"

namespace nyala::client_internal {

struct Context;

/// Each tablet has one open entry. A full one waits in the tablet's queue for the SendWindow of its
/// leader, and then enters the WritePipeline, which retries it. The rows of one key apply in the
/// order of the add_rows calls.
///
/// The open entries take at most half of the memory limit, so has_capacity becomes true without
/// more rows. The rest absorbs the backlog of slow servers. Destruction cancels the writes.
/// Thread ownership: the event loop.
class BulkSender {
 public:
  /// The rows must be valid for `table`. `session` must lack a caller-supplied client ID.
  BulkSender(Context& context, TableHandle table, std::unique_ptr<WriteSession> session);
  ~BulkSender();

  /// False while the memory limit is reached, or entries for replaced routes are unsent.
  bool has_capacity() const;
  /// Adopts the client's newest routes. Returns false, and flushes the rows, if rows for other
  /// tablets must be sent first. Call it again once has_capacity is true.
  bool update_routes();
  /// Errors: kNotFound if no range covers a row, in which case none is added.
  Result<void> add_rows(const EncodedBatch& batch);
  /// Queues the open entries.
  void flush_rows();

  /// True if every added row is acknowledged.
  bool is_idle() const { return buffered_bytes_ == 0; }
  /// The first write that failed, or row that was neither applied nor skipped. No later entry is
  /// sent.
  const std::optional<Error>& get_failure() const { return failure_; }
  uint64_t get_acknowledged_row_count() const { return acknowledged_row_count_; }
  Timestamp get_max_commit_timestamp() const { return max_commit_timestamp_; }
  size_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  struct Entry {
    std::string operations;
    /// That of each run.
    std::vector<std::shared_ptr<const WriteSpec>> caller_specs;
    uint32_t row_count = 0;
    /// Its part of buffered_bytes_.
    size_t charged_bytes = 0;
  };

  struct TabletBuffer {
    Entry open_entry;
    /// The last run of open_entry, whose row count is inserted when it ends.
    size_t run_offset = 0;
    size_t run_spec_bytes = 0;
    uint32_t run_row_count = 0;
    std::vector<Entry> full_entries;
  };

  struct ServerQueue {
    SendWindow window;
    /// A tablet's index, once for each of its full entries.
    std::deque<uint32_t> tablet_indexes;
  };

  void set_routes(RoutesHandle routes);
  void append_row(uint32_t tablet_index, const EncodedBatch& batch, std::string_view row);
  static void finish_run(TabletBuffer& buffer);
  void finish_entry(uint32_t tablet_index);
  void queue_tablet(uint32_t tablet_index);
  void send_entries(ServerQueue& queue);
  Result<void> send_entry(ServerQueue& queue, uint32_t tablet_index, Entry entry);
  void record_result(const WriteResult& result);

  Context& context_;
  const TableHandle table_;
  const std::unique_ptr<WriteSession> session_;
  RoutesHandle routes_;
  size_t max_buffered_bytes_ = 0;
  size_t entry_bytes_ = 0;
  /// Parallel to routes_->tablets.
  std::vector<TabletBuffer> buffers_;
  /// By RemoteServer::index.
  std::map<size_t, ServerQueue> queues_;
  std::vector<uint32_t> tablet_by_row_;
  /// The open, full and unacknowledged entries.
  size_t buffered_bytes_ = 0;
  /// The open and full ones.
  size_t unsent_entry_count_ = 0;
  bool has_replaced_routes_ = false;
  uint64_t acknowledged_row_count_ = 0;
  Timestamp max_commit_timestamp_;
  std::optional<Error> failure_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
