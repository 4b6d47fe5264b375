#include "client/latest_snapshot.h"

#include <algorithm>

#include "client/context.h"
#include "client/tablet_selection.h"

namespace nyala::client_internal {
namespace {

Timestamp get_earliest_snapshot(const TabletSet& tablets) {
  Timestamp earliest;
  for (const RoutesHandle& routes : tablets.owners) {
    earliest = std::max(earliest, routes->table->earliest_snapshot);
  }
  return earliest;
}

}  // namespace

LeaderConfirmation::LeaderConfirmation(Context& context, TabletSet tablets, Duration retry_timeout)
    : FanOut(context, std::move(tablets),
             {.method = kLatestSnapshotMethod, .retry_timeout = retry_timeout}) {}

std::string LeaderConfirmation::encode_request(std::span<const uint32_t> positions,
                                               Duration timeout) {
  return encode_message(
      LatestSnapshotRequest{timeout, get_tablet_ids(positions), /*is_for_query=*/true});
}

Result<std::vector<TabletError>> LeaderConfirmation::handle_response(
    const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<LatestSnapshotResponse>(bytes));
  ASSIGN_OR_RETURN(const bool is_claimed, claim_tablets(response.confirmed_tablets));
  if (is_claimed && !response.confirmed_tablets.empty()) {
    timestamp_ = std::max(timestamp_, response.server_clock);
  }
  return std::move(response.errors);
}

SnapshotChoice::SnapshotChoice(Context& context, TabletSet tablets, Duration retry_timeout,
                               Callback<void> on_done)
    : context_(context),
      tablets_(std::move(tablets)),
      retry_timeout_(retry_timeout),
      on_done_(std::move(on_done)),
      quorum_(context, tablets_.tablets, std::bind_front(&SnapshotChoice::handle_quorum, this)) {}

void SnapshotChoice::handle_quorum(Result<std::vector<RemoteTablet*>> remaining_tablets) {
  if (!remaining_tablets || remaining_tablets->empty()) {
    return std::exchange(on_done_, nullptr)(remaining_tablets.transform([](const auto&) {}));
  }
  ++context_.statistics.leader_confirmation_count;
  confirmation_.emplace(context_, TabletSet{tablets_.owners, *std::move(remaining_tablets)},
                        retry_timeout_);
  confirmation_->start_calls(std::move(on_done_));
}

Timestamp SnapshotChoice::get_timestamp() const {
  return std::max({get_earliest_snapshot(tablets_), quorum_.get_timestamp(),
                   confirmation_ ? confirmation_->get_timestamp() : Timestamp{}});
}

Snapshot SnapshotChoice::make_snapshot() const {
  auto ids = std::make_shared<std::vector<TabletId>>();
  for (const RemoteTablet* tablet : tablets_.tablets) ids->push_back(tablet->id);
  std::ranges::sort(*ids);
  return {get_timestamp(), std::move(ids)};
}

LatestSnapshotOperation::LatestSnapshotOperation(Context& context,
                                                 std::span<const SnapshotTarget> targets,
                                                 Callback<Snapshot> on_result)
    : context_(context), on_result_(std::move(on_result)) {
  for (const SnapshotTarget& target : targets) {
    targets_.emplace_back(target.table, target.plan ? std::optional(*target.plan) : std::nullopt);
  }
  start_choice();
}

Result<TabletSet> LatestSnapshotOperation::select_all_tablets() {
  TabletSet selection;
  for (const Target& target : targets_) {
    const RoutesHandle& routes = context_.router.resolve_table(target.table);
    ASSIGN_OR_RETURN(const auto tablets,
                     select_tablets(*routes, target.plan ? &*target.plan : nullptr));
    selection.owners.push_back(routes);
    selection.tablets.append_range(tablets);
  }
  if (targets_.size() > 1) {
    std::ranges::sort(selection.tablets, {}, &RemoteTablet::id);
    selection.tablets.erase(std::ranges::unique(selection.tablets).begin(),
                            selection.tablets.end());
  }
  return selection;
}

void LatestSnapshotOperation::start_choice() {
  Result<TabletSet> tablets = select_all_tablets();
  if (!tablets) {
    return context_.scheduler.get_loop().post_task(
        lifetime_.guard_callback([this, error = tablets.error()] {
          std::exchange(on_result_, nullptr)(std::unexpected(error));
        }));
  }
  choice_ = std::make_unique<SnapshotChoice>(
      context_, *std::move(tablets), context_.options.default_timeout,
      [this](const Result<void>& result) {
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
        std::exchange(on_result_,
                      nullptr)(result.transform([this] { return choice_->make_snapshot(); }));
      });
}

}  // namespace nyala::client_internal
