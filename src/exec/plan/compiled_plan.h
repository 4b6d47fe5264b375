// A scan plan as a graph of distinct subexpressions.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "exec/expression/like_pattern.h"
#include "exec/expression/lookup_table.h"
#include "exec/expression/text_function.h"
#include "exec/scan_plan.h"

namespace nyala {
namespace exec {

using NodeIndex = uint32_t;

/// Equal subexpressions share a node, each column has one, and casts to a wider type have none.
struct Node {
  /// The kind, the types and the values. Its arguments are evaluated through `arguments`.
  const Expression* expression = nullptr;
  absl::InlinedVector<NodeIndex, 2> arguments;
  /// True for a time bin that returns compute_bin_index instead of its start.
  bool returns_bin_index = false;
  /// True if this node or one below can raise an error.
  bool can_fail = false;
  std::unique_ptr<const LookupTable> lookup_table;
  std::unique_ptr<const LikePattern> like_pattern;
  std::unique_ptr<const TextFunction> text_function;
};

struct CompiledAggregate {
  std::optional<NodeIndex> argument;
  std::optional<NodeIndex> filter;
  /// True for a kMin or kMax that may skip the blocks whose statistics cannot change it.
  bool is_skippable = false;
};

/// The first of the 2^32 IDs that a node may give to its dictionaries. Storage counts up from 1.
constexpr uint64_t get_first_dictionary_id(NodeIndex node) {
  return uint64_t{1} << 63 | uint64_t{node} << 32;
}

/// True for a group key that the groups hold as a bin index.
inline bool is_binned_key(const Expression& key) {
  return key.kind == ExpressionKind::kDateBin || key.kind == ExpressionKind::kMonthBin;
}

}  // namespace exec

struct CompiledPlan {
  /// Requires a valid plan.
  explicit CompiledPlan(ScanPlan source_plan);
  CompiledPlan(const CompiledPlan&) = delete;
  CompiledPlan& operator=(const CompiledPlan&) = delete;

  const ScanPlan source;
  std::vector<exec::Node> nodes;
  /// The filter, in evaluation order.
  std::vector<exec::NodeIndex> conjuncts;
  std::vector<exec::NodeIndex> projections;
  std::vector<exec::CompiledAggregate> aggregates;
};

}  // namespace nyala
