#include "gateway/ddl/statement_policy.h"

#include <algorithm>
#include <array>

#include "gateway/error_bridge.h"
#include "gateway/relation_table.h"

extern "C" {
#include <catalog/namespace.h>
#include <storage/lmgr.h>
#include <tcop/utility.h>
}

namespace nyala {
namespace {

constexpr std::array kSharedObjectTypes = {OBJECT_COLUMN,    OBJECT_FUNCTION, OBJECT_POLICY,
                                           OBJECT_PROCEDURE, OBJECT_ROLE,     OBJECT_ROUTINE,
                                           OBJECT_SCHEMA,    OBJECT_TABLE,    OBJECT_TABCONSTRAINT,
                                           OBJECT_VIEW,      OBJECT_INDEX,    OBJECT_SEQUENCE};

const char* get_refusal_hint(Node* statement) {
  switch (nodeTag(statement)) {
    case T_IndexStmt:
      return "Nyala tables have a primary key and no other index or unique constraint.";
    case T_CreateEnumStmt:
      return "Use a text column, with a CHECK constraint that lists the values.";
    case T_CreateTableAsStmt:
      return "A permanent table needs a primary key. Use CREATE TABLE and INSERT ... SELECT, a "
             "view, or a temporary table.";
    case T_CreatedbStmt:
      return "A cluster has one database. Use schemas to separate tables.";
    case T_AlterSystemStmt:
      return "Put the setting in custom.conf in the gateway's directory and restart the gateway.";
    case T_LockStmt:
      return "A lock would not exclude other gateways or native clients.";
    default:
      return "docs/sql-reference.md lists the supported statements.";
  }
}

[[noreturn]] void refuse_statement(Node* statement) {
  const char* name = pg_call([&] { return CreateCommandName(statement); });
  throw_unsupported(fmt::format("{} is not supported by Nyala", name), get_refusal_hint(statement));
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
          refuse_statement(statement);
        }
      }
      [[fallthrough]];
    default:
      return has_temporary_relations(list_target_relations(statement));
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
      if (inner != nullptr && IsA(inner, CreateTableAsStmt)) classify_statement(inner);
      return true;
    }
    case T_LockStmt: {
      const LockStmt* lock = castNode(LockStmt, statement);
      foreach_node(RangeVar, name, lock->relations) {
        if (lock->mode > RowExclusiveLock && !is_temporary_relation(name)) return false;
      }
      return true;
    }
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

bool is_cluster_statement(Node* statement) {
  const auto is_shared = [](ObjectType type) {
    return std::ranges::contains(kSharedObjectTypes, type);
  };
  switch (nodeTag(statement)) {
    case T_AlterDatabaseSetStmt:
    case T_AlterDefaultPrivilegesStmt:
    case T_AlterFunctionStmt:
    case T_AlterPolicyStmt:
    case T_AlterRoleSetStmt:
    case T_AlterRoleStmt:
    case T_AlterSeqStmt:
    case T_AlterTableStmt:
    case T_CreatePolicyStmt:
    case T_CreateRoleStmt:
    case T_CreateSchemaStmt:
    case T_CreateSeqStmt:
    case T_CreateStmt:
    case T_DropOwnedStmt:
    case T_DropRoleStmt:
    case T_GrantRoleStmt:
    case T_GrantStmt:
    case T_ReassignOwnedStmt:
    case T_TruncateStmt:
    case T_ViewStmt:
      return true;
    case T_CreateFunctionStmt:
      return has_supported_language(castNode(CreateFunctionStmt, statement));
    case T_AlterObjectSchemaStmt:
      return is_shared(castNode(AlterObjectSchemaStmt, statement)->objectType);
    case T_AlterOwnerStmt:
      return is_shared(castNode(AlterOwnerStmt, statement)->objectType);
    case T_CommentStmt:
      return is_shared(castNode(CommentStmt, statement)->objtype);
    case T_DropStmt:
      return is_shared(castNode(DropStmt, statement)->removeType) &&
             !castNode(DropStmt, statement)->concurrent;
    case T_RenameStmt:
      return is_shared(castNode(RenameStmt, statement)->renameType);
    default:
      return false;
  }
}

}  // namespace

void wait_for_table_users(Node* statement) {
  if (IsA(statement, CommentStmt) || IsA(statement, GrantStmt)) return;
  for (const RangeVar* name : list_target_relations(statement)) {
    const Oid relation_id = find_relation(name);
    if (!OidIsValid(relation_id)) continue;
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
    pg_call([&] { WaitForLockers(tag, AccessExclusiveLock, false); });
  }
}

StatementScope classify_statement(Node* statement) {
  if (is_session_statement(statement)) return StatementScope::kSession;
  if (is_cluster_statement(statement)) return StatementScope::kCluster;
  refuse_statement(statement);
}

}  // namespace nyala
