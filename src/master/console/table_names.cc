#include "master/console/table_names.h"

#include <set>

namespace nyala {

void add_table_names(const Catalog& catalog, const pb::HeartbeatRequest& request,
                     pb::HeartbeatResponse& response) {
  std::set<uint64_t> table_ids(std::from_range, request.active_table_ids());
  for (const pb::TabletReport& report : request.tablets()) {
    const auto tablet = catalog.get_tablets().find({report.tablet_id()});
    if (tablet != catalog.get_tablets().end()) table_ids.insert(tablet->second.table_id());
  }
  for (const uint64_t table_id : table_ids) {
    const auto table = catalog.get_tables().find({table_id});
    if (table == catalog.get_tables().end()) continue;
    pb::HeartbeatResponse::TableName& entry = *response.add_table_names();
    entry.set_table_id(table_id);
    entry.set_name(table->second.definition().name());
  }
}

}  // namespace nyala
