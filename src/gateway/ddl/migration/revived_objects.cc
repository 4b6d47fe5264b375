#include "gateway/ddl/migration/revived_objects.h"

#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_proc_d.h>
#include <parser/parse_func.h>
#include <parser/parse_type.h>
}

namespace nyala {
namespace {

// These return InvalidOid if there is no such object, and require PostgreSQL mode.

Oid find_function(Oid namespace_id, const char* name, const Oid* types, int type_count) {
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum(name),
                         PointerGetDatum(buildoidvector(types, type_count)),
                         ObjectIdGetDatum(namespace_id));
}

Oid find_created_function(const CreateFunctionStmt* statement) {
  Oid* types = palloc_array(Oid, list_length(statement->parameters));
  int type_count = 0;
  foreach_node(FunctionParameter, parameter, statement->parameters) {
    if (parameter->mode == FUNC_PARAM_OUT || parameter->mode == FUNC_PARAM_TABLE) continue;
    types[type_count++] = LookupTypeNameOid(nullptr, parameter->argType, false);
  }
  char* name = nullptr;
  const Oid namespace_id = QualifiedNameGetCreationNamespace(statement->funcname, &name);
  return find_function(namespace_id, name, types, type_count);
}

Oid find_function_with_new_name(const RenameStmt* statement) {
  if (statement->object == nullptr || !IsA(statement->object, ObjectWithArgs)) return InvalidOid;
  const Oid id =
      LookupFuncWithArgs(statement->renameType, castNode(ObjectWithArgs, statement->object), false);
  Oid* types = nullptr;
  int type_count = 0;
  get_func_signature(id, &types, &type_count);
  return find_function(get_func_namespace(id), statement->newname, types, type_count);
}

Oid find_relation_with_new_name(const RenameStmt* statement) {
  const ObjectType type = statement->renameType;
  if (type != OBJECT_TABLE && type != OBJECT_VIEW && type != OBJECT_SEQUENCE) return InvalidOid;
  const Oid id = RangeVarGetRelid(statement->relation, NoLock, true);
  return get_relname_relid(statement->newname, get_rel_namespace(id));
}

Oid find_function_in_new_schema(const AlterObjectSchemaStmt* statement) {
  if (statement->object == nullptr || !IsA(statement->object, ObjectWithArgs)) return InvalidOid;
  const Oid id =
      LookupFuncWithArgs(statement->objectType, castNode(ObjectWithArgs, statement->object), false);
  Oid* types = nullptr;
  int type_count = 0;
  get_func_signature(id, &types, &type_count);
  const Oid other_id = find_function(get_namespace_oid(statement->newschema, false),
                                     get_func_name(id), types, type_count);
  return other_id != id ? other_id : InvalidOid;
}

Oid find_relation_in_new_schema(const AlterObjectSchemaStmt* statement) {
  if (statement->relation == nullptr) return InvalidOid;
  const Oid id = RangeVarGetRelid(statement->relation, NoLock, true);
  if (!OidIsValid(id)) return InvalidOid;
  const Oid other_id =
      get_relname_relid(get_rel_name(id), get_namespace_oid(statement->newschema, false));
  return other_id != id ? other_id : InvalidOid;
}

}  // namespace

std::optional<ObjectAddress> find_conflicting_object(Node* statement) {
  Oid function_id = InvalidOid;
  Oid relation_id = InvalidOid;
  switch (nodeTag(statement)) {
    case T_CreateFunctionStmt:
      function_id =
          pg_call([&] { return find_created_function(castNode(CreateFunctionStmt, statement)); });
      break;
    case T_CreateSeqStmt:
      relation_id = find_created_relation(castNode(CreateSeqStmt, statement)->sequence);
      break;
    case T_CreateStmt:
      relation_id = find_created_relation(castNode(CreateStmt, statement)->relation);
      break;
    case T_ViewStmt:
      relation_id = find_created_relation(castNode(ViewStmt, statement)->view);
      break;
    case T_RenameStmt:
      pg_call([&] {
        function_id = find_function_with_new_name(castNode(RenameStmt, statement));
        relation_id = find_relation_with_new_name(castNode(RenameStmt, statement));
      });
      break;
    case T_AlterObjectSchemaStmt:
      pg_call([&] {
        function_id = find_function_in_new_schema(castNode(AlterObjectSchemaStmt, statement));
        relation_id = find_relation_in_new_schema(castNode(AlterObjectSchemaStmt, statement));
      });
      break;
    default:
      return std::nullopt;
  }
  if (OidIsValid(function_id)) return ObjectAddress{ProcedureRelationId, function_id, 0};
  if (pg_call([&] { return get_rel_relkind(relation_id); }) != RELKIND_VIEW) return std::nullopt;
  return ObjectAddress{RelationRelationId, relation_id, 0};
}

bool has_or_replace(Node* statement) {
  return (IsA(statement, CreateFunctionStmt) && castNode(CreateFunctionStmt, statement)->replace) ||
         (IsA(statement, ViewStmt) && castNode(ViewStmt, statement)->replace);
}

bool is_replacement_error(int sqlstate) {
  return sqlstate == ERRCODE_INVALID_FUNCTION_DEFINITION ||
         sqlstate == ERRCODE_INVALID_TABLE_DEFINITION || sqlstate == ERRCODE_WRONG_OBJECT_TYPE ||
         sqlstate == ERRCODE_INSUFFICIENT_PRIVILEGE;
}

std::string get_object_sql(const ObjectAddress& object) {
  return fmt::format("{} {}", object.classId == ProcedureRelationId ? "ROUTINE" : "VIEW",
                     pg_call([&] { return getObjectIdentity(&object, false); }));
}

// CASCADE would remove policies and constraints.
void remove_conflicting_object(const ObjectAddress& object) {
  const std::string object_sql = get_object_sql(object);
  const std::string new_name = fmt::format("replaced_{:016x}", get_statement_id());
  const auto drop_object = [&] {
    pg_call([&] {
      performDeletion(&object, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
      CommandCounterIncrement();
    });
  };
  if (try_definition(fmt::format("{} is renamed to {}", object_sql, new_name), drop_object)) return;
  execute_sql_as(BOOTSTRAP_SUPERUSERID, fmt::format("ALTER {} RENAME TO {}", object_sql, new_name));
}

}  // namespace nyala
