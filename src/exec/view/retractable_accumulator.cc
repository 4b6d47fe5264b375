#include "exec/view/retractable_accumulator.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "common/data/type_categories.h"
#include "exec/aggregate/accumulator.h"
#include "exec/aggregate/dense_layout.h"
#include "exec/aggregate/key_encoder.h"
#include "exec/expression/operand_operations.h"
#include "exec/kernels/bit_matrix.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

/// Calls `visit(size_t row, Int128 value)` for each of `rows`.
template <class Visit>
void visit_integers(const Operand& values, const RowSet& rows, Visit visit) {
  if (!values.is_packed()) {
    return rows.for_each_row([&](size_t row) { visit(row, values.get_wide_integer(row)); });
  }
  visit_packed(values, [&](auto get_value) {
    rows.for_each_row([&](size_t row) { visit(row, get_value(row)); });
  });
}

class RetractableSum final : public RetractableAccumulator {
 public:
  void resize_groups(size_t group_count) override { sums_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    bool has_overflowed = false;
    visit_integers(values, rows, [&](size_t row, Int128 value) {
      has_overflowed |= add_value(groups[row], sign < 0 ? -value : value);
    });
    return check_overflow(has_overflowed);
  }

  Result<void> merge_state(const RetractableAccumulator& other,
                           std::span<const uint32_t> groups) override {
    const std::vector<Int128>& other_sums = static_cast<const RetractableSum&>(other).sums_;
    bool has_overflowed = false;
    for (size_t index = 0; index < groups.size(); ++index) {
      has_overflowed |= add_value(groups[index], other_sums[index + 1]);
    }
    return check_overflow(has_overflowed);
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    write_group_integers(writer, groups, [&](uint32_t group) {
      return has_wide_sum_ ? 0 : static_cast<int64_t>(sums_[group]);
    });
    writer.write_fixed<uint8_t>(has_wide_sum_);
    if (!has_wide_sum_) return;
    for (const uint32_t group : groups) {
      writer.write_fixed(sums_[group]);
      writer.write_fixed<int64_t>(sums_[group] < 0 ? -1 : 0);
    }
  }

  void estimate_values(std::span<const uint32_t> groups, std::span<double> values) const override {
    std::ranges::transform(groups, values.begin(), [&](uint32_t group) {
      // The conversion of 128 bits is a function call.
      return has_wide_sum_ ? static_cast<double>(sums_[group])
                           : static_cast<double>(static_cast<int64_t>(sums_[group]));
    });
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(sums_); }

 private:
  /// Returns true on overflow.
  bool add_value(uint32_t group, Int128 value) {
    Int128& sum = sums_[group];
    const bool has_overflowed = __builtin_add_overflow(sum, value, &sum);
    has_wide_sum_ |= sum != static_cast<int64_t>(sum);
    return has_overflowed;
  }
  static Result<void> check_overflow(bool has_overflowed) {
    if (!has_overflowed) return {};
    return make_error(ErrorCode::kNumericOverflow, "the sum of a view exceeds 128 bits");
  }

  std::vector<Int128> sums_;
  /// A sum has exceeded 64 bits at some time.
  bool has_wide_sum_ = false;
};

/// Keeps the best kMaxCandidateCount values of each group, so that the next one is known when the
/// extreme is retracted. It holds the complements of the values for a minimum, so greater is
/// better.
class RetractableExtreme final : public RetractableAccumulator {
 public:
  RetractableExtreme(bool is_max, bool is_wide) : mask_(is_max ? 0 : -1), is_wide_(is_wide) {}

  void resize_groups(size_t group_count) override { groups_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    const Operand integers = make_comparable(values, false, rows.get_batch_size(), arena);
    visit_integers(integers, rows, [&](size_t row, Int128 value) {
      Group& group = groups_[groups[row]];
      if ((value ^ mask_) < group.threshold) {
        group.omitted_count += sign;
        return;
      }
      if (group.candidates.size() == group.sorted_count) changed_groups_.push_back(groups[row]);
      candidate_bytes_ -= get_capacity_bytes(group.candidates);
      group.candidates.push_back({value ^ mask_, sign});
      candidate_bytes_ += get_capacity_bytes(group.candidates);
    });
    return {};
  }

  Result<void> finish_update() override {
    for (const uint32_t number : changed_groups_) {
      Group& group = groups_[number];
      sort_candidates(group);
      if (group.candidates.empty() && group.omitted_count != 0) {
        return make_error(ErrorCode::kUnavailable,
                          "a view has retracted every candidate for an extreme");
      }
    }
    changed_groups_.clear();
    return {};
  }

  Result<void> merge_state(const RetractableAccumulator& other,
                           std::span<const uint32_t> groups) override {
    for (size_t index = 0; index < groups.size(); ++index) {
      const Group& source = static_cast<const RetractableExtreme&>(other).groups_[index + 1];
      Group& group = groups_[groups[index]];
      candidate_bytes_ -= get_capacity_bytes(group.candidates);
      group.candidates.append_range(source.candidates);
      candidate_bytes_ += get_capacity_bytes(group.candidates);
      // Below the higher threshold, one side has omitted values.
      group.threshold = std::max(group.threshold, source.threshold);
      group.omitted_count += source.omitted_count;
      for (Candidate& candidate : group.candidates) {
        if (candidate.value < group.threshold) {
          group.omitted_count += std::exchange(candidate.count, 0);
        }
      }
      sort_candidates(group);
    }
    return {};
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    const Int128 identity = is_wide_ ? kLowestValue : kMinInt64;
    const auto get_extreme = [&](uint32_t group) {
      const std::vector<Candidate>& candidates = groups_[group].candidates;
      return (candidates.empty() ? identity : candidates[0].value) ^ mask_;
    };
    if (is_wide_) {
      for (const uint32_t group : groups) writer.write_fixed(get_extreme(group));
    } else {
      write_group_integers(
          writer, groups, [&](uint32_t group) { return static_cast<int64_t>(get_extreme(group)); });
    }
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(groups_) + candidate_bytes_; }

 private:
  /// Thresholds only rise, so under random updates a group settles at about half of these.
  static constexpr size_t kMaxCandidateCount = 64;
  static constexpr Int128 kLowestValue = -std::numeric_limits<Int128>::max() - 1;

  struct Candidate {
    Int128 value = 0;
    int64_t count = 0;
  };

  struct Group {
    /// Every value from this one up is a candidate.
    Int128 threshold = kLowestValue;
    /// The number of the other values.
    int64_t omitted_count = 0;
    /// The first sorted_count are distinct and descending, and the others are pending changes.
    std::vector<Candidate> candidates;
    size_t sorted_count = 0;
  };

  void sort_candidates(Group& group) {
    std::vector<Candidate>& candidates = group.candidates;
    const auto middle = candidates.begin() + static_cast<ptrdiff_t>(group.sorted_count);
    std::ranges::sort(middle, candidates.end(), std::greater(), &Candidate::value);
    std::ranges::inplace_merge(candidates, middle, std::greater(), &Candidate::value);
    size_t kept_count = 0;
    for (size_t index = 0; index < candidates.size();) {
      Candidate total{candidates[index].value};
      for (; index < candidates.size() && candidates[index].value == total.value; ++index) {
        total.count += candidates[index].count;
      }
      if (total.count == 0) continue;
      if (kept_count < kMaxCandidateCount) {
        candidates[kept_count++] = total;
      } else {
        group.omitted_count += total.count;
        group.threshold = candidates[kept_count - 1].value;
      }
    }
    candidates.resize(group.sorted_count = kept_count);
    if (group.omitted_count == 0) group.threshold = kLowestValue;
    if (candidates.capacity() <= 4 * kMaxCandidateCount) return;
    candidate_bytes_ -= get_capacity_bytes(candidates);
    candidates.shrink_to_fit();
    candidate_bytes_ += get_capacity_bytes(candidates);
  }

  const Int128 mask_;
  const bool is_wide_;
  std::vector<Group> groups_;
  std::vector<uint32_t> changed_groups_;
  size_t candidate_bytes_ = 0;
};

/// Counts the rows of each pair of a group and a value's code, in a dense matrix.
class RetractableDistinctCount final : public RetractableAccumulator {
 public:
  RetractableDistinctCount(Type type, size_t memory_limit_bytes)
      : encoder_(type), memory_limit_bytes_(memory_limit_bytes) {}

  void resize_groups(size_t group_count) override { group_count_ = group_count; }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    const Operand codes = encoder_.encode_values(values, rows, arena);
    const Bounds bounds = find_bounds(codes, rows);
    RETURN_IF_ERROR(grow_matrix({bounds.min >> kWordShift, bounds.max >> kWordShift}));
    const auto get_bit = [this, groups, row_bits = matrix_.get_row_words() * kWordBits](
                             size_t row, Int128 code) {
      return groups[row] * row_bits +
             (static_cast<uint64_t>(code) - static_cast<uint64_t>(matrix_.get_first_code()));
    };
    visit_integers(codes, rows, [&](size_t row, Int128 code) {
      __builtin_prefetch(&low_counts_[get_bit(row, code)]);
    });
    visit_integers(codes, rows, [&](size_t row, Int128 code) {
      add_to_count(get_bit(row, code), {groups[row], static_cast<int64_t>(code)}, sign);
    });
    return {};
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    encoder_.write_interned(writer);
    // The groups past the matrix have no value, and they are the last ones.
    const auto row_count = static_cast<size_t>(
        std::ranges::lower_bound(groups, matrix_.get_row_count()) - groups.begin());
    writer.write_fixed<uint8_t>(row_count != 0);
    if (row_count == 0) {
      writer.write_varint(0);
      write_integers(writer, std::span<const int64_t>());
      return write_integers(writer, std::span<const int64_t>());
    }
    BitMatrix selected{.domain = used_domain_};
    selected.words.reserve((row_count + 1) * selected.get_row_words());
    selected.words.resize(selected.get_row_words());
    for (const uint32_t group : groups.first(row_count)) {
      selected.words.append_range(
          std::span(matrix_.get_row(group) + (used_domain_.min - matrix_.domain.min),
                    selected.get_row_words()));
    }
    write_bit_matrix(writer, selected);
  }

  size_t get_size_bytes() const override {
    return encoder_.get_size_bytes() + get_capacity_bytes(matrix_.words) + low_counts_.capacity() +
           high_counts_.capacity() * sizeof(decltype(high_counts_)::value_type);
  }

 private:
  using Pair = std::pair<uint32_t, int64_t>;

  void add_to_count(size_t bit, Pair pair, RowSign sign) {
    const int sum = low_counts_[bit] + sign;
    low_counts_[bit] = static_cast<int8_t>(sum);
    if (low_counts_[bit] != sum && (high_counts_[pair] += sign) == 0) high_counts_.erase(pair);
    uint64_t& word = matrix_.words[bit / kWordBits];
    const uint64_t mask = uint64_t{1} << bit % kWordBits;
    word = low_counts_[bit] != 0 || high_counts_.contains(pair) ? word | mask : word & ~mask;
  }

  /// Makes the matrix cover every group and the `required` words.
  Result<void> grow_matrix(Bounds required) {
    used_domain_.include_bounds(required);
    const size_t old_row_count = matrix_.get_row_count();
    if (matrix_.domain.contains_bounds(required) && group_count_ < old_row_count) return {};
    BitMatrix matrix{.domain = grow_domain(matrix_.domain, required)};
    const size_t row_count =
        group_count_ < old_row_count ? old_row_count : group_count_ + 1 + old_row_count / 8;
    const UInt128 bit_count = UInt128{matrix.get_row_words()} * row_count * kWordBits;
    if (bit_count > memory_limit_bytes_) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the distinct values of a view exceed memory_limit_bytes={}",
                        memory_limit_bytes_);
    }
    matrix.words.resize(static_cast<size_t>(bit_count) / kWordBits);
    std::vector<int8_t> low_counts(static_cast<size_t>(bit_count));
    const size_t old_row_bits = matrix_.get_row_words() * kWordBits;
    for (size_t row = 1; row < old_row_count; ++row) {
      matrix.unite_row(row, matrix_, row);
      const size_t first_word =
          row * matrix.get_row_words() + (matrix_.domain.min - matrix.domain.min);
      std::copy_n(&low_counts_[row * old_row_bits], old_row_bits,
                  &low_counts[first_word * kWordBits]);
    }
    matrix_ = std::move(matrix);
    low_counts_ = std::move(low_counts);
    return {};
  }

  KeyEncoder encoder_;
  const size_t memory_limit_bytes_;
  size_t group_count_ = 0;
  /// The pairs whose count is not zero.
  BitMatrix matrix_;
  /// Its domain without the margins.
  Bounds used_domain_;
  /// A pair's count is its element here, by bit of the matrix, plus 256 times that in high_counts_.
  std::vector<int8_t> low_counts_;
  absl::flat_hash_map<Pair, int64_t> high_counts_;
};

}  // namespace

bool is_retractable(const Aggregate& aggregate) {
  switch (aggregate.kind) {
    case AggregateKind::kCount:
    case AggregateKind::kCountDistinct:
      return true;
    case AggregateKind::kSum:
      return !is_float(aggregate.argument->type);
    case AggregateKind::kMin:
    case AggregateKind::kMax:
      return get_physical_type(aggregate.argument->type) != PhysicalType::kBytes;
    default:
      return false;
  }
}

std::unique_ptr<RetractableAccumulator> make_retractable_accumulator(const Aggregate& aggregate,
                                                                     size_t memory_limit_bytes) {
  switch (aggregate.kind) {
    case AggregateKind::kCount:
      return nullptr;
    case AggregateKind::kCountDistinct:
      return std::make_unique<RetractableDistinctCount>(aggregate.argument->type,
                                                        memory_limit_bytes);
    case AggregateKind::kSum:
      return std::make_unique<RetractableSum>();
    default:
      return std::make_unique<RetractableExtreme>(
          aggregate.kind == AggregateKind::kMax,
          get_physical_type(aggregate.argument->type) == PhysicalType::kInt128);
  }
}

}  // namespace nyala::exec
