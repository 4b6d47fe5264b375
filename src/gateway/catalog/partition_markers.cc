#include "gateway/catalog/partition_markers.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <chrono>
#include <map>
#include <ranges>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/sql_execution.h"
#include "protocol/master_client.h"

extern "C" {
#include <catalog/namespace.h>
#include <executor/spi.h>
#include <parser/parsetree.h>
#include <storage/lmgr.h>
#include <tcop/tcopprot.h>
#include <utils/acl.h>
#include <utils/guc.h>
}

namespace nyala {

struct DumpedPartitions {
  /// By relation, how many patterns of --table, --exclude-table and the like have matched it.
  std::map<Oid, int> match_counts;
  /// By the OID of each marker, which is that of its partition's row type, the table.
  std::map<Oid, Oid> table_ids;
};

namespace {

/// A gateway of an earlier release cannot restore a marker.
constexpr Feature kPartitionMarkerFeature{.version = 7, .name = "markers of partitions in dumps"};

/// With --jobs, pg_restore sends a marker last, but the worker with the rows may still connect.
constexpr auto kWorkerTimeout = std::chrono::seconds(10);

// Parts of the queries of pg_dump 18, in their order.
constexpr std::string_view kPatternQuery =
    "SELECT c.oid\nFROM pg_catalog.pg_class c\n     LEFT JOIN";
constexpr std::string_view kChildPatternQuery = "WITH RECURSIVE partition_tree (relid) AS (\n";
constexpr std::string_view kExtensionQuery = "SELECT x.tableoid, x.oid, x.extname, ";
constexpr std::string_view kMemberQuery =
    "SELECT classid, objid, refobjid FROM pg_depend WHERE refclassid = 'pg_extension'";
constexpr std::string_view kRelationQuery = "SELECT c.tableoid, c.oid, c.relname, c.relnamespace, ";
constexpr std::string_view kSequenceQuery = "SELECT seqrelid, format_type(seqtypid, NULL), ";

// pg_dump omits the definitions of an extension's members, but has the data of those in extconfig.
// {0} is the array of the markers. An extension with the OID 1 counts as built in.
constexpr char kExtensionSql[] = R"(WITH pg_extension AS (
  SELECT tableoid, oid, extname, extnamespace, extrelocatable, extversion, extconfig, extcondition
    FROM pg_catalog.pg_extension
  UNION ALL SELECT 'pg_extension'::regclass::oid, 1::oid, 'nyala_partitions', 11::oid, false, '1', {0},
    array_fill(''::text, ARRAY[cardinality({0})])) {1})";
constexpr char kMemberSql[] = R"(WITH pg_depend AS (
  SELECT classid, objid, refclassid, refobjid, deptype FROM pg_catalog.pg_depend
  UNION ALL SELECT 'pg_class'::regclass::oid, unnest({0}), 'pg_extension'::regclass::oid, 1::oid, 'e') {1})";
constexpr char kRelationSql[] = R"(WITH pg_class AS NOT MATERIALIZED (
  SELECT tableoid, * FROM pg_catalog.pg_class
  UNION ALL SELECT c.tableoid, marker.* FROM pg_catalog.pg_class c, jsonb_populate_record(c,
      jsonb_build_object('oid', c.reltype, 'reltype', 0, 'relkind', 'S', 'relacl', NULL,
                         'reloptions', NULL, 'relhasrules', false)) marker
    WHERE c.reltype = ANY ({0})) {1})";

// The next functions require C++ mode.

/// Returns the first column of the rows of `sql`.
std::vector<Oid> select_ids(const std::string& sql) {
  List* ids = pg_call([&] {
    const MemoryContext memory = CurrentMemoryContext;
    SPI_connect();
    SPI_execute(sql.c_str(), /*read_only=*/true, 0);
    const MemoryContext spi_memory = MemoryContextSwitchTo(memory);
    List* result = NIL;
    for (const HeapTuple row : std::span(SPI_tuptable->vals, SPI_processed)) {
      bool is_null = false;
      result = lappend_oid(
          result, DatumGetObjectId(SPI_getbinval(row, SPI_tuptable->tupdesc, 1, &is_null)));
    }
    MemoryContextSwitchTo(spi_memory);
    SPI_finish();
    return result;
  });
  std::vector<Oid> result;
  foreach_oid(id, ids) result.push_back(id);
  return result;
}

std::string format_array(const auto& ids) {
  return fmt::format("'{{{}}}'::pg_catalog.oid[]", fmt::join(ids, ","));
}

DumpedPartitions& get_dumped_partitions() {
  return get_transaction_context().dumped_partitions.get_state();
}

/// A pattern that matches a partition also matches its marker.
std::string replace_pattern_query(std::string_view text) {
  std::vector<Oid> ids = select_ids(fmt::format("SELECT * FROM ({}) matches", text));
  for (const Oid id : std::vector(ids)) {
    ++get_dumped_partitions().match_counts[id];
    if (OidIsValid(pg_call([&] { return find_partition_parent(id); })))
      ids.push_back(pg_call([&] { return get_rel_type_id(id); }));
  }
  return fmt::format("SELECT pg_catalog.unnest({})", format_array(ids));
}

void choose_markers() {
  DumpedPartitions& dump = get_dumped_partitions();
  for (const Oid view_id : select_ids("SELECT inhrelid FROM pg_catalog.pg_inherits")) {
    const Oid table_id = pg_call([&] { return find_partition_parent(view_id); });
    // Otherwise the dump lacks either the partition or the table's rows.
    if (OidIsValid(table_id) && dump.match_counts[table_id] <= dump.match_counts[view_id])
      dump.table_ids[pg_call([&] { return get_rel_type_id(view_id); })] = table_id;
  }
}

/// A marker's value is 0 if the table is empty, of which --inserts has no statement.
std::string replace_sequence_query(std::string_view text) {
  std::map<Oid, bool> has_rows;
  std::string rows;
  for (const auto& [marker_id, table_id] : get_dumped_partitions().table_ids) {
    const auto [entry, is_new] = has_rows.try_emplace(table_id);
    // pg_dump has locked the tables that it dumps.
    if (is_new && text.contains("is_called") &&
        pg_call([&] { return CheckRelationOidLockedByMe(table_id, AccessShareLock, true); })) {
      entry->second =
          execute_sql(fmt::format("SELECT FROM {} LIMIT 1", get_relation_sql(table_id))) != 0;
    }
    rows += fmt::format("{}({}, {:d})", rows.empty() ? "" : ",", marker_id, entry->second);
  }
  return absl::StrReplaceAll(
      text, {{"ORDER BY seqrelid",
              fmt::format("UNION ALL SELECT id::oid, 'bigint', 1, 1, 1, 0, 1, false, {} FROM "
                          "(VALUES {}) markers (id, value) ORDER BY 1",
                          text.contains("is_called") ? "value, true" : "NULL, 'f'", rows)}});
}

/// Returns an empty string to leave the query as it is.
std::string replace_dump_query(std::string_view text) {
  const auto is_enabled = [] {
    MasterClient& masters = get_backend_client().get_async_client().get_master_client();
    return get_settings().dumps_tombstones &&
           masters.get_version_gate().is_feature_enabled(kPartitionMarkerFeature);
  };
  if (text.starts_with(kPatternQuery) || text.starts_with(kChildPatternQuery))
    return is_enabled() ? replace_pattern_query(text) : "";
  if (text.starts_with(kExtensionQuery) && is_enabled()) choose_markers();
  const DumpedPartitions* dump = get_transaction_context().dumped_partitions.find_state();
  if (dump == nullptr || dump->table_ids.empty()) return "";
  const auto get_markers = [&] { return format_array(dump->table_ids | std::views::keys); };
  if (text.starts_with(kExtensionQuery)) return fmt::format(kExtensionSql, get_markers(), text);
  if (text.starts_with(kMemberQuery)) return fmt::format(kMemberSql, get_markers(), text);
  if (text.starts_with(kRelationQuery)) {
    // plan_range_options does not see pg_class behind the WITH query.
    return fmt::format(
        kRelationSql, get_markers(),
        absl::StrReplaceAll(text, {{"array_remove(c.reloptions",
                                    "array_remove(nyala.add_range_options(c.oid, c.reloptions)"}}));
  }
  return text.starts_with(kSequenceQuery) ? replace_sequence_query(text) : "";
}

// The remaining functions require PostgreSQL mode.

/// The workers of one pg_restore have the same application_name.
LOCKTAG make_restore_tag(Oid table_id) {
  return {.locktag_field1 = table_id,
          .locktag_field2 = static_cast<uint32>(hash_bytes(application_name)),
          .locktag_type = LOCKTAG_USERLOCK,
          .locktag_lockmethodid = USER_LOCKMETHOD};
}

void record_restored_table(Oid table_id) {
  const LOCKTAG tag = make_restore_tag(table_id);
  if (OidIsValid(table_id) && !LockHeldByMe(&tag, AccessShareLock, false) &&
      list_partitions(table_id) != NIL) {
    LockAcquire(&tag, AccessShareLock, /*sessionLock=*/true, /*dontWait=*/false);
  }
}

}  // namespace

PlannedStmt* plan_partition_markers(const PlannerCall& call, NextPlanner plan_next) {
  // pg_dump has one read-only transaction.
  if (!XactReadOnly || call.query_string == nullptr || call.query_string != debug_query_string ||
      call.query->commandType != CMD_SELECT) {
    return plan_next(call);
  }
  const char* text = cpp_call([&] -> const char* {
    const std::string replacement = replace_dump_query(call.query_string);
    return replacement.empty() ? nullptr : pg_call([&] { return pstrdup(replacement.c_str()); });
  });
  if (text == nullptr) return plan_next(call);
  List* queries = pg_analyze_and_rewrite_fixedparams(linitial_node(RawStmt, pg_parse_query(text)),
                                                     text, nullptr, 0, nullptr);
  return plan_next({linitial_node(Query, queries), text, call.cursor_options, call.parameters});
}

void record_restored_insert(const PlannerCall& call) {
  if (call.query->commandType == CMD_INSERT && is_restoring_dump())
    record_restored_table(rt_fetch(call.query->resultRelation, call.query->rtable)->relid);
}

void record_restored_copy(const UtilityCall& call) {
  if (!is_restoring_dump()) return;
  Node* statement = call.get_statement();
  const RangeVar* name = nullptr;
  if (IsA(statement, CopyStmt) && castNode(CopyStmt, statement)->is_from)
    name = castNode(CopyStmt, statement)->relation;
  // A worker first truncates a table that the restore has created, which can wait for other DDL.
  if (IsA(statement, TruncateStmt))
    name = linitial_node(RangeVar, castNode(TruncateStmt, statement)->relations);
  if (name != nullptr) record_restored_table(RangeVarGetRelid(name, NoLock, /*missing_ok=*/true));
}

bool check_partition_marker(Oid relation_id, int64_t value) {
  const Oid table_id = is_restoring_dump() ? find_partition_parent(relation_id) : InvalidOid;
  if (!OidIsValid(table_id)) return false;
  const LOCKTAG tag = make_restore_tag(table_id);
  const auto deadline = std::chrono::steady_clock::now() + kWorkerTimeout;
  while (value != 0 && LockWaiterCount(&tag) == 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("a dump has the rows of partition \"%s\" only as data of table \"%s\"",
                     get_rel_name(relation_id), get_rel_name(table_id)),
              errhint("Restore that table. With --jobs, connect all workers to one gateway."));
    }
    pg_usleep(10'000);
    CHECK_FOR_INTERRUPTS();
  }
  return true;
}

}  // namespace nyala
