// Repeats the writes of a blocking call whose range was replaced by ranges with other bounds, or
// whose values were converted for a column's former type.
//
// The pipeline orders writes by tablet, so it cannot move those of a producer to other bounds, nor
// those of several tablets to one.
// After a blocking call, no later submission of the session exists that a repetition would
// overtake.
#pragma once

#include <span>

#include "client/blocking_client.h"

namespace nyala::client_internal {

struct SessionState;

class WriteRerouter {
 public:
  /// Must precede the call's first submission.
  WriteRerouter(BlockingClient& client, WriteSession& session, const TableHandle& table);

  /// `result` is that of `batches`, which the call sent as `submission_count` submissions. Submits
  /// the failed rows once more and updates `result`, unless that could reorder the writes to a row,
  /// a submission was cancelled, or one of those rows has no range.
  void reroute_rows(std::span<const WriteBatch> batches, size_t submission_count,
                    WriteOptions options, WriteResult& result);
  /// True if later submissions could overtake the rows that reroute_rows would repeat.
  bool has_removed_range() const;

 private:
  BlockingClient& client_;
  WriteSession& session_;
  const TableHandle requested_table_;
  /// The newest version before the first submission.
  const TableHandle table_;
  const SessionState* const state_;
  const uint64_t initial_request_count_;
};

}  // namespace nyala::client_internal
