#include "gateway/ddl/table/partition_references.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/ddl/statement/statement_text.h"
#include "gateway/ddl/table/partition_definition.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
#include <common/keywords.h>
#include <parser/scanner.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

/// PostgreSQL applies these to the partitions of a table, unless the statement has ONLY.
constexpr std::array kInheritedCommands = {
    AT_AddColumn,   AT_DropColumn,  AT_AlterColumnType, AT_ColumnDefault,
    AT_SetNotNull,  AT_DropNotNull, AT_AddConstraint,   AT_DropConstraint,
    AT_AddIdentity, AT_SetIdentity, AT_DropIdentity,    AT_ValidateConstraint};

void check_only_clause(const RangeVar* name) {
  // A dump has ONLY in the defaults and keys of a table, and no statement for its partitions.
  if (name->inh || is_restoring_dump()) return;
  const Oid table_id = pg_call([&] { return RangeVarGetRelid(name, NoLock, true); });
  if (!OidIsValid(table_id) || pg_call([&] { return list_partitions(table_id); }) == NIL) return;
  throw_unsupported(
      fmt::format("this ALTER TABLE ONLY is not supported on table \"{}\", which has partitions",
                  name->relname),
      "Its columns and constraints apply to every partition. Omit ONLY.");
}

/// A change of a partition locks its table. Waiting under the DDL lock would delay all other DDL.
void wait_for_parent_users(const RangeVar* name) {
  const Oid table_id = find_named_partition_parent(name);
  if (!OidIsValid(table_id)) return;
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, table_id);
  pg_call([&] { WaitForLockers(tag, AccessExclusiveLock, false); });
}

void check_changed_relation(Node* statement) {
  const auto reject_partition = [](const RangeVar* name) {
    if (OidIsValid(find_named_partition_parent(name))) reject_partition_change(name);
  };
  switch (nodeTag(statement)) {
    case T_IndexStmt:
      return reject_partition(castNode(IndexStmt, statement)->relation);
    case T_CreatePolicyStmt:
      return reject_partition(castNode(CreatePolicyStmt, statement)->table);
    case T_DropStmt: {
      const DropStmt* drop = castNode(DropStmt, statement);
      foreach_node(List, name, drop->removeType == OBJECT_TABLE ? drop->objects : NIL)
          wait_for_parent_users(pg_call([&] { return makeRangeVarFromNameList(name); }));
      return;
    }
    case T_AlterObjectSchemaStmt:
      return wait_for_parent_users(castNode(AlterObjectSchemaStmt, statement)->relation);
    case T_RenameStmt: {
      const RenameStmt* rename = castNode(RenameStmt, statement);
      if (rename->renameType == OBJECT_COLUMN || rename->renameType == OBJECT_TABCONSTRAINT)
        check_only_clause(rename->relation);
      return wait_for_parent_users(rename->relation);
    }
    case T_AlterTableStmt: {
      const AlterTableStmt* change = castNode(AlterTableStmt, statement);
      foreach_node(AlterTableCmd, command, change->cmds) {
        if (std::ranges::contains(kInheritedCommands, command->subtype))
          check_only_clause(change->relation);
      }
      return wait_for_parent_users(change->relation);
    }
    default:
      return;
  }
}

bool comment_on_partition(const CommentStmt* statement) {
  if (statement->objtype != OBJECT_TABLE) return false;
  const RangeVar* name =
      pg_call([&] { return makeRangeVarFromNameList(castNode(List, statement->object)); });
  if (!OidIsValid(find_named_partition_parent(name))) return false;
  execute_sql(
      fmt::format("COMMENT ON VIEW {} IS {}", get_name_sql(name),
                  statement->comment != nullptr ? quote_sql_literal(statement->comment) : "NULL"));
  return true;
}

/// Returns the offset of the token after `name`, with which `text` begins. Requires PostgreSQL
/// mode.
int find_name_end(const char* text, const RangeVar* name) {
  const int dot_count = (name->schemaname != nullptr) + (name->catalogname != nullptr);
  core_yy_extra_type state;
  const core_yyscan_t scanner = scanner_init(text, &state, &ScanKeywords, ScanKeywordTokens);
  core_YYSTYPE value;
  int offset = 0;
  for (int index = 0; index < 2 * dot_count + 2; ++index) core_yylex(&value, &offset, scanner);
  scanner_finish(scanner);
  return offset;
}

/// PostgreSQL requires the privilege on the partition, and the replacement that on `table_id`.
void check_like_privileges(const RangeVar* name, Oid table_id) {
  const AclResult table_result = pg_call([&] {
    const Oid view_id = RangeVarGetRelid(name, NoLock, false);
    aclcheck_error(pg_class_aclcheck(view_id, GetUserId(), ACL_SELECT), OBJECT_TABLE,
                   name->relname);
    return pg_class_aclcheck(table_id, GetUserId(), ACL_SELECT);
  });
  if (table_result == ACLCHECK_OK) return;
  throw_unsupported(
      fmt::format("LIKE of partition \"{}\" requires the SELECT privilege on its table",
                  name->relname),
      "CREATE TABLE AS copies the columns without their constraints.");
}

/// Replaces each partition in a LIKE clause by its table, which has its constraints and defaults.
bool create_like_partition(const UtilityCall& call) {
  std::vector<std::pair<const RangeVar*, Oid>> sources;
  foreach_ptr(Node, element, castNode(CreateStmt, call.get_statement())->tableElts) {
    if (!IsA(element, TableLikeClause)) continue;
    const RangeVar* name = castNode(TableLikeClause, element)->relation;
    if (const Oid table_id = find_named_partition_parent(name); OidIsValid(table_id))
      sources.emplace_back(name, table_id);
  }
  if (sources.empty()) return false;
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) {
    throw_unsupported("LIKE of a partition is not supported within CREATE SCHEMA",
                      "Use a separate statement.");
  }
  std::string text = get_statement_text(call.planned, call.query_string);
  const std::optional<LexerSettings> settings = find_lexer_settings(text, call.get_statement());
  if (!settings ||
      settings->standard_conforming_strings != get_lexer_settings().standard_conforming_strings) {
    throw_unsupported("standard_conforming_strings has changed since the statement was parsed");
  }
  for (const auto& [name, table_id] : sources | std::views::reverse) {
    check_like_privileges(name, table_id);
    const size_t offset = name->location - std::max(call.planned->stmt_location, 0);
    const int length = pg_call([&] { return find_name_end(text.c_str() + offset, name); });
    text.replace(offset, length, fmt::format(" {} ", get_relation_sql(table_id)));
  }
  execute_sql(text);
  return true;
}

}  // namespace

bool resolve_partition_references(const UtilityCall& call) {
  Node* statement = call.get_statement();
  if (IsA(statement, CreateStmt)) return create_like_partition(call);
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) return false;
  if (IsA(statement, CommentStmt)) return comment_on_partition(castNode(CommentStmt, statement));
  check_changed_relation(statement);
  return false;
}

}  // namespace nyala
