// Snapshot leases: taking, renewing and releasing them.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "client/routing/fan_out.h"
#include "client/scan.h"
#include "common/transaction_id.h"

namespace nyala::client_internal {

/// The keys that attempt `id` has reserved, and how long to keep them.
struct KeyReservation {
  TransactionId id;
  Duration duration{};
  /// See CommitOptions::is_reservation_needed.
  std::function<bool()> is_needed;
};

/// Refers to no client, so it can be passed to another thread.
struct LeaseDescription {
  std::vector<TableHandle> tables;
  /// If set, only the tablets with these origin IDs are leased, or those with these IDs reserved.
  /// Sorted.
  std::optional<std::vector<TabletId>> tablets;
  Timestamp timestamp;
  uint64_t lease_id = 0;
  /// The time until the lease is next requested.
  Duration delay{};
  /// Some tablet may already hold the lease.
  bool is_requested = false;
  /// Set when a tablet has rejected the lease because it has too many. Shared between threads.
  std::shared_ptr<std::atomic<bool>> is_rejected = std::make_shared<std::atomic<bool>>();
  /// If set, the lease keeps this instead of a snapshot.
  std::optional<KeyReservation> reservation;
};

/// Implements SnapshotLease::find_limit_error for LeaseDescription::is_rejected.
std::optional<Error> make_lease_limit_error(bool is_rejected);

/// Returns a new lease that is due once `timestamp` has aged by a quarter of the history window.
LeaseDescription describe_lease(Context& context, std::vector<TableHandle> tables,
                                Timestamp timestamp);

/// One request to every tablet of a lease, including those of ranges that the client does not know
/// yet. A zero `duration` releases it.
class LeaseRequest {
 public:
  /// Unless a caller waits for the result, `is_background` makes the retries back off further.
  LeaseRequest(Context& context, LeaseDescription lease, Duration duration, Duration retry_timeout,
               bool is_background);
  ~LeaseRequest();

  /// `on_done` never runs inside this call, and may destroy the object.
  void start_calls(Callback<void> on_done);
  /// A tablet that has lost the snapshot or has too many leases does not fail the request, so the
  /// others still get it.
  const std::optional<Error>& get_rejection() const { return rejection_; }

 private:
  class Round;

  void start_round();
  void finish_round(const Result<void>& result);

  Context& context_;
  const LeaseDescription lease_;
  const Duration duration_;
  const FanOutOptions options_;
  std::unique_ptr<Round> round_;
  std::optional<Error> rejection_;
  Callback<void> on_done_;
  Lifetime lifetime_;
};

/// Renews a lease on the context's loop, and releases it when destroyed. Each renewal is a log
/// entry per tablet, so each successful one doubles the duration, and the interval with it.
class RenewedLease : public SnapshotLease {
 public:
  RenewedLease(Context& context, LeaseDescription lease);
  ~RenewedLease() override;

  std::optional<Error> find_limit_error() const override {
    return make_lease_limit_error(*lease_.is_rejected);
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

/// Renews `lease` on the context's loop for as long as the result exists.
std::unique_ptr<SnapshotLease> start_renewal(Context& context, LeaseDescription lease);

/// Client::acquire_lease.
OperationId acquire_lease(Context& context, std::vector<TableHandle> tables, Timestamp timestamp,
                          Callback<std::unique_ptr<SnapshotLease>> on_result);

}  // namespace nyala::client_internal
