#include "tserver/maintenance/maintenance_ranking.h"

namespace nyala {

void MaintenanceRanking::set_tablet(TabletId tablet_id, const MaintenanceCandidate& candidate,
                                    double flush_score) {
  remove_tablet(tablet_id);
  const double compaction_score = candidate.store.compaction_score;
  const Scores scores = {static_cast<double>(candidate.unflushed_bytes),
                         static_cast<double>(candidate.store.buffer_bytes),
                         flush_score >= 1 ? flush_score : 0,
                         compaction_score >= 1 ? compaction_score : 0};
  if (scores == Scores{}) return;
  scores_.emplace(tablet_id, scores);
  unflushed_bytes_ += candidate.unflushed_bytes;
  for (size_t order = 0; order < kOrderCount; ++order) {
    if (scores[order] != 0) orders_[order].emplace(scores[order], tablet_id);
  }
}

void MaintenanceRanking::remove_tablet(TabletId tablet_id) {
  const auto node = scores_.extract(tablet_id);
  if (node.empty()) return;
  unflushed_bytes_ -= static_cast<uint64_t>(node.mapped()[kUnflushedBytes]);
  for (size_t order = 0; order < kOrderCount; ++order) {
    orders_[order].erase(std::pair(node.mapped()[order], tablet_id));
  }
}

std::vector<TabletId> MaintenanceRanking::take_first_tablets(size_t count) {
  std::vector<TabletId> tablet_ids;
  for (const auto& order : orders_) {
    for (size_t index = 0; index < count && !order.empty(); ++index) {
      tablet_ids.push_back(order.begin()->second);
      remove_tablet(tablet_ids.back());
    }
  }
  return tablet_ids;
}

}  // namespace nyala
