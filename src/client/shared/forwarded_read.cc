#include "client/shared/forwarded_read.h"

#include "client/admission/plan_shape.h"
#include "client/context.h"
#include "client/shared/shared_protocol.h"
#include "exec/plan/index_filter.h"
#include "io/multiplexer.h"

namespace nyala::client_internal {
namespace {

/// From this many servers on, sharing the packets of a feed's rounds saves lookups more CPU time
/// than their own work takes from the thread of that feed.
constexpr size_t kMinServerCountOfSharedRounds = 16;
/// Each coordinator with views of a table has a feed of its own, whose rounds cost the servers in
/// proportion to the tablets. This limits the tablets of a table's feeds together.
constexpr size_t kMaxFeedTabletCount = 1024;

Result<ColumnBatch> decode_rows(const SharedBytes& encoded) {
  if (encoded.get_size() == 0) return ColumnBatch{};
  ByteReader reader(encoded.get_view());
  return read_column_batch(reader);
}

void account_response(WorkAccount& account, const ForwardedScanResponse& response) {
  const ScanTiming& timing = response.timing;
  account.server_cpu_time += response.metadata.cpu_time;
  if (account.add_call(timing.last_server, timing.get_total_time(), response.rows.get_size())) {
    account.slowest_call.snapshot_wait = timing.snapshot_choice + timing.snapshot_wait;
    account.slowest_call.queue_wait = timing.queue_wait;
  }
}

}  // namespace

CoordinatorPool::CoordinatorPool(Environment& environment, std::span<const Address> addresses,
                                 const std::shared_ptr<ClusterPin>& cluster_pin)
    : random_number_(environment.get_random().draw_uint64()) {
  for (const Address& address : addresses) {
    links_
        .emplace_back(create_multiplexed_environment(
            environment, {.address = address, .is_bulk_method = [](RpcMethod) { return false; }}))
        .rpc_client.set_cluster_pin(cluster_pin);
  }
}

RpcClient& CoordinatorPool::choose_coordinator(const Table& table, const ScanPlan& plan,
                                               size_t server_count) {
  const bool shares_rounds =
      !plan.keys &&
      (plan.is_aggregation || !plan.sort_keys.empty() ||
       (std::min(server_count, table.tablets.size()) >= kMinServerCountOfSharedRounds &&
        exec::has_index_filter(plan.filter, table.schema)));
  const size_t feed_count = std::max<size_t>(
      std::min(links_.size() / 2, kMaxFeedTabletCount / (table.tablets.size() + 1)), 1);
  // The other scans avoid those coordinators, which are the busiest.
  const size_t offset = shares_rounds || links_.size() == 1
                            ? hash_shape(0, plan) % feed_count
                            : feed_count + random_number_ % (links_.size() - feed_count);
  return links_[(table.id.value + offset) % links_.size()].rpc_client;
}

ForwardedRead::ForwardedRead(Context& context, TableHandle table, const ScanPlan& plan,
                             SharedBytes encoded_plan, const ScanOptions& options,
                             const std::optional<StalenessBound>& staleness,
                             std::move_only_function<void(ForwardedResult)> on_done)
    : context_(context),
      table_(std::move(table)),
      coordinator_(context.coordinators->choose_coordinator(*table_, plan,
                                                            context.servers.get_server_count())),
      request_{.table_id = table_->id,
               .table_version = TableVersion::get_version(*table_),
               .plan = std::move(encoded_plan),
               .prefers_followers = options.replica_preference == ReplicaPreference::kFollower,
               .timeout = options.timeout,
               .may_reject = may_reject_scan(context, options)},
      on_done_(std::move(on_done)) {
  request_.origin = options.origin ? options.origin : context.servers.get_work_account().origin;
  if (options.snapshot) request_.snapshot = options.snapshot->timestamp;
  if (options.snapshot && options.snapshot->issued) request_.issued = *options.snapshot->issued;
  if (staleness) {
    // The coordinator counts it from a later time, which only makes the bound stricter.
    request_.max_staleness = std::max(
        context.scheduler.get_loop().get_monotonic_time() - staleness->min_fetch_time, Duration());
    request_.min_timestamp = staleness->min_timestamp;
  }
  send_request();
}

ForwardedRead::~ForwardedRead() { coordinator_.cancel_call(kSharedClientAddress, call_id_); }

void ForwardedRead::send_request() {
  request_.generation = context_.servers.get_gateway_generation();
  call_number_ = context_.servers.allocate_call_number();
  call_id_ = coordinator_.send_call(
      kSharedClientAddress, kForwardedScanMethod, encode_message(request_),
      ServerPool::kMaxCallDuration,
      lifetime_.guard_callback(std::bind_front(&ForwardedRead::handle_response, this)));
}

void ForwardedRead::handle_response(const Result<SharedBytes>& bytes) {
  Result<ForwardedScanResponse> response = bytes.and_then(decode_message<ForwardedScanResponse>);
  if (response && response->status == ForwardedScanStatus::kNeedsTable && !request_.table) {
    request_.table = EncodedTable::encode_fields(*context_.router.get_current_routes(table_));
    return send_request();
  }
  ForwardedResult result = response ? accept_response(*std::move(response)) : ForwardedResult{};
  std::exchange(on_done_, nullptr)(std::move(result));
}

ForwardedResult ForwardedRead::accept_response(ForwardedScanResponse response) {
  account_response(context_.servers.get_work_account(), response);
  if (response.status == ForwardedScanStatus::kNewerTable && response.table) {
    const Result<TableHandle> table = response.table->decode_fields();
    if (!table) return {};
    context_.router.resolve_table(*table);
    return {.status = ForwardedScanStatus::kNewerTable};
  }
  // The servers have checked only the coordinator's generation, which stands for this client's if
  // it is not greater. Otherwise this client's own calls show whether it is fenced.
  const uint64_t generation = context_.servers.get_gateway_generation();
  if (response.status != ForwardedScanStatus::kFinished ||
      (generation != 0 && generation < response.generation) ||
      (response.error && response.error->code == ErrorCode::kStaleCatalog)) {
    return {};
  }
  if (response.is_confirmed) context_.servers.record_confirmed_call(call_number_);
  context_.clock.observe_clock(response.server_clock);
  context_.servers.observe_catalog_commit_time(response.metadata.catalog_commit_time);
  return {ForwardedScanStatus::kFinished,
          response.error ? std::unexpected(*std::move(response.error)) : decode_rows(response.rows),
          response.timestamp, std::move(response.timing), response.metadata};
}

}  // namespace nyala::client_internal
