// The accumulators of kNumericSum and kIntervalSum. A partial sum is sent as its text.
#include <array>

#include "common/data/interval_text.h"
#include "exec/aggregate/accumulator.h"
#include "exec/expression/decimal_text.h"

namespace nyala::exec {
namespace {

/// The infinities among the added values. NaN counts as both, because their sum is NaN.
enum Infinities : uint8_t { kNone = 0, kPositive = 1, kNegative = 2, kBoth = 3 };

class NumericSum {
 public:
  /// Returns false if the sum is out of range.
  bool add_text(std::string_view text) {
    if (const std::optional<Decimal> number = parse_decimal(text)) {
      const std::optional<Decimal> sum = combine_decimals(ExpressionKind::kAdd, sum_, *number);
      if (sum) sum_ = *sum;
      return sum.has_value();
    }
    const Infinities added = text == "NaN"         ? kBoth
                             : text == "Infinity"  ? kPositive
                             : text == "-Infinity" ? kNegative
                                                   : kNone;
    infinities_ |= added;
    return added != kNone;
  }

  std::string format_text() const {
    if (infinities_ == kBoth) return "NaN";
    if (infinities_ != kNone) return infinities_ == kPositive ? "Infinity" : "-Infinity";
    std::array<char, kMaxDecimalTextBytes> buffer;
    return {buffer.data(), format_decimal(sum_, buffer.data())};
  }

 private:
  Decimal sum_;
  uint8_t infinities_ = kNone;
};

class IntervalSum {
 public:
  /// Returns false if the sum is out of range.
  bool add_text(std::string_view text) {
    std::optional<SqlInterval> value = parse_interval(text);
    if (!value) return false;
    if (!sum_.is_finite()) return value->is_finite() || value == sum_;
    if (value->is_finite()) {
      value =
          make_finite_interval(Int128{sum_.months} + value->months, Int128{sum_.days} + value->days,
                               Int128{sum_.microseconds} + value->microseconds);
    }
    if (value) sum_ = *value;
    return value.has_value();
  }

  std::string format_text() const { return format_interval(sum_); }

 private:
  SqlInterval sum_;
};

template <class Sum>
class TextSumAccumulator final : public Accumulator {
 public:
  void resize_groups(size_t group_count) override { sums_.resize(group_count + 1); }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    bool is_valid = true;
    rows.for_each_row(
        [&](size_t row) { is_valid &= sums_[groups[row]].add_text(values.get_string(row)); });
    return check_range(is_valid);
  }

  void keep_groups(std::span<const uint32_t> groups) override { keep_elements(sums_, groups); }

  void write_state(ByteWriter& writer) const override {
    for (const Sum& sum : std::span(sums_).subspan(1)) writer.write_string(sum.format_text());
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    bool is_valid = true;
    for (const uint32_t group : groups)
      is_valid &= sums_[group].add_text(reader.read_string()) || group == 0;
    return check_range(is_valid || reader.has_failed());
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    for (const uint32_t group : groups) {
      if (group == 0) {
        column.append_null();
      } else {
        column.append_bytes(sums_[group].format_text());
      }
    }
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(sums_); }

 private:
  static Result<void> check_range(bool is_valid) {
    if (is_valid) return {};
    return make_error(ErrorCode::kNumericOverflow,
                      "a sum of numerics or intervals is out of range for a scan");
  }

  std::vector<Sum> sums_;
};

}  // namespace

std::unique_ptr<Accumulator> make_numeric_sum_accumulator() {
  return std::make_unique<TextSumAccumulator<NumericSum>>();
}

std::unique_ptr<Accumulator> make_interval_sum_accumulator() {
  return std::make_unique<TextSumAccumulator<IntervalSum>>();
}

}  // namespace nyala::exec
