#include "master/gateway/slot_allocator.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "common/resource_group.h"

namespace nyala {

uint32_t SlotAllocator::compute_share(MonotonicTime now, uint64_t reader_id, uint64_t group_id,
                                      uint32_t limit) {
  struct Claim {
    uint64_t reader_id;
    const pb::GroupSlotUse* use;
    uint32_t share = 0;
  };
  std::vector<Claim> claims;
  for (auto& [id, gateway] : gateways_) claims.emplace_back(id, &gateway.uses[group_id]);
  const auto turn = static_cast<size_t>(now.time_since_epoch() / kRotationInterval);
  std::ranges::rotate(claims, claims.begin() + static_cast<ptrdiff_t>(turn % claims.size()));
  uint32_t free_count = limit;
  const auto grant_in_rounds = [&](const auto& accepts_slot) {
    for (uint32_t previous_count = 0; std::exchange(previous_count, free_count) != free_count;) {
      for (Claim& claim : claims) {
        if (free_count == 0 || !accepts_slot(claim)) continue;
        ++claim.share;
        --free_count;
      }
    }
  };
  grant_in_rounds([](const Claim& claim) { return claim.share < claim.use->demand(); });
  // Unused slots are spread, and stay where they are if they are too few for that.
  const auto even_share = static_cast<uint32_t>(free_count / claims.size());
  for (Claim& claim : claims) claim.share += even_share;
  free_count %= claims.size();
  grant_in_rounds([](const Claim& claim) { return claim.share < claim.use->held_count(); });
  grant_in_rounds([](const Claim&) { return true; });
  return std::ranges::find(claims, reader_id, &Claim::reader_id)->share;
}

void SlotAllocator::apply_report(MonotonicTime now, const pb::ReportGatewayRequest& report,
                                 bool has_all_reports, pb::ReportGatewayResponse& response) {
  std::erase_if(gateways_, [&](const auto& entry) {
    return now - entry.second.report_time >= kReportTimeout;
  });
  Gateway& reporter = gateways_[report.reader_id()] = {
      now, {report.group_slots().begin(), report.group_slots().end()}};
  for (const pb::ResourceGroup& group : report.resource_groups().groups()) {
    if (group.concurrency() == 0) continue;
    const uint64_t group_id = get_resource_group_id(group.name());
    pb::GroupSlotUse& use = reporter.uses[group_id];
    int64_t available_count = group.concurrency();
    for (Gateway& gateway : gateways_ | std::views::values) {
      if (&gateway != &reporter) available_count -= gateway.uses[group_id].held_count();
    }
    if (!has_all_reports) available_count = std::min<int64_t>(available_count, use.held_count());
    const auto quota = static_cast<uint32_t>(std::clamp<int64_t>(
        available_count, 0, compute_share(now, report.reader_id(), group_id, group.concurrency())));
    (*response.mutable_group_quotas())[group_id] = quota;
    use.set_held_count(std::max(use.held_count(), quota));
  }
}

}  // namespace nyala
