// The SQL functions that add, drop and list the range partitions of a table.
#include "protocol/master.pb.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/statement/table_statements.h"
#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <funcapi.h>
#include <tcop/utility.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

constexpr auto kFetchTimeout = std::chrono::seconds(30);

/// Returns nullptr for a table that this transaction created.
TableHandle open_relation_table(Relation relation, bool needs_current_ranges) {
  if (!is_nyala_relation(relation)) {
    throw SqlError{
        .sqlstate = ERRCODE_WRONG_OBJECT_TYPE,
        .message = fmt::format("\"{}\" is not a Nyala table", RelationGetRelationName(relation))};
  }
  const TableId id = get_relation_table(relation)->table_id;
  if (!id) return nullptr;
  const TableHandle cached = needs_current_ranges ? nullptr : find_cached_table(id);
  return cached != nullptr ? cached : get_or_throw(fetch_table(id, kFetchTimeout));
}

ColumnSchema get_range_column(Relation relation, const TableHandle& table) {
  const std::optional<uint32_t> key_index =
      table != nullptr ? table->partition_schema.range_key_index
                       : get_pending_definition(RelationGetRelid(relation)).range_key_index;
  if (!key_index) {
    throw SqlError{.sqlstate = ERRCODE_WRONG_OBJECT_TYPE,
                   .message = fmt::format("table \"{}\" was not created with PARTITION BY RANGE",
                                          RelationGetRelationName(relation))};
  }
  const auto local = get_relation_table(relation);
  return *local->schema.find_column(local->schema.key_columns[*key_index]);
}

/// Converts an argument of any type through its text form. NULL is unbounded.
std::string encode_bound(FunctionCallInfo fcinfo, int argument_index, const ColumnSchema& column) {
  std::string bound;
  if (PG_ARGISNULL(argument_index)) return bound;
  append_key_column(bound, pg_call([&] {
                      char* text = format_datum(get_fn_expr_argtype(fcinfo->flinfo, argument_index),
                                                PG_GETARG_DATUM(argument_index));
                      const PostgresType type = get_postgres_type(column.type);
                      Oid input_function = InvalidOid;
                      Oid io_parameter = InvalidOid;
                      getTypeInputInfo(type.oid, &input_function, &io_parameter);
                      return convert_column_datum(
                          column, type.oid,
                          OidInputFunctionCall(input_function, text, io_parameter, type.modifier));
                    }));
  return bound;
}

/// Raises the error at the call, where it can be caught. The masters check again at the commit.
void check_overlap(Relation relation, const KeyRange& added) {
  const auto overlaps = [&](const KeyRange& range) {
    return range.contains_key(added.lower) || added.contains_key(range.lower);
  };
  // The masters reject an empty range with another error.
  if (!added.contains_key(added.lower)) return;
  for (const bool needs_current_ranges : {false, true}) {
    const TableHandle table = open_relation_table(relation, needs_current_ranges);
    const auto ranges = get_pending_ddl().list_ranges(RelationGetRelid(relation), table.get());
    if (std::ranges::none_of(ranges, overlaps)) return;
  }
  throw_error({ErrorCode::kAlreadyExists, "the range overlaps an existing range"});
}

void change_range(FunctionCallInfo fcinfo, bool is_addition) {
  const Oid relation_id = PG_ARGISNULL(0) ? InvalidOid : PG_GETARG_OID(0);
  pg_call([&] {
    PreventCommandIfReadOnly("a change of range partitions");
    if (!object_ownercheck(RelationRelationId, relation_id, GetUserId())) {
      aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_TABLE, get_rel_name(relation_id));
    }
  });
  begin_ddl();
  // A drop makes the earlier snapshots of the table unreadable, so it waits for their readers.
  const OpenRelation table(relation_id, is_addition ? AccessShareLock : AccessExclusiveLock);
  const ColumnSchema column =
      get_range_column(table.get_relation(), open_relation_table(table.get_relation(), false));
  if (!is_addition && get_transaction().get_writes().has_writes(relation_id)) {
    throw_unsupported("cannot drop a range of a table that this transaction has written");
  }
  pb::TableChange change;
  pb::RangeBounds& range = is_addition ? *change.mutable_add_range() : *change.mutable_drop_range();
  range.set_lower(encode_bound(fcinfo, 1, column));
  range.set_upper(encode_bound(fcinfo, 2, column));
  if (is_addition) check_overlap(table.get_relation(), {range.lower(), range.upper()});
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
}

void list_ranges(FunctionCallInfo fcinfo) {
  const OpenRelation relation(PG_GETARG_OID(0), AccessShareLock);
  const TableHandle table = open_relation_table(relation.get_relation(), true);
  const Type type = get_range_column(relation.get_relation(), table).type;
  pg_call([&] { InitMaterializedSRF(fcinfo, 0); });
  const auto* result = castNode(ReturnSetInfo, fcinfo->resultinfo);
  for (const KeyRange& range : get_pending_ddl().list_ranges(PG_GETARG_OID(0), table.get())) {
    const std::array bounds = {range.lower, range.upper};
    std::array<Datum, 2> values{};
    std::array<bool, 2> nulls{};
    for (size_t index = 0; index < bounds.size(); ++index) {
      nulls[index] = bounds[index].empty();
      if (nulls[index]) continue;
      std::string scratch;
      const ValueView value = decode_key_column(bounds[index], get_physical_type(type), scratch);
      values[index] = pg_call([&] { return CStringGetTextDatum(format_value(type, value)); });
    }
    pg_call([&] {
      tuplestore_putvalues(result->setResult, result->setDesc, values.data(), nulls.data());
    });
  }
}

}  // namespace
}  // namespace nyala

extern "C" {

PG_FUNCTION_INFO_V1(nyala_add_range_partition);
Datum nyala_add_range_partition(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::change_range(fcinfo, true); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_drop_range_partition);
Datum nyala_drop_range_partition(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::change_range(fcinfo, false); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_list_range_partitions);
Datum nyala_list_range_partitions(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::list_ranges(fcinfo); });
  PG_RETURN_VOID();
}

}  // extern "C"
