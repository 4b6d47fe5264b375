// What one task of the executor does with a view.
#pragma once

#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "client/view/change_feed.h"
#include "exec/view/view.h"

namespace nyala::client_internal {

using ViewUpdate = std::move_only_function<Result<void>(exec::View&)>;

struct LoadResult {
  uint64_t load_id = 0;
  Result<ColumnBatch> rows;
};

struct ViewScan {
  std::shared_ptr<const exec::ViewPlan> plan;
  /// If set, the view applies it before the scan, and reverts it afterwards.
  std::shared_ptr<FeedStep> private_step;
  // The outputs.
  exec::ViewAnswer answer;
  std::vector<exec::ViewLoad> loads;
};

using ViewWork = std::variant<std::shared_ptr<FeedStep>, ViewUpdate, LoadResult, ViewScan>;

/// One thread has it at a time.
struct ViewWorkBatch {
  /// Performs the work in order, and stops at the first error of the view.
  void run_work();

  std::unique_ptr<exec::View> view;
  std::vector<ViewWork> work;
  // The outputs.
  Result<void> result;
  size_t view_bytes = 0;
};

}  // namespace nyala::client_internal
