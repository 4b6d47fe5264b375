#include "gateway/ddl/migration/revived_privileges.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <span>
#include <sstream>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/migration/revived_objects.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/indexing.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_proc.h>
#include <commands/seclabel.h>
#include <utils/acl.h>
#include <utils/array.h>
#include <utils/fmgroids.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// Of an object that the old replay lost: the start time of the transaction that last defined it.
constexpr char kRevivedLabel[] = "nyala revived";
/// Of a function: the roles whose grants remain only because a new function has one for PUBLIC.
constexpr char kPublicGranteesLabel[] = "nyala public grantees";
/// Has kRevivedLabel if any object has had it.
constexpr ObjectAddress kAnyObject = {NamespaceRelationId, PG_CATALOG_NAMESPACE, 0};
constexpr AclMode kAllPrivileges = ~AclMode{0};

/// Returns an empty string if there is none.
std::string read_label(const char* label_name, const ObjectAddress& object) {
  const char* text = pg_call([&] { return GetSecurityLabel(&object, label_name); });
  return text == nullptr ? "" : text;
}

void write_label(const char* label_name, const ObjectAddress& object, const std::string& text) {
  pg_call([&] {
    SetSecurityLabel(&object, label_name, text.c_str());
    CommandCounterIncrement();
  });
}

bool is_revived(const ObjectAddress& object) { return !read_label(kRevivedLabel, object).empty(); }

template <class Row>
std::vector<Row> read_written_rows(Oid catalog_id, CommandId first_command_id) {
  return read_catalog_rows<Row>(
      catalog_id, [&](HeapTuple tuple) { return is_written_since(tuple, first_command_id); });
}

bool has_revived_target(const FormData_pg_depend& row) {
  if (row.refclassid != TypeRelationId) return is_revived({row.refclassid, row.refobjid, 0});
  return is_revived(
      {RelationRelationId, pg_call([&] { return get_typ_typrelid(row.refobjid); }), 0});
}

/// True if the old replay skipped the statement, which has run since `first_command_id`.
bool was_statement_skipped(Node* statement, const LoggedStatement& logged,
                           CommandId first_command_id) {
  for (const VariableSetStmt* setting : list_stored_settings(statement)) {
    for (const char* name : {"role", "session_authorization"}) {
      if (setting->name != nullptr && pg_strcasecmp(setting->name, name) == 0) return true;
    }
  }
  for (const auto& [name, value] : logged.settings) {
    const bool is_lexer_setting =
        name == "standard_conforming_strings" || name == "backslash_quote";
    if (is_lexer_setting && value != get_setting(name.c_str())) return true;
  }
  return is_revived(kAnyObject) && std::ranges::any_of(read_written_rows<FormData_pg_depend>(
                                                           DependRelationId, first_command_id),
                                                       has_revived_target);
}

std::span<const AclItem> list_acl_items(const Acl* acl) {
  return {ACL_DAT(acl), static_cast<size_t>(ACL_NUM(acl))};
}

/// Returns the privileges and grant options that name `grantee_id` itself.
AclMode get_direct_privileges(const Acl* acl, Oid grantee_id) {
  AclMode privileges = 0;
  for (const AclItem& item : list_acl_items(acl)) {
    if (item.ai_grantee == grantee_id) privileges |= item.ai_privs;
  }
  return privileges;
}

/// Describes a function, a view or a view's column.
struct ObjectPrivileges {
  Oid owner_id = InvalidOid;
  Acl* acl = nullptr;
};

// The next five require PostgreSQL mode.

ObjectType get_acl_type(const ObjectAddress& object) {
  if (object.objectSubId != 0) return OBJECT_COLUMN;
  return object.classId == ProcedureRelationId ? OBJECT_FUNCTION : OBJECT_TABLE;
}

ObjectPrivileges read_privileges(const ObjectAddress& object) {
  const int cache_id = get_object_catcache_oid(object.classId);
  const HeapTuple tuple = SearchSysCacheCopy1(cache_id, ObjectIdGetDatum(object.objectId));
  const Oid owner_id = DatumGetObjectId(
      SysCacheGetAttrNotNull(cache_id, tuple, get_object_attnum_owner(object.classId)));
  bool is_null = false;
  const auto column_number = static_cast<AttrNumber>(object.objectSubId);
  const Datum acl =
      column_number == 0
          ? SysCacheGetAttr(cache_id, tuple, get_object_attnum_acl(object.classId), &is_null)
          : SysCacheGetAttr(ATTNUM, SearchSysCacheCopyAttNum(object.objectId, column_number),
                            Anum_pg_attribute_attacl, &is_null);
  return {owner_id, is_null ? acldefault(get_acl_type(object), owner_id) : DatumGetAclP(acl)};
}

/// Returns the ACL that `object` would get if the current role created it now.
Acl* make_initial_acl(const ObjectAddress& object) {
  Acl* acl = get_user_default_acl(get_acl_type(object), GetUserId(), get_object_namespace(&object));
  return acl != nullptr ? acl : acldefault(get_acl_type(object), GetUserId());
}

void write_acl(const ObjectAddress& object, const Acl* acl) {
  const ObjectPrivileges previous = read_privileges(object);
  if (aclequal(previous.acl, acl)) return;
  ereport(LOG, errmsg("an earlier version may have lost %s before OR REPLACE, so its privileges "
                      "were reduced from %s to %s",
                      getObjectDescription(&object, false),
                      OidOutputFunctionCall(F_ARRAY_OUT, PointerGetDatum(previous.acl)),
                      OidOutputFunctionCall(F_ARRAY_OUT, PointerGetDatum(acl))));
  const auto column_number = static_cast<AttrNumber>(object.objectSubId);
  const bool is_column = column_number != 0;
  const Relation catalog =
      table_open(is_column ? AttributeRelationId : object.classId, RowExclusiveLock);
  HeapTuple tuple = is_column ? SearchSysCacheCopyAttNum(object.objectId, column_number)
                              : SearchSysCacheCopy1(get_object_catcache_oid(object.classId),
                                                    ObjectIdGetDatum(object.objectId));
  const int acl_number =
      is_column ? Anum_pg_attribute_attacl : get_object_attnum_acl(object.classId);
  const Datum value = PointerGetDatum(acl);
  const bool is_null = is_column && ACL_NUM(acl) == 0;
  tuple =
      heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1, &acl_number, &value, &is_null);
  CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
  table_close(catalog, RowExclusiveLock);
  Oid* old_role_ids = nullptr;
  Oid* new_role_ids = nullptr;
  const int old_count = aclmembers(previous.acl, &old_role_ids);
  const int new_count = aclmembers(acl, &new_role_ids);
  updateAclDependencies(object.classId, object.objectId, column_number, previous.owner_id,
                        old_count, old_role_ids, new_count, new_role_ids);
  CommandCounterIncrement();
}

/// Leaves each grantee only the privileges in `get_mask(grantee_id)`, as grants of the owner.
void restrict_privileges(const ObjectAddress& object, const auto& get_mask) {
  const ObjectPrivileges previous = read_privileges(object);
  Acl* acl = make_empty_acl();
  for (AclItem item : list_acl_items(previous.acl)) {
    item.ai_grantor = previous.owner_id;
    item.ai_privs &= get_mask(item.ai_grantee);
    acl = aclupdate(acl, &item, ACL_MODECHG_ADD, previous.owner_id, DROP_RESTRICT);
  }
  write_acl(object, acl);
}

void assign_current_owner(const ObjectAddress& object) {
  if (pg_call([&] { return read_privileges(object).owner_id; }) == GetUserId()) return;
  const char* role_name = pg_call([] { return GetUserNameFromId(GetUserId(), false); });
  execute_sql_as(BOOTSTRAP_SUPERUSERID, fmt::format("ALTER {} OWNER TO {}", get_object_sql(object),
                                                    quote_sql_identifier(role_name)));
}

/// Removes the privileges that a new object would lack, other than the owner's.
void remove_inherited_privileges(const ObjectAddress& object) {
  const Acl* initial_acl = pg_call([&] { return make_initial_acl(object); });
  const auto [owner_id, old_acl] = pg_call([&] { return read_privileges(object); });
  const auto can_execute = [](const Acl* acl, Oid role_id) {
    return (get_direct_privileges(acl, role_id) & ACL_EXECUTE) != 0;
  };
  std::set<Oid> public_grantee_ids;
  if (can_execute(initial_acl, ACL_ID_PUBLIC) && !can_execute(old_acl, ACL_ID_PUBLIC)) {
    for (const AclItem& item : list_acl_items(old_acl)) {
      if (!can_execute(initial_acl, item.ai_grantee)) public_grantee_ids.insert(item.ai_grantee);
    }
    public_grantee_ids.erase(owner_id);
  }
  pg_call([&] {
    restrict_privileges(object, [&](Oid role_id) -> AclMode {
      if (role_id == owner_id) return kAllPrivileges;
      return public_grantee_ids.contains(role_id) ? ACL_EXECUTE
                                                  : get_direct_privileges(initial_acl, role_id);
    });
  });
  if (object.classId == ProcedureRelationId) {
    return write_label(kPublicGranteesLabel, object,
                       fmt::to_string(fmt::join(public_grantee_ids, " ")));
  }
  const int column_count = OpenRelation(object.objectId, NoLock).get_relation()->rd_att->natts;
  for (int number = 1; number <= column_count; ++number) {
    pg_call([&] { write_acl({object.classId, object.objectId, number}, make_empty_acl()); });
  }
}

/// `statement` has changed the privileges of `function`.
void update_public_grantees(const GrantStmt* statement, const ObjectAddress& function) {
  std::istringstream label(read_label(kPublicGranteesLabel, function));
  std::set<Oid> role_ids(std::from_range, std::views::istream<Oid>(label));
  if (role_ids.empty()) return;
  foreach_node(RoleSpec, grantee, statement->grantees) {
    if (grantee->roletype != ROLESPEC_PUBLIC) {
      if (statement->is_grant)
        role_ids.erase(pg_call([&] { return get_rolespec_oid(grantee, false); }));
    } else if (!statement->is_grant && !statement->grant_option) {
      pg_call([&] {
        restrict_privileges(function,
                            [&](Oid id) { return role_ids.contains(id) ? 0 : kAllPrivileges; });
      });
      role_ids.clear();
    }
  }
  write_label(kPublicGranteesLabel, function, fmt::to_string(fmt::join(role_ids, " ")));
}

/// Returns the function, view or table that `statement` has created or replaced.
std::optional<ObjectAddress> find_defined_object(Node* statement) {
  if (IsA(statement, CreateStmt)) {
    return ObjectAddress{RelationRelationId,
                         find_created_relation(castNode(CreateStmt, statement)->relation), 0};
  }
  if (!IsA(statement, CreateFunctionStmt) && !IsA(statement, ViewStmt)) return std::nullopt;
  return find_conflicting_object(statement);
}

}  // namespace

void run_legacy_statement(Node* statement, const LoggedStatement& logged,
                          const std::function<void()>& run_statement) {
  pg_call([] { CommandCounterIncrement(); });
  const CommandId first_command_id = GetCurrentCommandId(false);
  const auto previous = has_or_replace(statement) ? find_defined_object(statement) : std::nullopt;
  run_statement();
  pg_call([] {
    CommandCounterIncrement();
    InvalidateCatalogSnapshot();
  });
  if (IsA(statement, GrantStmt) && is_revived(kAnyObject)) {
    for (const auto& row :
         read_written_rows<FormData_pg_proc>(ProcedureRelationId, first_command_id)) {
      update_public_grantees(castNode(GrantStmt, statement), {ProcedureRelationId, row.oid, 0});
    }
  }
  const std::optional<ObjectAddress> object = find_defined_object(statement);
  if (!object) return;
  const std::string start_time = std::to_string(logged.transaction_start_time);
  const bool is_replaced = previous && previous->objectId == object->objectId;
  const std::string previous_time = read_label(kRevivedLabel, *object);
  if (is_replaced && previous_time.empty()) return;
  // This comes first, because a view depends on itself.
  if (is_replaced) write_label(kRevivedLabel, *object, "");
  const bool was_skipped = was_statement_skipped(statement, logged, first_command_id);
  // A transaction had the objects that it defined itself.
  if (is_replaced && (logged.transaction_start_time == 0 || previous_time != start_time)) {
    // A view runs with its owner's privileges, so these rise only as they did in the old replay.
    if (!was_skipped) assign_current_owner(*object);
    remove_inherited_privileges(*object);
  }
  if (!was_skipped) return;
  write_label(kRevivedLabel, *object, start_time);
  write_label(kRevivedLabel, kAnyObject, start_time);
}

}  // namespace nyala
