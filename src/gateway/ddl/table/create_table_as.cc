#include "gateway/ddl/table/create_table_as.h"

#include <fmt/ranges.h>

#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/ddl/table/saved_rows.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <commands/defrem.h>
#include <commands/prepare.h>
#include <utils/ruleutils.h>
}

namespace nyala {
namespace {

/// `query` is a SELECT or an EXECUTE. Requires PostgreSQL mode.
TupleDesc describe_result(const Query* query) {
  if (query->utilityStmt == nullptr) return ExecCleanTypeFromTL(query->targetList);
  PreparedStatement* prepared =
      FetchPreparedStatement(castNode(ExecuteStmt, query->utilityStmt)->name, true);
  const TupleDesc descriptor = FetchPreparedStatementResultDesc(prepared);
  if (descriptor == nullptr || prepared->plansource->commandTag != CMDTAG_SELECT) {
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("prepared statement is not a SELECT"));
  }
  return descriptor;
}

std::vector<std::string> make_column_definitions(const CreateTableAsStmt* statement) {
  const TupleDesc descriptor =
      pg_call([&] { return describe_result(castNode(Query, statement->query)); });
  const List* names = statement->into->colNames;
  if (list_length(names) > descriptor->natts) {
    throw SqlError{.sqlstate = ERRCODE_SYNTAX_ERROR,
                   .message = "too many column names were specified"};
  }
  std::vector<std::string> definitions;
  for (int index = 0; index < descriptor->natts; ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(descriptor, index);
    const char* name =
        index < list_length(names) ? strVal(list_nth(names, index)) : NameStr(attribute.attname);
    definitions.emplace_back(pg_call([&] {
      char* definition =
          psprintf("%s %s", quote_identifier(name),
                   format_type_with_typemod(attribute.atttypid, attribute.atttypmod));
      if (!OidIsValid(attribute.attcollation) ||
          attribute.attcollation == get_typcollation(attribute.atttypid)) {
        return definition;
      }
      return psprintf("%s COLLATE %s", definition, generate_collation_name(attribute.attcollation));
    }));
  }
  return definitions;
}

/// Keeps the clauses that Nyala does not support too, so that CREATE TABLE rejects them.
std::string make_create_sql(const CreateTableAsStmt* statement) {
  const IntoClause* target = statement->into;
  std::string sql = fmt::format(
      "CREATE {}TABLE {}{} ({})",
      target->rel->relpersistence == RELPERSISTENCE_UNLOGGED ? "UNLOGGED " : "",
      statement->if_not_exists ? "IF NOT EXISTS " : "", pg_call([&] {
        return quote_qualified_identifier(target->rel->schemaname, target->rel->relname);
      }),
      fmt::join(make_column_definitions(statement), ", "));
  if (target->accessMethod != nullptr)
    sql += " USING " + quote_sql_identifier(target->accessMethod);
  std::vector<std::string> options;
  foreach_node(DefElem, option, target->options) {
    options.emplace_back(pg_call([&] {
      return psprintf("%s = %s", quote_qualified_identifier(option->defnamespace, option->defname),
                      quote_literal_cstr(option->arg == nullptr ? "true" : defGetString(option)));
    }));
  }
  if (!options.empty()) sql += fmt::format(" WITH ({})", fmt::join(options, ", "));
  if (target->onCommit != ONCOMMIT_NOOP) sql += " ON COMMIT PRESERVE ROWS";
  if (target->tableSpaceName != nullptr)
    sql += " TABLESPACE " + quote_sql_identifier(target->tableSpaceName);
  return sql;
}

/// Throws the error that `sql` would raise, and changes nothing.
void probe_statement(const std::string& sql) {
  bool is_valid = false;
  std::optional<SqlError> error = catch_permanent_error([&] {
    execute_sql(sql);
    is_valid = true;
    throw SqlError{.message = "the probe is rolled back"};
  });
  if (error && !is_valid) throw *std::move(error);
}

/// Requires PostgreSQL mode.
void run_source_query(const UtilityCall& call, const Query* query, DestReceiver* destination) {
  if (query->utilityStmt == nullptr) return run_analyzed_query(query, call, destination);
  ParseState* parser = make_parsestate(nullptr);
  parser->p_sourcetext = call.query_string;
  parser->p_queryEnv = call.environment;
  ExecuteQuery(parser, castNode(ExecuteStmt, query->utilityStmt), nullptr, call.parameters,
               destination, nullptr);
}

/// Returns the row count, or nothing if the statement has inserted no result.
std::optional<uint64_t> create_table_as(const UtilityCall& call,
                                        const CreateTableAsStmt* statement) {
  const std::string sql = make_create_sql(statement);
  const RangeVar* name = statement->into->rel;
  const Query* query = castNode(Query, statement->query);
  const auto create_relation = [&] {
    return create_missing_relation(name, [&] { execute_sql(sql); });
  };
  Oid relation_id = InvalidOid;
  if (OidIsValid(find_created_relation(name)) || statement->into->skipData) {
    relation_id = create_relation();
    if (!OidIsValid(relation_id)) return std::nullopt;
    // The command tag of PostgreSQL has a row count for EXECUTE.
    if (statement->into->skipData)
      return query->utilityStmt != nullptr ? std::optional<uint64_t>(0) : std::nullopt;
  } else {
    // The query then runs without the DDL lock, so that other DDL need not wait for it.
    probe_statement(sql);
  }
  const SavedRows rows = save_rows([&](DestReceiver* destination) {
    pg_call([&] { run_source_query(call, query, destination); });
  });
  mark_reads_as_copies();
  if (!OidIsValid(relation_id)) relation_id = create_relation();
  if (OidIsValid(relation_id))
    return load_rows(OpenRelation(relation_id, NoLock).get_relation(), rows);
  pg_call([&] { tuplestore_end(rows.store); });
  return std::nullopt;
}

}  // namespace

void run_create_table_as(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  Node* statement = call.get_statement();
  if (!IsA(statement, CreateTableAsStmt) ||
      castNode(CreateTableAsStmt, statement)->objtype != OBJECT_TABLE ||
      cpp_call([&] { return classify_statement(statement); }) == StatementScope::kSession) {
    return run_next(call);
  }
  const std::optional<uint64_t> row_count =
      cpp_call([&] { return create_table_as(call, castNode(CreateTableAsStmt, statement)); });
  if (row_count && call.completion != nullptr)
    SetQueryCompletion(call.completion, CMDTAG_SELECT, *row_count);
  CommandCounterIncrement();
}

}  // namespace nyala
