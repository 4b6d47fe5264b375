// Keeps the checks that keys have stayed absent from failing because of other keys.
//
// A tablet remembers only its latest deleted keys, and fails a check that reaches further back.
// A read of the history then covers the time up to the present, and the check only the rest.
#pragma once

#include <map>
#include <memory>

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// Lasts for one commit. Requires C++ mode.
class AbsenceChecks {
 public:
  explicit AbsenceChecks(WriteBuffer& buffer) : buffer_(buffer) {}

  /// Returns the batch to send for any chunk of the buffer.
  std::shared_ptr<const WriteBatch> load_batch(const WriteChunk& chunk) const;
  /// Returns true if the commit, in which `chunk` gave kConflict, may succeed if it is sent again.
  /// Unless the caller `can_retry`, a conflict in the history is thrown with its cause.
  bool renew_failed_check(const WriteChunk& chunk, bool can_retry);
  bool has_failed_check() const { return !failure_counts_.empty(); }
  /// For a commit that can be sent only once.
  void renew_all_checks();

 private:
  Result<void> renew_checks(Oid relation_id);

  WriteBuffer& buffer_;
  /// By relation: the timestamp until which its checked keys are known to have been absent.
  std::map<Oid, Timestamp> renewal_times_;
  std::map<Oid, int> failure_counts_;
};

}  // namespace nyala
