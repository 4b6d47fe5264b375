// Combines the branches of kCase and kCoalesce into one operand.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

struct Branch {
  Operand values;
  RowSet valid_rows;  ///< Not empty.
};

/// Serves one expression. Dictionaries are concatenated, so a string may have several codes. The
/// result keeps its dictionary ID while the branches keep theirs.
class BranchMerger {
 public:
  /// Requires at least one branch, and disjoint rows. The result has no null bitmap. Its dictionary
  /// ID is 0, a branch's, or less than 2^32 above first_dictionary_id.
  Operand merge_branches(std::span<const Branch> branches, uint64_t first_dictionary_id,
                         ScratchArena& arena);

 private:
  Operand merge_strings(std::span<const Branch> branches, uint64_t first_dictionary_id,
                        ScratchArena& arena);

  /// The ID and the size of each dictionary in the last concatenation.
  std::vector<std::pair<uint64_t, size_t>> sources_;
  uint32_t generation_ = 0;
};

}  // namespace nyala::exec
