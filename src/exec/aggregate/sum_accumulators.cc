// The accumulators of kCount and kSum.
#include <cmath>

#include "common/data/type_categories.h"
#include "exec/aggregate/accumulator.h"
#include "exec/aggregate/row_partitioning.h"
#include "exec/expression/operand_operations.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

class CountAccumulator final : public Accumulator {
 public:
  void resize_groups(size_t group_count) override { counts_.resize(group_count + 1); }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    int64_t* counts = counts_.data();
    const size_t batch_size = rows.get_batch_size();
#pragma GCC unroll 4
    for (size_t row = 0; row < batch_size; ++row) ++counts[groups[row]];
    return {};
  }

  std::optional<size_t> get_reduction_cost(const Operand& values) const override { return 0; }

  Result<void> reduce_rows(uint32_t group, const Operand& values, const RowSet& rows,
                           size_t row_count) override {
    counts_[group] += static_cast<int64_t>(row_count);
    return {};
  }

  void estimate_values(std::span<double> values) const override {
    std::ranges::copy(counts_, values.begin());
  }

  void keep_groups(std::span<const uint32_t> groups) override { keep_elements(counts_, groups); }

  void write_state(ByteWriter& writer) const override {
    write_integers(writer, std::span(counts_).subspan(1));
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    bool has_overflowed = false;
    visit_packed(read_integers(reader, groups.size()), [&](auto get_count) {
      for (size_t row = 0; row < groups.size(); ++row) {
        int64_t& count = counts_[groups[row]];
        has_overflowed |= __builtin_add_overflow(count, get_count(row), &count);
      }
    });
    if (has_overflowed) reader.mark_failed();
    return {};
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    std::ranges::transform(groups, column.extend_int64(groups.size()).begin(),
                           [&](uint32_t group) { return counts_[group]; });
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(counts_); }

 private:
  std::vector<int64_t> counts_;
};

/// A 192-bit two's complement integer, so that the order of the addends never causes an overflow.
struct [[gnu::packed]] WideSum {
  UInt128 low = 0;
  uint64_t high = 0;

  static WideSum make_from(Int128 value) {
    return {static_cast<UInt128>(value), value < 0 ? ~uint64_t{0} : 0};
  }
  void add_sum(WideSum other) {
    low += other.low;
    high += other.high + (low < other.low ? 1 : 0);
  }
  double convert_to_double() const {
    // With a signed low part, the high part of a small negative sum is 0, and nothing cancels.
    const auto signed_low = static_cast<Int128>(low);
    const auto signed_high = static_cast<int64_t>(high + (signed_low < 0 ? 1 : 0));
    return static_cast<double>(signed_high) * 0x1p128 + static_cast<double>(signed_low);
  }
};

/// A group's sum is an int64_t, plus a WideSum that is allocated once any group overflows that.
class ExactSumAccumulator final : public Accumulator {
 public:
  void resize_groups(size_t group_count) override {
    sums_.resize(group_count + 1);
    if (!wide_sums_.empty()) wide_sums_.resize(sums_.size());
  }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    if (values.is_packed()) {
      add_integers({groups, rows.get_batch_size()}, values);
    } else {
      rows.for_each_row([&](size_t row) { add_wide(groups[row], values.get_wide_integer(row)); });
    }
    return {};
  }

  std::optional<size_t> get_reduction_cost(const Operand& values) const override {
    if (!values.is_packed()) return std::nullopt;
    return values.width;
  }

  Result<void> reduce_rows(uint32_t group, const Operand& values, const RowSet& rows,
                           size_t row_count) override {
    add_sum(group, sum_integers(values, rows, row_count));
    return {};
  }

  Result<void> reduce_partitions(std::span<const RowPartition> partitions,
                                 const Operand& values) override {
    Int128 sums[kMaxPartitionCount];
    sum_partitions(values, partitions, sums);
    for (size_t index = 0; index < partitions.size(); ++index)
      add_sum(partitions[index].group, sums[index]);
    return {};
  }

  void estimate_values(std::span<double> values) const override {
    std::ranges::copy(sums_, values.begin());
    for (size_t group = 1; group < wide_sums_.size(); ++group) {
      values[group] = get_total(group).convert_to_double();
    }
  }

  void keep_groups(std::span<const uint32_t> groups) override {
    keep_elements(sums_, groups);
    keep_elements(wide_sums_, groups);
  }

  void write_state(ByteWriter& writer) const override {
    write_integers(writer, std::span(sums_).subspan(1));
    writer.write_fixed<uint8_t>(!wide_sums_.empty());
    if (!wide_sums_.empty()) writer.write_array(std::span(wide_sums_).subspan(1));
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    add_integers(groups, read_integers(reader, groups.size()));
    if (reader.read_fixed<uint8_t>() == 0) return {};
    wide_sums_.resize(sums_.size());
    for (const uint32_t group : groups) wide_sums_[group].add_sum(reader.read_fixed<WideSum>());
    return {};
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    const IntegerRange range = get_integer_range(column.get_type());
    for (const uint32_t group : groups) {
      if (group == 0) {
        column.append_null();
        continue;
      }
      if (wide_sums_.empty()) {
        column.append_int128(sums_[group]);
        continue;
      }
      const WideSum sum = get_total(group);
      const auto value = static_cast<Int128>(sum.low);
      if (sum.high != WideSum::make_from(value).high || value < range.min || value > range.max) {
        return make_error(ErrorCode::kNumericOverflow, "sum is out of range for {}",
                          column.get_type());
      }
      column.append_int128(value);
    }
    return {};
  }

  size_t get_size_bytes() const override {
    return get_capacity_bytes(sums_) + get_capacity_bytes(wide_sums_);
  }

 private:
  WideSum get_total(size_t group) const {
    WideSum sum = WideSum::make_from(sums_[group]);
    if (!wide_sums_.empty()) sum.add_sum(wide_sums_[group]);
    return sum;
  }

  void add_sum(uint32_t group, Int128 sum) {
    const Int128 total = sums_[group] + sum;
    max_magnitude_ = std::max<UInt128>(max_magnitude_, total < 0 ? -total : total);
    sums_[group] = static_cast<int64_t>(total);
    if (sums_[group] != total) add_wide(group, total - sums_[group]);
  }

  /// Accounts for `row_count` addends within `bounds`. Returns true if no sum can overflow.
  bool raise_max_magnitude(Bounds bounds, size_t row_count) {
    if (max_magnitude_ > kMaxInt64) return false;
    const Int128 magnitude = std::max({-Int128{bounds.min}, Int128{bounds.max}, Int128{0}});
    max_magnitude_ += static_cast<UInt128>(magnitude) * row_count;
    return max_magnitude_ <= kMaxInt64;
  }

  void add_integers(std::span<const uint32_t> groups, const Operand& values) {
    if (raise_max_magnitude(estimate_bounds(values), groups.size())) {
      // Only the sum of group 0, which gets the arbitrary elements, can wrap.
      auto* sums = reinterpret_cast<uint64_t*>(sums_.data());
      return visit_packed(values, [groups, sums](auto get_value) {
#pragma GCC unroll 8
        for (size_t row = 0; row < groups.size(); ++row) sums[groups[row]] += get_value(row);
      });
    }
    visit_packed(values, [this, groups, sums = sums_.data()](auto get_value) {
#pragma GCC unroll 4
      for (size_t row = 0; row < groups.size(); ++row) {
        const uint32_t group = groups[row];
        int64_t sum = 0;
        if (__builtin_add_overflow(sums[group], get_value(row), &sum)) [[unlikely]] {
          carry_sum(group, sum);
        }
        sums[group] = sum;
      }
    });
  }

  /// A sum that overflows wraps by 2^64, to the opposite sign.
  [[gnu::noinline, gnu::cold]] void carry_sum(uint32_t group, int64_t wrapped_sum) {
    if (group != 0) add_wide(group, wrapped_sum < 0 ? Int128{1} << 64 : -(Int128{1} << 64));
  }

  void add_wide(uint32_t group, Int128 value) {
    if (wide_sums_.empty()) wide_sums_.resize(sums_.size());
    wide_sums_[group].add_sum(WideSum::make_from(value));
  }

  std::vector<int64_t> sums_;
  std::vector<WideSum> wide_sums_;
  /// Unless it exceeds kMaxInt64, no element of sums_ but the first has a greater absolute value.
  UInt128 max_magnitude_ = 0;
};

class FloatSumAccumulator final : public Accumulator {
 public:
  /// -0 is the identity of addition: 0 + -0 is 0.
  void resize_groups(size_t group_count) override { sums_.resize(group_count + 1, -0.0); }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    const size_t batch_size = rows.get_batch_size();
    return add_doubles({groups, batch_size}, get_double_array(values, batch_size, arena));
  }

  std::optional<size_t> get_reduction_cost(const Operand& values) const override {
    return sizeof(double);
  }

  Operand prepare_reduction(const Operand& values, size_t batch_size,
                            ScratchArena& arena) const override {
    return make_array_operand(get_double_array(values, batch_size, arena), Layout::kDoubles);
  }

  Result<void> reduce_rows(uint32_t group, const Operand& values, const RowSet& rows,
                           size_t row_count) override {
    const double sum = sums_[group] + sum_doubles(static_cast<const double*>(values.data), rows);
    if (std::isfinite(sum)) {
      sums_[group] = sum;
      return {};
    }
    // Only the sequential order tells an overflow from an infinite input.
    bool is_valid = true;
    rows.for_each_row([&](size_t row) { is_valid &= add_checked(group, values.get_double(row)); });
    return check_overflow(is_valid);
  }

  void estimate_values(std::span<double> values) const override {
    std::ranges::replace_copy_if(
        sums_, values.begin(), [](double sum) { return std::isnan(sum); },
        std::numeric_limits<double>::infinity());
  }

  void keep_groups(std::span<const uint32_t> groups) override { keep_elements(sums_, groups); }

  void write_state(ByteWriter& writer) const override {
    writer.write_array(std::span(sums_).subspan(1));
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    const std::string_view bytes = reader.read_raw(groups.size() * sizeof(double));
    if (reader.has_failed()) return {};
    return add_doubles(groups, bytes.data());
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    for (const uint32_t group : groups) {
      column.append_value(group == 0 ? ValueView() : ValueView(sums_[group]));
    }
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(sums_); }

 private:
  static Result<void> check_overflow(bool is_valid) {
    if (is_valid) return {};
    return make_error(ErrorCode::kNumericOverflow, "sum is out of range for double precision");
  }

  /// Returns false if finite numbers add up to an infinity.
  bool add_checked(uint32_t group, double value) {
    const double previous = sums_[group];
    const double sum = sums_[group] = previous + value;
    if (!std::isinf(sum)) [[likely]] {
      return true;
    }
    return group == 0 || std::isinf(previous) || std::isinf(value);
  }

  Result<void> add_doubles(std::span<const uint32_t> groups, const void* doubles) {
    const auto* bytes = static_cast<const char*>(doubles);
    for (size_t row = 0; row < groups.size(); ++row) {
      if (!add_checked(groups[row], load_unaligned<double>(bytes + row * sizeof(double)))) {
        return check_overflow(false);
      }
    }
    return {};
  }

  std::vector<double> sums_;
};

}  // namespace

std::unique_ptr<Accumulator> make_count_accumulator() {
  return std::make_unique<CountAccumulator>();
}

std::unique_ptr<Accumulator> make_sum_accumulator(Type argument_type) {
  if (is_float(argument_type)) return std::make_unique<FloatSumAccumulator>();
  return std::make_unique<ExactSumAccumulator>();
}

}  // namespace nyala::exec
