#include "client/scan/merged_read.h"

#include "client/context.h"
#include "common/version_gate.h"
#include "protocol/scan_batch_protocol.h"

namespace nyala::client_internal {
namespace {

constexpr size_t kMaxBatchedPlanBytes = 8 << 10;

}  // namespace

bool is_batchable_plan(const Context& context, const BoundPlan& plan) {
  return plan.uses_index() && plan.get_encoded_plan().get_size() <= kMaxBatchedPlanBytes &&
         context.environment.get_version_gate().is_feature_enabled(kScanBatchFeature);
}

MergedRead::MergedRead(Context& context, TabletList tablets, const ReadSettings& settings,
                       const ScanPlan& plan, std::optional<uint64_t> partial_limit)
    : context_(context),
      tablets_(std::move(tablets)),
      settings_(settings),
      plan_(plan),
      merger_(context, plan, partial_limit) {}

MergedRead::~MergedRead() {
  if (batch_) batch_->remove_member(*this);
}

void MergedRead::start_calls(Callback<void> on_done) {
  on_done_ = std::move(on_done);
  if (settings_.snapshot_mode != SnapshotMode::kAtTimestamp ||
      !is_batchable_plan(context_, *settings_.plan)) {
    return read_alone(tablets_);
  }
  batch_ = ScanBatch::join_batch(context_, *this, settings_, tablets_);
}

Timestamp MergedRead::get_timestamp() const {
  return calls_ ? calls_->get_timestamp() : settings_.timestamp;
}

void MergedRead::finish_merge(Callback<MergedRows> on_result) {
  if (final_rows_) return on_result(MergedRows{.rows = *std::move(final_rows_)});
  merger_.finish_merge(std::move(on_result));
}

void MergedRead::add_batched_result(const SharedBytes& partial_result) {
  if (batch_merge_) batch_merge_ = merger_.add_partial_result(partial_result);
}

void MergedRead::finish_batch(const Result<void>& result, const TabletList& omitted_tablets,
                              const ScanTiming& timing, const ScanMetadata& metadata) {
  batch_.reset();
  timing_ = timing;
  if (settings_.metadata != nullptr) settings_.metadata->add_metadata(metadata);
  if (result && batch_merge_ && !omitted_tablets.empty()) return read_alone(omitted_tablets);
  std::exchange(on_done_, nullptr)(result ? batch_merge_ : result);
}

void MergedRead::read_alone(const TabletList& tablets) {
  calls_.emplace(context_, tablets.copy_tablets(), settings_,
                 [this](const SharedBytes& partial_result) {
                   return merger_.add_partial_result(partial_result);
                 });
  calls_->start_calls([this](const Result<void>& result) {
    const Duration batch_time = timing_.get_total_time();
    timing_ = calls_->get_timing();
    timing_.retry_delay += batch_time;
    std::exchange(on_done_, nullptr)(result);
  });
}

}  // namespace nyala::client_internal
