#include "gateway/ddl/replay/replay_checks.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_collation_d.h>
#include <utils/fmgrprotos.h>
}

namespace nyala {
namespace {

/// A number of 5 or more digits that is cast to a reg* type, or given to a sequence function.
constexpr char kOidLiteralPattern[] =
    R"(\m\d{5,}'?\s*(::\s*oid\s*)?(::|\mas\M)\s*(pg_catalog\.)?reg(class|proc|type|role|name))"
    R"(|\m(nextval|currval|setval|reg(class|proc|procedure|type|role|namespace))[\s(']+\d{5,}\M)";

void check_type_name(const TypeName* type) {
  if (type == nullptr || !type->pct_type || list_length(type->names) < 2) return;
  const bool is_temporary = pg_call([&] {
    List* relation_name = list_copy_head(type->names, list_length(type->names) - 1);
    const Oid id = RangeVarGetRelid(makeRangeVarFromNameList(relation_name), NoLock, true);
    return OidIsValid(id) && get_rel_persistence(id) == RELPERSISTENCE_TEMP;
  });
  if (!is_temporary) return;
  throw_unsupported("%TYPE cannot refer to a temporary relation in a function's signature",
                    "Other gateways do not have the relation. Name the type.");
}

void check_type_references_in(List* nodes) {
  foreach_ptr(Node, node, nodes) check_type_references(node);
}

}  // namespace

void check_type_references(Node* statement) {
  if (statement == nullptr) return;
  switch (nodeTag(statement)) {
    case T_TypeName:
      return check_type_name(castNode(TypeName, statement));
    case T_FunctionParameter:
      return check_type_name(castNode(FunctionParameter, statement)->argType);
    case T_ObjectWithArgs:
      return check_type_references_in(castNode(ObjectWithArgs, statement)->objargs);
    case T_CreateFunctionStmt:
      check_type_name(castNode(CreateFunctionStmt, statement)->returnType);
      return check_type_references_in(castNode(CreateFunctionStmt, statement)->parameters);
    case T_AlterFunctionStmt:
      return check_type_references_in(castNode(AlterFunctionStmt, statement)->func->objargs);
    case T_AlterObjectSchemaStmt:
      return check_type_references(castNode(AlterObjectSchemaStmt, statement)->object);
    case T_AlterOwnerStmt:
      return check_type_references(castNode(AlterOwnerStmt, statement)->object);
    case T_CommentStmt:
      return check_type_references(castNode(CommentStmt, statement)->object);
    case T_RenameStmt:
      return check_type_references(castNode(RenameStmt, statement)->object);
    case T_DropStmt:
      return check_type_references_in(castNode(DropStmt, statement)->objects);
    case T_GrantStmt:
      return check_type_references_in(castNode(GrantStmt, statement)->objects);
    default:
      return;
  }
}

void check_oid_literals(const std::string& text) {
  const bool has_literal = pg_call([&] {
    return DatumGetBool(DirectFunctionCall2Coll(texticregexeq, C_COLLATION_OID,
                                                CStringGetTextDatum(text.c_str()),
                                                CStringGetTextDatum(kOidLiteralPattern)));
  });
  if (!has_literal) return;
  throw_unsupported("DDL cannot refer to an object by its OID",
                    "OIDs differ between gateways. Give the name, as in 'orders'::regclass.");
}

void check_unlogged_object(Oid class_id, Oid object_id) {
  if (class_id == CollationRelationId) throw_unsupported("collations cannot be created in Nyala");
  if (class_id != RelationRelationId ||
      OpenRelation(object_id, NoLock).get_relation()->rd_rel->relpersistence ==
          RELPERSISTENCE_TEMP) {
    return;
  }
  throw_unsupported("a query cannot create a permanent table",
                    "Use CREATE TABLE and INSERT ... SELECT, or a temporary table.");
}

void check_catalog_writes(List* permissions) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    const bool is_write = (permission->requiredPerms & (ACL_INSERT | ACL_DELETE)) != 0 ||
                          !bms_is_empty(permission->updatedCols);
    if (is_write && permission->relid < FirstNormalObjectId &&
        pg_call([&] { return get_rel_relkind(permission->relid); }) == RELKIND_RELATION) {
      throw_unsupported("a system catalog cannot be written directly",
                        "The change would reach no other gateway. Use DDL.");
    }
  }
}

}  // namespace nyala
