// A minimum or maximum from which rows can be removed again.
#include <algorithm>
#include <vector>

#include "exec/aggregate/accumulator.h"
#include "exec/expression/operand_operations.h"
#include "exec/result/partial_format.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

/// Keeps the best values of each group, so that the next one is known when the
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
      if (!has_few_candidates(group)) continue;
      needs_refresh_ = true;
      if (group.candidates.empty()) {
        return make_error(ErrorCode::kUnavailable,
                          "a view has retracted every candidate for an extreme");
      }
    }
    changed_groups_.clear();
    return {};
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t number : groups) {
      const Group& group = groups_[number];
      writer.write_varint(group.omitted_count);
      if (group.omitted_count != 0) write_candidate_value(writer, group.threshold);
      writer.write_varint(group.candidates.size());
      for (const Candidate& candidate : group.candidates) {
        write_candidate_value(writer, candidate.value);
        writer.write_varint(candidate.count);
      }
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    for (const uint32_t number : groups) {
      Group& group = groups_[number];
      const auto omitted_count = static_cast<int64_t>(reader.read_varint());
      merge_count(reader, omitted_count, sign, group.omitted_count);
      // Below the higher threshold, one side has omitted values.
      if (omitted_count != 0) {
        group.threshold = std::max(group.threshold, read_candidate_value(reader));
      }
      candidate_bytes_ -= get_capacity_bytes(group.candidates);
      int64_t added_count = 0;
      for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
        group.candidates.push_back(
            {read_candidate_value(reader), static_cast<int64_t>(reader.read_varint())});
        int64_t& row_count = group.candidates.back().count;
        merge_count(reader, row_count, 1, added_count);
        if (!reader.has_failed()) row_count *= sign;
      }
      candidate_bytes_ += get_capacity_bytes(group.candidates);
      if (reader.has_failed()) break;
      for (Candidate& candidate : group.candidates) {
        if (candidate.value < group.threshold) {
          group.omitted_count += std::exchange(candidate.count, 0);
        }
      }
      sort_candidates(group);
      if (sign < 0 && has_few_candidates(group)) changed_groups_.push_back(number);
    }
    return {};
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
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

  bool needs_refresh() const override { return needs_refresh_; }
  size_t get_size_bytes() const override { return get_capacity_bytes(groups_) + candidate_bytes_; }

 private:
  /// All groups share kSharedCandidateCount, within these limits for each. Thresholds only rise, so
  /// under random updates a group settles at about half of its limit.
  static constexpr size_t kMinCandidateLimit = 32;
  static constexpr size_t kMaxCandidateLimit = 256;
  static constexpr size_t kSharedCandidateCount = 64 << 10;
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

  void write_candidate_value(ByteWriter& writer, Int128 value) const {
    is_wide_ ? writer.write_fixed(value) : writer.write_fixed(static_cast<int64_t>(value));
  }
  Int128 read_candidate_value(ByteReader& reader) const {
    return is_wide_ ? reader.read_fixed<Int128>() : reader.read_fixed<int64_t>();
  }

  size_t get_candidate_limit() const {
    return std::clamp(kSharedCandidateCount / groups_.size(), kMinCandidateLimit,
                      kMaxCandidateLimit);
  }

  /// The watermark falls from a quarter of the greatest limit to one candidate, because the counts
  /// of many groups with few candidates vary more.
  bool has_few_candidates(const Group& group) const {
    const size_t limit = get_candidate_limit();
    return group.omitted_count != 0 &&
           group.candidates.size() <= limit * limit / (4 * kMaxCandidateLimit);
  }

  void sort_candidates(Group& group) {
    const size_t candidate_limit = get_candidate_limit();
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
      if (kept_count < candidate_limit) {
        candidates[kept_count++] = total;
      } else {
        group.omitted_count += total.count;
        group.threshold = candidates[kept_count - 1].value;
      }
    }
    candidates.resize(group.sorted_count = kept_count);
    if (group.omitted_count == 0) group.threshold = kLowestValue;
    if (candidates.capacity() <= 4 * candidate_limit) return;
    candidate_bytes_ -= get_capacity_bytes(candidates);
    candidates.shrink_to_fit();
    candidate_bytes_ += get_capacity_bytes(candidates);
  }

  const Int128 mask_;
  const bool is_wide_;
  std::vector<Group> groups_;
  std::vector<uint32_t> changed_groups_;
  size_t candidate_bytes_ = 0;
  bool needs_refresh_ = false;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_extreme(Type argument_type, bool is_max) {
  return std::make_unique<RetractableExtreme>(
      is_max, get_physical_type(argument_type) == PhysicalType::kInt128);
}

}  // namespace nyala::exec
