// Keeps the keys that a rejected commit reserved, by pinging the leaders of its tablets.
#pragma once

#include "client/snapshot/lease.h"
#include "client/transaction/step_fan_out.h"

namespace nyala::client_internal {

/// When it is destroyed or its duration has passed, the tablets' own timeout applies again.
class RenewedReservation : public SnapshotLease {
 public:
  /// Requires `lease.reservation` and `lease.tablets`.
  RenewedReservation(Context& context, LeaseDescription lease);

  std::optional<Error> find_limit_error() const override { return std::nullopt; }

 private:
  void send_pings();

  Context& context_;
  const LeaseDescription lease_;
  const MonotonicTime last_ping_time_;
  Timer ping_timer_;
  std::unique_ptr<StepFanOut> pings_;
};

}  // namespace nyala::client_internal
