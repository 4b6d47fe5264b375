#include "tserver/load/builder_balancer.h"

#include <cmath>

#include "protocol/load_protocol.h"
#include "tserver/load/load_file_transfer.pb.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// The time constant of the rate.
constexpr double kRateSeconds = 20;
/// A shorter queue is not worth sending rows again, unless the receiver is so many times faster. A
/// slow server that builds without a pause also delays the files that it receives.
constexpr double kMinWaitingSeconds = 3;
constexpr double kMinRateRatio = 3;
/// Jobs that end between two calls of record_busy_time are not counted.
constexpr double kMinBusySeconds = 0.1;
/// With the tablet, the receiver's drain time must stay below this part of the sender's.
constexpr double kMaxDrainTimeRatio = 0.7;
/// The rows of an accepted tablet take some time to appear in the backlog.
constexpr Duration kAcceptanceInterval = 300ms;
constexpr Duration kOfferTimeout = 2s;
/// Clients keep the builder that they were redirected to.
constexpr Duration kRedirectLifetime = 1min;

}  // namespace

BuilderBalancer::BuilderBalancer(Environment& environment, RpcServer& rpc_server,
                                 ServerId server_id, const size_t& backlog_bytes)
    : environment_(environment),
      server_id_(server_id),
      backlog_bytes_(backlog_bytes),
      moved_tablets_(get_counter(environment.get_metrics(), "nyala_load_moved_tablets_total",
                                 "Tablets whose builds this server has left to another member.")),
      rpc_client_(environment) {
  rpc_server.register_handler(
      kOfferBuildsMethod, PeerRole::kServer,
      [this](const SharedBytes& encoded, const RpcResponder& responder) {
        const Result<void> accepted =
            parse_message<pb::OfferBuildsRequest>(encoded.get_view())
                .and_then(std::bind_front(&BuilderBalancer::accept_offer, this));
        accepted ? responder.send_response({}) : responder.send_error(accepted.error());
      });
}

void BuilderBalancer::record_busy_time(Duration duration, size_t running_bytes) {
  const double seconds = std::chrono::duration<double>(duration).count();
  const double decay = std::exp(-seconds / kRateSeconds);
  busy_seconds_ = busy_seconds_ * decay + seconds;
  built_bytes_ *= decay;
  running_bytes_ = running_bytes;
}

double BuilderBalancer::get_rate() const {
  // Until the first jobs end, this is an upper bound.
  return (built_bytes_ != 0 ? built_bytes_ : static_cast<double>(running_bytes_)) /
         std::max(busy_seconds_, kMinBusySeconds);
}

void BuilderBalancer::offer_tablet(const Tablet& tablet, size_t size_bytes, size_t waiting_bytes,
                                   Task on_accepted) {
  std::vector<Member> members = tablet.get_replica().get_status().configuration.members;
  std::erase_if(members, [this](const Member& member) {
    return !member.is_voter || member.server_id == server_id_;
  });
  if (members.empty()) return;
  const Member& member = members[environment_.get_random().draw_below(members.size())];
  pb::OfferBuildsRequest offer;
  offer.set_tablet_id(tablet.get_tablet_id().value);
  offer.set_size_bytes(size_bytes);
  offer.set_backlog_bytes(backlog_bytes_);
  offer.set_waiting_bytes(waiting_bytes);
  offer.set_bytes_per_second(get_rate());
  is_offering_ = true;
  rpc_client_.send_call(
      member.address, kOfferBuildsMethod, offer.SerializeAsString(), kOfferTimeout,
      [this, tablet_id = tablet.get_tablet_id(), server_id = member.server_id,
       on_accepted = std::move(on_accepted)](const Result<SharedBytes>& response) mutable {
        is_offering_ = false;
        if (!response) return;
        const MonotonicTime now = environment_.get_loop().get_monotonic_time();
        std::erase_if(redirects_,
                      [&](const auto& entry) { return entry.second.expiry_time <= now; });
        redirects_[tablet_id] = {server_id, now + kRedirectLifetime};
        moved_tablets_.Increment();
        on_accepted();
      });
}

Result<void> BuilderBalancer::accept_offer(const pb::OfferBuildsRequest& offer) {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  const double rate = get_rate() != 0 ? get_rate() : offer.bytes_per_second();
  const double drain_seconds = static_cast<double>(backlog_bytes_ + offer.size_bytes()) / rate;
  const double sender_seconds =
      static_cast<double>(offer.backlog_bytes()) / offer.bytes_per_second();
  const bool is_worth_moving =
      static_cast<double>(offer.waiting_bytes()) >= kMinWaitingSeconds * offer.bytes_per_second() ||
      rate >= kMinRateRatio * offer.bytes_per_second();
  if (now < next_acceptance_time_ || !is_worth_moving ||
      !(drain_seconds < kMaxDrainTimeRatio * sender_seconds)) {
    return make_error(ErrorCode::kResourceExhausted, "the builder is busy: drain_seconds={:.1f}",
                      drain_seconds);
  }
  next_acceptance_time_ = now + kAcceptanceInterval;
  redirects_.erase({offer.tablet_id()});
  return {};
}

std::optional<Address> BuilderBalancer::find_builder(const Tablet& tablet) const {
  const auto found = redirects_.find(tablet.get_tablet_id());
  if (found == redirects_.end() ||
      found->second.expiry_time <= environment_.get_loop().get_monotonic_time()) {
    return std::nullopt;
  }
  const Configuration configuration = tablet.get_replica().get_status().configuration;
  const Member* member = configuration.find_member(found->second.server_id);
  return member != nullptr ? std::optional(member->address) : std::nullopt;
}

}  // namespace nyala
