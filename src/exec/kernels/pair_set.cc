#include "exec/kernels/pair_set.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "exec/aggregate/accumulator.h"
#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

/// Duplicates are removed once the added pairs are this many, and twice the distinct ones.
constexpr size_t kMinAddedCount = 32 << 10;
/// A call of the vectorized sort does not pay for fewer codes.
constexpr size_t kMinVectorSortCount = 8;

template <class Element>
void append_rows(Operand values, const RowSet& rows, size_t row_count,
                 std::vector<Element>& elements, ScratchArena& arena) {
  if (row_count < rows.get_batch_size()) values = compress_rows(values, rows, row_count, arena);
  auto* converted = arena.allocate_array<Element>(row_count);
  convert_integers(values, row_count, {converted, sizeof(Element)});
  elements.append_range(std::span(converted, row_count));
}

/// Sorts `codes`, and copies the distinct ones to `output`, which is not after them.
int64_t* copy_distinct_codes(std::span<int64_t> codes, int64_t* output) {
  if (codes.size() < kMinVectorSortCount) {
    std::ranges::sort(codes);
  } else {
    hwy::VQSort(codes.data(), codes.size(), hwy::SortAscending());
  }
  if (codes.empty()) return output;
  int64_t previous = *output = codes[0];
  for (const int64_t code : codes) {
    output += code != previous ? 1 : 0;
    previous = *output = code;
  }
  return output + 1;
}

}  // namespace

void PairSet::add_pairs(const Operand& groups, const Operand& codes, const RowSet& rows,
                        ScratchArena& arena) {
  const size_t row_count = rows.count_rows();
  if (row_count == 0) return;
  end_group_ = std::max<size_t>(end_group_, find_max(groups, rows) + 1);
  code_bounds_.include_bounds(find_bounds(codes, rows));
  append_rows(groups, rows, row_count, added_groups_, arena);
  append_rows(codes, rows, row_count, added_codes_, arena);
  if (added_codes_.size() >= std::max(kMinAddedCount, 2 * codes_.size())) remove_duplicates();
}

void PairSet::remove_duplicates() {
  if (added_codes_.empty()) return;
  // A counting sort by group. Each position advances from the group's start to its end.
  offsets_.resize(end_group_ + 1, codes_.size());
  std::vector<size_t> positions(end_group_);
  for (const uint32_t group : added_groups_) ++positions[group];
  std::vector<int64_t> codes(codes_.size() + added_codes_.size());
  for (size_t group = 0, position = 0; group < end_group_; ++group) {
    position = std::ranges::copy(get_codes(group), codes.data() + position).out - codes.data();
    position += std::exchange(positions[group], position);
  }
  for (size_t index = 0; index < added_codes_.size(); ++index) {
    codes[positions[added_groups_[index]]++] = added_codes_[index];
  }
  added_groups_.clear();
  added_codes_.clear();

  for (size_t group = 0, begin = 0; group < end_group_; begin = positions[group++]) {
    const int64_t* end = copy_distinct_codes(
        std::span(codes).subspan(begin, positions[group] - begin), codes.data() + offsets_[group]);
    offsets_[group + 1] = end - codes.data();
  }
  codes.resize(offsets_.back());
  codes_ = std::move(codes);
}

size_t PairSet::get_size_bytes() const {
  return get_capacity_bytes(offsets_) + get_capacity_bytes(codes_) +
         get_capacity_bytes(added_groups_) + get_capacity_bytes(added_codes_);
}

}  // namespace nyala::exec
