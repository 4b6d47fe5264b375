// Values that are derived from the catalog entries of a relation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

template <class Value>
struct RelationCache {
  /// InvalidOid stands for all relations.
  void invalidate_relation(Oid relation_id) {
    ++invalidation_count;
    if (OidIsValid(relation_id)) {
      values.erase(relation_id);
    } else {
      values.clear();
    }
  }

  absl::flat_hash_map<Oid, Value> values;
  /// A value must not be added if this has changed while it was read.
  uint64_t invalidation_count = 0;
};

}  // namespace nyala
