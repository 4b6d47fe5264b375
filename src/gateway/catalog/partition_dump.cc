#include "gateway/catalog/partition_dump.h"

#include <algorithm>
#include <span>
#include <string_view>

#include "gateway/catalog/partition_views.h"

extern "C" {
#include <catalog/namespace.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <utils/array.h>
}

namespace nyala {
namespace {

/// pg_dump lists the relations that it has selected as unnest('{OID,...}') AS src(tbloid).
constexpr std::string_view kColumnQuery = "AS src(tbloid)\nJOIN pg_catalog.pg_attribute ";
constexpr std::string_view kDefaultQuery = "AS src(tbloid)\nJOIN pg_catalog.pg_attrdef ";
/// A later query, which only a dump with data has.
constexpr std::string_view kSequenceDataQuery = "last_value, is_called FROM pg_catalog.pg_sequence";

/// A partition that the dump in a transaction has selected without its table.
struct IncompletePartition {
  LocalTransactionId transaction_id = InvalidLocalTransactionId;
  Oid view_id = InvalidOid;
};
IncompletePartition incomplete_partition;

/// Returns the argument of the function that is the first relation of `query`, if that is an oid[].
Const* find_relation_array(const Query* query) {
  const RangeTblEntry* entry = linitial_node(RangeTblEntry, query->rtable);
  if (entry->rtekind != RTE_FUNCTION) return nullptr;
  Node* call = linitial_node(RangeTblFunction, entry->functions)->funcexpr;
  const List* arguments = IsA(call, FuncExpr) ? castNode(FuncExpr, call)->args : NIL;
  if (list_length(arguments) != 1 || !IsA(linitial(arguments), Const)) return nullptr;
  Const* array = linitial_node(Const, arguments);
  return array->consttype == OIDARRAYOID && !array->constisnull ? array : nullptr;
}

std::span<Datum> list_relation_ids(const Const* array) {
  Datum* ids = nullptr;
  int id_count = 0;
  deconstruct_array_builtin(DatumGetArrayTypeP(array->constvalue), OIDOID, &ids, nullptr,
                            &id_count);
  return {ids, static_cast<size_t>(id_count)};
}

void record_incomplete_partition(const Const* array) {
  for (const Datum id : list_relation_ids(array)) {
    const Oid table_id = find_partition_parent(DatumGetObjectId(id));
    // pg_dump has locked the tables that it dumps. `array` also has their parents.
    if (OidIsValid(table_id) && !CheckRelationOidLockedByMe(table_id, AccessShareLock, true))
      incomplete_partition = {MyProc->vxid.lxid, DatumGetObjectId(id)};
  }
}

void remove_partitions(Const* array) {
  const std::span<Datum> ids = list_relation_ids(array);
  const auto removed = std::ranges::remove_if(
      ids, [](Datum id) { return OidIsValid(find_partition_parent(DatumGetObjectId(id))); });
  array->constvalue = PointerGetDatum(
      construct_array_builtin(ids.data(), static_cast<int>(ids.size() - removed.size()), OIDOID));
}

}  // namespace

void check_dump_query(const PlannerCall& call) {
  if (call.query->rtable == NIL || call.query_string == nullptr) return;
  if (Const* array = find_relation_array(call.query)) {
    const std::string_view text = call.query_string;
    if (text.contains(kColumnQuery)) record_incomplete_partition(array);
    if (text.contains(kDefaultQuery)) remove_partitions(array);
  }
  if (incomplete_partition.transaction_id == MyProc->vxid.lxid &&
      std::string_view(call.query_string).contains(kSequenceDataQuery)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("pg_dump cannot dump the rows of partition \"%s\" without its table",
                   get_rel_name(incomplete_partition.view_id)),
            errhint("Dump the table too, export the partition with COPY, or pass --schema-only."));
  }
}

bool is_dump_cursor(const char* query_string) {
  return query_string != nullptr &&
         std::string_view(query_string).starts_with("DECLARE _pg_dump_cursor ");
}

bool is_restoring_dump() { return !check_function_bodies && namespace_search_path[0] == '\0'; }

}  // namespace nyala
