// What a statement has taken from the local catalog that no lock protects from DDL: privileges,
// functions, types and the attributes of roles. Requires C++ mode.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "gateway/postgres.h"

namespace nyala {

/// A state of the backend's view of the catalog. It is valid until the transaction ends.
struct CatalogVersion {
  /// The view includes at least the commits with DDL through this timestamp.
  Timestamp commit_time;
  /// The invalidations that the backend had processed.
  uint64_t invalidation_count = 0;
};

/// These two are hook steps, and require PostgreSQL mode.
void record_function_use(Oid function_id);
void record_invalidation(int cache_id, uint32_t hash_value);

/// Raises no error.
CatalogVersion get_catalog_version();
/// Brings the view up to date with the local catalog first.
CatalogVersion refresh_catalog_version();
/// Makes each backend in a transaction update its view before it takes its client's next message.
/// PostgreSQL does so only with a new lock, and would run a cached plan. Raises no error.
void announce_catalog_change();
/// A hook step that does so after a statement, since the next may belong to the same message or be
/// buffered. Requires PostgreSQL mode.
void follow_announced_changes(absl::FunctionRef<void()> run_statement);
/// Call it when a transaction ends. Raises no error.
void remove_revoked_functions();

class CatalogUse {
 public:
  /// `planned` may be null. `permissions` lists RTEPermissionInfo nodes, and must outlive the
  /// object.
  CatalogUse(CatalogVersion version, const PlannedStmt* planned, List* permissions);

  Timestamp get_commit_time() const { return version_.commit_time; }
  /// Adopts the current catalog and returns true, unless the statement would differ under it.
  /// A plan does not list the functions that it calls indirectly, or whose results it contains. So
  /// every function that the session has used counts, unless `checks_only_plan`.
  bool revalidate_objects(bool checks_only_plan = false);
  /// Throws if the current catalog denies the role a relation, or selects its rows otherwise: by
  /// other policies, or by a redefined function in a policy or in another role's view.
  void check_access() const;
  /// True if both are equal apart from their versions.
  bool has_same_objects(const CatalogUse& other) const;
  /// Makes the object valid for as long as `context`.
  void copy_permissions(MemoryContext context);

 private:
  bool has_changed_objects() const;
  bool has_restricting_function(const RTEPermissionInfo& permission, bool has_policies) const;
  bool has_redefined_function() const;
  bool has_permissions() const;
  bool has_privileges(const RTEPermissionInfo& permission) const;

  CatalogVersion version_;
  Oid user_id_ = GetUserId();
  List* permissions_;
  /// The schemas of the relations for which the role had no USAGE privilege at `version_`. It needs
  /// none for the relations of a view or of a function with a parsed body.
  std::vector<Oid> inaccessible_schema_ids_;
  /// list_applied_policies of each of `permissions_`. It is empty unless known for `version_`.
  std::vector<std::vector<bool>> applied_policies_;
  /// The cache ID and hash value of each function and type.
  std::vector<std::pair<int, uint32_t>> objects_;
  /// The session's count of redefined functions. It is absent unless known for `version_`.
  std::optional<uint64_t> redefinition_count_;
};

}  // namespace nyala
