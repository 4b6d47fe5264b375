#include "master/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/version_gate.h"
#include "master/console/cluster_report.h"
#include "master/placement/timestamp_placement.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdlePassInterval = 1s;
/// While commands are outstanding, so that they are repeated on time.
constexpr Duration kBusyPassInterval = 100ms;
constexpr Duration kMasterPollInterval = 20ms;
/// With these, passes use up to about a third of the event loop.
constexpr Duration kPassSpacingPerTablet = 10us;
constexpr Duration kPassSpacingPerServer = 50us;
/// A statement waits for the passes over its tables, so these may use half of the event loop.
constexpr Duration kTablePassSpacingPerTablet = 2us;
/// For kIdlePassInterval after a catalog change, the other passes are this much rarer: most reports
/// then concern the change, and each such pass would delay the next one.
constexpr int kChangeSpacingFactor = 10;
/// Bounds how much newer than the last persisted position an undetected old disk can be.
constexpr Duration kPositionUpdateInterval = 900ms;
constexpr size_t kMaxWaiterCount = 10000;

bool has_changes(const pb::CatalogEntry::UpdateCluster& update) {
  return !update.positions().empty() || !update.witnessed_positions().empty() ||
         !update.memberships().empty() || !update.placements().empty() ||
         !update.fenced_tablet_ids().empty() || !update.returned_server_ids().empty() ||
         !update.closed_tablet_ids().empty() || !update.undrained_tablet_ids().empty() ||
         update.has_listed_gateways() || !update.diverged_table_ids().empty() ||
         update.has_preceding_timestamp_tablet_id() || update.has_timestamp_placement() ||
         !update.planned_split_ids().empty() || !update.completed_split_ids().empty() ||
         !update.cancelled_split_ids().empty() || !update.adopted_splits().empty() ||
         !update.expansions().empty() || !update.adopted_dropped_tablets().empty() ||
         !update.kept_tablets().empty();
}

pb::DiskStateReport make_position(ServerId server_id, uint64_t wal_position) {
  pb::DiskStateReport position;
  position.set_server_id(server_id.value);
  position.set_wal_position(wal_position);
  return position;
}

void add_listed_gateways(const Catalog& catalog, const ClusterView& view,
                         pb::CatalogEntry::UpdateCluster& update) {
  const auto addresses = view.get_gateways() | std::views::keys | std::ranges::to<std::vector>();
  if (std::ranges::equal(addresses, catalog.get_gateways().listed().addresses())) return;
  update.mutable_listed_gateways()->mutable_addresses()->Add(addresses.begin(), addresses.end());
}

std::set<Address> choose_relay_addresses(
    const Catalog& catalog, const ClusterView& view,
    const std::vector<pb::GetClusterStatusResponse::BrokenLink>& links) {
  constexpr size_t kRelayCount = 3;
  std::set<Address> addresses;
  if (links.empty()) return addresses;
  for (const auto& link : links) addresses.insert({link.first_address(), link.second_address()});
  const size_t max_size = addresses.size() + kRelayCount;
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if (addresses.size() < max_size && view.is_server_live(server_id)) {
      addresses.insert(server.address());
    }
  }
  return addresses;
}

void publish_health(MetricRegistry& registry, const pb::TabletHealth& health, size_t live_count,
                    size_t broken_link_count, bool is_leader) {
  const auto set_gauge = [&](std::string_view name, const std::string& help, size_t value) {
    get_gauge(registry, fmt::format("nyala_master_{}", name), help).Set(static_cast<double>(value));
  };
  set_gauge("is_leader", "1 on the leading master; the other master gauges are 0 elsewhere",
            is_leader);
  set_gauge("live_servers", "Tablet servers that send heartbeats", live_count);
  set_gauge("broken_links", "Pairs of live tablet servers that cannot reach each other directly",
            broken_link_count);
  set_gauge("tablets", "Tablets of all tables", health.tablet_count());
  set_gauge("leaderless_tablets", "Tablets without a leader", health.leaderless_count());
  set_gauge("under_replicated_tablets", "Tablets with too few connected replicas",
            health.under_replicated_count());
  set_gauge("unavailable_tablets", "Tablets without a connected majority",
            health.unavailable_count());
  set_gauge("misplaced_tablets", "Tablets with more replicas in one rack or machine than necessary",
            health.misplaced_count());
  set_gauge("moving_tablets", "Tablets that are gaining or losing a replica",
            health.moving_count());
}

}  // namespace

Coordinator::Coordinator(Environment& environment, const MasterOptions& options,
                         CatalogReplica& replica)
    : environment_(environment),
      loop_(environment.get_loop()),
      options_(options),
      replica_(replica),
      dispatcher_(environment, std::bind_front(&Coordinator::list_peer_addresses, this)),
      examined_tablet_counter_(get_counter(environment.get_metrics(),
                                           "nyala_master_examined_tablets_total",
                                           "Tablets that reconciliation passes have examined")) {
  publish_health(environment.get_metrics(), {}, 0, 0, false);
}

void Coordinator::set_leadership(bool is_leader) {
  spdlog::info("{} leading the masters", is_leader ? "started" : "stopped");
  publish_health(environment_.get_metrics(), {}, 0, 0, is_leader);
  if (is_leader) {
    term_.emplace(ClusterView(options_, loop_.get_monotonic_time()));
    term_->examined_version = get_catalog().get_version();
    for (const Address& address : get_catalog().get_gateways().listed().addresses()) {
      term_->view.add_unresponsive_gateway(address);
    }
    return schedule_pass();
  }
  term_.reset();
  if (table_pass_timer_) loop_.cancel_timer(std::exchange(table_pass_timer_, {}));
  if (pass_timer_) loop_.cancel_timer(std::exchange(pass_timer_, {}));
  while (!waiters_.empty()) {
    finish_waiter(waiters_.begin()->first,
                  make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
  }
}

ClusterView& Coordinator::get_view() {
  term_->view.advance_time(loop_.get_monotonic_time());
  return term_->view;
}

std::vector<Address> Coordinator::list_peer_addresses(const Address& address) const {
  std::vector<Address> addresses;
  if (!term_) return addresses;
  const auto& servers = get_catalog().get_servers();
  for (const auto& [server_id, server] : servers) {
    if (server.address() != address) continue;
    for (const auto& [peer_id, observation] : term_->view.get_server(server_id).peer_observations) {
      const auto peer = servers.find(peer_id);
      if (observation.is_up && peer != servers.end()) addresses.push_back(peer->second.address());
    }
  }
  if (addresses.empty()) {
    for (const auto& [server_id, server] : servers) {
      if (server.address() != address && term_->view.is_server_live(server_id)) {
        addresses.push_back(server.address());
      }
    }
  }
  if (!replica_.is_leader()) return addresses;
  const ReplicaStatus status = replica_.get_replica().get_status();
  for (const Member& master : status.configuration.members) {
    if (master.server_id != status.leader_id) addresses.push_back(master.address);
  }
  return addresses;
}

pb::TimestampRoute Coordinator::get_timestamp_route() const {
  pb::TimestampRoute route = make_timestamp_route(get_catalog());
  route.MergeFrom(term_->timestamp_proxies);
  route.set_has_predecessor(get_catalog().get_timestamp_record().has_predecessor());
  return route;
}

const std::vector<pb::IdRange>& Coordinator::get_retired_ids() {
  const uint64_t count = get_catalog().count_retired_ids();
  if (std::exchange(term_->retired_id_count, count) != count) {
    term_->retired_ids = get_catalog().list_retired_ids();
  }
  return term_->retired_ids;
}

bool Coordinator::is_timestamp_tablet_growing() const {
  const MonotonicTime arrival_time = term_->view.get_time() - term_->view.get_stable_duration();
  return term_->reconciler_state.timestamp_growth_end_time < arrival_time;
}

void Coordinator::schedule_full_pass() {
  term_->reconciler_state.change_tracker.add_all_tablets();
  schedule_pass();
}

void Coordinator::schedule_pass() {
  schedule_table_pass();
  start_pass_timer({});
}

void Coordinator::schedule_table_pass() {
  const auto& ddl_log = get_catalog().get_ddl_log();
  for (; term_->examined_version < ddl_log.size(); ++term_->examined_version) {
    for (const auto& change : ddl_log[term_->examined_version].changes()) {
      term_->change_time = loop_.get_monotonic_time();
      term_->changing_table_ids.insert({change.table().table_id()});
    }
  }
  if (table_pass_timer_ || term_->changing_table_ids.empty()) return;
  const Duration delay = term_->next_table_pass_time - loop_.get_monotonic_time();
  table_pass_timer_ = loop_.start_timer(std::max(delay, Duration{}), [this] { run_table_pass(); });
}

size_t Coordinator::remove_ready_tables() {
  const Catalog& catalog = get_catalog();
  size_t tablet_count = 0;
  std::erase_if(term_->changing_table_ids, [&](TableId table_id) {
    const auto entry = catalog.get_tables().find(table_id);
    if (entry == catalog.get_tables().end()) return !catalog.has_unfenced_tablets(table_id);
    const pb::TableRecord& table = entry->second;
    if (is_table_ready(catalog, term_->view, table)) return true;
    tablet_count += count_tablets(table);
    return false;
  });
  return tablet_count;
}

void Coordinator::run_table_pass() {
  table_pass_timer_ = {};
  if (is_recovery_pending_) return;
  ClusterView& view = get_view();
  if (is_update_pending_) return;
  const auto tablet_count = static_cast<int64_t>(remove_ready_tables());
  // A server costs such a pass about as much as a tablet.
  const int64_t server_count = std::ssize(get_catalog().get_servers());
  term_->next_table_pass_time =
      view.get_time() + kTablePassSpacingPerTablet * (tablet_count + server_count);
  ReconciliationPlan plan = reconcile_tables(get_catalog(), view, options_, term_->reconciler_state,
                                             term_->changing_table_ids);
  dispatcher_.dispatch_commands(get_catalog(), view.get_timestamp(), plan.commands);
  const bool changes_tablets = has_changes(plan.update);
  commit_update(std::move(plan.update), changes_tablets);
  check_waiters();
}

void Coordinator::start_pass_timer(Duration delay) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const int factor = now < term_->change_time + kIdlePassInterval ? kChangeSpacingFactor : 1;
  const Duration spacing =
      std::min(factor * (kPassSpacingPerTablet * term_->examined_count +
                         kPassSpacingPerServer * std::ssize(get_catalog().get_servers())),
               kIdlePassInterval);
  const MonotonicTime deadline = std::max(now + delay, last_pass_time_ + spacing);
  if (pass_timer_) {
    if (pass_deadline_ <= deadline) return;
    loop_.cancel_timer(pass_timer_);
  }
  pass_deadline_ = deadline;
  pass_timer_ = loop_.start_timer(deadline - now, [this] { run_pass(); });
}

void Coordinator::run_pass() {
  pass_timer_ = {};
  ClusterView& view = get_view();
  if (is_update_pending_ || is_recovery_pending_) return start_pass_timer(kBusyPassInterval);
  last_pass_time_ = view.get_time();
  ReconcilerState& state = term_->reconciler_state;
  state.unreplicated_successor_id = find_unreplicated_id();
  ReconciliationPlan plan = reconcile_cluster(get_catalog(), view, options_, state);
  dispatcher_.dispatch_commands(get_catalog(), view.get_timestamp(), plan.commands);
  dispatcher_.forget_finished_commands();
  term_->examined_count = static_cast<int64_t>(plan.examined_count);
  examined_tablet_counter_.Increment(static_cast<double>(plan.examined_count));
  term_->is_fully_replicated = plan.health.under_replicated_count() == 0;
  update_server_health(plan.health);
  const bool is_busy = !plan.commands.empty() || plan.has_deferred_balancing ||
                       !is_view_complete(get_catalog(), view);
  start_pass_timer(plan.needs_next_pass  ? Duration{}
                   : plan.awaits_masters ? kMasterPollInterval
                   : is_busy             ? kBusyPassInterval
                                         : kIdlePassInterval);
  const bool changes_tablets = has_changes(plan.update);
  add_wal_positions(plan.update);
  add_listed_gateways(get_catalog(), view, plan.update);
  commit_update(std::move(plan.update), changes_tablets);
  check_waiters();
}

TabletId Coordinator::find_unreplicated_id() {
  const ReplicaStatus status = replica_.get_replica().get_status();

  const auto has_awaited_ids = [&](const MemberProgress& progress) {
    return progress.match_index >= term_->awaited_index ||
           !status.configuration.has_voter(progress.server_id);
  };
  // The second round is for the IDs up to now, which all masters usually have already.
  for (int round = 0; round < 2 && std::ranges::all_of(status.progress, has_awaited_ids); ++round) {
    term_->unreplicated_id = std::exchange(term_->awaited_id, get_catalog().get_next_tablet_id());
    term_->awaited_index = status.commit_index;
  }
  return term_->unreplicated_id;
}

void Coordinator::commit_update(pb::CatalogEntry::UpdateCluster update, bool changes_tablets) {
  if (!has_changes(update)) return;
  pb::CatalogEntry entry;
  *entry.mutable_update_cluster() = std::move(update);
  is_update_pending_ = changes_tablets;
  replica_.propose_entry(entry, [this, changes_tablets](const Result<void>& result) {
    if (!changes_tablets) return;
    is_update_pending_ = false;
    if (term_ && result) schedule_pass();
  });
}

void Coordinator::add_wal_positions(pb::CatalogEntry::UpdateCluster& update) {
  if (term_->view.get_time() < term_->next_position_update_time) return;
  term_->next_position_update_time = term_->view.get_time() + kPositionUpdateInterval;
  for (const auto& [server_id, server] : get_catalog().get_servers()) {
    const ServerView& view = term_->view.get_server(server_id);
    const uint64_t recorded_position = server.claim().wal_position();
    if (view.wal_position > recorded_position) {
      *update.add_positions() = make_position(server_id, view.wal_position);
    }
    if (!term_->view.is_server_live(server_id) &&
        view.witnessed_wal_position >
            std::max(recorded_position, server.witnessed_wal_position())) {
      *update.add_witnessed_positions() = make_position(server_id, view.witnessed_wal_position);
    }
  }
}

void Coordinator::update_server_health(const pb::TabletHealth& health) {
  const ClusterView& view = term_->view;
  const size_t live_count =
      std::ranges::count_if(get_catalog().get_servers() | std::views::keys,
                            [&](ServerId server_id) { return view.is_server_live(server_id); });
  const auto links = list_broken_links(get_catalog(), view);
  term_->timestamp_proxies = choose_timestamp_proxies(get_catalog(), view);
  term_->relay_addresses = choose_relay_addresses(get_catalog(), view, links);
  publish_health(environment_.get_metrics(), health, live_count, links.size(), true);
}

void Coordinator::wait_until(std::function<bool()> is_satisfied, Duration timeout,
                             CompletionCallback on_done) {
  if (timeout <= Duration{} || is_satisfied()) return on_done({});
  if (waiters_.size() >= kMaxWaiterCount) {
    return on_done(make_error(ErrorCode::kResourceExhausted, "{} requests are waiting already",
                              waiters_.size()));
  }
  const uint64_t waiter_id = ++last_waiter_id_;
  const TimerId timer = loop_.start_timer(timeout, [=, this] { finish_waiter(waiter_id, {}); });
  waiters_[waiter_id] = {std::move(is_satisfied), std::move(on_done), timer};
}

void Coordinator::check_waiters() {
  std::vector<uint64_t> satisfied_ids;
  for (const auto& [waiter_id, waiter] : waiters_) {
    if (waiter.is_satisfied()) satisfied_ids.push_back(waiter_id);
  }
  for (const uint64_t waiter_id : satisfied_ids) finish_waiter(waiter_id, {});
}

void Coordinator::finish_waiter(uint64_t waiter_id, Result<void> result) {
  auto waiter = waiters_.extract(waiter_id);
  if (!waiter) return;
  loop_.cancel_timer(waiter.mapped().timer);
  waiter.mapped().on_done(std::move(result));
}

}  // namespace nyala
