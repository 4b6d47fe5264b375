#include "client/scan/scan_batch.h"

#include <map>
#include <ranges>

#include "client/context.h"
#include "client/scan/combined_lookup.h"
#include "protocol/scan_batch_protocol.h"

namespace nyala::client_internal {

std::shared_ptr<ScanBatch> ScanBatch::join_batch(Context& context, BatchedScan& member,
                                                 const ReadSettings& settings,
                                                 const TabletList& tablets) {
  std::vector<std::shared_ptr<ScanBatch>>& open_batches = context.open_scan_batches;
  if (open_batches.empty()) {
    context.scheduler.get_loop().defer_task(context.lifetime.guard_callback([&open_batches] {
      for (const auto& batch : std::exchange(open_batches, {})) batch->send_requests();
    }));
  }
  const auto found = std::ranges::find_if(
      open_batches, [&](const auto& batch) { return batch->can_join(settings, tablets); });
  const std::shared_ptr<ScanBatch> batch =
      found != open_batches.end()
          ? *found
          : open_batches.emplace_back(std::make_shared<ScanBatch>(context, settings, tablets));
  batch->entries_.push_back({&member, settings.plan->get_encoded_plan()});
  return batch;
}

ScanBatch::ScanBatch(Context& context, const ReadSettings& settings, TabletList tablets)
    : context_(context), settings_(settings), tablets_(std::move(tablets)) {
  settings_.metadata = &metadata_;
}

ScanBatch::~ScanBatch() = default;

bool ScanBatch::can_join(const ReadSettings& settings, const TabletList& tablets) const {
  const auto get_key = [](const ReadSettings& read) {
    return std::tie(read.plan->get_routes(), read.timestamp, read.replica_preference,
                    read.retry_timeout, read.issued.timestamp, read.issued.tablet_id,
                    read.issued.fence_epoch);
  };
  const auto get_group_id = [](const ReadSettings& read) {
    return read.origin.value_or(RequestOrigin()).group_id;
  };
  return entries_.size() < kMaxBatchedPlanCount &&
         get_group_id(settings) == get_group_id(settings_) &&
         get_key(settings) == get_key(settings_) && tablets == tablets_;
}

void ScanBatch::remove_member(const BatchMember& member) {
  const auto entry = std::ranges::find(entries_, &member, &Entry::member);
  if (entry != entries_.end()) entry->member = nullptr;
  for (const auto& lookup : combined_lookups_) lookup->remove_member(member);
}

void ScanBatch::combine_lookups() {
  const Schema& schema = settings_.plan->get_routes()->table->schema;
  std::map<std::string, std::vector<BatchedScan*>> scans_by_key;
  for (const Entry& entry : entries_) {
    // Until now, only join_batch has added entries.
    auto* const scan = static_cast<BatchedScan*>(entry.member);
    if (auto key = CombinedLookup::make_key(scan->get_plan(), schema))
      scans_by_key[*std::move(key)].push_back(scan);
  }
  for (const std::vector<BatchedScan*>& scans : scans_by_key | std::views::values) {
    for (const auto group : scans | std::views::chunk(CombinedLookup::kMaxMemberCount)) {
      if (group.size() == 1) continue;
      std::erase_if(entries_,
                    [&](const Entry& entry) { return std::ranges::contains(group, entry.member); });
      CombinedLookup& lookup = *combined_lookups_.emplace_back(std::make_shared<CombinedLookup>(
          context_, std::vector(std::from_range, group), settings_, tablets_));
      entries_.push_back({&lookup, lookup.get_encoded_plan()});
    }
  }
}

void ScanBatch::send_requests() {
  std::erase_if(entries_, [](const Entry& entry) { return entry.member == nullptr; });
  if (entries_.size() > 1) combine_lookups();
  // A lone plan needs no limits on the servers, and takes one task there instead of three.
  if (entries_.size() <= 1) return finish_members({});
  const SharedBytes plans(encode_message(
      BatchedPlans{{std::from_range, entries_ | std::views::transform(&Entry::plan)}}));
  calls_.emplace(context_, tablets_.copy_tablets(), settings_,
                 std::bind_front(&ScanBatch::add_results, this), kScanBatchMethod,
                 [plans](ScanRequest request) {
                   request.plan = plans;
                   return encode_message(request);
                 });
  calls_->start_calls([this](const Result<void>& result) { finish_members(result); });
}

Result<void> ScanBatch::add_results(const SharedBytes& encoded) {
  ASSIGN_OR_RETURN(const auto results, decode_message<BatchedResults>(encoded));
  if (results.partial_results.size() != entries_.size()) {
    return make_error(ErrorCode::kCorruption, "batched results: expected_count={} actual_count={}",
                      entries_.size(), results.partial_results.size());
  }
  for (auto [entry, partial_result] : std::views::zip(entries_, results.partial_results)) {
    if (entry.member == nullptr) continue;
    if (partial_result) {
      entry.member->add_batched_result(*partial_result);
    } else {
      entry.omitted_tablets.append_range(calls_->list_covered_tablets());
    }
  }
  return {};
}

void ScanBatch::finish_members(const Result<void>& result) {
  const std::shared_ptr<ScanBatch> self = shared_from_this();
  const ScanTiming timing = calls_ ? calls_->get_timing() : ScanTiming{};
  metadata_.share_cpu_time(entries_.size());
  for (Entry& entry : entries_) {
    if (BatchMember* member = std::exchange(entry.member, nullptr))
      member->finish_batch(result, calls_ ? TabletList(std::move(entry.omitted_tablets)) : tablets_,
                           timing, metadata_);
  }
}

}  // namespace nyala::client_internal
