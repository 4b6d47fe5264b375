// Finds where a statement reads the system catalogs other than by scanning them: through built-in
// functions, and through types such as regclass whose text is a name. Requires C++ mode.
#pragma once

#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

/// Each value includes the previous ones.
enum class CatalogDependency : uint8_t {
  kNone,
  /// The names of all roles, and the memberships of the current one.
  kRoles,
  kAllCatalogs,
};

/// For a user-defined function, it covers the types in the body. No hook sees those of an inlined
/// body, or of PL/pgSQL's variables.
CatalogDependency get_function_dependency(Oid function_id);
/// Covers the types in `node`, which is a query or an expression.
CatalogDependency get_type_dependency(Node* node);

/// Returns the position of the last DDL log entry whose catalog rows `snapshot` sees.
uint64_t read_visible_position(SnapshotData* snapshot);

}  // namespace nyala
