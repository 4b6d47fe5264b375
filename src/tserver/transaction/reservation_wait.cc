#include "tserver/transaction/reservation_wait.h"

#include <ranges>

#include "protocol/table_lock_error.h"

namespace nyala {
namespace {

/// About the shortest time for which a commit holds its reservation.
constexpr Duration kDelayPerReservation = std::chrono::milliseconds(2);
/// The repeated step also renews the reservation.
constexpr Duration kMaxReservationDelay = kCoordinatorTimeout / 2;

Duration get_retry_delay(const TransactionReply& reply) {
  return std::min(kDelayPerReservation * (reply.preceding_reservation_count + 1),
                  kMaxReservationDelay);
}

/// Replaces each contended reply by an error whose retry_delay grows with the number of preceding
/// reservations. Replies and errors keep the order of `tablet_ids`.
TransactionResponse add_retry_delays(TabletRegistry& registry, Timestamp age,
                                     const TransactionResponse& response,
                                     std::span<const TabletId> tablet_ids) {
  TransactionResponse result{.server_clock = response.server_clock};
  size_t reply_index = 0;
  size_t error_index = 0;
  for (const TabletId tablet_id : tablet_ids) {
    if (error_index < response.errors.size() &&
        response.errors[error_index].tablet_id == tablet_id) {
      result.errors.push_back(response.errors[error_index++]);
      continue;
    }
    if (reply_index == response.tablets.size() || response.tablets[reply_index] != tablet_id)
      continue;
    const TransactionReply& reply = response.replies[reply_index++];
    if (reply.is_contended) {
      const Tablet* tablet = registry.find_tablet(tablet_id);
      const bool is_locked = tablet != nullptr && tablet->get_summary().ddl_reservation_age < age;
      result.errors.push_back(
          {.tablet_id = tablet_id,
           .error = is_locked ? make_table_lock_error() : make_contention_error(),
           .retry_delay = get_retry_delay(reply)});
    } else {
      result.tablets.push_back(tablet_id);
      result.replies.push_back(reply);
    }
  }
  return result;
}

class ReservationWait : public std::enable_shared_from_this<ReservationWait> {
 public:
  ReservationWait(EventLoop& loop, TabletRegistry& registry, ClientId coordinator_id,
                  TransactionResponse response,
                  std::move_only_function<void(const TransactionResponse&)> on_done)
      : loop_(loop),
        registry_(registry),
        coordinator_id_(coordinator_id),
        response_(std::move(response)),
        on_done_(std::move(on_done)) {}

  void start_wait() {
    Duration max_delay{};
    for (size_t index = 0; index < response_.replies.size(); ++index) {
      TransactionReply& reply = response_.replies[index];
      Tablet* tablet = registry_.find_tablet(response_.tablets[index]);
      if (!reply.is_contended || tablet == nullptr || refresh_reply(*tablet, reply)) continue;
      ++pending_count_;
      max_delay = std::max(max_delay, get_retry_delay(reply));
      tablet->observe_summary(
          weak_from_this(), [this, tablet, &reply](const StateSummary* summary) {
            if (summary != nullptr && !refresh_reply(*tablet, reply)) return false;
            if (--pending_count_ == 0)
              loop_.defer_task([self = shared_from_this()] { self->finish_wait(); });
            return true;
          });
    }
    if (pending_count_ == 0) return on_done_(response_);
    timer_ = loop_.start_timer(kMaxReservationDelay - max_delay,
                               [self = shared_from_this()] { self->finish_wait(); });
  }

 private:
  /// Requires an idle state.
  static const WorkQueue& get_queue(const Tablet& tablet) {
    return tablet.find_idle_state()->get_transactions().get_queue();
  }

  /// Also returns null while the tablet is busy.
  const Work* find_reservation(const Tablet& tablet) const {
    if (tablet.find_idle_state() == nullptr) return nullptr;
    const auto& reservations = get_queue(tablet).get_reservations();
    const auto reserved = reservations.find(coordinator_id_);
    return reserved != reservations.end() ? &reserved->second : nullptr;
  }

  /// Returns true if the keys are free. That is only a hint, which the next vote checks.
  bool refresh_reply(const Tablet& tablet, TransactionReply& reply) const {
    const Work* reservation = find_reservation(tablet);
    if (reservation == nullptr) return false;
    const TabletState& state = *tablet.find_idle_state();
    reply.is_contended = state.is_altering() || get_queue(tablet).has_conflict(*reservation) ||
                         state.get_transactions().must_delay_prepare(coordinator_id_);
    return !reply.is_contended;
  }

  void finish_wait() {
    if (!on_done_) return;
    loop_.cancel_timer(timer_);
    for (const auto& [tablet_id, reply] : std::views::zip(response_.tablets, response_.replies)) {
      if (!reply.is_contended) continue;
      const Tablet* tablet = registry_.find_tablet(tablet_id);
      const Work* reservation = tablet != nullptr ? find_reservation(*tablet) : nullptr;
      reply.preceding_reservation_count =
          reservation != nullptr ? get_queue(*tablet).count_preceding_reservations(*reservation)
                                 : 0;
    }
    std::exchange(on_done_, nullptr)(response_);
  }

  EventLoop& loop_;
  TabletRegistry& registry_;
  const ClientId coordinator_id_;
  TransactionResponse response_;
  std::move_only_function<void(const TransactionResponse&)> on_done_;
  size_t pending_count_ = 0;
  /// Its task owns this object.
  TimerId timer_;
};

}  // namespace

void wait_for_reserved_keys(EventLoop& loop, TabletRegistry& registry, ClientId coordinator_id,
                            Timestamp age, std::vector<TabletId> tablet_ids,
                            TransactionResponse response,
                            std::move_only_function<void(const TransactionResponse&)> on_done) {
  auto on_waited = [&registry, age, tablet_ids = std::move(tablet_ids),
                    on_done = std::move(on_done)](const TransactionResponse& result) mutable {
    on_done(add_retry_delays(registry, age, result, tablet_ids));
  };
  std::make_shared<ReservationWait>(loop, registry, coordinator_id, std::move(response),
                                    std::move(on_waited))
      ->start_wait();
}

}  // namespace nyala
