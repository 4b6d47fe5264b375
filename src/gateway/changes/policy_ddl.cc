#include "gateway/changes/policy_ddl.h"

#include <algorithm>
#include <vector>

#include "gateway/catalog/history/catalog_reads.h"
#include "gateway/catalog/history/role_history.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rowsecurity.h>
}

namespace nyala {
namespace {

/// Collects the facts on which the objects of a policy depend.
class PolicyFacts {
 public:
  void add_relation(Oid relation_id) {
    if (relation_id < FirstNormalObjectId) {
      facts_.insert(facts_.end(), {get_catalog_fact(relation_id), kAllRoleNames});
      return;
    }
    // The search has locked it, unless it was dropped.
    if (pg_call([&] { return get_rel_relkind(relation_id); }) == '\0')
      return add_dependency(CatalogDependency::kAllCatalogs);
    const OpenRelation open_relation(relation_id, AccessShareLock);
    const Relation relation = open_relation.get_relation();
    for (const FactKind kind : {FactKind::kRelationName, FactKind::kColumnNames,
                                FactKind::kRowSecurity, FactKind::kOwner}) {
      facts_.push_back({kind, {RelationRelationId, relation_id, 0}});
    }
    // Number 0 is the relation itself.
    for (int number = 0; number <= RelationGetNumberOfAttributes(relation); ++number)
      add_object({RelationRelationId, relation_id, number}, ACL_SELECT);
    add_object({NamespaceRelationId, RelationGetNamespace(relation), 0}, ACL_USAGE);
    if (relation->rd_rel->relkind == RELKIND_VIEW) {
      role_ids_.insert(relation->rd_rel->relowner);
      add_dependency(get_type_dependency(
          reinterpret_cast<Node*>(pg_call([&] { return get_view_query(relation); }))));
    }
    const List* policies = relation->rd_rsdesc != nullptr ? relation->rd_rsdesc->policies : NIL;
    foreach_ptr(RowSecurityPolicy, policy, policies)
        add_dependency(get_type_dependency(reinterpret_cast<Node*>(policy->qual)));
  }

  void add_function(Oid function_id) {
    const HeapTuple tuple = pg_call([&] { return SearchSysCacheCopy1(PROCOID, function_id); });
    if (tuple == nullptr) return;
    const auto& fields = *static_cast<Form_pg_proc>(GETSTRUCT(tuple));
    add_dependency(get_function_dependency(function_id));
    add_object({ProcedureRelationId, function_id, 0}, ACL_EXECUTE);
    add_object({NamespaceRelationId, fields.pronamespace, 0}, ACL_USAGE);
    if (fields.prosecdef) role_ids_.insert(fields.proowner);
    if (std::string_view(NameStr(fields.proname)).starts_with("enum_"))
      facts_.push_back(kAllEnumValues);
  }

  bool has_changed(const CatalogChanges& changes) const {
    const auto is_changed = [&](const Fact& fact) { return changes.has_changed(fact); };
    const auto is_affected = [&](Oid role_id) {
      const RoleHistory role(changes, role_id);
      return role.has_changed_memberships() || std::ranges::any_of(grants_, [&](const Fact& grant) {
               return role.is_affected_by_change(grant);
             });
    };
    return std::ranges::any_of(facts_, is_changed) || std::ranges::any_of(role_ids_, is_affected);
  }

 private:
  void add_object(ObjectAddress object, AclMode privilege) {
    facts_.push_back({FactKind::kDefinition, object});
    grants_.push_back({.kind = FactKind::kGrant, .object = object, .privilege = privilege});
  }

  void add_dependency(CatalogDependency dependency) {
    if (dependency == CatalogDependency::kNone) return;
    facts_.push_back(dependency == CatalogDependency::kRoles ? kAllRoleNames : kAllCatalogs);
  }

  std::vector<Fact> facts_{kAllBodyDependencies, kAllTypeNames, kAllSchemas};
  /// Without a role. They count for each of `role_ids_`, whose privileges a body may use.
  std::vector<Fact> grants_;
  absl::flat_hash_set<Oid> role_ids_{GetUserId()};
};

/// True if one of `words` was the name of a relation that the search can no longer find.
bool has_lost_relation(const CatalogChanges& changes,
                       const absl::flat_hash_set<std::string>& words) {
  for (const auto& schema : read_catalog_rows<FormData_pg_namespace>(NamespaceRelationId)) {
    const auto is_lost_name = [&](std::string_view word) {
      return changes.has_changed(
          {.kind = FactKind::kName, .object = {RelationRelationId, schema.oid, 0}, .name = word});
    };
    if (std::ranges::any_of(words, is_lost_name)) return true;
  }
  return false;
}

}  // namespace

bool may_ddl_affect_bodies(const PolicyTables& policy, Timestamp timestamp) {
  if (policy.body_words.empty()) return false;
  const std::shared_ptr<const CatalogChanges> changes = get_changes_since(timestamp);
  if (changes->is_empty()) return false;
  PolicyFacts facts;
  for (const Oid relation_id : policy.reached_relation_ids) facts.add_relation(relation_id);
  for (const Oid function_id : policy.reached_function_ids) facts.add_function(function_id);
  return facts.has_changed(*changes) || has_lost_relation(*changes, policy.body_words);
}

}  // namespace nyala
