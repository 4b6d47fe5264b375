#include "gateway/changes/row_security_filter.h"

#include <algorithm>

#include "gateway/context/statement_context.h"

extern "C" {
#include <access/sysattr.h>
#include <access/xact.h>
#include <executor/executor.h>
#include <rewrite/rewriteManip.h>
#include <tcop/tcopprot.h>
#include <utils/array.h>
#include <utils/plancache.h>
#include <utils/rls.h>
#include <utils/snapmgr.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

/// plan_row_security replaces the output by the ordinality, and adds the policies as a condition.
constexpr char kFilterSql[] =
    "SELECT 0::pg_catalog.int8 FROM pg_catalog.unnest($1) WITH ORDINALITY";

Query* analyze_query(const char* text, std::span<const Oid> parameter_types) {
  return linitial_node(Query, pg_analyze_and_rewrite_fixedparams(
                                  linitial_node(RawStmt, pg_parse_query(text)), text,
                                  parameter_types.data(), parameter_types.size(), nullptr));
}

/// Returns the columns of range table entry 1, which has the attributes of `relation`.
List* make_column_targets(Relation relation) {
  List* targets = NIL;
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(RelationGetDescr(relation), index);
    if (attribute.attisdropped) continue;
    Var* column = makeVar(1, attribute.attnum, attribute.atttypid, attribute.atttypmod,
                          attribute.attcollation, 0);
    targets = lappend(targets, makeTargetEntry(&column->xpr, attribute.attnum, nullptr, false));
  }
  Const* table_id = makeConst(OIDOID, -1, InvalidOid, sizeof(Oid),
                              ObjectIdGetDatum(RelationGetRelid(relation)), false, true);
  return lappend(targets, makeTargetEntry(&table_id->xpr, TableOidAttributeNumber, nullptr, false));
}

/// A timestamp that is ahead of this machine's clock must not reveal a row early.
TimestampTz get_policy_time() {
  const Timestamp timestamp = get_statement_context().policy_read_timestamp;
  return std::min(time_t_to_timestamptz(0) + get_physical_time(timestamp).count(),
                  GetCurrentTimestamp());
}

/// PostgreSQL has no other setter. This one assigns two variables.
void set_transaction_time(TimestampTz time) {
  SetParallelStartTimestamps(time, GetCurrentStatementStartTimestamp());
}

/// A cached plan keeps the result of an IMMUTABLE function, which may have read a table, and no
/// hook would see a function that it has inlined. So no plan passes into or out of `function`.
void run_at_policy_snapshot(absl::FunctionRef<void()> function) {
  const TimestampTz transaction_time = GetCurrentTransactionStartTimestamp();
  set_transaction_time(get_policy_time());
  ResetPlanCache();
  PG_TRY();
  {
    function();
  }
  PG_FINALLY();
  {
    set_transaction_time(transaction_time);
    ResetPlanCache();
  }
  PG_END_TRY();
}

struct VisibilityReceiver {
  DestReceiver base;
  bool* is_visible = nullptr;
};

bool receive_ordinality(TupleTableSlot* slot, DestReceiver* receiver) {
  bool is_null = false;
  const int64 ordinality = DatumGetInt64(slot_getattr(slot, 1, &is_null));
  reinterpret_cast<VisibilityReceiver*>(receiver)->is_visible[ordinality - 1] = true;
  return true;
}

}  // namespace

PlannedStmt* plan_row_security(Relation relation) {
  if (check_enable_rls(RelationGetRelid(relation), InvalidOid, false) != RLS_ENABLED)
    return nullptr;
  const char* name = quote_qualified_identifier(get_namespace_name(RelationGetNamespace(relation)),
                                                RelationGetRelationName(relation));
  const Query* table_query = analyze_query(psprintf("SELECT FROM ONLY %s", name), {});
  RangeTblEntry* table = linitial_node(RangeTblEntry, table_query->rtable);
  if (table->relid != RelationGetRelid(relation) || table->securityQuals == NIL) {
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg("concurrent DDL has changed the name or the row security of table %s", name));
  }

  const Oid array_type = get_array_type(relation->rd_rel->reltype);
  Query* query = analyze_query(kFilterSql, {&array_type, 1});
  const auto ordinality = static_cast<AttrNumber>(RelationGetNumberOfAttributes(relation) + 1);
  linitial_node(TargetEntry, query->targetList)->expr =
      &makeVar(1, ordinality, INT8OID, -1, InvalidOid, 0)->xpr;
  // The columns keep their numbers, but a whole row must not include the ordinality.
  query->jointree->quals = ReplaceVarsFromTargetList(
      reinterpret_cast<Node*>(make_ands_explicit(table->securityQuals)), 1, 0, table,
      make_column_targets(relation), 0, REPLACEVARS_REPORT_ERROR, 0, &query->hasSubLinks);
  query->hasSubLinks = checkExprHasSubLink(query->jointree->quals);
  PlannedStmt* plan = nullptr;
  run_at_policy_snapshot([&] { plan = pg_plan_query(query, kFilterSql, 0, nullptr); });
  return plan;
}

void filter_visible_rows(PlannedStmt* plan, Relation relation, std::span<Datum> rows,
                         bool* is_visible) {
  const Oid row_type = relation->rd_rel->reltype;
  const ParamListInfo parameters = makeParamList(1);
  parameters->params[0] = {
      .value = PointerGetDatum(construct_array(rows.data(), static_cast<int>(rows.size()), row_type,
                                               -1, false, TYPALIGN_DOUBLE)),
      .ptype = get_array_type(row_type)};
  VisibilityReceiver receiver{*None_Receiver, is_visible};
  receiver.base.receiveSlot = receive_ordinality;
  QueryDesc* query = CreateQueryDesc(plan, kFilterSql, GetActiveSnapshot(), InvalidSnapshot,
                                     &receiver.base, parameters, nullptr, 0);
  run_at_policy_snapshot([&] {
    ExecutorStart(query, 0);
    ExecutorRun(query, ForwardScanDirection, 0);
    ExecutorFinish(query);
    ExecutorEnd(query);
  });
  FreeQueryDesc(query);
}

}  // namespace nyala
