#include "simulation/tablet_count_raiser.h"

#include <spdlog/spdlog.h>

#include "protocol/catalog_change_methods.h"
#include "protocol/master_client.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

TabletCountRaiser::TabletCountRaiser(ClientProcess& process) : process_(process) {
  if (process_.workload.scenario.max_tablet_count != 0) schedule_change();
}

void TabletCountRaiser::schedule_change() {
  process_.schedule_task(700ms * process_.workload.scenario.time_scale, [this] {
    Workload& workload = process_.workload;
    if (workload.is_stopped) return;
    Random& random = process_.get_random();
    const TableHandle table = workload.ledger.is_enabled && random.draw_bool(0.5)
                                  ? draw_element(random, workload.ledger.tables)
                                  : process_.table;
    uint32_t& tablet_count =
        tablet_counts_.try_emplace(table->id, table->partition_schema.bucket_count).first->second;
    if (tablet_count >= workload.scenario.max_tablet_count) return schedule_change();
    tablet_count = std::min<uint32_t>(tablet_count + 1 + random.draw_below(3), 1 << kMaxSplitDepth);
    pb::ChangeCatalogRequest request;
    request.set_request_id(random.draw_uint64() | 1);
    pb::TableChange& change = *request.add_changes();
    change.set_table_id(table->id.value);
    change.set_set_tablet_count(tablet_count);
    spdlog::info("schema change: {}", change.ShortDebugString());
    is_busy_ = true;
    process_.client.get_master_client().send_call(
        kChangeCatalogMethod, request, 3s,
        [this](const Result<pb::ChangeCatalogResponse>& response) {
          if (!response) process_.workload.check_error("schema_change", response.error());
          is_busy_ = false;
          schedule_change();
        });
  });
}

}  // namespace nyala::simulation
