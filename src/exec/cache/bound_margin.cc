#include "exec/cache/bound_margin.h"

#include <algorithm>
#include <bit>

#include "common/data/type_categories.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxSampledBlockCount = 8;
constexpr double kMaxMarginSize = 0x1p62;

const Expression& get_conjunct(const CompiledPlan& plan, size_t index) {
  return *plan.nodes[plan.conjuncts[index]].expression;
}

/// Returns nothing unless `conjunct` is a bound.
std::optional<Bounds> find_accepted_values(const Expression& conjunct) {
  if (conjunct.arguments.size() != 2 || conjunct.arguments[0].kind != kColumn ||
      get_physical_type(conjunct.arguments[0].type) != PhysicalType::kInt64 ||
      conjunct.arguments[1].kind != kConstant) {
    return std::nullopt;
  }
  const auto* constant = std::get_if<int64_t>(conjunct.arguments[1].values.data());
  if (constant == nullptr || *constant == kMinInt64 || *constant == kMaxInt64) return std::nullopt;
  switch (conjunct.kind) {
    case kLess:
      return Bounds{kMinInt64, *constant - 1};
    case kLessOrEqual:
      return Bounds{kMinInt64, *constant};
    case kGreater:
      return Bounds{*constant + 1, kMaxInt64};
    case kGreaterOrEqual:
      return Bounds{*constant, kMaxInt64};
    default:
      return std::nullopt;
  }
}

/// Estimates the rows per value of `column` in the blocks where `conjunct` is undecided. Returns 0
/// without statistics.
double estimate_density(ColumnId column, ConjunctSet conjunct, const DirectoryList& directories,
                        std::span<const SelectedRange> ranges) {
  double sampled_density = 0;
  size_t sampled_count = 0;
  size_t block_count = 0;
  for (const SelectedRange& range : ranges) {
    if ((range.undecided_conjuncts & conjunct) == 0) continue;
    block_count += range.blocks.get_block_count();
    if (sampled_count == kMaxSampledBlockCount) continue;
    const BlockDirectory& directory = *directories[range.directory_index];
    BlockRange block = range.blocks;
    block.end_block = block.first_block + 1;
    BlockDirectory::StringScratch scratch;
    const BlockStatistics statistics = directory.get_statistics(block, column, scratch);
    const auto* min = std::get_if<int64_t>(&statistics.min);
    const auto* max = std::get_if<int64_t>(&statistics.max);
    if (min == nullptr || max == nullptr) continue;
    BlockVersion version;
    directory.read_versions(block, {}, {&version, 1});
    sampled_density += version.row_count / (static_cast<double>(Bounds{*min, *max}.get_span()) + 1);
    ++sampled_count;
  }
  if (sampled_count == 0) return 0;
  return sampled_density * static_cast<double>(block_count) / static_cast<double>(sampled_count);
}

}  // namespace

ConjunctSet find_bound_conjuncts(const CompiledPlan& plan, ConjunctSet conjuncts,
                                 bool requires_timestamp) {
  for (ConjunctSet rest = conjuncts; rest != 0; rest &= rest - 1) {
    const int index = std::countr_zero(rest);
    const Expression& conjunct = get_conjunct(plan, index);
    if (!find_accepted_values(conjunct) ||
        (requires_timestamp && !is_timestamp(conjunct.arguments[0].type))) {
      conjuncts &= ~(ConjunctSet{1} << index);
    }
  }
  return conjuncts;
}

std::vector<BoundMargin> choose_margins(const CompiledPlan& plan, ConjunctSet bound_conjuncts,
                                        const DirectoryList& directories,
                                        std::span<const SelectedRange> ranges,
                                        uint64_t max_row_count) {
  std::vector<BoundMargin> margins;
  for (; bound_conjuncts != 0; bound_conjuncts &= bound_conjuncts - 1) {
    const size_t index = std::countr_zero(bound_conjuncts);
    const Expression& conjunct = get_conjunct(plan, index);
    const double density = estimate_density(conjunct.arguments[0].column, ConjunctSet{1} << index,
                                            directories, ranges);
    if (density == 0) continue;
    const auto size = static_cast<int64_t>(std::bit_floor(static_cast<uint64_t>(
        std::min(static_cast<double>(max_row_count) / density, kMaxMarginSize))));
    if (size <= 1) continue;
    const int64_t constant = std::get<int64_t>(conjunct.arguments[1].values[0]);
    const Bounds accepted_values = find_accepted_values(conjunct).value();
    margins.push_back({.conjunct_index = index,
                       .is_lower_bound = accepted_values.max == kMaxInt64,
                       .values = {constant & -size, constant | (size - 1)},
                       .accepted_values = accepted_values});
  }
  return margins;
}

}  // namespace nyala::exec
