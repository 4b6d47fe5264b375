#include "master/catalog/table_service.h"

#include <algorithm>
#include <set>

#include "common/version_gate.h"
#include "master/catalog/unrecorded_row_security.h"
#include "master/console/cluster_report.h"
#include "master/membership/server_memory.h"
#include "master/membership/unlisted_tablets.h"
#include "master/placement/placement.h"
#include "master/split/tablet_counts.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxWait = 60s;
constexpr Duration kHeartbeatWait = 1s;
constexpr Duration kTimestampWait = 2s;
constexpr size_t kMaxDdlResponseBytes = 4 << 20;
constexpr int kMaxDdlTimestampCount = 100'000;
constexpr size_t kMaxChangeRequestBytes = 8 << 20;
/// A restore carries the schemas of all tables, with their defaults, and the DDL log of its backup.
constexpr size_t kMaxRestoreRequestBytes = 128 << 20;

/// The list of tables must fit in one message, and so must an entry that has each definition twice.
constexpr size_t kMaxTotalDefinitionBytes = 120 << 20;

Result<void> check_total_definition_size(const Catalog& catalog,
                                         const pb::ChangeCatalogRequest& request) {
  size_t total_bytes = 0;
  for (const pb::TableChange& change : request.changes()) {
    total_bytes += change.create_table().schema().size() + change.add_column().ByteSizeLong();
    if (!change.has_set_sql_rules()) continue;
    const auto table = catalog.find_table({change.table_id()}, change.table_name());
    const size_t old_bytes = table ? (*table)->definition().sql_rules().ByteSizeLong() : 0;
    total_bytes += std::max(change.set_sql_rules().ByteSizeLong(), old_bytes) - old_bytes;
  }
  if (total_bytes == 0) return {};
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    total_bytes += table.definition().ByteSizeLong();
  }
  if (total_bytes <= kMaxTotalDefinitionBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the definitions of all tables would have {} bytes; the limit is {}",
                    total_bytes, kMaxTotalDefinitionBytes);
}

Result<void> check_replication_factor(const Catalog& catalog, const pb::TableChange& change) {
  if (!change.has_set_replication_factor()) return {};
  const size_t server_count =
      std::ranges::count_if(catalog.get_servers() | std::views::values, is_server_permanent);
  if (change.set_replication_factor() <= server_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "replication_factor={} exceeds the {} tablet servers",
                    change.set_replication_factor(), server_count);
}

/// A table serves no scan while one of its ranges is not placed.
Result<void> check_range_placement(const Catalog& catalog, Coordinator& coordinator,
                                   const pb::TableChange& change) {
  if (!change.has_add_range() && !change.has_truncate_table()) return {};
  const auto table = catalog.find_table({change.table_id()}, change.table_name());
  if (!table) return {};
  ClusterLoad load(catalog, coordinator.get_view(), coordinator.get_options(),
                   ClusterLoad::Scope::kServers);
  const uint32_t replication_factor = (*table)->definition().replication_factor();
  RETURN_IF_ERROR(check_server_count(load, replication_factor));
  // A truncation frees the space for its tablets.
  return change.has_add_range() ? check_placement_space(load, replication_factor) : Result<void>();
}

/// The tablets of a range whose addition recovered masters have missed get no change of their
/// table. After one, they could count as removed, fail to match the table, or undo a truncation.
Result<void> check_missed_ranges(const Catalog& catalog, const pb::ChangeCatalogRequest& request) {
  if (!is_adoption_pending(catalog)) return {};
  std::set<const pb::TableRecord*> dropped_tables;
  std::set<TableId> changed_ids;
  const pb::TableRecord* last_dropped = nullptr;
  for (const pb::TableChange& change : request.changes()) {
    const pb::TableRecord* table =
        catalog.find_table({change.table_id()}, change.table_name()).value_or(nullptr);
    // Its name then denotes another table.
    if (dropped_tables.contains(table)) table = nullptr;
    if (change.has_drop_table()) {
      dropped_tables.insert(last_dropped = table);
      continue;
    }
    if (change.has_create_table())
      table = change.create_table().is_rewrite() ? last_dropped : nullptr;
    // A server can be decommissioned only if enough others remain for the replication factor.
    if (table == nullptr ||
        (change.has_set_replication_factor() &&
         change.set_replication_factor() <= table->definition().replication_factor())) {
      continue;
    }
    changed_ids.insert({table->definition().table_id()});
  }
  for (const TableId table_id : changed_ids) {
    RETURN_IF_ERROR(check_ranges_complete(catalog, catalog.get_tables().at(table_id).definition()));
  }
  return {};
}

pb::GetTableResponse make_table_response(const Catalog& catalog, const ClusterView& view,
                                         const pb::TableRecord& table) {
  pb::GetTableResponse response = describe_table(catalog, view, table);
  if (const auto checked = check_ranges_complete(catalog, table.definition()); !checked) {
    response.set_is_ready(false);
    response.set_has_unfenced_tablets(true);
    response.clear_before_range_drop();
    response.set_missed_range_error(checked.error().message);
  }
  return response;
}

/// Until a dropped range is fenced, the table's tablets accept only the definition from before the
/// drop. Another change would thus leave clients without a usable one.
Result<void> check_waiting_range_drops(const Catalog& catalog,
                                       const pb::ChangeCatalogRequest& request) {
  const auto& tables = catalog.get_tables();
  if (std::ranges::none_of(tables | std::views::values, &pb::TableRecord::has_before_range_drop))
    return {};
  std::set<std::string> table_names;
  // The former owner of a reused name gets a new version too.
  for (const TableId table_id : catalog.list_outdated_tables(request)) {
    const pb::TableRecord& table = tables.at(table_id);
    if (table.has_before_range_drop()) table_names.insert(table.definition().name());
  }
  for (const pb::TableChange& change : request.changes()) {
    const auto table = catalog.find_table({change.table_id()}, change.table_name());
    // In a gateway's request, a table without an ID is a new one.
    const bool is_new =
        change.has_create_table() || (request.reader_id() != 0 && change.table_id() == 0);
    const bool keeps_routes = changes_ranges(change) && !request.has_transaction_id();
    if (is_new || !table || !(*table)->has_before_range_drop() || keeps_routes) continue;
    if (change.has_drop_table()) {
      table_names.erase((*table)->definition().name());
    } else {
      table_names.insert((*table)->definition().name());
    }
  }
  if (table_names.empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "table \"{}\" cannot be changed until its range drop has taken effect, which "
                    "needs a majority of each dropped tablet's replicas: see `nyala status`",
                    *table_names.begin());
}

/// True if `request` creates staged tables, or attaches their tablets.
bool has_staged_tables(const pb::ChangeCatalogRequest& request) {
  return !request.staged_change_indexes().empty() ||
         std::ranges::any_of(request.changes(), [](const pb::TableChange& change) {
           return change.staged_table_id() != 0;
         });
}

Result<void> check_applied_entry(const Catalog& catalog, const auto& request) {
  const uint64_t request_id = request.applied_request_id();
  if (request_id == 0 || catalog.find_ddl_entry(request_id) != nullptr) return {};
  return make_error(ErrorCode::kStaleCatalog,
                    "this gateway has DDL that the recovery of the masters has lost: restart it");
}

Duration get_wait_duration(uint32_t wait_ms) {
  return std::min<Duration>(std::chrono::milliseconds(wait_ms), kMaxWait);
}

void choose_range_tablet_count(const Catalog& catalog, Coordinator& coordinator,
                               pb::TableChange& change) {
  change.clear_range_tablet_count();
  if (!change.has_add_range()) return;
  const auto table = catalog.find_table({change.table_id()}, change.table_name());
  if (!table) return;
  const pb::TableDefinition& definition = (*table)->definition();
  if (!definition.has_default_tablet_count() || definition.is_small()) return;
  ClusterLoad load(catalog, coordinator.get_view(), coordinator.get_options(),
                   ClusterLoad::Scope::kServers);
  change.set_range_tablet_count(choose_default_tablet_count(load, /*has_range_column=*/true));
}

/// Returns the last change in the DDL log of a table that had `name` before it, or null.
const pb::TableChange* find_last_change(const Catalog& catalog, const std::string& name) {
  for (const pb::DdlEntry& entry : catalog.get_ddl_log() | std::views::reverse) {
    for (const pb::DdlEntry::AppliedChange& applied : entry.changes() | std::views::reverse) {
      if (applied.change().table_name() == name) return &applied.change();
    }
  }
  return nullptr;
}

/// Returns the entry after `position`, or a placeholder for the redundant ones that begin there.
pb::DdlEntry make_next_entry(const std::deque<pb::DdlEntry>& ddl_log, uint64_t position,
                             uint64_t max_skipped_position) {
  const uint64_t last_position = ddl_log[position].last_redundant_position();
  if (last_position == 0 || last_position > max_skipped_position) return ddl_log[position];
  pb::DdlEntry placeholder;
  placeholder.set_is_placeholder(true);
  placeholder.set_position(last_position);
  for (; position < last_position; ++position) {
    const pb::DdlEntry& entry = ddl_log[position];
    if (entry.request_id() != 0) placeholder.set_request_id(entry.request_id());
    if (entry.commit_timestamp() != 0) placeholder.set_commit_timestamp(entry.commit_timestamp());
  }
  return placeholder;
}

/// Restored entries nest further in the parts of a large restore.
void remove_statements(pb::DdlEntry& entry) {
  entry.clear_sql_payload();
  for (pb::DdlEntry& restored : *entry.mutable_restored_entries()) remove_statements(restored);
}

/// Returns the entries for ReadDdlLogResponse::timestamps.
auto view_stamped_entries(const Catalog& catalog, const pb::ReadDdlLogRequest& request) {
  const uint64_t last_position =
      request.has_stamped_position()
          ? std::min(request.after_position(), catalog.get_stamped_position())
          : 0;
  return catalog.get_ddl_log() | std::views::take(last_position) |
         std::views::drop(std::min(request.stamped_position(), last_position)) |
         std::views::filter(changes_definitions);
}

/// Returns a condition that holds once every live server has sent a heartbeat after this call.
std::function<bool()> make_heartbeat_condition(Coordinator& coordinator) {
  std::map<ServerId, uint64_t> sequences;
  for (const ServerId server_id : coordinator.get_catalog().get_servers() | std::views::keys) {
    // The next heartbeat may already be in flight.
    sequences[server_id] = coordinator.get_view().get_server(server_id).sequence + 2;
  }
  return [&coordinator, sequences] {
    const ClusterView& view = coordinator.get_view();
    return std::ranges::all_of(sequences, [&](const auto& entry) {
      return !view.is_server_live(entry.first) ||
             view.get_server(entry.first).sequence >= entry.second;
    });
  };
}

}  // namespace

TableService::TableService(Environment& environment, LeaderGate& gate, CatalogReplica& replica,
                           Coordinator& coordinator)
    : loop_(environment.get_loop()),
      replica_(replica),
      coordinator_(coordinator),
      gateways_(environment, replica, coordinator),
      stamper_(environment, replica, coordinator),
      checkpoints_(gate, replica) {
  using enum Admission;
  gate.register_handler(kChangeCatalogMethod, kLeader, *this, &TableService::change_catalog);
  gate.register_handler(kWaitForDdlMethod, kConfirmedLeader, *this, &TableService::wait_for_ddl);
  gate.register_handler(kLocateTabletsMethod, kConfirmedLeader, *this,
                        &TableService::locate_tablets);
  gate.register_handler(kResolveTransactionMethod, kLeader, *this,
                        &TableService::resolve_transaction);
  gate.register_handler(kGetTableMethod, kConfirmedLeader, *this, &TableService::get_table);
  gate.register_handler(kListTablesMethod, kConfirmedLeader, *this, &TableService::list_tables);
  gate.register_handler(kReadDdlLogMethod, kConfirmedLeader, *this, &TableService::read_ddl_log);
  gate.register_handler(kReadTableChangesMethod, kConfirmedLeader, *this,
                        &TableService::read_table_changes);
  gate.register_handler(kMarkRedundantDdlMethod, kLeader, *this, &TableService::mark_redundant_ddl);
  gate.register_handler(kUpdateSequenceMethod, kLeader, *this, &TableService::update_sequence);
  gate.register_handler(kReadSequencesMethod, kConfirmedLeader, *this,
                        &TableService::read_sequences);
}

void TableService::change_catalog(const pb::ChangeCatalogRequest& request,
                                  Reply<pb::ChangeCatalogResponse> reply) {
  const auto shared_request = std::make_shared<const pb::ChangeCatalogRequest>(request);
  try_change(request, [=, this](const Result<pb::ChangeCatalogResponse>& response) {
    if (response || response.error().code != ErrorCode::kDiskFull || !replica_.is_leader()) {
      return reply(response);
    }
    // Space may have returned since the last heartbeats.
    coordinator_.wait_until(make_heartbeat_condition(coordinator_), kHeartbeatWait,
                            [=, this](const Result<void>& waited) {
                              waited ? try_change(*shared_request, reply) : reply(response);
                            });
  });
}

void TableService::try_change(const pb::ChangeCatalogRequest& request,
                              Reply<pb::ChangeCatalogResponse> reply) {
  if (replica_.get_catalog().find_ddl_entry(request.request_id()) != nullptr) {
    return reply_to_change(request, std::move(reply));
  }
  if (const auto checked = check_applied_entry(replica_.get_catalog(), request); !checked) {
    // This master may be deposed, and its successor may have committed the request.
    return reply(make_error(ErrorCode::kUnavailable, "{}", checked.error().message));
  }
  const size_t max_request_bytes =
      request.sql_payload().empty() ? kMaxRestoreRequestBytes : kMaxChangeRequestBytes;
  // The list of SQL objects is not stored in the entry.
  const size_t request_bytes = request.ByteSizeLong() - request.sql_objects().ByteSizeLong();
  if (request_bytes > max_request_bytes) {
    return reply(make_error(ErrorCode::kLimitExceeded,
                            "the catalog change has {} bytes; the limit is {}", request_bytes,
                            max_request_bytes));
  }
  if (const auto checked = check_total_definition_size(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  if (const auto checked = check_waiting_range_drops(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  if (const auto checked = check_missed_ranges(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  pb::CatalogEntry entry;
  pb::CatalogEntry::ChangeTables& change_tables = *entry.mutable_change_tables();
  change_tables.set_starts_tables_at_commit(true);
  change_tables.set_rejects_writes_to_reused_names(true);
  *change_tables.mutable_request() = request;
  bool follows_rename = false;
  size_t default_table_count = 0;
  for (pb::TableChange& change : *change_tables.mutable_request()->mutable_changes()) {
    if (const auto checked = check_range_placement(replica_.get_catalog(), coordinator_, change);
        !checked) {
      return reply(std::unexpected(checked.error()));
    }
    if (const auto checked = check_replication_factor(replica_.get_catalog(), change); !checked) {
      return reply(std::unexpected(checked.error()));
    }
    choose_range_tablet_count(replica_.get_catalog(), coordinator_, change);
    if (!change.has_create_table()) continue;
    change.mutable_create_table()->clear_sql_rules();
    change.mutable_create_table()->set_has_original_table(change.create_table().is_rewrite());
    const bool is_staged =
        !request.staged_change_indexes().empty() || change.staged_table_id() != 0;
    const bool starts_small =
        !is_staged && change.create_table().partition_schema().bucket_count() == 0 &&
        should_start_small(replica_.get_catalog(), coordinator_.get_view(), default_table_count++);
    if (const auto filled = fill_defaults(*change.mutable_create_table(), starts_small); !filled) {
      return reply(std::unexpected(filled.error()));
    }
    // A transaction with a commit timestamp starts its tables exactly there.
    if (request.has_transaction_id() || !request.staged_change_indexes().empty()) continue;
    if (const auto* last_change = find_last_change(replica_.get_catalog(), change.table_name())) {
      change_tables.add_reused_table_names(change.table_name());
      follows_rename |= last_change->has_rename_table();
    }
  }
  if (const auto checked = check_server_memory(replica_.get_catalog(), coordinator_.get_view(),
                                               change_tables.request());
      !checked) {
    return reply(std::unexpected(checked.error()));
  }
  // Staged tablets start with the final schema version, so they need its min_write_version then.
  if (has_staged_tables(request)) {
    for (pb::TableChange& change : replica_.get_catalog().make_stale_write_rejections(request))
      *change_tables.mutable_request()->add_changes() = std::move(change);
  }
  if (!follows_rename) return propose_change(std::move(entry), std::move(reply));
  // Unlike a drop, a rename does not tell the masters the time of the last write under the name.
  coordinator_.wait_until(
      make_heartbeat_condition(coordinator_), kChangeCatalogMethod.max_server_wait,
      [this, entry = std::move(entry), reply](const Result<void>& waited) {
        waited ? propose_change(entry, reply) : reply(std::unexpected(waited.error()));
      });
}

void TableService::propose_change(pb::CatalogEntry entry, Reply<pb::ChangeCatalogResponse> reply) {
  entry.mutable_change_tables()->set_timestamp(coordinator_.get_view().get_timestamp().value);
  const pb::ChangeCatalogRequest& request = entry.change_tables().request();
  replica_.propose_entry(entry, [this, request, reply](const Result<void>& applied) {
    if (!applied) return reply(std::unexpected(applied.error()));
    if (!replica_.is_leader()) {
      return reply(make_error(ErrorCode::kOutcomeUnknown, "this master has stopped leading"));
    }
    coordinator_.schedule_pass();
    coordinator_.check_waiters();
    reply_to_change(request, reply);
  });
}

void TableService::reply_to_change(const pb::ChangeCatalogRequest& request,
                                   Reply<pb::ChangeCatalogResponse> reply) {
  const pb::DdlEntry& entry = *replica_.get_catalog().find_ddl_entry(request.request_id());
  if (needs_gateways(entry)) gateways_.require_position(entry.position());
  if (!request.has_transaction_id() && (!entry.is_staging() || needs_gateways(entry))) {
    return reply_when_visible(entry, request.reader_id(), std::move(reply));
  }
  // The participants change their schemas only after they have learned the decision.
  pb::ChangeCatalogResponse response;
  *response.mutable_entry() = entry;
  reply(response);
}

void TableService::resolve_transaction(const pb::ResolveTransactionRequest& request,
                                       Reply<pb::ResolveTransactionResponse> reply) {
  pb::CatalogEntry entry;
  *entry.mutable_abort_transaction() = request.transaction_id();
  replica_.propose_entry(entry, [this, id = convert_from_message(request.transaction_id()),
                                 reply](const Result<void>& applied) {
    if (!applied) return reply(std::unexpected(applied.error()));
    if (!replica_.is_leader()) {
      return reply(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
    }
    pb::ResolveTransactionResponse response;
    response.set_commit_timestamp(replica_.get_catalog().find_commit_timestamp(id).value);
    reply(response);
  });
}

Result<void> TableService::fill_defaults(pb::CreateTable& request, bool starts_small) {
  const MasterOptions& options = coordinator_.get_options();
  ClusterLoad load(replica_.get_catalog(), coordinator_.get_view(), options,
                   ClusterLoad::Scope::kServers);
  if (request.replication_factor() >
      std::max<size_t>(options.replication_factor, load.get_servers().size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "replication_factor={} exceeds the {} tablet servers",
                      request.replication_factor(), load.get_servers().size());
  }
  if (request.replication_factor() == 0) request.set_replication_factor(options.replication_factor);
  pb::PartitionSchema& partition_schema = *request.mutable_partition_schema();
  if (partition_schema.bucket_count() == 0) {
    request.set_has_default_tablet_count(true);
    request.set_is_small(starts_small);
    const bool has_range_column = partition_schema.has_range_key_index();
    partition_schema.set_bucket_count(request.is_small()
                                          ? choose_small_bucket_count(load, has_range_column)
                                          : choose_default_tablet_count(load, has_range_column));
  }
  RETURN_IF_ERROR(check_placement_space(load, request.replication_factor()));
  return check_placement_capacity(load, request.replication_factor());
}

void TableService::reply_when_visible(const pb::DdlEntry& entry, uint64_t own_reader_id,
                                      Reply<pb::ChangeCatalogResponse> reply) {
  auto response = std::make_shared<pb::ChangeCatalogResponse>();
  *response->mutable_entry() = entry;
  const DdlRequirements requirements(entry);
  const auto send_response = [=, this](const Result<void>& confirmed) {
    // A gateway asks for the timestamp after its local commit.
    if (!confirmed || own_reader_id != 0 || !changes_definitions(response->entry())) {
      return reply(confirmed.transform([&] { return *response; }));
    }
    wait_for_timestamp(response->entry().position(), [=](uint64_t) { reply(*response); });
  };
  coordinator_.wait_until(
      [=, this] {
        return check_in_force(requirements, own_reader_id) && are_tables_ready(response->entry());
      },
      kChangeCatalogMethod.max_server_wait,
      [=, this](const Result<void>&) {
        confirm_in_force(requirements, own_reader_id, send_response);
      });
}

void TableService::wait_for_timestamp(uint64_t position, std::function<void(uint64_t)> on_done) {
  if (!replica_.is_leader()) return on_done(0);
  stamper_.stamp_entries(position);
  coordinator_.wait_until(
      [=, this] { return replica_.get_catalog().get_stamped_position() >= position; },
      kTimestampWait,
      [this, position, on_done = std::move(on_done)](const Result<void>& waited) {
        on_done(waited ? replica_.get_catalog().get_ddl_log()[position - 1].effective_timestamp()
                       : 0);
      });
}

void TableService::wait_for_ddl(const pb::WaitForDdlRequest& request,
                                Reply<pb::WaitForDdlResponse> reply) {
  const DdlRequirements requirements(replica_.get_catalog(), request);
  gateways_.require_position(requirements.get_gateway_position());
  const auto send_response = [=, this](const Result<void>& confirmed) {
    const uint64_t position = requirements.get_gateway_position();
    if (!confirmed || !request.needs_timestamp() || position == 0) {
      return reply(confirmed.transform([] { return pb::WaitForDdlResponse(); }));
    }
    wait_for_timestamp(position, [reply](uint64_t timestamp) {
      pb::WaitForDdlResponse response;
      response.set_effective_timestamp(timestamp);
      reply(response);
    });
  };
  const uint64_t reader_id = request.reader_id();
  coordinator_.wait_until(
      [=, this] { return check_in_force(requirements, reader_id).has_value(); },
      kWaitForDdlMethod.max_server_wait,
      [=, this](const Result<void>&) { confirm_in_force(requirements, reader_id, send_response); });
}

void TableService::confirm_in_force(const DdlRequirements& requirements, uint64_t own_reader_id,
                                    CompletionCallback on_done) {
  const Result<void> checked = check_in_force(requirements, own_reader_id);
  if (!checked || !requirements.needs_tablets()) return on_done(checked);
  stamper_.issue_reported_timestamps(kTimestampWait, std::move(on_done));
}

Result<void> TableService::check_in_force(const DdlRequirements& requirements,
                                          uint64_t own_reader_id) {
  if (!replica_.is_leader()) {
    return make_error(ErrorCode::kOutcomeUnknown, "this master has stopped leading");
  }
  RETURN_IF_ERROR(requirements.check_tablets(replica_.get_catalog(), coordinator_.get_view()));
  const uint64_t position = requirements.get_gateway_position();
  if (position == 0 || gateways_.is_position_in_force(position, own_reader_id)) return {};
  return make_error(ErrorCode::kOutcomeUnknown,
                    "the change is committed, and takes effect once every gateway has applied it, "
                    "or the timestamp tablet fences those that have not: position={}",
                    position);
}

bool TableService::are_tables_ready(const pb::DdlEntry& entry) {
  const Catalog& catalog = replica_.get_catalog();
  const ClusterView& view = coordinator_.get_view();
  return std::ranges::all_of(entry.changes(), [&](const pb::DdlEntry::AppliedChange& change) {
    const Result<const pb::TableRecord*> table =
        catalog.find_table({change.table().table_id()}, {});
    return !table || is_table_ready(catalog, view, **table);
  });
}

void TableService::locate_tablets(const pb::LocateTabletsRequest& request,
                                  Reply<pb::LocateTabletsResponse> reply) {
  const auto& tablets = replica_.get_catalog().get_tablets();
  pb::LocateTabletsResponse response;
  const auto add_location = [&](const pb::TabletRecord& tablet) {
    if (!tablet.keeper_ids().empty()) return;
    pb::TabletLocation& location = *response.add_tablets();
    location.set_tablet_id(tablet.tablet_id());
    *location.mutable_replicas() = tablet.membership().members();
  };
  for (const uint64_t tablet_id : request.tablet_ids()) {
    if (const auto tablet = tablets.find({tablet_id}); tablet != tablets.end()) {
      add_location(tablet->second);
    }
  }
  if (replica_.get_catalog().is_tablet_undrained({request.deleted_home_id()})) {
    const ClusterView& view = coordinator_.get_view();
    for (const pb::TabletRecord& tablet : tablets | std::views::values) {
      // The successors of an unsplit parent have taken part in nothing, and cannot be asked.
      const ReplicaView* parent_leader =
          tablet.parent_id() != 0 ? view.find_leader(view.get_tablet({tablet.parent_id()}))
                                  : nullptr;
      if (parent_leader == nullptr || parent_leader->split_state == pb::SPLIT_STATE_SPLIT ||
          !view.get_tablet({tablet.tablet_id()}).replicas.empty()) {
        add_location(tablet);
      }
    }
  }
  reply(response);
}

void TableService::get_table(const pb::GetTableRequest& request,
                             Reply<pb::GetTableResponse> reply) {
  const auto find_table = [this, request] {
    return replica_.get_catalog().find_table({request.table_id()}, request.name());
  };
  coordinator_.wait_until(
      [this, find_table] {
        const Result<const pb::TableRecord*> table = find_table();
        return !table ||
               (is_table_ready(replica_.get_catalog(), coordinator_.get_view(), **table) &&
                check_ranges_complete(replica_.get_catalog(), (*table)->definition()));
      },
      get_wait_duration(request.wait_ms()),
      [this, find_table, reply](const Result<void>& waited) {
        reply(waited.and_then(find_table).transform([this](const pb::TableRecord* table) {
          return make_table_response(replica_.get_catalog(), coordinator_.get_view(), *table);
        }));
      });
}

void TableService::list_tables(const pb::ListTablesRequest& request,
                               Reply<pb::ListTablesResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  pb::ListTablesResponse response = table_summaries_.describe_tables(
      catalog, coordinator_.get_view(), request.omits_definitions());
  if (request.includes_sql_objects()) *response.mutable_sql_objects() = catalog.get_sql_objects();
  if (request.checks_row_security())
    response.set_may_lack_row_security(may_lack_row_security(catalog.get_ddl_log()));
  reply(response);
}

void TableService::read_ddl_log(const pb::ReadDdlLogRequest& request,
                                Reply<pb::ReadDdlLogResponse> reply) {
  if (const auto checked = check_applied_entry(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  if (request.is_leaving()) sessions_.remove_gateway(request.reader_id());
  if (request.has_session_counts()) {
    sessions_.record_counts(request.session_counts(), loop_.get_monotonic_time());
  }
  gateways_.handle_poll(request, [this, request, reply](const Result<void>& recorded) {
    if (!recorded) return reply(std::unexpected(recorded.error()));
    if (request.reader_id() != 0) coordinator_.check_waiters();
    // This covers an entry whose requester has failed, and those of versions before 0.5.0.
    if (const uint64_t position = replica_.get_catalog().get_definition_position();
        gateways_.is_position_in_force(position, 0)) {
      stamper_.stamp_entries(position);
    }
    coordinator_.wait_until(
        [this, request] {
          return replica_.get_catalog().get_version() != request.after_position() ||
                 gateways_.is_generation_stale(request) ||
                 !view_stamped_entries(replica_.get_catalog(), request).empty();
        },
        get_wait_duration(request.wait_ms()),
        [this, request, reply](const Result<void>& waited) {
          waited ? reply_with_entries(request, reply) : reply(std::unexpected(waited.error()));
        });
  });
}

void TableService::read_table_changes(const pb::ReadDdlLogRequest& request,
                                      Reply<pb::ReadDdlLogResponse> reply) {
  pb::ReadDdlLogResponse response = read_entries(request);
  for (pb::DdlEntry& entry : *response.mutable_entries()) remove_statements(entry);
  reply(response);
}

pb::ReadDdlLogResponse TableService::read_entries(const pb::ReadDdlLogRequest& request) const {
  const auto& ddl_log = replica_.get_catalog().get_ddl_log();
  pb::ReadDdlLogResponse response;
  response.set_last_position(ddl_log.size());
  size_t size_bytes = 0;
  for (uint64_t index = request.after_position();
       index < ddl_log.size() && size_bytes < kMaxDdlResponseBytes;) {
    const pb::DdlEntry& entry = *response.add_entries() =
        make_next_entry(ddl_log, index, request.max_skipped_position());
    size_bytes += entry.ByteSizeLong();
    index = entry.position();
  }
  return response;
}

void TableService::reply_with_entries(const pb::ReadDdlLogRequest& request,
                                      const Reply<pb::ReadDdlLogResponse>& reply) {
  pb::ReadDdlLogResponse response = read_entries(request);
  gateways_.describe_registration(request.reader_id(), response);
  gateways_.describe_primary(request, response);
  response.set_other_session_count(sessions_.count_other_sessions(
      request.counted_role_hash(), request.session_counts().reader_id()));
  for (const pb::DdlEntry& entry : view_stamped_entries(replica_.get_catalog(), request) |
                                       std::views::take(kMaxDdlTimestampCount)) {
    pb::DdlTimestamps& timestamps = *response.add_timestamps();
    timestamps.set_position(entry.position());
    timestamps.set_effective_timestamp(entry.effective_timestamp());
    timestamps.set_commit_timestamp(entry.commit_timestamp());
  }
  reply(response);
}

void TableService::mark_redundant_ddl(const pb::MarkRedundantDdlRequest& request,
                                      Reply<pb::MarkRedundantDdlResponse> reply) {
  if (const auto checked = check_applied_entry(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  pb::CatalogEntry entry;
  *entry.mutable_mark_redundant_ddl() = request;
  replica_.propose_entry(entry, [reply](const Result<void>& applied) {
    reply(applied.transform([] { return pb::MarkRedundantDdlResponse(); }));
  });
}

void TableService::update_sequence(const pb::UpdateSequenceRequest& request,
                                   Reply<pb::UpdateSequenceResponse> reply) {
  pb::CatalogEntry entry;
  *entry.mutable_update_sequence() = request;
  replica_.propose_entry(entry, [this, sequence_id = request.expected().sequence_id(),
                                 reply](const Result<void>& applied) {
    if (!applied && applied.error().code != ErrorCode::kConflict) {
      return reply(std::unexpected(applied.error()));
    }
    if (!replica_.is_leader()) {
      return reply(make_error(ErrorCode::kOutcomeUnknown, "this master has stopped leading"));
    }
    pb::UpdateSequenceResponse response;
    response.set_is_updated(applied.has_value());
    *response.mutable_current() = replica_.get_catalog().find_sequence(sequence_id);
    reply(response);
  });
}

void TableService::read_sequences(const pb::ReadSequencesRequest& request,
                                  Reply<pb::ReadSequencesResponse> reply) {
  if (const auto checked = check_applied_entry(replica_.get_catalog(), request); !checked) {
    return reply(std::unexpected(checked.error()));
  }
  const Catalog& catalog = replica_.get_catalog();
  pb::ReadSequencesResponse response;
  response.set_recovery_position(catalog.get_recovery_position());
  response.set_lock_position(catalog.find_sequence_lock(request.sequence_id()));
  for (const auto& [sequence_id, value] : catalog.get_sequence_values()) {
    if (request.sequence_id() == 0 || request.sequence_id() == sequence_id) {
      *response.add_sequences() = value;
    }
  }
  reply(response);
}

}  // namespace nyala
