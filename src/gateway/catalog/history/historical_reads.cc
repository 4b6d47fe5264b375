#include "gateway/catalog/history/historical_reads.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <string>
#include <vector>

#include "gateway/catalog/history/role_history.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_language_d.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc_d.h>
#include <utils/fmgroids.h>
#include <utils/varlena.h>
}

namespace nyala {
namespace {

/// How long a read waits for the timestamp of an entry that would reject it.
constexpr auto kTimestampTimeout = std::chrono::seconds(10);
constexpr int kPollMicroseconds = 1000;

/// Thrown by DependencyCheck.
struct ChangedDependency {
  const char* property;
  ObjectAddress object;
};

/// Unlike fetch_search_path, it includes the schemas that are missing or inaccessible now.
std::vector<std::string> list_search_path_names() {
  List* names = NIL;
  pg_call([&] { SplitIdentifierString(pstrdup(namespace_search_path), ',', &names); });
  std::vector<std::string> result;
  foreach_ptr(char, name, names) {
    const char* schema_name = strcmp(name, "$user") == 0
                                  ? pg_call([] { return GetUserNameFromId(GetUserId(), true); })
                                  : name;
    if (schema_name != nullptr) result.emplace_back(schema_name);
  }
  return result;
}

/// `columns` is a set of RTEPermissionInfo. Returns all columns if it is empty or has the whole
/// row.
std::vector<ObjectAddress> list_columns(Relation relation, const Bitmapset* columns) {
  const auto is_member = [&](int number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, columns);
  };
  const bool has_all_columns = bms_is_empty(columns) || is_member(InvalidAttrNumber);
  std::vector<ObjectAddress> addresses;
  for (int number = FirstLowInvalidHeapAttributeNumber + 1;
       number <= RelationGetNumberOfAttributes(relation); ++number) {
    if (number > 0 && has_all_columns
            ? !TupleDescAttr(RelationGetDescr(relation), number - 1)->attisdropped
            : number != InvalidAttrNumber && is_member(number)) {
      addresses.push_back({RelationRelationId, RelationGetRelid(relation), number});
    }
  }
  return addresses;
}

/// Adds the user-defined types of literals and casts to a List*. Requires PostgreSQL mode.
bool collect_named_types(Node* node, void* type_ids) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), collect_named_types, type_ids, 0);
  constexpr std::array kTags = {T_Const, T_CoerceViaIO, T_CoerceToDomain, T_RowExpr, T_JsonExpr};
  if (std::ranges::contains(kTags, nodeTag(node)) && exprType(node) >= FirstNormalObjectId) {
    List*& ids = *static_cast<List**>(type_ids);
    ids = list_append_unique_oid(ids, exprType(node));
  }
  return expression_tree_walker(node, collect_named_types, type_ids);
}

class DependencyCheck {
 public:
  explicit DependencyCheck(const CatalogChanges& changes) : changes_(changes) {}

  void check_relation(const RTEPermissionInfo& permission, const char* source_text) const {
    const OpenRelation open_relation(permission.relid, AccessShareLock);
    const Relation relation = open_relation.get_relation();
    const FormData_pg_class& fields = *relation->rd_rel;
    const ObjectAddress address{RelationRelationId, permission.relid, 0};
    check_current_role();
    if (fields.relpersistence == RELPERSISTENCE_TEMP) {
      // A temporary view has no history, and uses the privileges of its owner.
      if (fields.relkind == RELKIND_VIEW) check_role_switch(fields.relowner);
      return;
    }
    check_definition(address, fields.relnamespace, NameStr(fields.relname));
    if (!bms_is_empty(permission.selectedCols)) {
      for (const ObjectAddress& column : list_columns(relation, permission.selectedCols))
        require_unchanged({FactKind::kDefinition, column}, "definition");
    }
    if (changes_.has_changed({FactKind::kColumnNames, address}) &&
        may_have_used_lost_column(relation, permission.selectedCols, source_text)) {
      throw ChangedDependency{"columns", address};
    }
    // The permission does not list the columns that a policy uses.
    check_column_types(relation);
    check_role_access(relation, permission);
  }

  void check_access(const RTEPermissionInfo& permission) const {
    const OpenRelation relation(permission.relid, AccessShareLock);
    check_current_role();
    check_role_access(relation.get_relation(), permission);
    // A renamed enum value changes rows without a write.
    check_column_types(relation.get_relation());
  }

  void check_function(Oid function_id) const {
    const char* name = pg_call([&] { return get_func_name(function_id); });
    if (name == nullptr) return;
    const Oid schema_id = pg_call([&] { return get_func_namespace(function_id); });
    const ObjectAddress address{ProcedureRelationId, function_id, 0};
    if (function_id < FirstNormalObjectId) {
      check_search_path(address, schema_id, name);
      constexpr std::array<Oid, 4> kEnumFunctions = {
          F_ENUM_FIRST, F_ENUM_LAST, F_ENUM_RANGE_ANYENUM, F_ENUM_RANGE_ANYENUM_ANYENUM};
      if (std::ranges::contains(kEnumFunctions, function_id) &&
          changes_.has_changed(kAllEnumValues))
        throw ChangedDependency{"result", address};
      return;
    }
    // No hook sees the types in a body that the planner inlines.
    if (changes_.has_changed(kAllTypeNames) &&
        pg_call([&] { return GetSysCacheOid1(PROCOID, Anum_pg_proc_prolang, function_id); }) ==
            SQLlanguageId) {
      throw ChangedDependency{"types", address};
    }
    check_current_role();
    check_definition(address, schema_id, name);
    check_schema_usage(schema_id);
    if (!current_role_.has_held_privilege(address, ACL_EXECUTE) &&
        has_privilege(address, ACL_EXECUTE))
      throw ChangedDependency{"privileges", address};
  }

  void check_function_body(Oid function_id) const {
    if (function_id >= FirstNormalObjectId && changes_.has_changed(kAllBodyDependencies))
      throw ChangedDependency{"result", {ProcedureRelationId, function_id, 0}};
  }

  void check_catalog_rows(Oid catalog_id) const {
    // The text of an ACL has the names of roles.
    if (changes_.has_changed(get_catalog_fact(catalog_id)) || changes_.has_changed(kAllRoleNames))
      throw ChangedDependency{"rows", {RelationRelationId, catalog_id, 0}};
  }

  void check_catalog_dependency(CatalogDependency dependency) const {
    if (dependency == CatalogDependency::kRoles && current_role_.has_changed_memberships())
      throw ChangedDependency{"memberships", {AuthIdRelationId, GetUserId(), 0}};
    if (changes_.has_changed(dependency == CatalogDependency::kRoles ? kAllRoleNames
                                                                     : kAllCatalogs)) {
      throw ChangedDependency{"results of the information functions and object identifier types",
                              {NamespaceRelationId, PG_CATALOG_NAMESPACE, 0}};
    }
  }

  void check_named_type(Oid type_id) const {
    const auto* type = pg_call([&] {
      const HeapTuple tuple = SearchSysCacheCopy1(TYPEOID, type_id);
      if (tuple == nullptr) elog(ERROR, "cache lookup failed for type %u", type_id);
      return static_cast<Form_pg_type>(GETSTRUCT(tuple));
    });
    if (IsTrueArrayType(type)) return check_named_type(type->typelem);
    const ObjectAddress address = OidIsValid(type->typrelid)
                                      ? ObjectAddress{RelationRelationId, type->typrelid, 0}
                                      : ObjectAddress{TypeRelationId, type_id, 0};
    check_definition(address, type->typnamespace, NameStr(type->typname));
    if (!OidIsValid(type->typrelid)) return check_type(type_id);
    require_unchanged({FactKind::kColumnNames, address}, "columns");
    const OpenRelation relation(type->typrelid, AccessShareLock);
    for (const ObjectAddress& column : list_columns(relation.get_relation(), nullptr))
      require_unchanged({FactKind::kDefinition, column}, "definition");
    check_column_types(relation.get_relation());
  }

 private:
  /// Without it, PostgreSQL either raises its own error or does not require the privilege.
  static bool has_privilege(ObjectAddress object, AclMode privilege) {
    return pg_call([&] {
      return object_aclcheck(object.classId, object.objectId, GetUserId(), privilege) ==
             ACLCHECK_OK;
    });
  }

  void require_unchanged(const Fact& fact, const char* property) const {
    if (changes_.has_changed(fact)) throw ChangedDependency{property, fact.object};
  }

  void check_role_switch(Oid role_id) const {
    if (!login_role_.could_set_role(role_id))
      throw ChangedDependency{"members", {AuthIdRelationId, role_id, 0}};
  }

  void check_current_role() const {
    check_role_switch(GetOuterUserId());
    // Only the privileges of a SECURITY DEFINER function's owner allow choosing its timestamp.
    if (GetUserId() != GetOuterUserId() &&
        pg_call([] { return is_member_of_role(GetSessionUserId(), GetUserId()); }) &&
        !RoleHistory(changes_, GetOuterUserId()).has_inherited_role(GetUserId())) {
      check_role_switch(GetUserId());
    }
  }

  void check_definition(ObjectAddress object, Oid schema_id, const char* name) const {
    require_unchanged({FactKind::kDefinition, object}, "definition");
    require_unchanged({FactKind::kDefinition, {NamespaceRelationId, schema_id, 0}}, "name");
    check_search_path(object, schema_id, name);
  }

  /// Rejects the read if `name` may have resolved to another object, which is now gone or hidden.
  void check_search_path(ObjectAddress object, Oid own_schema_id, const char* name) const {
    std::vector<std::string> schema_names = list_search_path_names();
    const std::string own_schema_name = pg_call([&] { return get_namespace_name(own_schema_id); });
    const auto own_entry = std::ranges::find(schema_names, own_schema_name);
    // A relation is the first of its name, but all functions of a name are candidates.
    const bool is_function = object.classId == ProcedureRelationId;
    const bool is_renamed = changes_.has_changed({FactKind::kRelationName, object});
    if (own_entry == schema_names.end() && own_schema_id != PG_CATALOG_NAMESPACE) {
      schema_names.clear();
    } else if (!is_function && !is_renamed) {
      schema_names.erase(own_entry, schema_names.end());
    }
    const auto may_have_had_object = [&](const std::string& schema_name) {
      if (has_lost_name(NamespaceRelationId, InvalidOid, schema_name)) return true;
      const Oid schema_id = pg_call([&] { return get_namespace_oid(schema_name.c_str(), true); });
      if (is_renamed && schema_id != own_schema_id &&
          OidIsValid(pg_call([&] { return get_relname_relid(name, schema_id); }))) {
        return true;
      }
      const ObjectAddress schema{NamespaceRelationId, schema_id, 0};
      return OidIsValid(schema_id) &&
             (has_lost_name(object.classId, schema_id, name) ||
              (!has_privilege(schema, ACL_USAGE) &&
               current_role_.is_affected_by_change(
                   {.kind = FactKind::kGrant, .object = schema, .privilege = ACL_USAGE})));
    };
    if (has_lost_name(object.classId, own_schema_id, name) ||
        std::ranges::any_of(schema_names, may_have_had_object)) {
      throw ChangedDependency{"resolution of the name", object};
    }
  }

  /// A plan does not show how the statement chose its columns, but its words bound the
  /// possibilities.
  bool may_have_used_lost_column(Relation relation, const Bitmapset* columns,
                                 const char* source_text) const {
    if (source_text == nullptr || bms_is_member(-FirstLowInvalidHeapAttributeNumber, columns))
      return true;
    const std::string text = fmt::format("{} {}", source_text, absl::AsciiStrToLower(source_text));
    const absl::flat_hash_set<std::string_view> words =
        absl::StrSplit(text, absl::ByAnyChar(" \t\n\r\f\v\"'()[],;:.+-*/<>=~!@#%^&|`?"));
    const auto is_lost_name = [&](std::string_view word) {
      return has_lost_name(AttributeRelationId, RelationGetRelid(relation), word);
    };
    if (words.contains("natural") || std::ranges::any_of(words, is_lost_name)) return true;
    const std::vector<ObjectAddress> all_columns = list_columns(relation, nullptr);
    const auto is_named = [&](const ObjectAddress& column) {
      return words.contains(
          NameStr(TupleDescAttr(RelationGetDescr(relation), column.objectSubId - 1)->attname));
    };
    return !bms_is_empty(columns) && list_columns(relation, columns).size() >= all_columns.size() &&
           (text.contains('*') || words.contains("table") || words.contains("copy") ||
            !std::ranges::all_of(all_columns, is_named));
  }

  bool has_lost_name(Oid class_id, Oid parent_id, std::string_view name) const {
    return changes_.has_changed(
        {.kind = FactKind::kName, .object = {class_id, parent_id, 0}, .name = name});
  }

  void check_type(Oid type_id) const {
    while (type_id >= FirstNormalObjectId) {
      type_id = pg_call([&] { return getBaseType(type_id); });
      require_unchanged({FactKind::kDefinition, {TypeRelationId, type_id, 0}}, "labels");
      type_id = pg_call([&] { return get_element_type(type_id); });
    }
  }

  void check_column_types(Relation relation) const {
    for (const ObjectAddress& column : list_columns(relation, nullptr))
      check_type(TupleDescAttr(RelationGetDescr(relation), column.objectSubId - 1)->atttypid);
  }

  void check_role_access(Relation relation, const RTEPermissionInfo& permission) const {
    const bool is_in_view = OidIsValid(permission.checkAsUser);
    const RoleHistory role =
        is_in_view ? RoleHistory(changes_, permission.checkAsUser) : current_role_;
    if (!is_in_view) {
      check_schema_usage(RelationGetNamespace(relation));
      check_former_schemas({RelationRelationId, RelationGetRelid(relation), 0});
    }
    check_relation_privileges(relation, permission, role);
    check_row_security(relation, role);
    check_partition_row_security(RelationGetRelid(relation), role);
  }

  /// Unless the table forces row security now, the plan accesses it as its owner. It may have
  /// forced it at the snapshot.
  void check_partition_row_security(Oid relation_id, const RoleHistory& role) const {
    const Oid table_id = pg_call([&] { return find_partition_parent(relation_id); });
    const ObjectAddress table{RelationRelationId, table_id, 0};
    if (OidIsValid(table_id) && (changes_.has_changed({FactKind::kRowSecurity, table}) ||
                                 changes_.has_changed({FactKind::kOwner, table}))) {
      check_row_security(OpenRelation(table_id, AccessShareLock).get_relation(), role);
    }
  }

  void check_schema_usage(Oid schema_id) const {
    const ObjectAddress schema{NamespaceRelationId, schema_id, 0};
    if (!current_role_.has_held_privilege(schema, ACL_USAGE) && has_privilege(schema, ACL_USAGE))
      throw ChangedDependency{"privileges", schema};
  }

  void check_former_schemas(ObjectAddress relation) const {
    if (!changes_.has_changed({FactKind::kSchemaMembership, relation}) ||
        current_role_.has_inherited_role(ROLE_PG_READ_ALL_DATA)) {
      return;
    }
    // The privileges on a dropped schema are unknown.
    if (changes_.has_changed(kAllSchemas)) throw ChangedDependency{"schema", relation};
    for (const auto& schema : read_catalog_rows<FormData_pg_namespace>(NamespaceRelationId)) {
      if (changes_.has_changed({FactKind::kSchemaMembership, relation, schema.oid}) &&
          !current_role_.has_held_privilege({NamespaceRelationId, schema.oid, 0}, ACL_USAGE)) {
        throw ChangedDependency{"schema", relation};
      }
    }
  }

  /// Follows ExecCheckOneRelPerms.
  static void check_relation_privileges(Relation relation, const RTEPermissionInfo& permission,
                                        const RoleHistory& role) {
    const ObjectAddress address{RelationRelationId, permission.relid, 0};
    const std::pair<AclMode, const Bitmapset*> requirements[] = {
        {ACL_SELECT, permission.selectedCols},
        {ACL_INSERT, permission.insertedCols},
        {ACL_UPDATE, permission.updatedCols},
        {ACL_DELETE, nullptr}};
    for (const auto& [privilege, columns] : requirements) {
      const auto is_held = [&](ObjectAddress object) {
        return role.has_held_privilege(object, privilege);
      };
      if ((permission.requiredPerms & privilege) == 0 || is_held(address)) continue;
      const std::vector<ObjectAddress> addresses = list_columns(relation, columns);
      if (bms_is_empty(columns) ? std::ranges::none_of(addresses, is_held)
                                : !std::ranges::all_of(addresses, is_held)) {
        throw ChangedDependency{"privileges", address};
      }
    }
  }

  /// Follows check_enable_rls.
  void check_row_security(Relation relation, const RoleHistory& role) const {
    const FormData_pg_class& fields = *relation->rd_rel;
    const ObjectAddress table{RelationRelationId, RelationGetRelid(relation), 0};
    if (role.has_bypassed_row_security() ||
        (!fields.relforcerowsecurity && role.has_inherited_role(fields.relowner) &&
         !changes_.has_changed({FactKind::kOwner, table}))) {
      return;
    }
    require_unchanged({FactKind::kRowSecurity, table}, "row security");
    if (!fields.relrowsecurity) return;
    require_unchanged({FactKind::kOwner, table}, "row security");
    if (role.is_affected_by_change({FactKind::kPolicies, table}))
      throw ChangedDependency{"applicable policies", table};
  }

  const CatalogChanges& changes_;
  const RoleHistory login_role_{changes_, GetAuthenticatedUserId()};
  const RoleHistory current_role_{changes_, GetUserId()};
};

[[noreturn]] void reject_read(Timestamp timestamp, const ChangedDependency& change) {
  throw SqlError{
      .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
      .message = fmt::format(
          "DDL after the snapshot may have changed the {} of {}: snapshot={}", change.property,
          pg_call([&] { return getObjectDescription(&change.object, false); }), timestamp),
      .hint = "Read at a timestamp after that DDL."};
}

void run_check(Timestamp timestamp, const auto& check_dependencies) {
  const auto deadline = std::chrono::steady_clock::now() + kTimestampTimeout;
  while (true) {
    const std::shared_ptr<const CatalogChanges> changes = get_changes_since(timestamp);
    if (changes->is_empty()) return;
    try {
      return check_dependencies(DependencyCheck(*changes));
    } catch (const ChangedDependency& change) {
      if (!changes->are_provisional || std::chrono::steady_clock::now() > deadline)
        reject_read(timestamp, change);
    }
    while (get_changes_since(timestamp) == changes &&
           std::chrono::steady_clock::now() <= deadline) {
      pg_call([] {
        pg_usleep(kPollMicroseconds);
        CHECK_FOR_INTERRUPTS();
      });
    }
  }
}

}  // namespace

void check_historical_relation(Timestamp timestamp, const RTEPermissionInfo& permission,
                               const char* source_text) {
  if (permission.relid < FirstNormalObjectId) return;
  run_check(timestamp,
            [&](const DependencyCheck& check) { check.check_relation(permission, source_text); });
}

void check_historical_access(Timestamp timestamp, const RTEPermissionInfo& permission) {
  run_check(timestamp, [&](const DependencyCheck& check) { check.check_access(permission); });
}

void check_historical_catalog(Timestamp timestamp, Oid catalog_id, SnapshotData* snapshot) {
  run_check(timestamp, [&](const DependencyCheck& check) { check.check_catalog_rows(catalog_id); });
  if (read_visible_position(snapshot) >= get_changes_since(timestamp)->position) return;
  throw SqlError{
      .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
      .message = fmt::format("the transaction reads system catalog {} as it was before DDL that "
                             "precedes the snapshot: snapshot={}",
                             pg_call([&] { return get_rel_name(catalog_id); }), timestamp),
      .hint = "Read in a new transaction."};
}

void check_historical_dependency(Timestamp timestamp, CatalogDependency dependency) {
  if (dependency == CatalogDependency::kNone) return;
  run_check(timestamp,
            [&](const DependencyCheck& check) { check.check_catalog_dependency(dependency); });
}

void check_historical_types(Timestamp timestamp, Query* query) {
  List* type_ids = NIL;
  pg_call([&] { collect_named_types(reinterpret_cast<Node*>(query), &type_ids); });
  foreach_oid(type_id, type_ids) {
    run_check(timestamp, [&](const DependencyCheck& check) { check.check_named_type(type_id); });
  }
}

void check_historical_function(Timestamp timestamp, Oid function_id) {
  run_check(timestamp, [&](const DependencyCheck& check) { check.check_function(function_id); });
}

void check_policy_function(Timestamp timestamp, Oid function_id) {
  check_historical_function(timestamp, function_id);
  check_historical_dependency(timestamp, get_function_dependency(function_id));
  run_check(timestamp,
            [&](const DependencyCheck& check) { check.check_function_body(function_id); });
}

}  // namespace nyala
