#include "master/console/table_summaries.h"

#include <optional>

#include "master/catalog/table_change.h"
#include "master/console/cluster_report.h"

namespace nyala {

pb::ListTablesResponse TableSummaryCache::describe_tables(const Catalog& catalog,
                                                          const ClusterView& view,
                                                          bool omits_definitions) {
  if (!omits_definitions || view.get_time() >= expiry_time_) {
    entries_.clear();
    expiry_time_ =
        view.get_time() + kMaxAgePerTablet * static_cast<int64_t>(catalog.get_tablets().size());
  }
  pb::ListTablesResponse response;
  response.set_catalog_version(catalog.get_version());
  std::optional<PlacementChecker> placement;
  for (const auto& [name, table_id] : catalog.get_table_ids()) {
    const pb::TableRecord& table = catalog.get_tables().at(table_id);
    pb::ListTablesResponse::Entry& summary = entries_[table_id];
    if (summary.schema_version() != get_schema_version(table.definition())) {
      if (!placement) placement.emplace(catalog, view);
      summary = summarize_table(catalog, view, *placement, table);
    }
    pb::ListTablesResponse::Entry& entry = *response.add_tables() = summary;
    if (!omits_definitions) *entry.mutable_table() = table.definition();
    entry.mutable_table()->set_table_id(table_id.value);
  }
  return response;
}

}  // namespace nyala
