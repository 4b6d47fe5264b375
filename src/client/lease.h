// Snapshot leases: taking, renewing and releasing them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/fan_out.h"
#include "client/scan.h"

namespace nyala::client_internal {

/// Refers to no client, so it can be passed to another thread.
struct LeaseDescription {
  std::vector<TableHandle> tables;
  /// If set, only these tablets are leased. Sorted.
  std::optional<std::vector<TabletId>> tablets;
  Timestamp timestamp;
  uint64_t lease_id = 0;
  /// The time until the lease is next requested.
  Duration delay{};
  /// Some tablet may already hold the lease.
  bool is_requested = false;
};

/// Returns a new lease that is due once `timestamp` has aged by a quarter of the history window.
LeaseDescription describe_lease(Context& context, std::vector<TableHandle> tables,
                                Timestamp timestamp);

/// One request to every tablet of a lease. A zero `duration` releases it.
class LeaseRequest : public FanOut {
 public:
  LeaseRequest(Context& context, const LeaseDescription& lease, Duration duration,
               Duration retry_timeout);

  /// A tablet that has lost the snapshot does not fail the request, so the others still get it.
  const std::optional<Error>& get_too_old_error() const { return too_old_error_; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  SnapshotLeaseRequest request_;
  std::optional<Error> too_old_error_;
};

/// Renews a lease on the context's loop, and releases it when destroyed.
class RenewedLease : public SnapshotLease {
 public:
  RenewedLease(Context& context, LeaseDescription lease);
  ~RenewedLease() override;

 private:
  void renew_lease();

  Context& context_;
  LeaseDescription lease_;
  Timer renewal_timer_;
  std::unique_ptr<LeaseRequest> request_;
};

/// Client::acquire_lease.
OperationId acquire_lease(Context& context, std::vector<TableHandle> tables, Timestamp timestamp,
                          Callback<std::unique_ptr<SnapshotLease>> on_result);

}  // namespace nyala::client_internal
