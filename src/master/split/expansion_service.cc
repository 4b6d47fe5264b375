#include "master/split/expansion_service.h"

#include <algorithm>

#include "master/split/tablet_counts.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

constexpr Duration kMaxWait = std::chrono::seconds(60);

bool has_requested_tablets(const pb::TableRecord& table) {
  return std::ranges::all_of(table.ranges(), [&](const pb::RangeRecord& range) {
    return std::cmp_greater_equal(range.tablets_size(), table.definition().min_tablet_count());
  });
}

}  // namespace

ExpansionService::ExpansionService(LeaderGate& gate, CatalogReplica& replica,
                                   Coordinator& coordinator)
    : replica_(replica), coordinator_(coordinator) {
  gate.register_handler(kExpandTablesMethod, Admission::kLeader, *this,
                        &ExpansionService::expand_tables);
}

void ExpansionService::expand_tables(const pb::ExpandTablesRequest& request,
                                     Reply<pb::ExpandTablesResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  ClusterLoad load(catalog, coordinator_.get_view(), coordinator_.get_options(),
                   ClusterLoad::Scope::kServers);
  pb::CatalogEntry entry;
  for (const uint64_t table_id : std::set(std::from_range, request.table_ids())) {
    const auto table = catalog.find_table({table_id}, {});
    if (table && (*table)->definition().is_small())
      *entry.mutable_update_cluster()->add_expansions() = plan_expansion(load, **table);
  }
  if (!entry.has_update_cluster()) return reply_after_splits(request, std::move(reply));
  replica_.propose_entry(entry, [this, request, reply](const Result<void>& applied) {
    if (!applied) return reply(std::unexpected(applied.error()));
    if (!replica_.is_leader())
      return reply(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
    for (const uint64_t table_id : request.table_ids())
      coordinator_.get_reconciler_state().change_tracker.add_table({table_id});
    coordinator_.schedule_pass();
    reply_after_splits(request, reply);
  });
}

void ExpansionService::reply_after_splits(const pb::ExpandTablesRequest& request,
                                          Reply<pb::ExpandTablesResponse> reply) {
  coordinator_.wait_until(
      [this, request] {
        return std::ranges::all_of(request.table_ids(), [this](uint64_t table_id) {
          const auto table = replica_.get_catalog().find_table({table_id}, {});
          return !table || has_requested_tablets(**table);
        });
      },
      std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWait),
      [reply = std::move(reply)](const Result<void>& waited) {
        reply(waited.transform([] { return pb::ExpandTablesResponse(); }));
      });
}

}  // namespace nyala
