// The accumulator of kSquaredDeviation.
#include <cmath>

#include "exec/aggregate/accumulator.h"

namespace nyala::exec {
namespace {

/// The state of the Youngs-Cramer algorithm, which PostgreSQL uses too. Unlike a sum of squares, it
/// keeps its precision when the mean is much larger than the deviations.
struct Moments {
  double count = 0;
  double sum = 0;
  double squared_deviation = 0;

  /// Returns false if finite numbers overflow.
  bool add_moments(const Moments& other) {
    if (other.count == 0) return true;
    if (count == 0) {
      *this = other;
      return true;
    }
    const bool has_nan = std::isnan(squared_deviation) || std::isnan(other.squared_deviation);
    const double difference = other.sum * count - sum * other.count;
    squared_deviation += other.squared_deviation +
                         difference * difference / (count * other.count * (count + other.count));
    count += other.count;
    sum += other.sum;
    return has_nan || (std::isfinite(sum) && std::isfinite(squared_deviation));
  }
};

class VarianceAccumulator final : public Accumulator {
 public:
  void resize_groups(size_t group_count) override { moments_.resize(group_count + 1); }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    bool is_valid = true;
    rows.for_each_row([&](size_t row) {
      const double value = values.get_double(row);
      // The deviation of an infinity or NaN is NaN, which then spreads to its group.
      is_valid &= moments_[groups[row]].add_moments({1, value, std::isfinite(value) ? 0 : NAN});
    });
    return check_overflow(is_valid);
  }

  void keep_groups(std::span<const uint32_t> groups) override { keep_elements(moments_, groups); }

  void write_state(ByteWriter& writer) const override {
    writer.write_array(std::span(moments_).subspan(1));
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    bool is_valid = true;
    for (const uint32_t group : groups) {
      is_valid &= moments_[group].add_moments(reader.read_fixed<Moments>()) || group == 0;
    }
    return check_overflow(is_valid);
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    for (const uint32_t group : groups) {
      column.append_value(group == 0 ? ValueView() : ValueView(moments_[group].squared_deviation));
    }
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(moments_); }

 private:
  static Result<void> check_overflow(bool is_valid) {
    if (is_valid) return {};
    return make_error(ErrorCode::kNumericOverflow, "variance is out of range for double precision");
  }

  std::vector<Moments> moments_;
};

}  // namespace

std::unique_ptr<Accumulator> make_variance_accumulator() {
  return std::make_unique<VarianceAccumulator>();
}

}  // namespace nyala::exec
