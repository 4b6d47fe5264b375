#include "gateway/catalog/history/role_history.h"

#include <algorithm>

#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/pg_auth_members.h>
#include <catalog/pg_authid_d.h>
#include <utils/catcache.h>
}

namespace nyala {
namespace {

std::vector<AclItem> read_object_acl(ObjectAddress object) {
  const bool is_column = object.objectSubId != 0;
  bool is_null = true;
  ObjectType type = OBJECT_COLUMN;
  Oid owner_id = InvalidOid;
  const Datum acl = pg_call([&]() -> Datum {
    const int cache_id = is_column ? ATTNUM : get_object_catcache_oid(object.classId);
    const HeapTuple tuple = SearchSysCacheCopy(cache_id, ObjectIdGetDatum(object.objectId),
                                               Int32GetDatum(object.objectSubId), 0, 0);
    if (tuple == nullptr) return 0;
    if (!is_column) {
      type = get_object_type(object.classId, object.objectId);
      if (object.classId == RelationRelationId) type = OBJECT_TABLE;
      owner_id = DatumGetObjectId(
          SysCacheGetAttrNotNull(cache_id, tuple, get_object_attnum_owner(object.classId)));
    }
    return SysCacheGetAttr(
        cache_id, tuple,
        is_column ? Anum_pg_attribute_attacl : get_object_attnum_acl(object.classId), &is_null);
  });
  return read_acl_items(acl, is_null, type, owner_id);
}

std::vector<FormData_pg_auth_members> read_memberships(Oid member_id) {
  CatCList* list =
      pg_call([&] { return SearchSysCacheList1(AUTHMEMMEMROLE, ObjectIdGetDatum(member_id)); });
  std::vector<FormData_pg_auth_members> rows;
  for (CatCTup* member : std::span(list->members, list->n_members))
    rows.push_back(*static_cast<Form_pg_auth_members>(GETSTRUCT(&member->tuple)));
  pg_call([&] { ReleaseSysCacheList(list); });
  return rows;
}

}  // namespace

RoleHistory::RoleHistory(const CatalogChanges& changes, Oid role_id)
    : changes_(changes),
      role_id_(role_id),
      has_existed_(!has_changed_role(FactKind::kDefinition, role_id)),
      has_same_attributes_(has_existed_ && !has_changed_role(FactKind::kRoleAttributes, role_id)),
      was_superuser_(has_same_attributes_ && pg_call([&] { return superuser_arg(role_id); })),
      inherited_role_ids_(list_roles(Membership::kUnchangedInherit)) {}

bool RoleHistory::has_changed_role(FactKind kind, Oid role_id) const {
  return changes_.has_changed({kind, {AuthIdRelationId, role_id, 0}});
}

std::vector<Oid> RoleHistory::list_roles(Membership membership) const {
  const auto is_selected = [&](const FormData_pg_auth_members& row) {
    return membership == Membership::kAny ||
           ((membership == Membership::kUnchangedSet ? row.set_option : row.inherit_option) &&
            !changes_.has_changed(
                {FactKind::kMembership, {AuthIdRelationId, row.member, 0}, row.roleid}));
  };
  std::vector<Oid> role_ids{role_id_};
  for (size_t index = 0; index < role_ids.size(); ++index) {
    for (const FormData_pg_auth_members& row : read_memberships(role_ids[index])) {
      if (is_selected(row) && !std::ranges::contains(role_ids, row.roleid))
        role_ids.push_back(row.roleid);
    }
  }
  return role_ids;
}

bool RoleHistory::has_held_privilege(ObjectAddress object, AclMode privilege) const {
  if (was_superuser_ || !has_existed_) return was_superuser_;
  if ((privilege & (ACL_SELECT | ACL_USAGE)) != 0 && has_inherited_role(ROLE_PG_READ_ALL_DATA))
    return true;
  if ((privilege & (ACL_INSERT | ACL_UPDATE | ACL_DELETE | ACL_USAGE)) != 0 &&
      has_inherited_role(ROLE_PG_WRITE_ALL_DATA)) {
    return true;
  }
  return std::ranges::any_of(read_object_acl(object), [&](const AclItem& item) {
    return (ACLITEM_GET_PRIVS(item) & privilege) != 0 &&
           (item.ai_grantee == ACL_ID_PUBLIC || has_inherited_role(item.ai_grantee)) &&
           !changes_.has_changed({FactKind::kGrant, object, item.ai_grantee, privilege});
  });
}

bool RoleHistory::has_inherited_role(Oid role_id) const {
  return was_superuser_ || std::ranges::contains(inherited_role_ids_, role_id);
}

bool RoleHistory::could_set_role(Oid role_id) const {
  return was_superuser_ || std::ranges::contains(list_roles(Membership::kUnchangedSet), role_id);
}

bool RoleHistory::has_bypassed_row_security() const {
  return has_same_attributes_ && pg_call([&] { return has_bypassrls_privilege(role_id_); });
}

bool RoleHistory::has_changed_memberships() const {
  return !has_same_attributes_ ||
         std::ranges::any_of(list_roles(Membership::kAny), [&](Oid role_id) {
           return has_changed_role(FactKind::kMembership, role_id);
         });
}

bool RoleHistory::is_affected_by_change(Fact fact) const {
  const auto has_changed_for_role = [&](Oid role_id) {
    fact.role_id = role_id;
    return changes_.has_changed(fact);
  };
  return has_changed_memberships() || has_changed_for_role(ACL_ID_PUBLIC) ||
         std::ranges::any_of(inherited_role_ids_, has_changed_for_role);
}

}  // namespace nyala
