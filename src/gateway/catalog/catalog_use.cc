#include "gateway/catalog/catalog_use.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "common/bytes.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/objectaddress.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_proc.h>
#include <nodes/nodeFuncs.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rowsecurity.h>
#include <storage/proc.h>
#include <storage/procsignal.h>
#include <storage/sinval.h>
#include <utils/acl.h>
#include <utils/inval.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

/// The hash value with which PostgreSQL invalidates a whole cache.
constexpr uint32_t kAllEntries = 0;

}  // namespace

struct SessionCatalogView {
  CatalogVersion version;
  /// Each user-defined function that the session has called or inlined, with the calling role, and
  /// the hash of its serialize_function.
  absl::flat_hash_map<std::pair<Oid, Oid>, uint64_t> used_functions;
  /// A function has been invalidated since those hashes were computed.
  bool has_stale_definitions = false;
  /// How often one of them has changed.
  uint64_t redefinition_count = 0;
};

struct CatalogInvalidations {
  /// By cache ID and hash value, the invalidation_count after the last invalidation.
  absl::flat_hash_map<std::pair<int, uint32_t>, uint64_t> counts;
  /// The used functions that can no longer be called.
  absl::flat_hash_set<std::pair<Oid, Oid>> revoked_functions;
};

namespace {

SessionCatalogView& get_view() { return get_session_context().catalog_view.get_state(); }

CatalogInvalidations& get_invalidations() {
  return get_transaction_context().invalidations.get_state();
}

bool is_invalidated(const CatalogVersion& version, int cache_id, uint32_t hash_value) {
  return std::ranges::any_of(std::array{hash_value, kAllEntries}, [&](uint32_t candidate) {
    const auto entry = get_invalidations().counts.find({cache_id, candidate});
    return entry != get_invalidations().counts.end() && entry->second > version.invalidation_count;
  });
}

bool is_object_invalidated(const CatalogVersion& version, int cache_id, Oid object_id) {
  return is_invalidated(version, cache_id, pg_call([&] {
                          return GetSysCacheHashValue1(cache_id, ObjectIdGetDatum(object_id));
                        }));
}

bool is_role_invalidated(const CatalogVersion& version, Oid role_id) {
  return is_object_invalidated(version, AUTHOID, role_id) ||
         (is_invalidated(version, AUTHMEMMEMROLE, kAllEntries) &&
          !pg_call([&] { return superuser_arg(role_id); }));
}

bool has_changed_function(const CatalogVersion& version) {
  for (const auto& [function_id, role_id] : get_view().used_functions | std::views::keys) {
    if (is_object_invalidated(version, PROCOID, function_id)) return true;
    bool is_missing = false;
    if (is_role_invalidated(version, role_id) && pg_call([&] {
                                                   return object_aclcheck_ext(
                                                       ProcedureRelationId, function_id, role_id,
                                                       ACL_EXECUTE, &is_missing);
                                                 }) != ACLCHECK_OK) {
      get_invalidations().revoked_functions.emplace(function_id, role_id);
      if (!is_missing) return true;
    }
  }
  return false;
}

/// Requires PostgreSQL mode.
bool has_row_security(Oid relation_id) {
  const HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(relation_id));
  if (!HeapTupleIsValid(tuple)) return false;
  const bool is_enabled = static_cast<Form_pg_class>(GETSTRUCT(tuple))->relrowsecurity;
  ReleaseSysCache(tuple);
  return is_enabled;
}

Oid get_checked_role(const RTEPermissionInfo& permission, Oid user_id) {
  return OidIsValid(permission.checkAsUser) ? permission.checkAsUser : user_id;
}

/// Returns whether row security applies to the role, and then whether each policy does. The result
/// is empty for a relation without row security.
std::vector<bool> list_applied_policies(Oid relation_id, Oid role_id) {
  if (!pg_call([&] { return has_row_security(relation_id); })) return {};
  if (pg_call([&] { return check_enable_rls(relation_id, role_id, true); }) != RLS_ENABLED)
    return {false};
  std::vector<bool> is_applied = {true};
  const OpenRelation relation(relation_id, NoLock);
  foreach_ptr(RowSecurityPolicy, policy, relation.get_relation()->rd_rsdesc->policies) {
    const std::span role_ids(reinterpret_cast<const Oid*>(ARR_DATA_PTR(policy->roles)),
                             ARR_DIMS(policy->roles)[0]);
    is_applied.push_back(std::ranges::any_of(role_ids, [&](Oid id) {
      return id == ACL_ID_PUBLIC || pg_call([&] { return has_privs_of_role(role_id, id); });
    }));
  }
  return is_applied;
}

/// Returns what decides the result of a call by `role_id`, or nothing if the role cannot call it.
std::string serialize_function(Oid function_id, Oid role_id) {
  const HeapTuple tuple = pg_call([&]() -> HeapTuple {
    bool is_missing = false;
    if (object_aclcheck_ext(ProcedureRelationId, function_id, role_id, ACL_EXECUTE, &is_missing) !=
        ACLCHECK_OK) {
      return nullptr;
    }
    return SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_id));
  });
  if (tuple == nullptr) return {};
  std::string definition(static_cast<const char*>(GETSTRUCT(tuple)),
                         offsetof(FormData_pg_proc, proargtypes));
  for (const AttrNumber number : {Anum_pg_proc_proargdefaults, Anum_pg_proc_prosrc,
                                  Anum_pg_proc_prosqlbody, Anum_pg_proc_proconfig}) {
    varlena* value = pg_call([&] {
      bool is_null = false;
      const Datum stored = SysCacheGetAttr(PROCOID, tuple, number, &is_null);
      return is_null ? nullptr : PG_DETOAST_DATUM_COPY(stored);
    });
    definition += value != nullptr ? '1' : '0';
    if (value == nullptr) continue;
    definition.append(reinterpret_cast<const char*>(value), VARSIZE(value));
    pfree(value);
  }
  heap_freetuple(tuple);
  return definition;
}

// A grant to another role invalidates a function too, as does any overflow of the queue.
uint64_t count_redefinitions() {
  SessionCatalogView& view = get_view();
  while (view.has_stale_definitions) {
    const uint64_t invalidation_count = view.version.invalidation_count;
    for (auto& [function, hash] : view.used_functions) {
      const uint64_t current_hash = hash_bytes(serialize_function(function.first, function.second));
      view.redefinition_count += std::exchange(hash, current_hash) != current_hash;
    }
    view.has_stale_definitions = view.version.invalidation_count != invalidation_count;
  }
  return view.redefinition_count;
}

/// Requires PostgreSQL mode.
bool calls_user_function(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), calls_user_function, nullptr, 0);
  const auto is_user_function = [](Oid id, void*) { return id >= FirstNormalObjectId; };
  return check_functions_in_node(node, is_user_function, nullptr) ||
         expression_tree_walker(node, calls_user_function, nullptr);
}

bool can_use_schema(Oid schema_id, Oid role_id) {
  bool is_missing = false;
  return pg_call([&] {
    return object_aclcheck_ext(NamespaceRelationId, schema_id, role_id, ACL_USAGE, &is_missing) ==
           ACLCHECK_OK;
  });
}

}  // namespace

void record_function_use(Oid function_id) {
  if (function_id >= FirstNormalObjectId && IsNormalProcessingMode()) {
    cpp_call([&] {
      const std::pair key(function_id, GetUserId());
      if (get_view().used_functions.contains(key)) return;
      const uint64_t hash = hash_bytes(serialize_function(key.first, key.second));
      get_view().used_functions.emplace(key, hash);
    });
  }
}

void record_invalidation(int cache_id, uint32_t hash_value) {
  // A role can inherit any membership.
  if (cache_id == AUTHMEMMEMROLE) hash_value = kAllEntries;
  cpp_call([&] {
    get_view().has_stale_definitions |= cache_id == PROCOID;
    get_invalidations().counts[{cache_id, hash_value}] = ++get_view().version.invalidation_count;
  });
}

CatalogVersion get_catalog_version() { return get_view().version; }

CatalogVersion refresh_catalog_version() {
  const Timestamp commit_time = get_registration().applied_commits.get_last_time();
  pg_call([] { AcceptInvalidationMessages(); });
  get_view().version.commit_time = commit_time;
  return get_view().version;
}

void announce_catalog_change() {
  // A transaction that begins later receives the invalidations.
  pg_memory_barrier();
  for (ProcNumber number = 0; number < MaxConnections; ++number) {
    const volatile PGPROC* process = GetPGProcByNumber(number);
    const pid_t process_id = process->pid;
    if (process_id != 0 && process->vxid.lxid != InvalidLocalTransactionId)
      SendProcSignal(process_id, PROCSIG_CATCHUP_INTERRUPT, number);
  }
}

void follow_announced_changes(absl::FunctionRef<void()> run_statement) {
  run_statement();
  if (catchupInterruptPending && IsTransactionState()) AcceptInvalidationMessages();
}

void remove_revoked_functions() {
  for (const auto& function : get_invalidations().revoked_functions)
    get_view().used_functions.erase(function);
}

CatalogUse::CatalogUse(CatalogVersion version, const PlannedStmt* planned, List* permissions)
    : version_(version), permissions_(permissions) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    const Oid schema_id = pg_call([&] { return get_rel_namespace(permission->relid); });
    if (!can_use_schema(schema_id, user_id_) &&
        version.invalidation_count == get_view().version.invalidation_count) {
      inaccessible_schema_ids_.push_back(schema_id);
    }
    applied_policies_.push_back(
        list_applied_policies(permission->relid, get_checked_role(*permission, user_id_)));
  }
  foreach_node(PlanInvalItem, item, planned != nullptr ? planned->invalItems : NIL) {
    if (item->cacheId >= 0) objects_.emplace_back(item->cacheId, item->hashValue);
  }
  if (permissions != NIL) redefinition_count_ = count_redefinitions();
  if (version.invalidation_count != get_view().version.invalidation_count) {
    applied_policies_.clear();
    redefinition_count_.reset();
  }
}

bool CatalogUse::has_restricting_function(const RTEPermissionInfo& permission,
                                          bool has_policies) const {
  if (!has_policies && pg_call([&] { return get_rel_relkind(permission.relid); }) != RELKIND_VIEW)
    return false;
  const OpenRelation open_relation(permission.relid, NoLock);
  const Relation relation = open_relation.get_relation();
  return pg_call([&] {
    if (!has_policies) {
      return relation->rd_rel->relowner != user_id_ &&
             calls_user_function(reinterpret_cast<Node*>(get_view_query(relation)), nullptr);
    }
    foreach_ptr(RowSecurityPolicy, policy, relation->rd_rsdesc->policies) {
      if (calls_user_function(reinterpret_cast<Node*>(policy->qual), nullptr)) return true;
    }
    return false;
  });
}

// A plan lists neither the functions whose results it contains, nor those that it calls indirectly.
// So every function that the session has used counts.
bool CatalogUse::has_redefined_function() const {
  return redefinition_count_ ? *redefinition_count_ != count_redefinitions()
                             : has_changed_function(version_);
}

bool CatalogUse::revalidate_objects(bool checks_only_plan) {
  const CatalogVersion version = refresh_catalog_version();
  if (version.invalidation_count != version_.invalidation_count &&
      (has_changed_objects() || (!checks_only_plan && has_changed_function(version_)))) {
    return false;
  }
  if (!has_permissions()) return false;
  version_ = version;
  return true;
}

void CatalogUse::check_access() const {
  // It does not count the invalidations of a relation's privileges.
  const bool has_invalidations =
      refresh_catalog_version().invalidation_count != version_.invalidation_count;
  foreach_node(RTEPermissionInfo, permission, permissions_) {
    const Oid relation_id = permission->relid;
    if (!has_privileges(*permission)) {
      pg_call([&] {
        aclcheck_error(ACLCHECK_NO_PRIV, get_relkind_objtype(get_rel_relkind(relation_id)),
                       get_rel_name(relation_id));
      });
    }
    if (!has_invalidations) continue;
    const Oid role_id = get_checked_role(*permission, user_id_);
    const std::vector<bool> policies = list_applied_policies(relation_id, role_id);
    const bool has_policies = !policies.empty() && policies.front();
    if (has_restricting_function(*permission, has_policies) && has_redefined_function())
      throw_concurrent_ddl("A function of a policy or view has changed since the statement began.");
    if (!has_policies) continue;
    if (applied_policies_.empty()
            ? is_role_invalidated(version_, role_id)
            : policies != applied_policies_[foreach_current_index(permission)]) {
      throw_concurrent_ddl("The row security of a table has changed since the statement began.");
    }
  }
}

bool CatalogUse::has_changed_objects() const {
  return std::ranges::any_of(objects_, [&](const auto& object) {
    return is_invalidated(version_, object.first, object.second);
  });
}

bool CatalogUse::has_permissions() const {
  foreach_node(RTEPermissionInfo, permission, permissions_) {
    if (!has_privileges(*permission) ||
        (is_role_invalidated(version_, get_checked_role(*permission, user_id_)) &&
         pg_call([&] { return has_row_security(permission->relid); }))) {
      return false;
    }
  }
  return true;
}

bool CatalogUse::has_privileges(const RTEPermissionInfo& permission) const {
  const Oid schema_id = pg_call([&] { return get_rel_namespace(permission.relid); });
  // This transaction has dropped the relation.
  if (!OidIsValid(schema_id)) return true;
  RTEPermissionInfo with_role = permission;
  with_role.checkAsUser = get_checked_role(permission, user_id_);
  if (!pg_call([&] { return ExecCheckOneRelPerms(&with_role); })) return false;
  // A view needs no privilege for the schemas of its tables.
  return OidIsValid(permission.checkAsUser) ||
         !(is_role_invalidated(version_, user_id_) ||
           is_object_invalidated(version_, NAMESPACEOID, schema_id)) ||
         std::ranges::contains(inaccessible_schema_ids_, schema_id) ||
         can_use_schema(schema_id, user_id_);
}

bool CatalogUse::has_same_objects(const CatalogUse& other) const {
  return user_id_ == other.user_id_ && objects_ == other.objects_ &&
         inaccessible_schema_ids_ == other.inaccessible_schema_ids_ &&
         pg_call([&] { return equal(permissions_, other.permissions_); });
}

void CatalogUse::copy_permissions(MemoryContext context) {
  pg_call([&] {
    const MemoryContext caller_context = MemoryContextSwitchTo(context);
    permissions_ = copyObject(permissions_);
    MemoryContextSwitchTo(caller_context);
  });
}

}  // namespace nyala
