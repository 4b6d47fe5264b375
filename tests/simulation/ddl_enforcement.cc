#include "simulation/ddl_enforcement.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/catalog_change_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_client.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOperationTimeout = 1min;
constexpr Duration kWriteTimeout = 2s;
constexpr char kTableName[] = "enforced";
constexpr char kWriterHostName[] = "outdated_writer";

class EnforcementCheck {
 public:
  EnforcementCheck(SimulatedCluster& cluster, ClientProcess& administrator, Random& random)
      : cluster_(cluster),
        simulation_(cluster.get_simulation()),
        administrator_(administrator),
        masters_(administrator.client.get_master_client()),
        random_(random) {}

  Result<void> run_check() {
    simulation_.unblock_links();
    ASSIGN_OR_RETURN(const TableHandle table, create_table());
    const Address address = table->tablets.at(0).replicas.at(0);
    disconnect_from_masters(
        std::ranges::find(cluster_.get_tservers(), address, &SimulatedNode::get_address)
            ->get_host_name());
    if (random_.draw_bool(0.5)) decommission_server(address);

    pb::ChangeCatalogRequest request;
    request.set_request_id(random_.draw_uint64() | 1);
    *request.add_changes() = draw_change();
    const std::string description = request.changes(0).ShortDebugString();
    spdlog::info("DDL while {} is cut off from the masters: {}", address, description);
    ++administrator_.workload.statistics["cut_off_ddl"];
    const Duration timeout = administrator_.workload.scenario.master.repair_grace_period + 8s;
    if (!masters_.run_call(kChangeCatalogMethod, request, timeout)) {
      simulation_.unblock_links();
      const auto response = masters_.run_call(kChangeCatalogMethod, request, kOperationTimeout);
      if (!response) return add_context(response.error(), description);
    }
    if (!is_write_acknowledged(table)) return {};
    return make_error(ErrorCode::kCorruption,
                      "a write with the old routes followed acknowledged DDL: {}", description);
  }

 private:
  Result<TableHandle> create_table() {
    const auto result = std::make_shared<std::optional<Result<TableHandle>>>();
    CreateTable definition{
        .name = kTableName,
        .schema = {.columns = {{ColumnId{1}, "key", {}, false}}, .key_columns = {ColumnId{1}}}};
    definition.partition_schema.bucket_count = 1;
    definition.replication_factor = 1;
    administrator_.client.create_table(
        std::move(definition), [result](Result<TableHandle> table) { *result = std::move(table); });
    simulation_.run_until([&] { return result->has_value(); }, 3 * kOperationTimeout);
    return result->value_or(
        make_error(ErrorCode::kTimedOut, "table {} was never created", kTableName));
  }

  void disconnect_from_masters(const std::string& host_name) {
    for (const SimulatedNode& master : cluster_.get_masters()) {
      simulation_.set_link_blocked(host_name, master.get_host_name(), true);
      simulation_.set_link_blocked(master.get_host_name(), host_name, true);
    }
  }

  /// The masters reject it if too few servers would remain.
  void decommission_server(const Address& address) {
    pb::SetServerModeRequest request;
    request.set_address(address);
    request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
    std::ignore = masters_.run_call(kSetServerModeMethod, request, kOperationTimeout);
  }

  pb::TableChange draw_change() {
    pb::TableChange change;
    change.set_table_name(kTableName);
    if (random_.draw_bool(0.4)) {
      change.mutable_truncate_table();
    } else if (random_.draw_bool(0.5)) {
      change.mutable_drop_table();
    } else {
      pb::SqlRules::Check& check = *change.mutable_set_sql_rules()->add_checks();
      check.set_expression("false");
      check.add_column_ids(1);
    }
    return change;
  }

  bool is_write_acknowledged(const TableHandle& table) {
    Environment& environment = cluster_.create_client_environment(kWriterHostName);
    disconnect_from_masters(kWriterHostName);
    std::optional<WriteResult> result;
    Client client(environment, {.master_addresses = cluster_.get_master_addresses(),
                                .default_timeout = kWriteTimeout});
    const auto session = client.create_session();
    const absl::Cleanup stop_tasks = [&] { environment.stop_tasks(); };
    WriteBatch batch{.rows = {.row_count = 1, .columns = {Column({})}}};
    batch.rows.columns[0].append_int64(1);
    return session->submit_write(table, {&batch, 1}, {},
                                 [&](const WriteResult& written) { result = written; }) &&
           simulation_.run_until([&] { return result.has_value(); }, kOperationTimeout) &&
           !result->error;
  }

  SimulatedCluster& cluster_;
  Simulation& simulation_;
  ClientProcess& administrator_;
  MasterClient& masters_;
  Random& random_;
};

}  // namespace

Result<void> check_ddl_enforcement(SimulatedCluster& cluster, ClientProcess& administrator) {
  Random random(hash_bytes("DDL enforcement", administrator.workload.scenario.simulation.seed));
  if (!random.draw_bool(0.25)) return {};
  return EnforcementCheck(cluster, administrator, random).run_check();
}

}  // namespace nyala::simulation
