// Decides whether a pass over all tablets can be skipped. Sans-IO.
#pragma once

#include <map>
#include <optional>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// After a full pass that found nothing to do, only a change of a server or of a reported tablet
/// can need another. The tracker checks those, at no cost for the other tablets. Changes that it
/// does not track, such as those of sizes, wait for a periodic pass, so a wrong skip only delays.
class ChangeTracker {
 public:
  /// The period of full passes, which thereby use a constant share of the event loop.
  static constexpr Duration kPassPeriodPerTablet = std::chrono::milliseconds(1);
  static constexpr Duration kMaxPassPeriod = std::chrono::seconds(30);
  /// A pass over so few tablets is too short to be worth skipping.
  static constexpr size_t kMinTabletCount = 1000;

  void require_full_pass() { settled_server_states_.reset(); }
  void record_report(TabletId tablet_id, MonotonicTime now);
  /// `is_settled` says that every tablet was healthy, and that the pass has planned nothing.
  void record_full_pass(const Catalog& catalog, const ClusterView& view, bool is_settled);
  /// A reported tablet may be unsettled for `settling_timeout`, in which the passes over changed
  /// tables usually create, alter or drop it.
  bool needs_full_pass(const Catalog& catalog, const ClusterView& view, Duration settling_timeout);

 private:
  MonotonicTime full_pass_time_;
  /// As of the last full pass, and absent if the next one must not be skipped.
  std::optional<std::vector<uint32_t>> settled_server_states_;
  /// The first report of each tablet since it was last found settled.
  std::map<TabletId, MonotonicTime> report_times_;
};

}  // namespace nyala
