#include "gateway/ddl/table/rewrite_before_write.h"

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/table/table_rewrite.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
}

namespace nyala {
namespace {

bool can_rewrite_tables() {
  return IsTransactionState() && has_pending_ddl() &&
         get_statement_context().ddl.cluster_statement == nullptr;
}

void rewrite_target(Oid relation_id) {
  if (!has_outdated_tablets(relation_id)) return;
  cpp_call([&] {
    if (OpenRelation(relation_id, NoLock).get_relation()->rd_refcnt > 1) return;
    // This command changes no definition. It gives the rewrite a statement in the DDL log.
    execute_sql_as(BOOTSTRAP_SUPERUSERID,
                   fmt::format("ALTER TABLE {} SET WITHOUT OIDS", get_relation_sql(relation_id)));
  });
}

void rewrite_targets(const Query* query) {
  foreach_node(CommonTableExpr, expression, query->cteList) {
    rewrite_targets(castNode(Query, expression->ctequery));
  }
  if (query->resultRelation == 0) return;
  rewrite_target(list_nth_node(RangeTblEntry, query->rtable, query->resultRelation - 1)->relid);
}

}  // namespace

void rewrite_query_targets(const PlannerCall& call) {
  if (can_rewrite_tables()) rewrite_targets(call.query);
}

void rewrite_copy_target(const UtilityCall& call) {
  if (!IsA(call.get_statement(), CopyStmt) || !can_rewrite_tables()) return;
  const CopyStmt* copy = castNode(CopyStmt, call.get_statement());
  if (!copy->is_from) return;
  const Oid relation_id = RangeVarGetRelid(copy->relation, RowExclusiveLock, false);
  const Oid parent_id = find_partition_parent(relation_id);
  rewrite_target(OidIsValid(parent_id) ? parent_id : relation_id);
}

}  // namespace nyala
