#include "client/snapshot/latest_snapshot.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "client/routing/tablet_selection.h"

namespace nyala::client_internal {
namespace {

Timestamp get_earliest_snapshot(const TabletSet& tablets) {
  Timestamp earliest;
  for (const RoutesHandle& routes : tablets.owners) {
    earliest =
        std::max({earliest, routes->table->earliest_snapshot, routes->table->name_reuse_time});
  }
  return earliest;
}

}  // namespace

LeaderConfirmation::LeaderConfirmation(Context& context, TabletSet tablets, Duration retry_timeout)
    : FanOut(context, std::move(tablets),
             {.method = kLatestSnapshotMethod, .retry_timeout = retry_timeout}) {}

std::string LeaderConfirmation::encode_request(std::span<const uint32_t> positions,
                                               Duration timeout) {
  return encode_message(LatestSnapshotRequest{timeout, get_tablet_ids()});
}

Result<std::vector<TabletError>> LeaderConfirmation::handle_response(
    const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<LatestSnapshotResponse>(bytes));
  RETURN_IF_ERROR(claim_tablets(response.confirmed_tablets));
  return std::move(response.errors);
}

SnapshotChoice::SnapshotChoice(Context& context, TabletSet tablets, Duration retry_timeout,
                               SnapshotChecks checks, Callback<void> on_done)
    : context_(context),
      tablets_(std::move(tablets)),
      retry_timeout_(retry_timeout),
      on_done_(std::move(on_done)),
      refresh_timer_(context.scheduler),
      issued_{.timestamp = get_earliest_snapshot(tablets_)} {
  if (checks == SnapshotChecks::kNone) {
    fetch_timestamp();
    return;
  }
  if (checks == SnapshotChecks::kRoutes) sampled_tablets_ = sample_tablets();
  if (checks == SnapshotChecks::kAllRoutes) sampled_tablets_ = tablets_.tablets;
  confirmation_.emplace(context_, TabletSet{tablets_.owners, sampled_tablets_}, retry_timeout_);
  awaits_confirmation_ = true;
  confirmation_->start_calls(std::bind_front(&SnapshotChoice::handle_confirmation, this));
  if (!tablets_.owners.empty()) fetch_timestamp();
}

void SnapshotChoice::handle_confirmation(const Result<void>& confirmed) {
  // An older snapshot would be correct too, but costs more to read, and may leave the history.
  static constexpr Duration kMaxFetchAge = std::chrono::milliseconds(100);
  awaits_confirmation_ = false;
  if (!confirmed || tablets_.owners.empty()) {
    fetch_.reset();
    refresh_timer_.cancel_timer();
    return finish_choice(confirmed);
  }
  if (!fetch_end_time_) return;
  *fetch_end_time_ > context_.scheduler.get_time() - kMaxFetchAge ? check_versions()
                                                                  : fetch_timestamp();
}

// The sample is random so that the servers share these requests.
std::vector<RemoteTablet*> SnapshotChoice::sample_tablets() const {
  const std::vector<RemoteTablet*>& tablets = tablets_.tablets;
  const size_t first_index = context_.environment.get_random().draw_below(tablets.size() + 1);
  std::map<TableId, RemoteTablet*> samples;
  for (size_t offset = 0; offset < tablets.size(); ++offset) {
    RemoteTablet* tablet = tablets[(first_index + offset) % tablets.size()];
    RemoteTablet*& sample = samples[tablet->table->routes->table->id];
    if (sample == nullptr || context_.servers.is_avoided(*sample->leader)) sample = tablet;
  }
  return {std::from_range, samples | std::views::values};
}

void SnapshotChoice::schedule_route_refresh() {
  static constexpr Duration kRefreshInterval = std::chrono::seconds(1);
  if (context_.servers.is_empty()) context_.router.discover_servers();
  refresh_timer_.start_timer(kRefreshInterval, [this] {
    if (tablets_.tablets.empty()) {
      context_.router.discover_servers();
    } else {
      context_.router.refresh_table(*tablets_.tablets.front()->table, kRefreshInterval);
    }
    schedule_route_refresh();
  });
}

void SnapshotChoice::fetch_timestamp() {
  schedule_route_refresh();
  fetch_ = context_.timestamps.fetch_snapshot(
      issued_.timestamp, retry_timeout_, [this](const Result<IssuedTimestamp>& issued) {
        refresh_timer_.cancel_timer();
        if (issued) issued_ = *issued;
        if (awaits_confirmation_) {
          fetch_end_time_ = issued ? context_.scheduler.get_time() : MonotonicTime::min();
          return;
        }
        issued ? check_versions() : finish_choice(std::unexpected(issued.error()));
      });
}

// A new range takes writes only after every older tablet has the table's new version. So one tablet
// per table can show that the routes were complete at the timestamp.
void SnapshotChoice::check_versions() {
  std::map<TableId, RoutesHandle> ranged_routes;
  for (const RoutesHandle& routes : tablets_.owners) {
    if (routes->table->partition_schema.range_key_index) ranged_routes[routes->table->id] = routes;
  }
  for (RemoteTablet* tablet : sampled_tablets_) {
    const auto routes = ranged_routes.find(tablet->table->routes->table->id);
    if (routes == ranged_routes.end()) continue;
    const auto check = version_checks_.emplace(version_checks_.end(), context_, routes->second,
                                               tablet, issued_, retry_timeout_);
    check->start_calls([this, check](const Result<void>& checked) {
      version_checks_.erase(check);
      if (checked && !version_checks_.empty()) return;
      version_checks_.clear();
      finish_choice(checked);
    });
  }
  if (version_checks_.empty()) finish_choice({});
}

Snapshot SnapshotChoice::make_snapshot() const {
  auto ids = std::make_shared<std::vector<TabletId>>();
  for (const RemoteTablet* tablet : tablets_.tablets) ids->push_back(tablet->origin_id);
  std::ranges::sort(*ids);
  ids->erase(std::ranges::unique(*ids).begin(), ids->end());
  auto last_ids = std::make_shared<std::map<TableId, TabletId>>();
  for (const RoutesHandle& routes : tablets_.owners) {
    if (!routes->table->partition_schema.range_key_index) continue;
    TabletId last_id;
    for (const TabletRoute& tablet : routes->table->tablets)
      last_id = std::max(last_id, tablet.origin_id);
    last_ids->emplace(routes->table->id, last_id);
  }
  return {.timestamp = issued_.timestamp,
          .confirmed_tablets = std::move(ids),
          .last_tablet_ids = std::move(last_ids),
          .issued = std::make_shared<IssuedTimestamp>(issued_)};
}

LatestSnapshotOperation::LatestSnapshotOperation(Context& context,
                                                 std::span<const SnapshotTarget> targets,
                                                 Callback<Snapshot> on_result)
    : context_(context), on_result_(std::move(on_result)), probe_timer_(context.scheduler) {
  Duration probe_delay = Duration::max();
  for (const SnapshotTarget& target : targets) {
    targets_.emplace_back(target.table, target.plan ? std::optional(*target.plan) : std::nullopt,
                          target.omission_timeout);
    probe_delay = std::min(probe_delay, target.omission_timeout.value_or(probe_delay));
  }
  if (probe_delay != Duration::max()) {
    probe_timer_.start_timer(probe_delay, [this] { start_probes(); });
  }
  start_choice();
}

void LatestSnapshotOperation::start_probes() {
  for (const Target& target : targets_) {
    if (!target.omission_timeout) continue;
    Result<TabletSet> tablets = select_all_tablets({&target, 1});
    if (!tablets) continue;
    probes_.emplace_back(
        context_, *std::move(tablets), *target.omission_timeout, SnapshotChecks::kAllRoutes,
        [this, table_id = target.table->id](const Result<void>& result) {
          // The choice itself handles replaced and dropped tables.
          if (result || !on_result_ || result.error().code == ErrorCode::kSchemaMismatch ||
              result.error().code == ErrorCode::kNotFound) {
            return;
          }
          if (omit_table(table_id)) start_choice();
        });
  }
}

bool LatestSnapshotOperation::omit_table(TableId table_id) {
  const auto is_omitted = [&](const Target& target) { return target.table->id == table_id; };
  if (std::ranges::all_of(targets_, is_omitted)) return false;
  omitted_targets_.append_range(targets_ | std::views::filter(is_omitted));
  return std::erase_if(targets_, is_omitted) > 0;
}

Snapshot LatestSnapshotOperation::make_snapshot() const {
  Snapshot snapshot = choice_->make_snapshot();
  if (omitted_targets_.empty()) return snapshot;
  auto tablet_ids = std::make_shared<std::vector<TabletId>>(*snapshot.confirmed_tablets);
  for (const Target& target : omitted_targets_) {
    const Table& table = *context_.router.resolve_table(target.table)->table;
    snapshot.omitted_tables.push_back(table.id);
    if (table.partition_schema.range_key_index || table.earliest_snapshot > snapshot.timestamp) {
      snapshot.has_unconfirmed_table = true;
    } else {
      // Such a table cannot gain tablets, and a scan fails if they have been replaced.
      tablet_ids->append_range(table.tablets | std::views::transform(&TabletRoute::origin_id));
    }
  }
  std::ranges::sort(*tablet_ids);
  snapshot.confirmed_tablets = std::move(tablet_ids);
  return snapshot;
}

Result<TabletSet> LatestSnapshotOperation::select_all_tablets(std::span<const Target> targets) {
  TabletSet selection;
  for (const Target& target : targets) {
    const RoutesHandle& routes = context_.router.resolve_table(target.table);
    ASSIGN_OR_RETURN(const auto tablets,
                     select_tablets(*routes, target.plan ? &*target.plan : nullptr));
    selection.owners.push_back(routes);
    selection.tablets.append_range(tablets);
  }
  if (targets.size() > 1) {
    std::ranges::sort(selection.tablets, {}, &RemoteTablet::id);
    selection.tablets.erase(std::ranges::unique(selection.tablets).begin(),
                            selection.tablets.end());
  }
  return selection;
}

void LatestSnapshotOperation::start_choice() {
  Result<TabletSet> tablets = select_all_tablets(targets_);
  if (!tablets) {
    return context_.scheduler.get_loop().post_task(
        lifetime_.guard_callback([this, error = tablets.error()] {
          std::exchange(on_result_, nullptr)(std::unexpected(error));
        }));
  }
  std::vector<TableHandle> empty_tables;
  for (const RoutesHandle& routes : tablets->owners) {
    if (routes->tablets.empty()) empty_tables.push_back(routes->table);
  }
  choice_ = std::make_unique<SnapshotChoice>(
      context_, *std::move(tablets), context_.options.default_timeout, SnapshotChecks::kRoutes,
      [this, empty_tables = std::move(empty_tables)](const Result<void>& result) {
        if (result && !empty_tables.empty()) return verify_empty_tables(empty_tables);
        if (!result && result.error().code == ErrorCode::kSchemaMismatch) return start_choice();
        // A dropped table fails its own scans, and must not fail those of the others.
        const auto is_dropped = [this](const Target& target) {
          const auto& tablets = context_.router.resolve_table(target.table)->tablets;
          return !tablets.empty() && tablets.front()->table->is_dropped;
        };
        if (!result && result.error().code == ErrorCode::kNotFound &&
            !std::ranges::all_of(targets_, is_dropped) && std::erase_if(targets_, is_dropped) > 0) {
          return start_choice();
        }
        std::exchange(on_result_, nullptr)(result.transform([this] { return make_snapshot(); }));
      });
}

// A table without ranges has no tablet that could reveal that the routes are stale. The other
// tables must not depend on the masters, so a failure only leaves these unconfirmed.
void LatestSnapshotOperation::verify_empty_tables(const std::vector<TableHandle>& tables) {
  // A probe must not replace the choice that has succeeded.
  probe_timer_.cancel_timer();
  probes_.clear();
  auto on_fetched = [this, tables](const Result<void>& fetched) {
    if (std::ranges::any_of(tables, [this](const TableHandle& table) {
          const Table& newest = *context_.router.resolve_table(table)->table;
          return !newest.tablets.empty() || newest.earliest_snapshot > table->earliest_snapshot;
        })) {
      return start_choice();
    }
    Snapshot snapshot = make_snapshot();
    if (!fetched) {
      auto last_ids = std::make_shared<std::map<TableId, TabletId>>(*snapshot.last_tablet_ids);
      for (const TableHandle& table : tables) last_ids->erase(table->id);
      snapshot.last_tablet_ids = std::move(last_ids);
      snapshot.has_unconfirmed_table = true;
    }
    std::exchange(on_result_, nullptr)(std::move(snapshot));
  };
  context_.router.fetch_tables(tables, kOptionalFetchTimeout,
                               lifetime_.guard_callback(std::move(on_fetched)));
}

}  // namespace nyala::client_internal
