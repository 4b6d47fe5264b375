#include "master/catalog/ddl_requirements.h"

#include <algorithm>
#include <set>

#include "master/console/cluster_report.h"
#include "protocol/ddl_entry.h"

namespace nyala {
namespace {

/// True if a request that was valid before `change` can be invalid after it.
bool restricts_requests(const pb::TableChange& change) {
  return change.has_set_sql_rules() || change.has_drop_column() || change.has_rename_column();
}

}  // namespace

DdlRequirements::DdlRequirements(const pb::DdlEntry& entry)
    : gateway_position_(needs_gateways(entry) ? entry.position() : 0) {
  tables_.merge(list_table_requirements(entry));
}

DdlRequirements::DdlRequirements(const Catalog& catalog, const pb::WaitForDdlRequest& request)
    : gateway_position_(std::min(request.position(), catalog.get_definition_position())) {
  const auto has_requested_name = [&](const pb::DdlEntry::AppliedChange& applied) {
    return std::ranges::contains(request.table_names(), applied.change().table_name()) ||
           std::ranges::contains(request.table_names(), applied.change().rename_table());
  };
  for (const pb::DdlEntry& entry : catalog.get_ddl_log() | std::views::take(request.position()) |
                                       std::views::reverse |
                                       std::views::take(Catalog::kUncompactedEntryCount)) {
    if (std::ranges::any_of(entry.changes(), has_requested_name)) {
      tables_.merge(list_table_requirements(entry));
    }
  }
}

auto DdlRequirements::list_table_requirements(const pb::DdlEntry& entry)
    -> std::map<TableId, TableRequirement> {
  std::map<TableId, TableRequirement> tables;
  // No client has an earlier version of these.
  std::set<TableId> created_ids;
  for (const pb::DdlEntry::AppliedChange& applied : entry.changes()) {
    const pb::TableChange& change = applied.change();
    const TableId table_id{change.table_id()};
    if (change.has_create_table()) created_ids.insert(table_id);
    const bool is_restricted = restricts_requests(change) || applied.rejects_stale_writes();
    if (!created_ids.contains(table_id) &&
        (change.has_drop_table() || removes_tablets(change) || is_restricted)) {
      tables[table_id].name = change.table_name();
      tables[table_id].needs_schema_version |= is_restricted;
    }
  }
  return tables;
}

Result<void> DdlRequirements::check_tablets(const Catalog& catalog, const ClusterView& view) const {
  std::set<TableId> ready_ids;
  for (const auto& [table_id, requirement] : tables_) {
    if (catalog.has_unfenced_tablets(table_id)) {
      return make_error(
          ErrorCode::kOutcomeUnknown,
          "the change to table \"{}\" is committed, and takes effect once a majority "
          "of each old tablet's replicas is reachable; if they are lost for good, "
          "decommission those of their servers that are down, and run `nyala recover`",
          requirement.name);
    }
    if (!requirement.needs_schema_version || !ready_ids.insert(table_id).second) continue;
    const Result<const pb::TableRecord*> table = catalog.find_table(table_id, {});
    if (table && !is_table_ready(catalog, view, **table)) {
      return make_error(
          ErrorCode::kOutcomeUnknown,
          "the change to table \"{}\" is committed, and takes effect once each of its "
          "tablets has a leader that the masters reach",
          requirement.name);
    }
  }
  return {};
}

}  // namespace nyala
