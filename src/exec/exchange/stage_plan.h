// What one stage of a distributed plan computes on a server. docs/internals/exchange.md describes
// how stages are combined.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/schema.h"
#include "exec/scan_plan.h"

namespace nyala {

inline constexpr uint32_t kMaxPartitionCount = 4096;
inline constexpr size_t kMaxStageJoinCount = 16;

/// The probe side is the left one. The values are part of the wire format: append only.
enum class JoinKind : uint8_t { kInner = 1, kLeft, kSemi, kAnti };

constexpr bool returns_build_columns(JoinKind kind) {
  return kind == JoinKind::kInner || kind == JoinKind::kLeft;
}

/// A hash join whose build side is the output of an earlier stage.
struct StageJoin {
  JoinKind kind = JoinKind::kInner;
  /// Removes probe rows before the join.
  std::optional<Expression> filter;
  /// At least one. Key N must equal build column N, and NULL matches nothing.
  std::vector<Expression> keys;
  std::vector<Type> build_types;
  /// The build columns have consecutive IDs from this one.
  ColumnId first_column;
  /// Must also be true for a pair of rows to match.
  std::optional<Expression> condition;
  /// The probe rows of bucket or partition N match only the build rows of partition N. Otherwise
  /// partition 0 has all build rows.
  bool is_partitioned = false;
};

/// DISTINCT ON: the first row, by sort_keys, among those with equal leading key_count columns.
struct FirstRowSelection {
  uint32_t key_count = 1;
  std::vector<SortKey> sort_keys;
};

/// The output of an earlier stage as the source of rows. Each partition is processed by itself.
struct PartitionSource {
  std::vector<Type> row_types;
  /// At most one of these two is set. Column N of the aggregation is column N - 1 of the rows.
  std::optional<ScanPlan> aggregation;
  std::optional<FirstRowSelection> first_rows;
  /// The IDs of the outputs of `aggregation`, or else of the columns of the rows.
  std::vector<ColumnId> columns;
  /// The partitions hold disjoint distinct values instead of whole groups. The state of
  /// `aggregation` is then merged into that of StagePlan::plan, which is replace_distinct_counts of
  /// it.
  bool has_partial_groups = false;
  /// StageOutput::partition_count of the earlier stage, if that has is_by_bucket.
  uint32_t partitions_per_bucket = 1;
};

/// How a server retains the result of a stage for later ones.
struct StageOutput {
  /// The outputs whose hash selects one of partition_count partitions.
  std::vector<uint32_t> key_indexes;
  uint32_t partition_count = 1;
  /// Each hash bucket of the table has its own partition_count partitions.
  bool is_by_bucket = false;
  /// Only the partitions with this remainder are kept. Requires a pass_count of 1 if is_by_bucket.
  uint32_t pass_index = 0;
  uint32_t pass_count = 1;
  /// The consumer's PartitionSource::aggregation. The server may replace the rows of each partition
  /// by its partial result.
  std::optional<ScanPlan> combiner;
};

/// Evaluation order: source, joins, plan, output.
struct StagePlan {
  /// Absent if the stage reads tablets.
  std::optional<PartitionSource> source;
  std::vector<StageJoin> joins;
  /// With `output`, it has no limit, and may have a copy_count without is_aggregation. The partial
  /// result of an aggregation goes to partition 0.
  ScanPlan plan;
  /// Absent if the response has the partial result of `plan`.
  std::optional<StageOutput> output;

  /// The inputs of a stage are its source, if any, and then the build side of each join.
  size_t get_input_count() const { return joins.size() + (source ? 1 : 0); }
  /// False if every worker needs partition 0 of the input, and no other.
  bool is_input_partitioned(size_t input_index) const {
    return source ? input_index == 0 || joins[input_index - 1].is_partitioned
                  : joins[input_index].is_partitioned;
  }
};

/// Returns the aggregation that adds up the distinct counts of `plan` over disjoint values.
ScanPlan replace_distinct_counts(ScanPlan plan);

/// Appends columns of `types` with consecutive IDs from first_column.
void append_columns(Schema& schema, ColumnId first_column, std::span<const Type> types);
/// Returns the columns that `source` provides. Requires that its aggregation is valid.
Schema make_source_schema(const PartitionSource& source);
/// Returns the equalities of the keys of `join` with its build columns.
std::vector<Expression> make_key_equalities(const StageJoin& join);

/// Checks an untrusted stage. `table_schema` is unused if the stage has a source.
Result<void> validate_stage_plan(const StagePlan& stage, const Schema& table_schema);

std::string encode_stage_plan(const StagePlan& stage);
/// Accepts untrusted bytes. It does not validate.
Result<StagePlan> decode_stage_plan(std::string_view encoded);

}  // namespace nyala
