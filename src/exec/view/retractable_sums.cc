// The sums from which rows can be removed again.
#include <algorithm>
#include <cmath>
#include <vector>

#include "common/data/type_categories.h"
#include "exec/aggregate/accumulator.h"
#include "exec/result/partial_format.h"
#include "exec/view/float_expansion.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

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

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    const Operand narrow_sums = read_integers(reader, groups.size());
    const bool has_wide_sums = reader.read_fixed<uint8_t>() != 0;
    bool has_overflowed = false;
    for (size_t index = 0; index < groups.size(); ++index) {
      Int128 sum = has_wide_sums ? reader.read_fixed<Int128>() : narrow_sums.get_integer(index);
      if (sign < 0) has_overflowed |= __builtin_sub_overflow(0, sum, &sum);
      has_overflowed |= add_value(groups[index], sum);
      if (has_wide_sums) reader.read_fixed<int64_t>();
    }
    return check_overflow(has_overflowed);
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    write_result(groups, writer);
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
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

class RetractableFloatSum final : public RetractableAccumulator {
 public:
  void resize_groups(size_t group_count) override { groups_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    bool is_in_range = true;
    rows.for_each_row([&](size_t row) {
      const double value = values.get_double(row);
      is_in_range &= std::abs(value) <= kMaxMagnitude;
      if (!is_in_range || (value == 0 && std::signbit(value))) return;
      groups_[groups[row]].value_count += sign;
      spilled_bytes_ += groups_[groups[row]].sum.add_value(sign * value);
    });
    if (is_in_range) return {};
    return make_error(ErrorCode::kNumericOverflow, "a view cannot sum values above {}",
                      kMaxMagnitude);
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t group : groups) writer.write_fixed(round_sum(groups_[group]));
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t group : groups) {
      writer.write_varint(groups_[group].value_count);
      groups_[group].sum.write_partials(writer);
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    for (const uint32_t group : groups) {
      merge_count(reader, static_cast<int64_t>(reader.read_varint()), sign,
                  groups_[group].value_count);
      spilled_bytes_ += groups_[group].sum.merge_partials(reader, sign);
    }
    return {};
  }

  void estimate_values(std::span<const uint32_t> groups, std::span<double> values) const override {
    std::ranges::transform(groups, values.begin(),
                           [&](uint32_t group) { return round_sum(groups_[group]); });
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(groups_) + spilled_bytes_; }

 private:
  /// No order of 2^63 such values overflows.
  static constexpr double kMaxMagnitude = 1e288;

  struct Group {
    FloatExpansion sum;
    /// Without the values that are -0. The sum of only those is -0 too.
    int64_t value_count = 0;
  };

  static double round_sum(const Group& group) {
    return group.sum.round_sum(group.value_count == 0 ? -0.0 : 0.0);
  }

  std::vector<Group> groups_;
  size_t spilled_bytes_ = 0;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_sum(Type argument_type) {
  if (is_float(argument_type)) return std::make_unique<RetractableFloatSum>();
  return std::make_unique<RetractableSum>();
}

}  // namespace nyala::exec
