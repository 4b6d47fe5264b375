// range_partitions.h, and the SQL functions that add, drop and list the range partitions of a
// table.
#include "protocol/master_conversion.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <access/reloptions.h>
#include <funcapi.h>
#include <parser/parsetree.h>
#include <storage/lmgr.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/array.h>
#include <utils/fmgroids.h>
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

std::string parse_bound(char* text, const ColumnSchema& column) {
  std::string bound;
  append_key_column(bound, pg_call([&] {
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

/// Converts an argument of any type through its text form. NULL is unbounded.
std::string encode_bound(FunctionCallInfo fcinfo, int argument_index, const ColumnSchema& column) {
  if (PG_ARGISNULL(argument_index)) return {};
  char* text = pg_call([&] {
    return format_datum(get_fn_expr_argtype(fcinfo->flinfo, argument_index),
                        PG_GETARG_DATUM(argument_index));
  });
  return parse_bound(text, column);
}

/// The lower and the upper bound of each range in turn, as values of type text.
struct BoundTexts {
  Datum* values = nullptr;
  bool* nulls = nullptr;
};

BoundTexts format_bounds(std::span<const KeyRange> ranges, Type type) {
  const BoundTexts texts = pg_call([&] {
    return BoundTexts{palloc0_array(Datum, 2 * ranges.size()),
                      palloc_array(bool, 2 * ranges.size())};
  });
  std::string scratch;
  for (size_t index = 0; index < 2 * ranges.size(); ++index) {
    const std::string& bound = index % 2 == 0 ? ranges[index / 2].lower : ranges[index / 2].upper;
    texts.nulls[index] = bound.empty();
    if (bound.empty()) continue;
    const ValueView value = decode_key_column(bound, get_physical_type(type), scratch);
    texts.values[index] = pg_call([&] { return CStringGetTextDatum(format_value(type, value)); });
  }
  return texts;
}

/// Returns the DefElems range_column and ranges, or NIL for a relation without a range column.
/// Takes no lock, as a query of pg_class does not.
List* list_range_options(Oid relation_id) {
  if (!pg_call([&] { return is_nyala_relation(relation_id); })) return NIL;
  const AttrNumber number = get_range_attribute(relation_id);
  const HeapTuple tuple = pg_call([&] { return SearchSysCacheCopyAttNum(relation_id, number); });
  if (tuple == nullptr) return NIL;
  auto& attribute = *static_cast<Form_pg_attribute>(GETSTRUCT(tuple));
  const char* ranges =
      format_ranges(fetch_ranges(relation_id),
                    pg_call([&] { return resolve_column_type(attribute); }).stored_type.value());
  const auto make_option = [](const char* name, const char* value) {
    return makeDefElem(pstrdup(name), reinterpret_cast<Node*>(makeString(pstrdup(value))), -1);
  };
  return pg_call([&] {
    return lappend(lappend(NIL, make_option("range_column", NameStr(attribute.attname))),
                   make_option("ranges", ranges));
  });
}

/// Replaces pg_class.reloptions by nyala.add_range_options(oid, reloptions). Requires PostgreSQL
/// mode.
Node* wrap_options_column(Node* node, void* range_table) {
  if (node == nullptr || IsA(node, Query)) return node;
  if (!IsA(node, Var)) return expression_tree_mutator(node, wrap_options_column, range_table);
  const Var* column = castNode(Var, node);
  if (column->varattno != Anum_pg_class_reloptions || column->varlevelsup != 0 ||
      rt_fetch(column->varno, static_cast<List*>(range_table))->relid != RelationRelationId) {
    return node;
  }
  Var* id_column = makeVar(column->varno, Anum_pg_class_oid, OIDOID, -1, InvalidOid, 0);
  id_column->varnullingrels = bms_copy(column->varnullingrels);
  constexpr std::array<Oid, 2> kArgumentTypes = {OIDOID, TEXTARRAYOID};
  return reinterpret_cast<Node*>(
      makeFuncExpr(find_internal_function("add_range_options", kArgumentTypes), TEXTARRAYOID,
                   lappend(lappend(NIL, id_column), node), column->varcollid, column->varcollid,
                   COERCE_EXPLICIT_CALL));
}

void change_range(FunctionCallInfo fcinfo, bool is_addition) {
  const Oid relation_id = PG_ARGISNULL(0) ? InvalidOid : PG_GETARG_OID(0);
  pg_call([&] {
    PreventCommandIfReadOnly("a change of range partitions");
    if (!object_ownercheck(RelationRelationId, relation_id, GetUserId())) {
      aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_TABLE, get_rel_name(relation_id));
    }
  });
  begin_ddl(/*changes_only_tablets=*/true);
  const OpenRelation table(relation_id, is_addition ? AccessShareLock : AccessExclusiveLock);
  const ColumnSchema column =
      get_range_column(table.get_relation(), open_relation_table(table.get_relation(), false));
  const KeyRange range{encode_bound(fcinfo, 1, column), encode_bound(fcinfo, 2, column)};
  if (!is_addition) return record_dropped_range(relation_id, range);
  // At the call, the error can be caught. The masters check again at the commit, and reject an
  // empty range with another error.
  if (range.contains_key(range.lower) && overlaps_existing_range(table.get_relation(), range))
    throw_error({ErrorCode::kAlreadyExists, "the range overlaps an existing range"});
  record_added_range(relation_id, range);
}

void list_ranges(FunctionCallInfo fcinfo) {
  const OpenRelation relation(PG_GETARG_OID(0), AccessShareLock);
  const TableHandle table = open_relation_table(relation.get_relation(), true);
  const Type type = get_range_column(relation.get_relation(), table).type;
  pg_call([&] { InitMaterializedSRF(fcinfo, 0); });
  const auto* result = castNode(ReturnSetInfo, fcinfo->resultinfo);
  const auto ranges = get_pending_ddl().list_ranges(PG_GETARG_OID(0), table.get());
  const BoundTexts texts = format_bounds(ranges, type);
  for (size_t index = 0; index < 2 * ranges.size(); index += 2) {
    pg_call([&] {
      tuplestore_putvalues(result->setResult, result->setDesc, texts.values + index,
                           texts.nulls + index);
    });
  }
}

}  // namespace

std::vector<KeyRange> fetch_ranges(Oid relation_id) {
  const TableId id = get_table_id(relation_id);
  Result<TableHandle> table = id ? fetch_table(id, kFetchTimeout) : TableHandle();
  if (!table && table.error().code == ErrorCode::kNotFound) {
    throw_concurrent_ddl("A table with range partitions has been dropped or rewritten.");
  }
  return get_pending_ddl().list_ranges(relation_id, get_or_throw(std::move(table)).get());
}

std::vector<KeyRange> parse_ranges(const std::string& array_text, const ColumnSchema& column) {
  const SqlError invalid_option{
      .sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
      .message = "table option \"ranges\" must list ranges that are not empty and do not overlap",
      .hint = "Write '{{lower,upper},...}', with NULL for no bound."};
  BoundTexts texts;
  int bound_count = 0;
  const bool has_pairs = pg_call([&] {
    ArrayType* array = DatumGetArrayTypeP(
        OidInputFunctionCall(F_ARRAY_IN, pstrdup(array_text.c_str()), TEXTOID, -1));
    deconstruct_array_builtin(array, TEXTOID, &texts.values, &texts.nulls, &bound_count);
    return bound_count == 0 || (ARR_NDIM(array) == 2 && ARR_DIMS(array)[1] == 2);
  });
  if (!has_pairs) throw SqlError(invalid_option);
  const auto get_bound = [&](int index) {
    return texts.nulls[index]
               ? ""
               : parse_bound(pg_call([&] { return TextDatumGetCString(texts.values[index]); }),
                             column);
  };
  std::vector<KeyRange> ranges;
  for (int index = 0; index < bound_count; index += 2)
    ranges.push_back({get_bound(index), get_bound(index + 1)});
  std::ranges::sort(ranges, {}, &KeyRange::lower);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const std::string& lower = ranges[index].lower;
    if (!ranges[index].contains_key(lower) ||
        (index > 0 && ranges[index - 1].contains_key(lower))) {
      throw SqlError(invalid_option);
    }
  }
  return ranges;
}

const char* format_ranges(std::span<const KeyRange> ranges, Type type) {
  BoundTexts texts;
  run_with_rule_settings([&] { texts = format_bounds(ranges, type); });
  return pg_call([&] {
    std::array dimensions = {static_cast<int>(ranges.size()), 2};
    std::array first_indexes = {1, 1};
    const ArrayType* array =
        construct_md_array(texts.values, texts.nulls, 2, dimensions.data(), first_indexes.data(),
                           TEXTOID, -1, false, TYPALIGN_INT);
    return format_datum(TEXTARRAYOID, PointerGetDatum(array));
  });
}

std::string make_range_filter(const KeyRange& range, const ColumnSchema& column) {
  const BoundTexts texts = format_bounds({&range, 1}, column.type);
  std::string filter;
  for (const int index : {0, 1}) {
    if (texts.nulls[index]) continue;
    filter += fmt::format(
        " {} {} {} {}", filter.empty() ? "WHERE" : "AND", quote_sql_identifier(column.name),
        index == 0 ? ">=" : "<",
        quote_sql_literal(pg_call([&] { return TextDatumGetCString(texts.values[index]); })));
  }
  return filter;
}

ColumnSchema get_partition_column(Relation relation) {
  const AttrNumber attribute = get_range_attribute(RelationGetRelid(relation));
  if (attribute == InvalidAttrNumber) {
    throw SqlError{
        .sqlstate = ERRCODE_INVALID_OBJECT_DEFINITION,
        .message = fmt::format("\"{}\" is not partitioned", RelationGetRelationName(relation))};
  }
  return *get_relation_table(relation)->schema.find_column(get_column_id(attribute));
}

bool overlaps_existing_range(Relation relation, const KeyRange& range) {
  const auto overlaps = [&](const KeyRange& other) {
    return other.contains_key(range.lower) || range.contains_key(other.lower);
  };
  for (const bool needs_current_ranges : {false, true}) {
    const TableHandle table = open_relation_table(relation, needs_current_ranges);
    const auto ranges = get_pending_ddl().list_ranges(RelationGetRelid(relation), table.get());
    if (std::ranges::none_of(ranges, overlaps)) return false;
  }
  return true;
}

void record_added_range(Oid relation_id, const KeyRange& range) {
  pb::TableChange change;
  *change.mutable_add_range() = convert_to_message(range);
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
}

void record_dropped_range(Oid relation_id, const KeyRange& range) {
  // A drop makes the earlier snapshots of the table unreadable, so it waits for their readers.
  pg_call([&] { LockRelationOid(relation_id, AccessExclusiveLock); });
  if (get_transaction().get_writes().has_writes(relation_id))
    throw_unsupported("cannot drop a range of a table that this transaction has written");
  pb::TableChange change;
  *change.mutable_drop_range() = convert_to_message(range);
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  get_writer_locks().exclude_writers();
}

PlannedStmt* plan_range_options(const PlannerCall& call, NextPlanner plan_next) {
  Query* query = call.query;
  foreach_node(RangeTblEntry, entry, query->commandType == CMD_SELECT ? query->rtable : NIL) {
    if (entry->relid != RelationRelationId) continue;
    query->targetList = castNode(
        List, wrap_options_column(reinterpret_cast<Node*>(query->targetList), query->rtable));
    break;
  }
  return plan_next(call);
}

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

PG_FUNCTION_INFO_V1(nyala_add_range_options);
Datum nyala_add_range_options(PG_FUNCTION_ARGS) {
  const Oid relation_id = PG_ARGISNULL(0) ? InvalidOid : PG_GETARG_OID(0);
  List* range_options = nyala::cpp_call([&] { return nyala::list_range_options(relation_id); });
  const Datum options = transformRelOptions(PG_ARGISNULL(1) ? 0 : PG_GETARG_DATUM(1), range_options,
                                            nullptr, nullptr, false, false);
  fcinfo->isnull = options == 0;
  return options;
}

PG_FUNCTION_INFO_V1(nyala_list_range_partitions);
Datum nyala_list_range_partitions(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::list_ranges(fcinfo); });
  PG_RETURN_VOID();
}

}  // extern "C"
