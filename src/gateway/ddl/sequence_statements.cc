#include "gateway/ddl/sequence_statements.h"

#include <string_view>

#include "gateway/ddl/logged_statement.h"
#include "gateway/error_bridge.h"
#include "gateway/sequence/sequence_values.h"
#include "gateway/sql_execution.h"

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
  if (!is_present)
    assign_sequence_id(find_created_relation(statement->sequence), get_statement_id());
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
  if (is_restart && OidIsValid(sequence_id)) assign_sequence_id(sequence_id, get_statement_id());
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
