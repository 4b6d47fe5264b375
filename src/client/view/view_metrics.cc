#include "client/view/view_metrics.h"

namespace nyala {

ViewCounterDescription describe_view_counter(ViewCounter counter) {
  using enum ViewCounter;
  switch (counter) {
    case kHits:
      return {"hits", "Scans that a view has answered"};
    case kMisses:
      return {"misses", "Scans that could have used a view, and read the tablets at once"};
    case kFallbacks:
      return {"fallbacks", "Scans that waited for a view, and then read the tablets"};
    case kBuilds:
      return {"builds", "Views that were started"};
    case kRefreshes:
      return {"refreshes", "Builds that replace a view in use before its state is exhausted"};
    case kCatchUps:
      return {"catch_ups", "Reads that replace the missing rows of steps for one view"};
    case kFailedCatchUps:
      return {"failed_catch_ups", "Catch-ups after which the view started anew"};
    case kSliceLoads:
      return {"slice_loads", "Scans that load the first rows of a view"};
    case kMarginLoads:
      return {"margin_loads", "Scans that load the rows near a moving bound"};
    case kRounds:
      return {"rounds", "Rounds of all feeds"};
    case kPrivateSteps:
      return {"private_steps", "Reads of the changes up to a snapshot that a scan had already"};
    case kFailedRounds:
      return {"failed_rounds", "Timeouts after which a feed continued from its last step"};
    case kGaps:
      return {"gaps", "Rounds whose changes were too many to send"};
    case kChangedRows:
      return {"changed_rows", "The written rows that servers have compared for rounds"};
    case kChangeBytes:
      return {"change_bytes", "The size of the changes that rounds have received"};
    case kTaskMicroseconds:
      return {"task_microseconds", "The time for which views had a task on the executor"};
    case kCostDrops:
      return {"cost_drops", "Views dropped because their changes cost more than their scans"};
    case kIdleDrops:
      return {"idle_drops", "Views dropped because no scan used them"};
    case kMemoryDrops:
      return {"memory_drops", "Views dropped for their memory"};
    case kPlanDrops:
      return {"plan_drops", "Views dropped as too large or too small, or for a failed expression"};
    case kStateDrops:
      return {"state_drops", "Views dropped because a build, a load or a step failed"};
    case kFeedDrops:
      return {"feed_drops", "Views dropped because their feed ended"};
    case kRefreshDrops:
      return {"refresh_drops", "Views that a refresh has replaced"};
    case kTableFeedEnds:
      return {"table_feed_ends", "Feeds ended by a change of the schema or of the tablets"};
    case kHistoryFeedEnds:
      return {"history_feed_ends", "Feeds ended by discarded history or a recovery"};
    case kOutageFeedEnds:
      return {"outage_feed_ends", "Feeds ended by a long outage or another error"};
  }
  std::unreachable();
}

}  // namespace nyala
