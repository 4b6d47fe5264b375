#include "client/exchange/tablet_stage_read.h"

#include <algorithm>

#include "client/context.h"

namespace nyala::client_internal {

TabletStageRead::TabletStageRead(Context& context, const std::vector<RemoteTablet*>& tablets,
                                 const ReadSettings& settings, Pass pass, StageRequest request,
                                 StageResult& result)
    : ReadFanOut(context, kStageMethod, select_pass(tablets, settings, pass), settings),
      buckets_(map_buckets(settings)),
      request_(std::move(request)),
      result_(result) {
  result_.clear_parts();
  if (!request_.exchange_id) return;
  for (const RemoteTablet* tablet : get_tablet_set().tablets) {
    for (RemoteServer* replica : tablet->replicas) result_.add_server(*replica);
  }
}

TabletStageRead::BucketMap TabletStageRead::map_buckets(const ReadSettings& settings) {
  BucketMap buckets;
  for (const TabletRoute& tablet : settings.plan->get_routes()->table->tablets) {
    buckets[tablet.id] = tablet.partition.bucket;
  }
  return buckets;
}

std::vector<RemoteTablet*> TabletStageRead::select_pass(std::vector<RemoteTablet*> tablets,
                                                        const ReadSettings& settings, Pass pass) {
  if (pass.count == 1) return tablets;
  std::erase_if(tablets, [&, buckets = map_buckets(settings)](const RemoteTablet* tablet) {
    return !pass.contains_partition(buckets.at(tablet->id));
  });
  return tablets;
}

std::vector<uint32_t> TabletStageRead::list_buckets(std::span<const TabletId> tablet_ids) const {
  std::vector<uint32_t> buckets;
  for (const TabletId id : tablet_ids) buckets.push_back(buckets_.at(id));
  std::ranges::sort(buckets);
  buckets.erase(std::ranges::unique(buckets).begin(), buckets.end());
  return buckets;
}

std::string TabletStageRead::encode_request(std::span<const uint32_t> positions, Duration timeout) {
  request_.scan = make_request(positions, timeout);
  request_.partitions = list_buckets(request_.scan.tablets);
  return encode_message(request_);
}

Result<std::vector<TabletError>> TabletStageRead::handle_response(
    const Result<SharedBytes>& bytes) {
  ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<StageResponse>(bytes));
  if (response.input_error) return std::unexpected(make_lost_input_error(*response.input_error));
  RemoteServer& server = context_.servers.get_server(get_current_address());
  ASSIGN_OR_RETURN(const bool is_claimed, claim_tablets(response.covered_tablets));
  std::vector<TabletError> errors = std::move(response.errors);
  if (is_claimed && !response.covered_tablets.empty()) {
    RETURN_IF_ERROR(accept_timestamp(response.snapshot));
    result_.add_part({&server, list_buckets(response.covered_tablets), std::move(response)});
  }
  return errors;
}

}  // namespace nyala::client_internal
