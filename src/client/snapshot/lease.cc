#include "client/snapshot/lease.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "client/transaction/renewed_reservation.h"
#include "common/lease_limits.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// Spares a short read of an old snapshot one log entry per tablet.
constexpr Duration kMinLeaseDelay = 100ms;
constexpr Duration kReleaseTimeout = 2s;
/// Bounds how long the lease of a dead client retains history, in ClientOptions::lease_duration.
constexpr int kMaxDurationFactor = 8;

Duration get_lease_duration(const Context& context) {
  return std::min(context.options.lease_duration, kMaxLeaseDuration);
}

Duration get_renewal_interval(const Context& context) { return get_lease_duration(context) / 4; }

TabletSet select_leased_tablets(Context& context, const LeaseDescription& lease) {
  TabletSet selection;
  for (const TableHandle& table : lease.tables) {
    const RoutesHandle& routes = context.router.resolve_table(table);
    if (std::ranges::contains(selection.owners, routes)) continue;
    selection.owners.push_back(routes);
    for (const auto& tablet : routes->tablets) {
      if (tablet->is_deleted || tablet->is_empty_at(lease.timestamp)) continue;
      if (!lease.tablets || std::ranges::binary_search(*lease.tablets, tablet->origin_id)) {
        selection.tablets.push_back(tablet.get());
      }
    }
  }
  return selection;
}

}  // namespace

std::optional<Error> make_lease_limit_error(bool is_rejected) {
  if (!is_rejected) return std::nullopt;
  return Error{
      ErrorCode::kResourceExhausted,
      fmt::format("the snapshot could not be leased, because a tablet has reached its lease "
                  "limit: max_lease_count={}; close idle cursors, scans and transactions",
                  kMaxLeaseCount)};
}

LeaseDescription describe_lease(Context& context, std::vector<TableHandle> tables,
                                Timestamp timestamp) {
  Duration delay = ServerPool::kMaxCallDuration;
  for (TableHandle& table : tables) {
    table = context.router.resolve_table(table)->table;
    delay = std::min(delay, table->history_window / 4);
  }
  if (context.clock.find_recent_clock()) {
    const auto age =
        get_physical_time(context.clock.estimate_time()) - get_physical_time(timestamp);
    delay -= std::clamp<std::chrono::microseconds>(age, 0s, 24h);
  } else {
    delay = {};
  }
  return {.tables = std::move(tables),
          .timestamp = timestamp,
          .lease_id = context.environment.get_random().draw_uint64() | kScheduledLeaseBit,
          .delay = std::max(delay, kMinLeaseDelay)};
}

/// The calls to the tablets of one version of the routes.
class LeaseRequest::Round : public FanOut {
 public:
  explicit Round(LeaseRequest& owner)
      : FanOut(owner.context_, select_leased_tablets(owner.context_, owner.lease_), owner.options_),
        owner_(owner) {}

  bool has_current_tablets() const {
    return select_leased_tablets(context_, owner_.lease_).tablets == get_tablet_set().tablets;
  }

  /// Returns the tables that may have a range which the round has omitted.
  std::vector<TableHandle> list_unconfirmed_tables() const {
    std::vector<TableHandle> tables;
    for (const RoutesHandle& routes : get_tablet_set().owners) {
      if (routes->table->partition_schema.range_key_index &&
          (routes->tablets.empty() || std::ranges::any_of(routes->tablets, [&](const auto& tablet) {
             const auto entry = schema_versions_.find(tablet->id);
             return entry != schema_versions_.end() &&
                    entry->second > routes->table->schema.version;
           }))) {
        tables.push_back(routes->table);
      }
    }
    return tables;
  }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override {
    return encode_message(SnapshotLeaseRequest{timeout, owner_.lease_.lease_id,
                                               owner_.lease_.timestamp, owner_.duration_,
                                               get_tablet_ids()});
  }

  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override {
    ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<SnapshotLeaseResponse>(bytes));
    absl::flat_hash_set<TabletId> failed_ids;
    for (const TabletError& failure : response.errors) {
      if (failure.error.code == ErrorCode::kSnapshotTooOld) {
        if (!owner_.rejection_) owner_.rejection_ = failure.error;
      } else if (failure.error.code == ErrorCode::kLimitExceeded) {
        owner_.rejection_ = failure.error;
      } else {
        failed_ids.insert(failure.tablet_id);
      }
    }
    const std::vector<TabletId>& ids = get_tablet_ids();
    for (const auto& [id, version] : std::views::zip(ids, response.schema_versions)) {
      schema_versions_[id] = version;
      if (!failed_ids.contains(id)) RETURN_IF_ERROR(claim_tablets({&id, 1}));
    }
    return std::move(response.errors);
  }

  LeaseRequest& owner_;
  absl::flat_hash_map<TabletId, uint32_t> schema_versions_;
};

LeaseRequest::LeaseRequest(Context& context, LeaseDescription lease, Duration duration,
                           Duration retry_timeout, bool is_background)
    : context_(context),
      lease_(std::move(lease)),
      duration_(duration),
      options_{.method = duration > kMaxLeaseDuration ? kConsumerLeaseMethod : kSnapshotLeaseMethod,
               .retry_timeout = retry_timeout,
               .max_background_delay = is_background ? get_renewal_interval(context) / 2 : 0s} {}

LeaseRequest::~LeaseRequest() = default;

void LeaseRequest::start_calls(Callback<void> on_done) {
  on_done_ = std::move(on_done);
  start_round();
}

void LeaseRequest::start_round() {
  round_ = std::make_unique<Round>(*this);
  round_->start_calls([this](const Result<void>& result) {
    if (!result || duration_ == 0s || lease_.tablets) return finish_round(result);
    const std::vector<TableHandle> tables = round_->list_unconfirmed_tables();
    if (tables.empty()) return finish_round(result);
    // Without the masters no scan finds the range either, and the next renewal asks again.
    context_.router.fetch_tables(
        tables, kOptionalFetchTimeout,
        lifetime_.guard_callback([this](const Result<void>&) { finish_round({}); }));
  });
}

void LeaseRequest::finish_round(const Result<void>& result) {
  if (!round_->has_current_tablets()) return start_round();
  std::exchange(on_done_, nullptr)(result);
}

RenewedLease::RenewedLease(Context& context, LeaseDescription lease)
    : context_(context), lease_(std::move(lease)), renewal_timer_(context.scheduler) {
  renewal_timer_.start_timer(lease_.delay, [this] { renew_lease(); });
}

RenewedLease::~RenewedLease() {
  if (!lease_.is_requested || context_.is_closing) return;
  context_.operations.start_operation<void>(
      [](const Result<void>&) {},  // A lease that is not released expires.
      [&](Callback<void> on_done) {
        auto request = std::make_unique<LeaseRequest>(context_, lease_, 0s, kReleaseTimeout, true);
        request->start_calls(std::move(on_done));
        return request;
      });
}

void RenewedLease::renew_lease() {
  lease_.is_requested = true;
  const Duration min_duration = get_lease_duration(context_);
  const Duration duration =
      std::clamp(2 * granted_duration_, min_duration,
                 std::min(kMaxDurationFactor * min_duration, kMaxLeaseDuration));
  request_ = std::make_unique<LeaseRequest>(context_, lease_, duration, duration, true);
  // After a failure, the next renewal is the retry.
  request_->start_calls([this, duration](const Result<void>& result) {
    const std::optional<Error>& rejection = request_->get_rejection();
    if (rejection && rejection->code == ErrorCode::kLimitExceeded) {
      *lease_.is_rejected = true;
    }
    if (!result) return;
    granted_duration_ = duration;
    schedule_renewal();
  });
  schedule_renewal();
}

void RenewedLease::schedule_renewal() {
  renewal_timer_.start_timer(std::max(get_renewal_interval(context_), granted_duration_ / 4),
                             [this] { renew_lease(); });
}

std::unique_ptr<SnapshotLease> start_renewal(Context& context, LeaseDescription lease) {
  if (lease.reservation) return std::make_unique<RenewedReservation>(context, std::move(lease));
  return std::make_unique<RenewedLease>(context, std::move(lease));
}

OperationId acquire_lease(Context& context, std::vector<TableHandle> tables, Timestamp timestamp,
                          Callback<std::unique_ptr<SnapshotLease>> on_result) {
  using LeaseCallback = Callback<std::unique_ptr<SnapshotLease>>;
  LeaseDescription lease = describe_lease(context, std::move(tables), timestamp);
  lease.lease_id &= ~kScheduledLeaseBit;
  lease.is_requested = true;
  lease.delay = get_renewal_interval(context);
  return context.operations.start_operation(std::move(on_result), [&](LeaseCallback on_done) {
    auto request = std::make_unique<LeaseRequest>(context, lease, get_lease_duration(context),
                                                  context.options.default_timeout, false);
    // Renewal starts now, because some tablets may take longer than the lease lasts on the others.
    request->start_calls([&request = *request, holder = context.start_lease(std::move(lease)),
                          on_done = std::move(on_done)](const Result<void>& result) mutable {
      if (!result) return on_done(std::unexpected(result.error()));
      if (const auto& error = request.get_rejection()) return on_done(std::unexpected(*error));
      on_done(std::move(holder));
    });
    return request;
  });
}

}  // namespace nyala::client_internal
