// Loads many rows into one table, at the rate of the cluster.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "client/blocking_client.h"
#include "client/write/encoded_rows.h"

namespace nyala {

/// Buffers rows per tablet until they fill a large log entry, and sends those from a thread of its
/// own, through a queue per server. The writes to one row apply in the order of the write_rows
/// calls, and at most once. A load is not atomic, and only finish_writes makes all its rows
/// durable and visible. Destruction cancels the unfinished writes.
///
/// It buffers ClientOptions::max_buffered_write_bytes, or 128 KiB per tablet up to 384 MiB if that
/// is more, and up to 2 GiB of rows that become load files. Thread-safe, so one writer per process
/// and table is enough.
class BulkWriter {
 public:
  /// A `session_name` that is not empty has the effect of Client::create_fencing_session.
  /// `options.is_interrupted` is polled by the threads that wait in write_rows or finish_writes.
  static Result<std::unique_ptr<BulkWriter>> create_writer(ConnectOptions options,
                                                           TableHandle table,
                                                           std::string session_name = "");
  virtual ~BulkWriter() = default;

  /// Does most of the client's work per row, so call it from several threads. Errors: those of
  /// validate_write_batch and reject_affected_writes.
  virtual Result<EncodedRows> encode_rows(std::span<const WriteBatch> batches) = 0;
  /// Queues `rows`, and waits while the buffers are full. Returns the first failure of any earlier
  /// write. A row that is not applied, skipped or absent is a failure.
  virtual Result<void> write_rows(EncodedRows rows) = 0;
  /// Waits until every row is acknowledged, and returns the greatest commit timestamp. Requires
  /// that no write_rows call runs or follows.
  virtual Result<Timestamp> finish_writes() = 0;
  virtual uint64_t get_acknowledged_row_count() const = 0;
};

}  // namespace nyala
