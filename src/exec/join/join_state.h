// A join in terms of its probe and build sides.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/join/join_table.h"
#include "exec/join/range_index.h"
#include "exec/pipeline/stream.h"
#include "exec/plan/compiled_plan.h"
#include "exec/query/query_plan.h"

namespace nyala::exec {

/// The rows of one side that a join returns without a row of the other.
enum class LoneRows : uint8_t { kNone, kMatched, kUnmatched, kAll };

LoneRows get_lone_rows(JoinKind kind, bool is_left);

/// True for a mark join whose mark can be NULL. Its build side must be the right input.
bool has_unknown_keys(const JoinNode& join);

struct JoinColumn {
  enum class Side : uint8_t { kProbe, kBuild, kMark };

  Side side = Side::kProbe;
  uint32_t index = 0;
  Type type;
};

/// The workers of a join share it. Once it is built, only build_match_flags changes.
struct JoinState {
  struct Key {
    uint32_t probe_index = 0;
    uint32_t build_index = 0;
    NullComparison null_comparison = NullComparison::kNullIsDistinct;
  };

  JoinState(const JoinNode& join, std::span<const Type> left_types,
            std::span<const Type> right_types, bool builds_left, TaskContext& context);

  Phases build_state(Stream build_side);

  bool returns_pairs = false;
  LoneRows lone_probe_rows = LoneRows::kNone;
  LoneRows lone_build_rows = LoneRows::kNone;
  /// A second match of a row of that side is an error.
  bool limits_probe_matches = false;
  bool limits_build_matches = false;
  bool has_unknown_keys = false;
  std::vector<Key> keys;
  /// Its filter reads `inputs`.
  std::optional<CompiledPlan> condition;
  /// The left columns, then the right ones.
  std::vector<JoinColumn> inputs;
  std::vector<JoinColumn> outputs;

  JoinTable table;
  /// Null unless the chains are long, and the condition can narrow them.
  std::unique_ptr<RangeIndex> range_index;
  /// By build row, unless lone_build_rows is kNone. The probes set them to 1 atomically.
  std::vector<uint8_t> build_match_flags;
  /// The build rows that have a NULL in a kNullIsUnknown key.
  std::vector<uint32_t> unknown_build_rows;
  MemoryCharge charge;
};

}  // namespace nyala::exec
