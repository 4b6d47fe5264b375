#include "client/scan/partial_result_merger.h"

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A partial result costs as much as this many further bytes.
constexpr size_t kResultOverheadBytes = 256;
/// A greater merge takes the event loop longer than handing it to the executor.
constexpr size_t kMaxInlineCost = 8 << 10;
/// From this on, the merge overlaps the wait for the remaining servers.
constexpr size_t kMinPartialTaskCost = 128 << 10;

Result<MergedRows> take_rows(ScanMerger& merger, const ScanPlan& plan) {
  if (std::optional<ScanPlan> next_plan = merger.plan_next_round(plan))
    return MergedRows{.next_plan = std::move(next_plan)};
  ASSIGN_OR_RETURN(ColumnBatch rows, merger.take_result());
  return MergedRows{.rows = std::move(rows)};
}

/// Creates `merger` if it is null.
Result<void> merge_results(std::unique_ptr<ScanMerger>& merger, const ScanPlan& plan,
                           size_t memory_limit_bytes, std::optional<uint64_t> partial_limit,
                           std::span<const SharedBytes> partial_results) {
  if (!merger) {
    merger = std::make_unique<ScanMerger>(plan, memory_limit_bytes);
    if (partial_limit) merger->set_partial_limit(*partial_limit);
  }
  for (const SharedBytes& partial_result : partial_results)
    RETURN_IF_ERROR(merger->add_partial_result(partial_result.get_view()));
  return {};
}

}  // namespace

PartialResultMerger::PartialResultMerger(Context& context, const ScanPlan& plan,
                                         std::optional<uint64_t> partial_limit)
    : context_(context), plan_(plan), partial_limit_(partial_limit) {}

PartialResultMerger::~PartialResultMerger() {
  if (!is_offloaded_ || !merger_ || context_.is_closing) return;
  context_.environment.get_executor().submit_task(TaskPriority::kShortScan,
                                                  [merger = std::move(merger_)] {});
}

Result<void> PartialResultMerger::add_partial_result(const SharedBytes& partial_result) {
  if (error_) return std::unexpected(*error_);
  queued_results_.push_back(partial_result);
  if (!context_.offloads_large_results) return merge_queued_results();
  queued_cost_ += kResultOverheadBytes + partial_result.get_size();
  if (queued_cost_ >= kMinPartialTaskCost && !is_task_running_) start_task();
  return {};
}

Result<void> PartialResultMerger::merge_queued_results() {
  return merge_results(merger_, plan_, context_.options.max_merge_bytes, partial_limit_,
                       std::exchange(queued_results_, {}));
}

void PartialResultMerger::finish_merge(Callback<MergedRows> on_result) {
  if (error_) return on_result(std::unexpected(*error_));
  if (!is_offloaded_ && queued_cost_ <= kMaxInlineCost)
    return on_result(
        merge_queued_results().and_then([this] { return take_rows(*merger_, plan_); }));
  on_result_ = std::move(on_result);
  if (!is_task_running_) start_task();
}

void PartialResultMerger::start_task() {
  is_offloaded_ = is_task_running_ = true;
  queued_cost_ = 0;
  auto on_merged = lifetime_.guard_callback(
      [this](std::unique_ptr<ScanMerger> merger, Result<MergedRows> result) {
        is_task_running_ = false;
        merger_ = std::move(merger);
        if (!result) error_ = result.error();
        if (merger_ && (on_result_ || queued_cost_ >= kMinPartialTaskCost)) return start_task();
        if (!merger_ && on_result_) std::exchange(on_result_, nullptr)(std::move(result));
      });
  const bool is_final = on_result_ != nullptr;
  // The task may outlive plan_.
  ScanPlan plan = is_final || !merger_ ? plan_ : ScanPlan();
  context_.environment.get_executor().submit_task(
      TaskPriority::kShortScan,
      [&loop = context_.environment.get_loop(), merger = std::move(merger_), plan = std::move(plan),
       memory_limit_bytes = context_.options.max_merge_bytes, partial_limit = partial_limit_,
       partial_results = std::exchange(queued_results_, {}), is_final,
       on_merged = std::move(on_merged)] mutable {
        Result<MergedRows> result =
            merge_results(merger, plan, memory_limit_bytes, partial_limit, partial_results)
                .and_then([&] { return is_final ? take_rows(*merger, plan) : MergedRows{}; });
        if (is_final || !result) merger.reset();
        loop.post_task([merger = std::move(merger), result = std::move(result),
                        on_merged = std::move(on_merged)] mutable {
          on_merged(std::move(merger), std::move(result));
        });
      });
}

}  // namespace nyala::client_internal
