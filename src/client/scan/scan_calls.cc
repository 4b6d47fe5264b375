#include "client/scan/scan_calls.h"

#include <algorithm>
#include <array>

#include "client/context.h"
#include "protocol/scan_batch_protocol.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {
namespace {

constexpr std::array kSplitFollowingMethods{kScanMethod, kScanBatchMethod, kBuildViewMethod,
                                            kReadChangesMethod};

/// A follower usually needs less to learn from its leader that a snapshot is safe.
constexpr Duration kMaxLag = std::chrono::milliseconds(50);

Routing choose_routing(const ReadSettings& settings) {
  if (settings.snapshot_mode != SnapshotMode::kAtTimestamp) return Routing::kLeaderOnce;
  return settings.replica_preference == ReplicaPreference::kLeader ? Routing::kLeaderFirst
                                                                   : Routing::kFollowerFirst;
}

std::vector<RemoteTablet*> get_tablets(const std::vector<TabletCursor>& cursors) {
  std::vector<RemoteTablet*> tablets;
  tablets.reserve(cursors.size());
  for (const TabletCursor& cursor : cursors) tablets.push_back(cursor.tablet.get());
  return tablets;
}

}  // namespace

ReadFanOut::ReadFanOut(Context& context, RpcMethod method, std::vector<RemoteTablet*> tablets,
                       const ReadSettings& settings)
    : FanOut(context, {{settings.plan->get_routes()}, std::move(tablets)},
             {.method = method,
              .routing = choose_routing(settings),
              .retry_timeout = settings.retry_timeout,
              .schema_version = settings.plan->get_routes()->table->schema.version,
              .snapshot = settings.timestamp,
              // A stream divides its cursors itself.
              .split_handling = std::ranges::contains(kSplitFollowingMethods, method) &&
                                        settings.snapshot_mode == SnapshotMode::kAtTimestamp
                                    ? SplitHandling::kFollow
                                    : SplitHandling::kFail,
              .balances_queues = (method == kScanMethod || method == kScanBatchMethod) &&
                                 settings.plan->uses_index()}),
      settings_(settings) {}

ScanRequest ReadFanOut::make_request(std::span<const uint32_t> positions, Duration timeout) const {
  ScanRequest request =
      settings_.plan->make_request(get_tablet_ids(), get_initial_tablet_ids(positions),
                                   settings_.snapshot_mode, settings_.timestamp, timeout);
  request.issued = settings_.issued;
  request.origin = context_.servers.choose_origin(settings_.origin);
  return request;
}

Result<void> ReadFanOut::accept_timestamp(Timestamp timestamp) {
  if (settings_.snapshot_mode == SnapshotMode::kLatest) {
    // Unlike the client's, the leader's fetch does not have earliest_snapshot as its minimum.
    const Timestamp earliest_snapshot = settings_.plan->get_routes()->table->earliest_snapshot;
    if (timestamp < earliest_snapshot) {
      return make_error(
          ErrorCode::kSnapshotNotConfirmed,
          "the leader's snapshot precedes the routes: snapshot={} earliest_snapshot={}", timestamp,
          earliest_snapshot);
    }
    settings_.timestamp = timestamp;
  }
  if (timestamp == settings_.timestamp) return {};
  return make_error(ErrorCode::kInternal, "the server read another snapshot: expected={} actual={}",
                    settings_.timestamp, timestamp);
}

PartialResultRead::PartialResultRead(Context& context, std::vector<RemoteTablet*> tablets,
                                     const ReadSettings& settings, ResultHandler add_result,
                                     RpcMethod method, RequestEncoder encode_request)
    : ReadFanOut(context, method, std::move(tablets), settings),
      add_result_(std::move(add_result)),
      encode_request_(std::move(encode_request)) {}

std::string PartialResultRead::encode_request(std::span<const uint32_t> positions,
                                              Duration timeout) {
  return encode_request_(make_request(positions, timeout));
}

Result<std::vector<TabletError>> PartialResultRead::handle_response(
    const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<ScanResponse>(bytes));
  add_metadata(response);
  ASSIGN_OR_RETURN(const bool is_claimed, claim_tablets(response.covered_tablets));
  if (is_claimed && !response.covered_tablets.empty()) {
    RETURN_IF_ERROR(accept_timestamp(response.snapshot));
    record_timing(response);
    // A follower that lags is no better than a leader with a queue.
    const bool is_lagging = !response.other_leaders.empty() && response.snapshot_wait > kMaxLag;
    record_queue_wait(response.queue_wait + (is_lagging ? response.snapshot_wait : Duration()));
    for (const auto& [tablet_id, address] : response.other_leaders) {
      if (const std::optional<uint32_t> position = find_position(tablet_id)) {
        context_.router.observe_leader(*get_tablet_set().tablets[*position], address);
      }
    }
    covered_tablets_ = response.covered_tablets;
    RETURN_IF_ERROR(add_result_(response.partial_result));
  }
  return std::move(response.errors);
}

void PartialResultRead::record_timing(const ScanResponse& response) {
  timing_.last_server = get_current_address();
  timing_.retry_delay = get_current_call_start();
  timing_.snapshot_wait = response.snapshot_wait;
  timing_.queue_wait = response.queue_wait;
  timing_.scan_time = response.scan_time;
  timing_.network_time = std::max(get_elapsed_time() - timing_.retry_delay - timing_.snapshot_wait -
                                      timing_.queue_wait - timing_.scan_time,
                                  Duration());
}

std::vector<RemoteTablet*> PartialResultRead::list_covered_tablets() {
  std::vector<RemoteTablet*> tablets;
  for (const TabletId id : covered_tablets_)
    tablets.push_back(get_tablet_set().tablets[get_position(id)]);
  return tablets;
}

ChunkRead::ChunkRead(Context& context, std::vector<TabletCursor> cursors,
                     const ReadSettings& settings, size_t target_bytes)
    : ReadFanOut(context, kReadChunkMethod, get_tablets(cursors), settings),
      cursors_(std::move(cursors)),
      chunks_(cursors_.size()),
      target_bytes_(target_bytes) {}

std::string ChunkRead::encode_request(std::span<const uint32_t> positions, Duration timeout) {
  ReadChunkRequest request{.scan = make_request(positions, timeout),
                           .target_bytes = target_bytes_,
                           .changes = get_changes()};
  request.start_keys.reserve(positions.size());
  for (const uint32_t position : positions) {
    request.start_keys.push_back(cursors_[position].start_key);
  }
  return encode_message(request);
}

Result<std::vector<TabletError>> ChunkRead::handle_response(const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<ReadChunkResponse>(bytes));
  add_metadata(response);
  for (TabletChunk& chunk : response.chunks) {
    ASSIGN_OR_RETURN(const bool is_claimed, claim_tablets({&chunk.tablet_id, 1}));
    if (!is_claimed) continue;
    RETURN_IF_ERROR(accept_timestamp(response.snapshot));
    chunks_[get_position(chunk.tablet_id)] = std::move(chunk);
  }
  return std::move(response.errors);
}

}  // namespace nyala::client_internal
