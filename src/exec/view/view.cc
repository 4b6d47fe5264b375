#include "exec/view/view.h"

#include "exec/view/aggregate_view.h"
#include "exec/view/first_rows_view.h"

namespace nyala::exec {

std::unique_ptr<View> View::create_view(const ViewPlan& plan, const ViewOptions& options) {
  if (plan.get_scan_plan().is_aggregation) return std::make_unique<AggregateView>(plan, options);
  return std::make_unique<FirstRowsView>(plan, options);
}

}  // namespace nyala::exec
