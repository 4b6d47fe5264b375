// A sum of intervals from which rows can be removed again.
#include <array>
#include <vector>

#include "common/data/interval_text.h"
#include "exec/aggregate/accumulator.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

class RetractableIntervalSum final : public RetractableAccumulator {
 public:
  void resize_groups(size_t group_count) override { sums_.resize(group_count + 1); }

  Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                          RowSign sign, ScratchArena& arena) override {
    bool is_valid = true;
    rows.for_each_row([&](size_t row) {
      const std::optional<SqlInterval> value = parse_interval(values.get_string(row));
      is_valid = is_valid && value && value->is_finite() &&
                 add_fields(groups[row], {value->months, value->days, value->microseconds}, sign);
    });
    return check_range(is_valid);
  }

  /// The merge rejects the empty text of a sum that is out of range.
  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t group : groups) {
      const auto [months, days, microseconds] = sums_[group];
      const std::optional<SqlInterval> sum = make_finite_interval(months, days, microseconds);
      writer.write_string(sum ? format_interval(*sum) : "");
    }
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    for (const uint32_t group : groups) {
      for (const Int128 field : sums_[group]) writer.write_fixed(field);
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    bool is_valid = true;
    for (const uint32_t group : groups) {
      Fields fields;
      for (Int128& field : fields) field = reader.read_fixed<Int128>();
      is_valid &= add_fields(group, fields, sign);
    }
    return check_range(is_valid);
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(sums_); }

 private:
  /// The months, days and microseconds.
  using Fields = std::array<Int128, 3>;

  /// Returns false on overflow.
  bool add_fields(uint32_t group, const Fields& fields, RowSign sign) {
    bool has_overflowed = false;
    for (size_t index = 0; index < fields.size(); ++index) {
      Int128& sum = sums_[group][index];
      has_overflowed |= sign > 0 ? __builtin_add_overflow(sum, fields[index], &sum)
                                 : __builtin_sub_overflow(sum, fields[index], &sum);
    }
    return !has_overflowed;
  }

  static Result<void> check_range(bool is_valid) {
    if (is_valid) return {};
    return make_error(ErrorCode::kNumericOverflow, "a view can sum only finite intervals");
  }

  std::vector<Fields> sums_;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_interval_sum() {
  return std::make_unique<RetractableIntervalSum>();
}

}  // namespace nyala::exec
