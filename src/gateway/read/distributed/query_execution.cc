#include "gateway/read/distributed/query_execution.h"

#include <absl/cleanup/cleanup.h>

#include "exec/plan/plan_validation.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/read/executor/recoverable_call.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/statement_admission.h"
#include "gateway/transaction/chosen_reads.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <utils/datum.h>
}

namespace nyala {
namespace {

/// A larger result streams from the fallback.
constexpr size_t kMaxResultBytes = 512 << 20;
constexpr size_t kMaxFunctionRowCount = 1'000'000;
/// The fallback would meet these errors too, after as long. kUnavailable means that the servers
/// cannot fetch from each other, which the fallback does not need.
constexpr std::array kFinalErrorCodes = {ErrorCode::kCancelled, ErrorCode::kTimedOut,
                                         ErrorCode::kConnectionLost, ErrorCode::kResourceExhausted};

Datum copy_datum(Datum value, Oid type) {
  return datumCopy(value, get_typbyval(type), get_typlen(type));
}

void report_reads(EState* statement, const QueryPlan& plan, std::span<const Relation> relations,
                  std::span<const TableHandle> tables, Timestamp timestamp) {
  for (const QueryNode& node : plan.nodes) {
    const auto* scan = std::get_if<TableNode>(&node.operation);
    if (scan == nullptr) continue;
    const Oid relation_id = RelationGetRelid(relations[scan->table_index]);
    if (has_requested_timestamp()) {
      record_historical_read(relation_id, tables[scan->table_index], timestamp);
      continue;
    }
    record_table_read(relation_id, tables[scan->table_index], timestamp);
    if (!timestamp) continue;
    get_transaction().report_read(
        {relation_id, statement, timestamp, get_referenced_columns(scan->plan)},
        /*is_checked=*/false);
  }
}

}  // namespace

bool QueryExecution::run_plan(bool needs_order) try {
  const absl::Cleanup restore_memory = [caller = MemoryContextSwitchTo(node_.state->es_query_cxt)] {
    MemoryContextSwitchTo(caller);
  };
  result_.reset();
  StatementTranslation statement{node_.state->es_plannedstmt, this};
  const TranslatedQuery query = translate_plan(statement, outerPlan(node_.plan), needs_order);
  result_ =
      std::make_unique<QueryResultRows>(query, run_query(query), node_, node_.ps_ResultTupleSlot);
  return true;
} catch (const UnsupportedExpression&) {
  ++report_.fallback_count;
  return false;
}

std::vector<ColumnBatch> QueryExecution::run_query(const TranslatedQuery& query) {
  EState* const statement = node_.state;
  const CommandId command_id = statement->es_snapshot->curcid;
  std::vector<Relation> relations;
  std::vector<TableHandle> tables;
  std::vector<std::string> table_names;
  for (const Index index : query.relation_indexes) {
    const Relation relation = pg_call([&] { return ExecOpenScanRelation(statement, index, 0); });
    get_transaction().report_table_use(relation, command_id);
    require_support(!has_pending_changes(relation, command_id));
    relations.push_back(relation);
    tables.push_back(open_table_for_scan(relation));
    table_names.emplace_back(RelationGetRelationName(relation));
    require_support(tables.back() != nullptr);
  }
  const Snapshot snapshot = get_leased_snapshot(statement);
  report_reads(statement, query.plan, relations, tables, snapshot.timestamp);
  Result<QueryResult> result =
      get_backend_client().run_query(tables, query.plan,
                                     {.snapshot = snapshot,
                                      .is_snapshot_leased = true,
                                      .max_result_bytes = kMaxResultBytes,
                                      .may_reject = may_reject_reads(statement)});
  check_read_catalog(snapshot.timestamp);
  if (!result) {
    Error& error = result.error();
    pg_call([&] { elog(DEBUG1, "a distributed query has failed: %s", error.message.c_str()); });
    has_exchange_failure_ |= error.code == ErrorCode::kUnavailable;
    // The fallback also explains the errors of snapshots and of concurrent DDL.
    require_support(std::ranges::contains(kFinalErrorCodes, error.code));
    throw_error(error);
  }
  if (node_.instrument != nullptr) report_.add_result(query.plan, table_names, *result);
  return std::move(result->batches);
}

NullableDatum QueryExecution::evaluate_value(Node* expression) {
  if (IsA(expression, Const)) {
    return {castNode(Const, expression)->constvalue, castNode(Const, expression)->constisnull};
  }
  return RuntimeValues(node_, pg_call([&] { return lappend(NIL, expression); })).read_value(0);
}

std::vector<NullableDatum> QueryExecution::read_function(const RangeTblFunction& function) {
  std::vector<NullableDatum> values;
  ExprContext* const context = pg_call([&] { return CreateExprContext(node_.state); });
  bool is_complete = false;
  // PostgreSQL might not call the function, so its error is left to the fallback.
  require_support(try_in_subtransaction([&] {
    const Oid type = exprType(function.funcexpr);
    SetExprState* call =
        ExecInitFunctionResultSet(reinterpret_cast<Expr*>(function.funcexpr), context, nullptr);
    while (!is_complete && values.size() <= kMaxFunctionRowCount) {
      CHECK_FOR_INTERRUPTS();
      NullableDatum value{};
      ExprDoneCond state = ExprSingleResult;
      value.value =
          ExecMakeFunctionResultSet(call, context, CurrentMemoryContext, &value.isnull, &state);
      is_complete = state == ExprEndResult;
      if (is_complete) break;
      if (!value.isnull) value.value = copy_datum(value.value, type);
      values.push_back(value);
    }
  }));
  require_support(is_complete);
  return values;
}

void QueryExecution::run_subquery(const SubPlan& subquery,
                                  absl::FunctionRef<TranslatedQuery()> translate) {
  ParamExecData& parameter = node_.state->es_param_exec_vals[linitial_int(subquery.setParam)];
  if (parameter.execPlan == nullptr) return;
  const TranslatedQuery query = translate();
  TupleTableSlot* const slot = pg_call(
      [&] { return MakeTupleTableSlot(ExecTypeFromExprList(query.columns), &TTSOpsVirtual); });
  QueryResultRows rows(query, run_query(query), node_, slot);
  NullableDatum value{.value = 0, .isnull = true};
  bool has_second_row = false;
  require_support(try_in_subtransaction([&] {
    const bool has_row = !TTS_EMPTY(rows.fetch_row());
    if (subquery.subLinkType == EXISTS_SUBLINK) {
      value = {BoolGetDatum(has_row)};
    } else if (has_row) {
      if (!slot->tts_isnull[0]) value = {copy_datum(slot->tts_values[0], subquery.firstColType)};
      has_second_row = !TTS_EMPTY(rows.fetch_row());
    }
  }));
  require_support(!has_second_row);
  parameter = {.execPlan = nullptr, .value = value.value, .isnull = value.isnull};
}

}  // namespace nyala
