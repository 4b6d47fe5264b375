// A sum of squared deviations from which rows can be removed again.
#include <vector>

#include "exec/aggregate/accumulator.h"
#include "exec/view/float_expansion.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

/// Keeps the exact sums of the values and of their squares, whose difference therefore loses no
/// precision when the mean is much larger than the deviations.
class RetractableVariance final : public RetractableAccumulator {
 public:
  void resize_groups(size_t group_count) override { groups_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    bool is_in_range = true;
    rows.for_each_row([&](size_t row) {
      const double value = values.get_double(row);
      is_in_range &=
          value == 0 || (std::abs(value) >= kMinMagnitude && std::abs(value) <= kMaxMagnitude);
      if (!is_in_range) return;
      Group& group = groups_[groups[row]];
      group.count += sign;
      spilled_bytes_ += group.sum.add_value(sign * value);
      spilled_bytes_ += group.square_sum.add_product(sign * value, value);
    });
    if (is_in_range) return {};
    return make_error(ErrorCode::kNumericOverflow,
                      "the variance of a view needs magnitudes from {} to {}", kMinMagnitude,
                      kMaxMagnitude);
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t number : groups) {
      const Group& group = groups_[number];
      const auto count = static_cast<double>(group.count);
      // count * square_sum - sum * sum
      FloatExpansion difference;
      for (const double partial : group.square_sum.get_partials()) {
        difference.add_product(count, partial);
      }
      for (const double left : group.sum.get_partials()) {
        for (const double right : group.sum.get_partials()) difference.add_product(-left, right);
      }
      writer.write_fixed(count);
      writer.write_fixed(group.sum.round_sum());
      writer.write_fixed(count == 0 ? 0.0 : difference.round_sum() / count);
    }
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t group : groups) {
      writer.write_varint(groups_[group].count);
      groups_[group].sum.write_partials(writer);
      groups_[group].square_sum.write_partials(writer);
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    for (const uint32_t number : groups) {
      Group& group = groups_[number];
      merge_count(reader, static_cast<int64_t>(reader.read_varint()), sign, group.count);
      spilled_bytes_ += group.sum.merge_partials(reader, sign);
      spilled_bytes_ += group.square_sum.merge_partials(reader, sign);
    }
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(groups_) + spilled_bytes_; }

 private:
  /// Within these, no product of the sums of 2^63 values underflows or overflows.
  static constexpr double kMinMagnitude = 1e-120;
  static constexpr double kMaxMagnitude = 1e120;

  struct Group {
    int64_t count = 0;
    FloatExpansion sum;
    FloatExpansion square_sum;
  };

  std::vector<Group> groups_;
  size_t spilled_bytes_ = 0;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_variance() {
  return std::make_unique<RetractableVariance>();
}

}  // namespace nyala::exec
