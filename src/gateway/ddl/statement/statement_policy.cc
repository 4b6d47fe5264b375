#include "gateway/ddl/statement/statement_policy.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/namespace.h>
#include <commands/tablecmds.h>
#include <rewrite/rewriteHandler.h>
#include <storage/lmgr.h>
#include <tcop/utility.h>
}

namespace nyala {
namespace {

constexpr std::array kSharedObjectTypes = {
    OBJECT_COLUMN,        OBJECT_FUNCTION, OBJECT_POLICY,        OBJECT_PROCEDURE,
    OBJECT_ROLE,          OBJECT_ROUTINE,  OBJECT_SCHEMA,        OBJECT_TABLE,
    OBJECT_TABCONSTRAINT, OBJECT_VIEW,     OBJECT_INDEX,         OBJECT_SEQUENCE,
    OBJECT_TYPE,          OBJECT_DOMAIN,   OBJECT_DOMCONSTRAINT, OBJECT_MATVIEW};

const char* get_rejection_hint(Node* statement) {
  switch (nodeTag(statement)) {
    case T_IndexStmt:
      return "Only the PRIMARY KEY is unique. CREATE INDEX is accepted without UNIQUE. "
             "A materialized view can have a unique index of plain columns, without "
             "WHERE.";
    case T_CreatedbStmt:
      return "A cluster has one database. Use schemas to separate tables.";
    case T_AlterSystemStmt:
      return "Put the setting in custom.conf in the gateway's directory and restart the gateway.";
    default:
      return "docs/reference/sql-reference.md lists the supported statements.";
  }
}

/// Returns the lock that PostgreSQL takes on the target relations of `statement`.
LOCKMODE get_lock_mode(Node* statement) {
  if (IsA(statement, IndexStmt)) return ShareLock;
  if (!IsA(statement, AlterTableStmt)) return AccessExclusiveLock;
  return pg_call([&] { return AlterTableGetLockLevel(castNode(AlterTableStmt, statement)->cmds); });
}

[[noreturn]] void reject_statement(Node* statement) {
  const char* name = pg_call([&] { return CreateCommandName(statement); });
  throw_unsupported(fmt::format("{} is not supported by Nyala", name),
                    get_rejection_hint(statement));
}

Oid find_relation(const RangeVar* name) {
  return name == nullptr ? InvalidOid
                         : pg_call([&] { return RangeVarGetRelid(name, NoLock, true); });
}

bool is_nyala_table(const RangeVar* name) {
  const Oid id = find_relation(name);
  return pg_call([&] { return is_nyala_relation(id); });
}

bool is_temporary_relation(const RangeVar* name) {
  const Oid id = find_relation(name);
  return OidIsValid(id) && pg_call([&] { return get_rel_persistence(id); }) == RELPERSISTENCE_TEMP;
}

bool creates_temporary_relation(const RangeVar* name) {
  return name->relpersistence == RELPERSISTENCE_TEMP ||
         pg_call([&] { return isTempNamespace(RangeVarGetCreationNamespace(name)); });
}

/// Returns the relation that is or contains the object named by DROP or COMMENT, or nullptr.
RangeVar* get_named_relation(ObjectType type, Node* object) {
  int suffix_length = 0;
  switch (type) {
    case OBJECT_COLUMN:
    case OBJECT_POLICY:
    case OBJECT_RULE:
    case OBJECT_TABCONSTRAINT:
    case OBJECT_TRIGGER:
      suffix_length = 1;
      [[fallthrough]];
    case OBJECT_INDEX:
    case OBJECT_MATVIEW:
    case OBJECT_SEQUENCE:
    case OBJECT_TABLE:
    case OBJECT_VIEW:
      break;
    default:
      return nullptr;
  }
  List* names = castNode(List, object);
  if (list_length(names) <= suffix_length) return nullptr;
  return pg_call([&] {
    return makeRangeVarFromNameList(list_copy_head(names, list_length(names) - suffix_length));
  });
}

/// True if some of the relations are temporary. Throws if others are permanent.
bool has_temporary_relations(const std::vector<const RangeVar*>& names) {
  const auto temporary_count = std::ranges::count_if(names, is_temporary_relation);
  if (temporary_count == 0) return false;
  if (temporary_count != std::ranges::count_if(names, find_relation)) {
    throw_unsupported("one statement cannot change both temporary and permanent relations");
  }
  return true;
}

/// Returns the existing relations that a statement changes.
std::vector<const RangeVar*> list_target_relations(Node* statement) {
  std::vector<const RangeVar*> names;
  const auto add_names = [&](List* list) {
    foreach_node(RangeVar, name, list) names.push_back(name);
  };
  switch (nodeTag(statement)) {
    case T_AlterObjectSchemaStmt:
      return {castNode(AlterObjectSchemaStmt, statement)->relation};
    case T_AlterSeqStmt:
      return {castNode(AlterSeqStmt, statement)->sequence};
    case T_AlterTableStmt:
      return {castNode(AlterTableStmt, statement)->relation};
    case T_CreateTrigStmt:
      return {castNode(CreateTrigStmt, statement)->relation};
    case T_IndexStmt:
      return {castNode(IndexStmt, statement)->relation};
    case T_RefreshMatViewStmt:
      return {castNode(RefreshMatViewStmt, statement)->relation};
    case T_RenameStmt:
      return {castNode(RenameStmt, statement)->relation};
    case T_CommentStmt: {
      const CommentStmt* comment = castNode(CommentStmt, statement);
      return {get_named_relation(comment->objtype, comment->object)};
    }
    case T_DropStmt: {
      const DropStmt* drop = castNode(DropStmt, statement);
      foreach_ptr(Node, object, drop->objects) {
        names.push_back(get_named_relation(drop->removeType, object));
      }
      break;
    }
    case T_GrantStmt: {
      const GrantStmt* grant = castNode(GrantStmt, statement);
      if (grant->targtype == ACL_TARGET_OBJECT &&
          (grant->objtype == OBJECT_TABLE || grant->objtype == OBJECT_SEQUENCE)) {
        add_names(grant->objects);
      } else if (grant->objtype == OBJECT_TYPE) {
        // A row type has the name of its relation.
        foreach_ptr(Node, object, grant->objects) {
          names.push_back(get_named_relation(OBJECT_TABLE, object));
        }
      }
      break;
    }
    case T_TruncateStmt:
      add_names(castNode(TruncateStmt, statement)->relations);
      break;
    default:
      break;
  }
  return names;
}

/// Returns the schemas that a statement changes, or on all of whose objects it changes privileges.
std::vector<std::string_view> list_target_schemas(Node* statement) {
  std::vector<std::string_view> names;
  const auto add_name = [&](ObjectType type, Node* object) {
    if (type == OBJECT_SCHEMA) names.emplace_back(strVal(object));
  };
  const auto add_names = [&](ObjectType type, List* objects) {
    foreach_ptr(Node, object, objects) add_name(type, object);
  };
  if (IsA(statement, AlterDefaultPrivilegesStmt)) {
    foreach_node(DefElem, option, castNode(AlterDefaultPrivilegesStmt, statement)->options) {
      if (std::string_view(option->defname) == "schemas") {
        add_names(OBJECT_SCHEMA, castNode(List, option->arg));
      }
    }
  } else if (IsA(statement, AlterOwnerStmt)) {
    const AlterOwnerStmt* change = castNode(AlterOwnerStmt, statement);
    add_name(change->objectType, change->object);
  } else if (IsA(statement, CommentStmt)) {
    add_name(castNode(CommentStmt, statement)->objtype, castNode(CommentStmt, statement)->object);
  } else if (IsA(statement, DropStmt)) {
    add_names(castNode(DropStmt, statement)->removeType, castNode(DropStmt, statement)->objects);
  } else if (IsA(statement, GrantStmt)) {
    const GrantStmt* grant = castNode(GrantStmt, statement);
    add_names(grant->targtype == ACL_TARGET_ALL_IN_SCHEMA ? OBJECT_SCHEMA : grant->objtype,
              grant->objects);
  } else if (IsA(statement, RenameStmt) &&
             castNode(RenameStmt, statement)->renameType == OBJECT_SCHEMA) {
    names.emplace_back(castNode(RenameStmt, statement)->subname);
  }
  return names;
}

// PostgreSQL reserves the prefix pg_.
bool is_temporary_schema(std::string_view name) {
  return name.starts_with("pg_temp") || name.starts_with("pg_toast_temp");
}

/// These two require PostgreSQL mode.
List* remove_temporary_schemas(List* names) {
  List* permanent_names = NIL;
  foreach_node(String, name, names) {
    if (!is_temporary_schema(name->sval)) permanent_names = lappend(permanent_names, name);
  }
  return permanent_names;
}

// Later entries can rely on the other forms having been skipped: on a schema that was not dropped,
// or that a role could still use.
void restrict_revocation(Node* statement) {
  if (IsA(statement, GrantStmt)) {
    GrantStmt* grant = castNode(GrantStmt, statement);
    if (!grant->is_grant && grant->targtype == ACL_TARGET_ALL_IN_SCHEMA)
      grant->objects = remove_temporary_schemas(grant->objects);
  } else if (IsA(statement, AlterDefaultPrivilegesStmt)) {
    const AlterDefaultPrivilegesStmt* change = castNode(AlterDefaultPrivilegesStmt, statement);
    foreach_node(DefElem, option, change->options) {
      if (change->action->is_grant || std::string_view(option->defname) != "schemas") continue;
      option->arg = reinterpret_cast<Node*>(remove_temporary_schemas(castNode(List, option->arg)));
    }
  }
}

/// True if a statement changes privileges in temporary schemas only. Throws for any other use of
/// such a schema, which other gateways do not have.
bool has_temporary_schemas(Node* statement) {
  const std::vector<std::string_view> names = list_target_schemas(statement);
  if (std::ranges::none_of(names, is_temporary_schema)) return false;
  if (!std::ranges::all_of(names, is_temporary_schema) || !IsA(statement, GrantStmt) ||
      castNode(GrantStmt, statement)->targtype != ACL_TARGET_ALL_IN_SCHEMA) {
    throw_unsupported("this statement cannot name a temporary schema",
                      "Other gateways do not have the schema. Name only permanent ones.");
  }
  return true;
}

/// True if a relation is permanent, or a view of one. Requires PostgreSQL mode.
bool reaches_permanent_relation(Oid relation_id, List* outer_view_ids);

bool find_permanent_relation(Node* node, void* outer_view_ids) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    return entry->rtekind == RTE_RELATION &&
           reaches_permanent_relation(entry->relid, static_cast<List*>(outer_view_ids));
  }
  if (!IsA(node, Query))
    return expression_tree_walker(node, find_permanent_relation, outer_view_ids);
  return query_tree_walker(castNode(Query, node), find_permanent_relation, outer_view_ids,
                           QTW_EXAMINE_RTES_BEFORE);
}

bool reaches_permanent_relation(Oid relation_id, List* outer_view_ids) {
  if (get_rel_persistence(relation_id) != RELPERSISTENCE_TEMP) return true;
  if (get_rel_relkind(relation_id) != RELKIND_VIEW ||
      list_member_oid(outer_view_ids, relation_id)) {
    return false;
  }
  const Relation view = table_open(relation_id, AccessShareLock);
  const bool is_found =
      find_permanent_relation(reinterpret_cast<Node*>(get_view_query(view)),
                              lappend_oid(list_copy(outer_view_ids), relation_id));
  table_close(view, AccessShareLock);
  return is_found;
}

/// LOCK TABLE on a view also locks the relations of its query.
bool locks_only_temporary_relations(const RangeVar* name) {
  const Oid id = find_relation(name);
  return OidIsValid(id) && !pg_call([&] { return reaches_permanent_relation(id, NIL); });
}

bool is_temporary_statement(Node* statement) {
  switch (nodeTag(statement)) {
    case T_CreateStmt:
      foreach_node(RangeVar, parent, castNode(CreateStmt, statement)->inhRelations) {
        if (is_nyala_table(parent) && castNode(CreateStmt, statement)->partbound == nullptr) {
          throw_unsupported("a Nyala table cannot be inherited");
        }
      }
      return creates_temporary_relation(castNode(CreateStmt, statement)->relation);
    case T_CreateSeqStmt:
      return creates_temporary_relation(castNode(CreateSeqStmt, statement)->sequence);
    case T_CreateTableAsStmt:
      return creates_temporary_relation(castNode(CreateTableAsStmt, statement)->into->rel);
    case T_ViewStmt:
      return creates_temporary_relation(castNode(ViewStmt, statement)->view);
    case T_AlterTableStmt:
      foreach_node(AlterTableCmd, command, castNode(AlterTableStmt, statement)->cmds) {
        if (command->subtype == AT_AddInherit || command->subtype == AT_SetAccessMethod) {
          reject_statement(statement);
        }
      }
      [[fallthrough]];
    default:
      return has_temporary_schemas(statement) ||
             has_temporary_relations(list_target_relations(statement));
  }
}

bool is_session_statement(Node* statement) {
  switch (nodeTag(statement)) {
    case T_CallStmt:
    case T_CheckPointStmt:
    case T_ClosePortalStmt:
    case T_ConstraintsSetStmt:
    case T_CopyStmt:
    case T_DeallocateStmt:
    case T_DeclareCursorStmt:
    case T_DiscardStmt:
    case T_DoStmt:
    case T_ExecuteStmt:
    case T_FetchStmt:
    case T_ListenStmt:
    case T_NotifyStmt:
    case T_PrepareStmt:
    case T_TransactionStmt:
    case T_UnlistenStmt:
    case T_VacuumStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
      return true;
    case T_ExplainStmt: {
      // EXPLAIN ANALYZE runs its statement without calling the utility hook.
      Node* query = castNode(ExplainStmt, statement)->query;
      Node* inner = IsA(query, Query) ? castNode(Query, query)->utilityStmt : query;
      if (inner != nullptr && IsA(inner, CreateTableAsStmt) && !is_temporary_statement(inner)) {
        throw_unsupported(
            "EXPLAIN of a statement that creates a permanent relation is not supported by Nyala",
            "Explain its query.");
      }
      return true;
    }
    case T_LockStmt:
      return true;
    default:
      return is_temporary_statement(statement);
  }
}

bool has_supported_language(const CreateFunctionStmt* function) {
  foreach_node(DefElem, option, function->options) {
    if (std::string_view(option->defname) != "language") continue;
    const std::string_view language = strVal(option->arg);
    return language == "sql" || language == "plpgsql";
  }
  return true;
}

/// True if check_unique_indexes can verify the index whenever its rows change.
bool is_verifiable_index(const IndexStmt* index) {
  foreach_node(IndexElem, element, index->indexParams) {
    if (element->name == nullptr) return false;
  }
  const Oid id = find_relation(index->relation);
  return index->whereClause == nullptr &&
         pg_call([&] { return get_rel_relkind(id); }) == RELKIND_MATVIEW;
}

bool is_cluster_statement(Node* statement) {
  const auto is_shared = [](ObjectType type) {
    return std::ranges::contains(kSharedObjectTypes, type);
  };
  switch (nodeTag(statement)) {
    case T_AlterDatabaseSetStmt:
    case T_AlterDefaultPrivilegesStmt:
    case T_AlterDomainStmt:
    case T_AlterEnumStmt:
    case T_AlterFunctionStmt:
    case T_AlterPolicyStmt:
    case T_AlterRoleSetStmt:
    case T_AlterRoleStmt:
    case T_AlterSeqStmt:
    case T_AlterTableStmt:
    case T_CreateDomainStmt:
    case T_CreateEnumStmt:
    case T_CreatePolicyStmt:
    case T_CreateRoleStmt:
    case T_CreateSchemaStmt:
    case T_CreateSeqStmt:
    case T_CreateStmt:
    case T_CreateTableAsStmt:
    case T_DropOwnedStmt:
    case T_DropRoleStmt:
    case T_GrantRoleStmt:
    case T_GrantStmt:
    case T_ReassignOwnedStmt:
    case T_RefreshMatViewStmt:
    case T_TruncateStmt:
    case T_ViewStmt:
      return true;
    case T_IndexStmt: {
      const IndexStmt* index = castNode(IndexStmt, statement);
      return !index->unique || is_verifiable_index(index);
    }
    case T_CreateFunctionStmt:
      return has_supported_language(castNode(CreateFunctionStmt, statement));
    case T_AlterObjectSchemaStmt:
      return is_shared(castNode(AlterObjectSchemaStmt, statement)->objectType);
    case T_AlterOwnerStmt:
      return is_shared(castNode(AlterOwnerStmt, statement)->objectType);
    case T_CommentStmt:
      return is_shared(castNode(CommentStmt, statement)->objtype);
    case T_DropStmt:
      return is_shared(castNode(DropStmt, statement)->removeType);
    case T_RenameStmt:
      return is_shared(castNode(RenameStmt, statement)->renameType);
    default:
      return false;
  }
}

}  // namespace

void omit_temporary_schemas(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  if (!is_catalog_worker()) return run_next(call);
  const auto [temporary_count, schema_count] = cpp_call([&] {
    const std::vector<std::string_view> names = list_target_schemas(call.get_statement());
    return std::pair(std::ranges::count_if(names, is_temporary_schema), std::ssize(names));
  });
  if (temporary_count == 0) return run_next(call);
  if (temporary_count == schema_count) return;
  PlannedStmt* planned = castNode(PlannedStmt, copyObjectImpl(call.planned));
  restrict_revocation(planned->utilityStmt);
  run_next(call.replace_statement(planned));
}

bool needs_cluster_lock(const LockStmt* statement) {
  foreach_node(RangeVar, name, statement->relations) {
    if (statement->mode > RowExclusiveLock && !locks_only_temporary_relations(name)) return true;
  }
  return false;
}

void wait_for_table_users(Node* statement) {
  if (IsA(statement, CommentStmt) || IsA(statement, GrantStmt) || is_concurrent_refresh(statement))
    return;
  const LOCKMODE mode = is_catalog_worker() ? get_lock_mode(statement) : AccessExclusiveLock;
  for (const RangeVar* name : list_target_relations(statement)) {
    const Oid relation_id = find_relation(name);
    if (!OidIsValid(relation_id)) continue;
    get_transaction().get_reservation().release_unlocked_table(relation_id);
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
    pg_call([&] { WaitForLockers(tag, mode, false); });
  }
}

void wait_for_earlier_ddl(Node* statement) {
  std::vector<std::string> table_names;
  for (const RangeVar* relation : list_target_relations(statement)) {
    if (relation == nullptr) continue;
    if (relation->schemaname != nullptr) {
      table_names.push_back(make_table_name(relation->schemaname, relation->relname));
      continue;
    }
    foreach_oid(schema_id, pg_call([] { return fetch_search_path(false); })) {
      const char* schema_name = pg_call([&] { return get_namespace_name(schema_id); });
      if (schema_name != nullptr)
        table_names.push_back(make_table_name(schema_name, relation->relname));
    }
  }
  const Result<void> result = wait_for_applied_ddl(table_names);
  if (result) return;
  if (result.error().code == ErrorCode::kCancelled) throw_error(result.error());
  throw SqlError{
      .sqlstate = ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
      .message = "the statement changes nothing, but earlier DDL is not yet in force everywhere",
      .detail = format_as(result.error())};
}

StatementScope classify_statement(Node* statement) {
  if (is_session_statement(statement)) return StatementScope::kSession;
  if (is_cluster_statement(statement)) return StatementScope::kCluster;
  reject_statement(statement);
}

}  // namespace nyala
