// The right of one read to use the servers or a view.
#pragma once

#include <memory>

#include "client/admission/read_kind.h"
#include "client/operation.h"
#include "client/scan.h"

namespace nyala::client_internal {

struct Context;

/// Destroying it ends the wait or the read.
class ReadPermit {
 public:
  virtual ~ReadPermit() = default;

  virtual bool is_granted() const = 0;
  /// Call it once, after the read has succeeded. Of the time since the grant, `queue_wait` is known
  /// to be a wait for other reads, and `unrelated_wait` one that a lower concurrency would not end.
  virtual void record_success(Duration /*queue_wait*/, Duration /*unrelated_wait*/) {}
  /// May precede record_success, with the CPU time of the read on all servers.
  virtual void record_cpu_time(Duration /*cpu_time*/) {}
  /// The read waits for work that takes much longer than a read of its kind.
  virtual void record_backlog() {}
};

/// Applies the default of ScanOptions::may_reject.
bool may_reject_scan(const Context& context, const ScanOptions& options);

/// Unless the permit is granted at once, `on_done` runs later, and may destroy it. Its only error
/// is kResourceExhausted, which requires `may_reject`. A client with coordinators asks one of them.
std::unique_ptr<ReadPermit> request_permit(Context& context, const ReadKind& kind, bool may_reject,
                                           Callback<void> on_done);

}  // namespace nyala::client_internal
