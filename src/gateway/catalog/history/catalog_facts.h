// Splits the system catalogs into *facts*: the smallest parts on which the result of a query, or
// the permission to run it, can depend. See journal/design/historical-reads.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/objectaddress.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_enum_d.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_proc_d.h>
#include <utils/acl.h>
}

namespace nyala {

enum class FactKind : uint8_t {
  /// What the object is, such as the type of a column or the body of a view or function. It
  /// includes
  /// the name, except for a relation. That of an enum type changes when a value loses its label.
  kDefinition,
  /// Changes when an object in the schema `object`, or a column of that relation, loses `name`.
  kName,
  /// The name and schema of a relation.
  kRelationName,
  /// Changes when any column of a relation loses its name.
  kColumnNames,
  /// `role_id` has `privilege`.
  kGrant,
  kRowSecurity,
  /// The owner of a table, and whether its row security applies to the owner.
  kOwner,
  /// The policies of a table for `role_id`.
  kPolicies,
  /// SUPERUSER and BYPASSRLS.
  kRoleAttributes,
  /// The role `object` is a member of `role_id`. Without one, all of its memberships.
  kMembership,
  /// All rows of the system catalog `object`. Without one, it changes with all DDL.
  kCatalogRows,
  /// Changes when a relation leaves the schema `role_id`. Without one, when it leaves any.
  kSchemaMembership,
};

using FactId = uint64_t;

struct Fact {
  /// Raises no error. A collision can only make a fact count as changed.
  FactId get_id() const;

  FactKind kind;
  ObjectAddress object;
  /// ACL_ID_PUBLIC is 0.
  Oid role_id = InvalidOid;
  AclMode privilege = 0;
  std::string_view name;
};

/// Changes when any enum type, enum value or domain loses its name.
inline constexpr Fact kAllTypeNames{FactKind::kDefinition, {TypeRelationId, InvalidOid, 0}};
/// Changes when any role gets or loses a name.
inline constexpr Fact kAllRoleNames{FactKind::kDefinition, {AuthIdRelationId, InvalidOid, 0}};
/// Changes when any schema is dropped.
inline constexpr Fact kAllSchemas{FactKind::kDefinition, {NamespaceRelationId, InvalidOid, 0}};
inline constexpr Fact kAllCatalogs{FactKind::kCatalogRows, {}};
/// Changes when any enum type gets a value.
inline constexpr Fact kAllEnumValues{FactKind::kDefinition, {EnumRelationId, InvalidOid, 0}};
/// Changes with what the body of a function can depend on: any function, any row security, and any
/// view that existed before. The catalog does not list the dependencies of a body.
inline constexpr Fact kAllBodyDependencies{FactKind::kDefinition,
                                           {ProcedureRelationId, InvalidOid, 0}};

/// Returns a fact that changes whenever DDL changes a row of the system catalog.
Fact get_catalog_fact(Oid catalog_id);

/// The hook step that tells list_changed_facts whose columns to compare. Requires PostgreSQL mode.
void record_invalidated_relation(Oid relation_id);

// The following require C++ mode.

/// Returns the entries of an ACL column, or of the default ACL if `is_null`.
std::vector<AclItem> read_acl_items(Datum acl, bool is_null, ObjectType type, Oid owner_id);

/// Returns the facts that the current transaction has changed. No statement is interpreted: the
/// rows that it added are compared with those that it removed.
std::vector<FactId> list_changed_facts();

}  // namespace nyala
