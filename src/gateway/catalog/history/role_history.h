// What a role has been allowed without interruption since a timestamp: a privilege counts if no
// grant or membership through which the role has it now has changed. Requires C++ mode.
#pragma once

#include <vector>

#include "gateway/catalog/history/change_log.h"

namespace nyala {

class RoleHistory {
 public:
  /// `changes` must outlive the object.
  RoleHistory(const CatalogChanges& changes, Oid role_id);

  Oid get_role_id() const { return role_id_; }
  /// `object` is a relation, column, function or schema, and `privilege` has one bit.
  bool has_held_privilege(ObjectAddress object, AclMode privilege) const;
  bool has_inherited_role(Oid role_id) const;
  bool could_set_role(Oid role_id) const;
  bool has_bypassed_row_security() const;

  /// True if the role's attributes, or any membership that it has or had, have changed.
  bool has_changed_memberships() const;
  /// True if so, or if `fact` has changed for PUBLIC or a role whose privileges this one has.
  bool is_affected_by_change(Fact fact) const;

 private:
  enum class Membership : uint8_t { kAny, kUnchangedInherit, kUnchangedSet };

  /// Returns the role and those that it reaches through such memberships.
  std::vector<Oid> list_roles(Membership membership) const;
  bool has_changed_role(FactKind kind, Oid role_id) const;

  const CatalogChanges& changes_;
  const Oid role_id_;
  /// The role had its current name.
  const bool has_existed_;
  const bool has_same_attributes_;
  const bool was_superuser_;
  const std::vector<Oid> inherited_role_ids_;
};

}  // namespace nyala
