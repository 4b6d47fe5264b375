#include "master/gateway/gateway_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/ddl_entry.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 250ms;
/// A running gateway polls at least every second, also while a lock blocks its replay.
constexpr Duration kIdleTimeout = 4s;
/// A gateway ends the transactions that block its replay long before this.
constexpr Duration kStallTimeout = 15s;
/// The silence of a gateway after which its staged tables are dropped.
constexpr Duration kStagingTimeout = 10s;
constexpr int kMaxGatewayCount = 4096;

}  // namespace

GatewayRegistry::GatewayRegistry(Environment& environment, CatalogReplica& replica,
                                 Coordinator& coordinator)
    : environment_(environment),
      loop_(environment.get_loop()),
      replica_(replica),
      coordinator_(coordinator),
      tick_time_(loop_.get_monotonic_time()) {
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

const pb::GatewayRecords::Gateway* GatewayRegistry::find_gateway(uint64_t reader_id) const {
  const auto& gateways = get_records().gateways();
  const auto found =
      std::ranges::find(gateways, reader_id, &pb::GatewayRecords::Gateway::reader_id);
  return found == gateways.end() ? nullptr : &*found;
}

void GatewayRegistry::check_term() {
  const Term term = replica_.get_replica().get_status().term;
  if (std::exchange(term_, term) == term) return;
  progress_.clear();
  required_position_ = 0;
}

GatewayRegistry::Progress& GatewayRegistry::get_progress(uint64_t reader_id) {
  return progress_.try_emplace(reader_id, Progress{.contact_time = loop_.get_monotonic_time()})
      .first->second;
}

void GatewayRegistry::handle_poll(const pb::ReadDdlLogRequest& request,
                                  CompletionCallback on_done) {
  if (request.reader_id() == 0) return on_done({});
  check_term();
  pb::UpdateGateways update;
  if (request.is_leaving()) {
    update.add_removed_ids(request.reader_id());
    return propose_update(update, std::move(on_done));
  }
  Progress& progress = get_progress(request.reader_id());
  if (request.after_position() > progress.position) progress.stall_start_time.reset();
  if (request.after_position() != kEndOfDdlLog) {
    progress.position = std::max(progress.position, request.after_position());
  }
  progress.generation = std::max(progress.generation, request.gateway_generation());
  progress.contact_time = loop_.get_monotonic_time();
  progress.request_time = progress.contact_time;
  if (request.primary_id() != 0) claim_primary(request, update);
  if (find_gateway(request.reader_id()) != nullptr) {
    return update.has_primary() ? propose_update(update, std::move(on_done)) : on_done({});
  }
  if (get_records().gateways_size() >= kMaxGatewayCount) {
    progress_.erase(request.reader_id());
    return on_done(make_error(ErrorCode::kResourceExhausted, "{} gateways are registered already",
                              kMaxGatewayCount));
  }
  progress.stall_start_time.reset();
  update.set_registered_id(request.reader_id());
  propose_update(update, std::move(on_done));
}

void GatewayRegistry::claim_primary(const pb::ReadDdlLogRequest& request,
                                    pb::UpdateGateways& update) {
  const MonotonicTime now = loop_.get_monotonic_time();
  std::optional<MonotonicTime>& claim_time = get_progress(request.reader_id()).claim_time;
  if (!claim_time) claim_time = now;
  const pb::GatewayRecords::Primary& primary = get_records().primary();
  if (primary.reader_id() == request.reader_id()) return;
  if (primary.primary_id() != 0 && primary.primary_id() != request.primary_id()) {
    if (request.was_primary()) return;
    if (find_gateway(primary.reader_id()) != nullptr) {
      if (now - get_progress(primary.reader_id()).contact_time <= kIdleTimeout) return;
      spdlog::warn("replacing the silent primary gateway: reader_id={:016x}", primary.reader_id());
      update.add_removed_ids(primary.reader_id());
      update.set_is_eviction(true);
    }
  }
  update.mutable_primary()->set_primary_id(request.primary_id());
  update.mutable_primary()->set_reader_id(request.reader_id());
}

void GatewayRegistry::describe_primary(const pb::ReadDdlLogRequest& request,
                                       pb::ReadDdlLogResponse& response) {
  const pb::GatewayRecords::Primary& primary = get_records().primary();
  if (request.primary_id() == 0 || primary.primary_id() == 0 ||
      find_gateway(request.reader_id()) == nullptr) {
    return;
  }
  if (primary.primary_id() == request.primary_id()) {
    return response.set_is_primary(get_records().fenced_eviction_count() >=
                                   primary.eviction_count());
  }
  const std::optional<MonotonicTime> claim_time = get_progress(request.reader_id()).claim_time;
  const bool is_running = claim_time && find_gateway(primary.reader_id()) != nullptr &&
                          get_progress(primary.reader_id()).request_time > *claim_time;
  response.set_has_other_primary(request.was_primary() || is_running);
}

bool GatewayRegistry::is_generation_stale(const pb::ReadDdlLogRequest& request) const {
  return request.reader_id() != 0 && request.gateway_generation() < get_generation();
}

void GatewayRegistry::describe_registration(uint64_t reader_id, pb::ReadDdlLogResponse& response) {
  response.set_gateway_fence(get_records().fenced_eviction_count() + 1);
  const pb::GatewayRecords::Gateway* gateway = find_gateway(reader_id);
  if (gateway == nullptr) return;
  get_progress(reader_id).contact_time = loop_.get_monotonic_time();
  response.set_gateway_generation(get_generation());
  response.set_registration_position(gateway->position());
}

void GatewayRegistry::require_position(uint64_t position) {
  check_term();
  required_position_ = std::max(required_position_, position);
}

bool GatewayRegistry::is_generation_acknowledged() {
  return std::ranges::all_of(get_records().gateways(), [this](const auto& gateway) {
    return get_progress(gateway.reader_id()).generation >= get_generation();
  });
}

bool GatewayRegistry::is_position_in_force(uint64_t position, uint64_t own_reader_id) {
  const pb::GatewayRecords& records = get_records();
  if (position <= records.enforced_position()) return true;
  if (records.fenced_eviction_count() < records.eviction_count()) return false;
  return std::ranges::all_of(records.gateways(), [&](const auto& gateway) {
    return gateway.reader_id() == own_reader_id || gateway.position() >= position ||
           get_progress(gateway.reader_id()).position >= position;
  });
}

void GatewayRegistry::handle_tick() {
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
  // While this master was busy or paused, it could not hear any gateway.
  const MonotonicTime now = loop_.get_monotonic_time();
  const Duration delay = now - std::exchange(tick_time_, now) - kTickInterval;
  if (delay > kTickInterval) {
    for (Progress& progress : progress_ | std::views::values) {
      progress.contact_time = std::min(now, progress.contact_time + delay);
      if (progress.stall_start_time) *progress.stall_start_time += delay;
    }
  }
  if (!replica_.is_leader() || is_tick_proposal_pending_) return;
  check_term();
  pb::UpdateGateways update;
  evict_late_gateways(update);
  if (!update.is_eviction()) advance_fence(update);
  // A later leader could not learn this from a gateway that has failed since.
  if (const uint64_t position = replica_.get_catalog().get_definition_position();
      position > get_records().enforced_position() && !get_records().gateways().empty() &&
      is_position_in_force(position, 0)) {
    update.set_enforced_position(position);
  }
  if (update.ByteSizeLong() == 0) return drop_abandoned_tables();
  is_tick_proposal_pending_ = true;
  propose_update(update, [this](const Result<void>&) { is_tick_proposal_pending_ = false; });
}

// An unresponsive gateway that has missed nothing stays registered, and so goes on serving.
void GatewayRegistry::evict_late_gateways(pb::UpdateGateways& update) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const pb::GatewayRecords& records = get_records();
  const bool is_fencing = records.fenced_eviction_count() < records.eviction_count();
  for (const pb::GatewayRecords::Gateway& gateway : records.gateways()) {
    Progress& progress = get_progress(gateway.reader_id());
    const bool is_behind = std::max(progress.position, gateway.position()) < required_position_ ||
                           (is_fencing && progress.generation < get_generation());
    if (!is_behind) {
      progress.stall_start_time.reset();
    } else if (!progress.stall_start_time) {
      progress.stall_start_time = now;
    }
    const bool is_unresponsive = now - progress.contact_time > kIdleTimeout;
    if ((is_unresponsive && (is_behind || records.gateways_size() >= kMaxGatewayCount)) ||
        now - progress.stall_start_time.value_or(now) > kStallTimeout) {
      spdlog::warn("evicting a gateway: reader_id={:016x} position={} required_position={}",
                   gateway.reader_id(), progress.position, required_position_);
      update.add_removed_ids(gateway.reader_id());
      update.set_is_eviction(true);
    }
  }
  std::erase_if(progress_, [&](const auto& entry) {
    return now - entry.second.contact_time > 2 * kStagingTimeout && !find_gateway(entry.first);
  });
}

void GatewayRegistry::advance_fence(pb::UpdateGateways& update) {
  // An earlier fence would reject the gateways that are still registered.
  if (get_records().fenced_eviction_count() == get_records().eviction_count() ||
      !is_generation_acknowledged()) {
    return;
  }
  const Catalog& catalog = replica_.get_catalog();
  if (catalog.get_servers().empty()) {
    // Only the masters confirm generations.
    update.set_fenced_eviction_count(get_records().eviction_count());
  } else if (catalog.get_fence().gateway_fence() < get_generation()) {
    update.set_gateway_fence(get_generation());
  }
}

// If the owner is still running, its commit fails and has no effect.
void GatewayRegistry::drop_abandoned_tables() {
  const Catalog& catalog = replica_.get_catalog();
  pb::CatalogEntry entry;
  pb::ChangeCatalogRequest& request = *entry.mutable_change_tables()->mutable_request();
  for (const TableId table_id : catalog.get_staged_table_ids()) {
    const uint64_t owner_id = catalog.get_tables().at(table_id).owner_id();
    if (owner_id != 0 &&
        loop_.get_monotonic_time() - get_progress(owner_id).contact_time > kStagingTimeout) {
      request.add_abandoned_table_ids(table_id.value);
    }
  }
  if (request.abandoned_table_ids().empty()) return;
  request.set_request_id(environment_.get_random().draw_uint64() | 1);
  is_tick_proposal_pending_ = true;
  replica_.propose_entry(entry, [this](const Result<void>&) {
    is_tick_proposal_pending_ = false;
    if (replica_.is_leader()) coordinator_.schedule_pass();
  });
}

void GatewayRegistry::propose_update(const pb::UpdateGateways& update, CompletionCallback on_done) {
  pb::CatalogEntry entry;
  *entry.mutable_update_gateways() = update;
  replica_.propose_entry(
      entry, [this, on_done = std::move(on_done)](const Result<void>& applied) mutable {
        if (!replica_.is_leader()) {
          return on_done(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
        }
        coordinator_.check_waiters();
        on_done(applied);
      });
}

}  // namespace nyala
