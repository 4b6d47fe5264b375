#include "client/scan/partial_result_merger.h"

#include "client/context.h"

namespace nyala::client_internal {
namespace {

Result<MergedRows> take_rows(ScanMerger& merger, const ScanPlan& plan) {
  if (std::optional<ScanPlan> next_plan = merger.plan_next_round(plan))
    return MergedRows{.next_plan = std::move(next_plan)};
  ASSIGN_OR_RETURN(ColumnBatch rows, merger.take_result());
  return MergedRows{.rows = std::move(rows)};
}

/// Finishes the merge if there is a `final_plan`.
Result<MergedRows> merge_results(ScanMerger& merger, std::span<const SharedBytes> partial_results,
                                 const std::optional<ScanPlan>& final_plan) {
  for (const SharedBytes& partial_result : partial_results)
    RETURN_IF_ERROR(merger.add_partial_result(partial_result.get_view()));
  return final_plan ? take_rows(merger, *final_plan) : MergedRows{};
}

}  // namespace

PartialResultMerger::PartialResultMerger(Context& context, const ScanPlan& plan,
                                         std::optional<uint64_t> partial_limit)
    : context_(context),
      plan_(plan),
      merger_(std::make_unique<ScanMerger>(plan, context.options.max_merge_bytes)) {
  if (partial_limit) merger_->set_partial_limit(*partial_limit);
}

PartialResultMerger::~PartialResultMerger() {
  if (!is_offloaded_ || !merger_ || context_.is_closing) return;
  context_.environment.get_executor().submit_task(TaskPriority::kShortScan,
                                                  [merger = std::move(merger_)] {});
}

Result<void> PartialResultMerger::add_partial_result(const SharedBytes& partial_result) {
  if (error_) return std::unexpected(*error_);
  total_bytes_ += partial_result.get_size();
  is_offloaded_ = context_.offloads_large_results && total_bytes_ > kMaxInlineResultBytes;
  if (!is_offloaded_) return merger_->add_partial_result(partial_result.get_view());
  queued_results_.push_back(partial_result);
  if (merger_) start_task();
  return {};
}

void PartialResultMerger::finish_merge(Callback<MergedRows> on_result) {
  if (error_) return on_result(std::unexpected(*error_));
  if (!is_offloaded_) return on_result(take_rows(*merger_, plan_));
  on_result_ = std::move(on_result);
  if (merger_) start_task();
}

void PartialResultMerger::start_task() {
  auto on_merged = lifetime_.guard_callback(
      [this](std::unique_ptr<ScanMerger> merger, Result<MergedRows> result) {
        merger_ = std::move(merger);
        if (!result) error_ = result.error();
        if (merger_ && (on_result_ || !queued_results_.empty())) return start_task();
        if (!merger_ && on_result_) std::exchange(on_result_, nullptr)(std::move(result));
      });
  context_.environment.get_executor().submit_task(
      TaskPriority::kShortScan,
      [&loop = context_.environment.get_loop(), merger = std::move(merger_),
       partial_results = std::exchange(queued_results_, {}),
       final_plan = on_result_ ? std::optional(plan_) : std::nullopt,
       on_merged = std::move(on_merged)] mutable {
        Result<MergedRows> result = merge_results(*merger, partial_results, final_plan);
        if (final_plan || !result) merger.reset();
        loop.post_task([merger = std::move(merger), result = std::move(result),
                        on_merged = std::move(on_merged)] mutable {
          on_merged(std::move(merger), std::move(result));
        });
      });
}

}  // namespace nyala::client_internal
