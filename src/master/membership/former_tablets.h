// A server that misses a rewrite has the table's rows only in its former tablets. It keeps those
// until the new tablets are known to work, and `nyala recover` can turn them into a table. Sans-IO.
#pragma once

#include "master/placement/reconciler.h"

namespace nyala {

/// Valid for one pass.
class FormerTabletPlanner {
 public:
  FormerTabletPlanner(const Catalog& catalog, const ClusterView& view, ReconciliationPlan& plan)
      : catalog_(catalog), view_(view), plan_(plan) {}

  /// Returns the voters of the dropped `tablet` whose replica may be the last copy of its rows.
  /// `drop_time` is when this master first saw the drop.
  std::vector<ServerId> list_keepers(const pb::TabletRecord& tablet, MonotonicTime drop_time);
  /// Deletes a tablet with keeper_ids once it is not needed, or continues its restoration.
  void plan_kept_tablet(const pb::TabletRecord& tablet, MonotonicTime drop_time);

 private:
  bool may_lack_rows(const pb::TableRecord& table, ServerId server_id, MonotonicTime drop_time);
  /// Returns false once the keeper has nothing left to create.
  bool continue_restoration(const pb::TabletRecord& tablet);

  const Catalog& catalog_;
  const ClusterView& view_;
  ReconciliationPlan& plan_;
  /// The results of may_lack_rows.
  std::map<std::pair<TableId, ServerId>, bool> results_;
};

/// Returns nothing unless each tablet of table.before_rewrite() has a running keeper.
std::optional<pb::CatalogEntry::AbandonServers::FormerTable> plan_former_table(
    const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table);

}  // namespace nyala
