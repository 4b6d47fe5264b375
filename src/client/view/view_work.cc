#include "client/view/view_work.h"

namespace nyala::client_internal {
namespace {

Result<void> perform_scan(exec::View& view, ViewScan& scan) {
  exec::ChangeStep changes;
  if (const std::shared_ptr<FeedStep> step = std::exchange(scan.private_step, nullptr)) {
    ASSIGN_OR_RETURN(changes, exec::decode_change_step(step->parts, step->columns));
  }
  const auto apply_changes = [&]() -> Result<void> {
    if (changes.added_blocks.empty() && changes.removed_blocks.empty()) return {};
    return view.apply_steps(std::array<const exec::ChangeStep*, 1>{&changes});
  };
  RETURN_IF_ERROR(apply_changes());
  ASSIGN_OR_RETURN(scan.answer, view.answer_scan(*scan.plan));
  scan.loads = view.take_loads();
  std::swap(changes.added_blocks, changes.removed_blocks);
  return apply_changes();
}

Result<void> perform_work(exec::View& view, std::span<ViewWork> work_list) {
  std::vector<const exec::ChangeStep*> steps;
  for (ViewWork& work : work_list) {
    if (const auto* step = std::get_if<std::shared_ptr<FeedStep>>(&work)) {
      const Result<exec::ChangeStep>& changes = (*step)->get_changes();
      if (!changes) return std::unexpected(changes.error());
      if (!changes->added_blocks.empty() || !changes->removed_blocks.empty()) {
        steps.push_back(&*changes);
      }
      continue;
    }
    if (!steps.empty()) RETURN_IF_ERROR(view.apply_steps(std::exchange(steps, {})));
    if (auto* scan = std::get_if<ViewScan>(&work)) {
      RETURN_IF_ERROR(perform_scan(view, *scan));
    } else if (auto* load = std::get_if<LoadResult>(&work)) {
      RETURN_IF_ERROR(view.finish_load(load->load_id, std::move(load->rows)));
    } else {
      RETURN_IF_ERROR(std::exchange(std::get<ViewUpdate>(work), {})(view));
    }
  }
  return steps.empty() ? Result<void>() : view.apply_steps(steps);
}

}  // namespace

void ViewWorkBatch::run_work() {
  result = perform_work(*view, work);
  view_bytes = view->get_size_bytes();
  // The last reference to a step frees much memory, which the event loop should not do.
  for (ViewWork& element : work) {
    if (auto* step = std::get_if<std::shared_ptr<FeedStep>>(&element)) step->reset();
  }
}

}  // namespace nyala::client_internal
