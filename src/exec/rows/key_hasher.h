// Hashes the keys of a batch, for partitions and join tables.
#pragma once

#include <span>
#include <vector>

#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand.h"

namespace nyala::exec {

/// Keys that are equal in SQL have the same hash whatever their layouts, and so have NULLs. Servers
/// must agree on it, so a change needs a new version of the run format.
class KeyHasher {
 public:
  /// Returns one hash per row of the batch. It is arbitrary outside `rows`.
  uint64_t* hash_keys(std::span<const Operand> keys, const RowSet& rows, ScratchArena& arena);

 private:
  /// By key.
  std::vector<DictionaryCache<uint64_t>> caches_;
};

}  // namespace nyala::exec
