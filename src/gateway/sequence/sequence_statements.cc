#include "gateway/sequence/sequence_statements.h"

#include <string_view>

#include "gateway/ddl/sql_execution.h"
#include "gateway/error_bridge.h"
#include "gateway/relation_table.h"
#include "gateway/sequence/sequence_values.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
}

namespace nyala {
namespace {

bool has_option(const AlterSeqStmt* statement, std::string_view name) {
  foreach_node(DefElem, option, statement->options) {
    if (option->defname == name) return true;
  }
  return false;
}

}  // namespace

void create_sequence(CreateSeqStmt* statement, const RunStatement& run_statement) {
  const bool is_present = OidIsValid(find_created_relation(statement->sequence));
  run_statement();
  if (!is_present) assign_sequence_id(find_created_relation(statement->sequence));
}

void alter_sequence(AlterSeqStmt* statement, const RunStatement& run_statement) {
  if (list_length(statement->options) == 1 && has_option(statement, "owned_by")) {
    return run_statement();
  }
  const bool is_restart = has_option(statement, "restart");
  if (!is_restart) {
    // PostgreSQL would compare the new bounds with this gateway's last value, so the statement
    // could fail on some gateways only. A restart that keeps the ID just discards the block.
    statement->options = pg_call(
        [&] { return lappend(statement->options, makeDefElem(pstrdup("restart"), nullptr, -1)); });
  }
  run_statement();
  const Oid sequence_id = pg_call([&] {
    CommandCounterIncrement();
    return RangeVarGetRelid(statement->sequence, NoLock, true);
  });
  if (is_restart && OidIsValid(sequence_id)) assign_sequence_id(sequence_id);
}

void restart_sequence(Oid sequence_id, int64_t value) {
  const Oid owner_id = OpenRelation(sequence_id, AccessShareLock).get_relation()->rd_rel->relowner;
  Oid user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  // After an error, the abort restores the user.
  SetUserIdAndSecContext(owner_id, security_context | SECURITY_LOCAL_USERID_CHANGE);
  execute_sql(fmt::format("ALTER SEQUENCE {} RESTART {}", get_relation_sql(sequence_id), value));
  SetUserIdAndSecContext(user_id, security_context);
}

void restart_owned_sequences(const TruncateStmt* statement) {
  foreach_node(RangeVar, name, statement->relations) {
    List* sequence_ids =
        pg_call([&] { return getOwnedSequences(RangeVarGetRelid(name, NoLock, false)); });
    foreach_oid(sequence_id, sequence_ids) {
      execute_sql(fmt::format("ALTER SEQUENCE {} RESTART", get_relation_sql(sequence_id)));
    }
  }
}

}  // namespace nyala
