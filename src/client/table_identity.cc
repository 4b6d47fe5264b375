#include "client/table_identity.h"

#include <algorithm>

#include "client/master_call.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/permanent_id.h"

namespace nyala {

// Origins come from the catalog's counter, and each tablet stores its own.
std::vector<RangeGeneration> list_storage_generations(const Table& table) {
  std::map<std::string_view, uint64_t> origins_by_lower_bound;
  for (const TabletRoute& tablet : table.tablets) {
    uint64_t& origin = origins_by_lower_bound[tablet.partition.range.lower];
    origin = std::max(origin, tablet.origin_id.value);
  }
  std::vector<RangeGeneration> generations;
  for (const KeyRange& range : list_table_ranges(table))
    generations.push_back({range, {origins_by_lower_bound.at(range.lower)}});
  return generations;
}

Result<TableId> fetch_permanent_id(BlockingClient& client, TableId table_id) {
  pb::GetTableRequest request;
  request.set_table_id(table_id.value);
  ASSIGN_OR_RETURN(
      const pb::GetTableResponse response,
      call_master(client, kGetTableMethod, request, client.get_options().client.default_timeout));
  return get_permanent_id(response.table());
}

}  // namespace nyala
