// Snapshot leases: taking, renewing and releasing them.
#pragma once

#include <atomic>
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
  /// Set when a tablet has refused the lease because it has too many. Shared between threads.
  std::shared_ptr<std::atomic<bool>> is_refused = std::make_shared<std::atomic<bool>>();
};

/// Implements SnapshotLease::find_limit_error for LeaseDescription::is_refused.
std::optional<Error> make_lease_limit_error(bool is_refused);

/// Returns a new lease that is due once `timestamp` has aged by a quarter of the history window.
LeaseDescription describe_lease(Context& context, std::vector<TableHandle> tables,
                                Timestamp timestamp);

/// One request to every tablet of a lease. A zero `duration` releases it.
class LeaseRequest : public FanOut {
 public:
  LeaseRequest(Context& context, const LeaseDescription& lease, Duration duration,
               Duration retry_timeout);

  /// A tablet that has lost the snapshot or has too many leases does not fail the request, so the
  /// others still get it.
  const std::optional<Error>& get_refusal() const { return refusal_; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  SnapshotLeaseRequest request_;
  std::optional<Error> refusal_;
};

/// Renews a lease on the context's loop, and releases it when destroyed. Each renewal is a log
/// entry per tablet, so each successful one doubles the duration, and the interval with it.
class RenewedLease : public SnapshotLease {
 public:
  RenewedLease(Context& context, LeaseDescription lease);
  ~RenewedLease() override;

  std::optional<Error> find_limit_error() const override {
    return make_lease_limit_error(*lease_.is_refused);
  }

 private:
  void renew_lease();
  void schedule_renewal();

  Context& context_;
  LeaseDescription lease_;
  /// The duration that the last successful renewal requested, or zero.
  Duration granted_duration_{};
  Timer renewal_timer_;
  std::unique_ptr<LeaseRequest> request_;
};

/// Client::acquire_lease.
OperationId acquire_lease(Context& context, std::vector<TableHandle> tables, Timestamp timestamp,
                          Callback<std::unique_ptr<SnapshotLease>> on_result);

}  // namespace nyala::client_internal
