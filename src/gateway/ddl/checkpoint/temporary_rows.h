// Identifies the rows of the system catalogs that describe temporary objects.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "gateway/postgres.h"

namespace nyala {

class TemporaryRows {
 public:
  /// Reads the active snapshot. Throws if a permanent relation or function depends on a temporary
  /// object, which the log of an earlier version can cause. Requires C++ mode.
  TemporaryRows();

  /// Requires PostgreSQL mode.
  bool contains_row(Relation catalog, HeapTuple tuple) const;

 private:
  /// The OIDs of a catalog and of an object in it.
  using ObjectKey = std::pair<Oid, Oid>;

  void add_dependent_objects();
  void check_permanent_objects() const;

  absl::flat_hash_set<ObjectKey> objects_;
};

}  // namespace nyala
