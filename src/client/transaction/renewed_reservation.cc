#include "client/transaction/renewed_reservation.h"

#include <algorithm>

#include "client/context.h"

namespace nyala::client_internal {

RenewedReservation::RenewedReservation(Context& context, LeaseDescription lease)
    : context_(context),
      lease_(std::move(lease)),
      last_ping_time_(context.scheduler.get_loop().get_monotonic_time() +
                      lease_.reservation->duration - kCoordinatorTimeout),
      ping_timer_(context.scheduler) {
  send_pings();
}

void RenewedReservation::send_pings() {
  if (context_.scheduler.get_loop().get_monotonic_time() > last_ping_time_) return;
  if (lease_.reservation->is_needed && !lease_.reservation->is_needed()) return;
  TabletSet tablets;
  for (const TableHandle& table : lease_.tables) {
    tablets.owners.push_back(context_.router.resolve_table(table));
    for (const auto& tablet : tablets.owners.back()->tablets) {
      if (std::ranges::binary_search(*lease_.tablets, tablet->id))
        tablets.tablets.push_back(tablet.get());
    }
  }
  pings_ = std::make_unique<StepFanOut>(
      context_, std::move(tablets),
      StepOptions{.header = {.step = TransactionStep::kPing, .id = lease_.reservation->id},
                  .retry_timeout = kCoordinatorTimeout});
  pings_->start_calls([](const Result<void>&) {});
  ping_timer_.start_timer(lease_.delay, [this] { send_pings(); });
}

}  // namespace nyala::client_internal
