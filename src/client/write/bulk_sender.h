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
#include "client/write/file_load_sender.h"
#include "client/write/send_window.h"

namespace nyala::client_internal {

struct Context;
struct Submission;

/// Each tablet has one open entry. A full one goes to the FileLoadSender. If that does not take it
/// or gives it back, it waits in the tablet's queue for the SendWindow of its leader, and then
/// enters the WritePipeline, which retries it. A tablet uses one of the two paths at a time, so the
/// rows of one key apply in the order of the add_rows calls.
///
/// The open entries take at most half of the memory limit, so has_capacity becomes true without
/// more rows. The rest absorbs the backlog of slow servers. Destruction cancels the writes.
/// Thread ownership: the event loop.
class BulkSender {
 public:
  /// The rows must be valid for `table`. `session` must lack a caller-supplied client ID.
  /// The FileLoadSender may hold up to `max_file_bytes` more. With 0, there is none.
  BulkSender(Context& context, TableHandle table, std::unique_ptr<WriteSession> session,
             size_t max_file_bytes = 0);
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
  bool is_idle() const { return buffered_bytes_ == 0 && (!files_ || files_->is_idle()); }
  /// The first write that failed, or row that was neither applied nor skipped. No later entry is
  /// sent.
  const std::optional<Error>& get_failure() const { return failure_; }
  uint64_t get_acknowledged_row_count() const { return acknowledged_row_count_; }
  Timestamp get_max_commit_timestamp() const { return max_commit_timestamp_; }
  size_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  struct TabletBuffer {
    BulkEntry open_entry;
    /// The last run of open_entry, whose row count is inserted when it ends.
    size_t run_offset = 0;
    size_t run_spec_bytes = 0;
    uint32_t run_row_count = 0;
    std::deque<BulkEntry> full_entries;
    /// Those, and the entries in the pipeline.
    size_t unfinished_count = 0;
    bool has_had_entry = false;
  };

  struct ServerQueue {
    SendWindow window;
    /// A tablet's index, once for each of its full entries.
    std::deque<uint32_t> tablet_indexes;
  };

  void set_routes(RoutesHandle routes);
  size_t choose_entry_bytes(uint32_t tablet_index);
  void append_row(uint32_t tablet_index, const EncodedBatch& batch, std::string_view row);
  static void finish_run(TabletBuffer& buffer);
  /// An entry that is not `is_full` starts no file.
  void finish_entry(uint32_t tablet_index, bool is_full);
  bool should_use_file(uint32_t tablet_index, bool is_full) const;
  bool has_unsent_entries() const {
    return unsent_entry_count_ != 0 || (files_ && !files_->is_idle());
  }
  /// Takes an entry that counts in neither buffered_bytes_ nor unsent_entry_count_.
  void queue_entry(uint32_t tablet_index, BulkEntry entry);
  void queue_tablet(uint32_t tablet_index);
  void send_entries(ServerQueue& queue);
  /// The result has no write yet. Errors: those of check_definition.
  Result<std::shared_ptr<Submission>> create_submission(const BulkEntry& entry) const;
  Result<void> send_entry(ServerQueue& queue, uint32_t tablet_index, BulkEntry entry);
  void finish_write(uint32_t tablet_index, uint64_t generation);
  void record_result(const WriteResult& result);

  Context& context_;
  const TableHandle table_;
  const std::unique_ptr<WriteSession> session_;
  const size_t max_file_bytes_;
  RoutesHandle routes_;
  /// Counts the changes of routes_->tablets.
  uint64_t routes_generation_ = 0;
  /// The unfinished writes from before the last one.
  size_t earlier_write_count_ = 0;
  std::optional<FileLoadSender> files_;
  size_t max_buffered_bytes_ = 0;
  size_t entry_bytes_ = 0;
  /// Parallel to routes_->tablets.
  std::vector<TabletBuffer> buffers_;
  /// By RemoteServer::index.
  std::map<size_t, ServerQueue> queues_;
  std::vector<uint32_t> tablet_by_row_;
  /// The open, full and unacknowledged entries, without those of files_.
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
