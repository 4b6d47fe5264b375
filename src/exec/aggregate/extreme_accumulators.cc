// The accumulators of kMin and kMax.
#include <functional>

#include "exec/aggregate/accumulator.h"
#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand_operations.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

/// `IsBetter` is std::less for a minimum and std::greater for a maximum.
template <class IsBetter>
constexpr bool kIsMax = IsBetter()(1, 0);

/// `State` is int64_t, which also holds doubles as ordered integers, or Int128.
template <class State, class IsBetter>
class NumberExtremeAccumulator final : public Accumulator {
 public:
  void resize_groups(size_t group_count) override {
    constexpr State kHighest = std::numeric_limits<State>::max();
    extremes_.resize(group_count + 1, kIsMax<IsBetter> ? -kHighest - 1 : kHighest);
  }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    const size_t batch_size = rows.get_batch_size();
    if (values.is_packed()) {
      add_integers({groups, batch_size}, prepare_reduction(values, batch_size, arena));
    } else {
      rows.for_each_row([&](size_t row) { add_value(groups[row], values.get_wide_integer(row)); });
    }
    return {};
  }

  std::optional<size_t> get_reduction_cost(const Operand& values) const override {
    if (!values.is_packed()) return std::nullopt;
    return values.width;
  }

  Operand prepare_reduction(const Operand& values, size_t batch_size,
                            ScratchArena& arena) const override {
    return make_comparable(values, false, batch_size, arena);
  }

  Result<void> reduce_rows(uint32_t group, const Operand& values, const RowSet& rows,
                           size_t row_count) override {
    add_value(group, kIsMax<IsBetter> ? find_max(values, rows) : find_min(values, rows));
    return {};
  }

  bool can_change(uint32_t group, const BlockStatistics& statistics) const override {
    const ValueView& bound = kIsMax<IsBetter> ? statistics.max : statistics.min;
    if (const auto* number = std::get_if<double>(&bound)) {
      return IsBetter()(order_double(*number), extremes_[group]);
    }
    const auto* integer = std::get_if<State>(&bound);
    return integer == nullptr || IsBetter()(*integer, extremes_[group]);
  }

  void keep_groups(std::span<const uint32_t> groups) override { keep_elements(extremes_, groups); }

  void write_state(ByteWriter& writer) const override {
    if constexpr (kIsWide) {
      writer.write_array(std::span(extremes_).subspan(1));
    } else {
      write_integers(writer, std::span(extremes_).subspan(1));
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    if constexpr (kIsWide) {
      for (const uint32_t group : groups) add_value(group, reader.read_fixed<Int128>());
    } else {
      add_integers(groups, read_integers(reader, groups.size()));
    }
    return {};
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    const bool is_double = get_physical_type(column.get_type()) == PhysicalType::kDouble;
    for (const uint32_t group : groups) {
      if (group == 0) {
        column.append_null();
      } else if (is_double) {
        column.append_double(restore_double(static_cast<int64_t>(extremes_[group])));
      } else {
        column.append_value(extremes_[group]);
      }
    }
    return {};
  }

  size_t get_size_bytes() const override { return get_capacity_bytes(extremes_); }

 private:
  static constexpr bool kIsWide = std::is_same_v<State, Int128>;

  void add_value(uint32_t group, State value) {
    extremes_[group] = std::min(extremes_[group], value, IsBetter());
  }

  void add_integers(std::span<const uint32_t> groups, const Operand& values) {
    visit_packed(values, [groups, extremes = extremes_.data()](auto get_value) {
#pragma GCC unroll 4
      for (size_t row = 0; row < groups.size(); ++row) {
        State& extreme = extremes[groups[row]];
        extreme = std::min<State>(extreme, get_value(row), IsBetter());
      }
    });
  }

  std::vector<State> extremes_;
};

/// Returns an integer that orders strings by their first 8 bytes.
uint64_t get_prefix(std::string_view string) {
  if (string.size() >= sizeof(uint64_t))
    return std::byteswap(load_unaligned<uint64_t>(string.data()));
  uint64_t prefix = 0;
  for (size_t index = 0; index < string.size(); ++index) {
    prefix |= uint64_t{static_cast<uint8_t>(string[index])} << (56 - 8 * index);
  }
  return prefix;
}

/// Rejects most rows by an integer prefix, which a dictionary has once per entry.
template <class IsBetter>
class StringExtremeAccumulator final : public Accumulator {
 public:
  explicit StringExtremeAccumulator(size_t memory_limit_bytes)
      : memory_limit_bytes_(memory_limit_bytes) {}

  void resize_groups(size_t group_count) override {
    prefixes_.resize(group_count + 1, kIsMax<IsBetter> ? 0 : ~uint64_t{0});
    extremes_.resize(group_count + 1);
  }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    const uint64_t* prefixes = cache_.find_table(values, get_prefix, rows.count_rows());
    rows.for_each_row([&](size_t row) {
      // A batch can repeat one long string for many groups.
      if (string_bytes_ > memory_limit_bytes_) return;
      const uint64_t prefix = prefixes != nullptr ? prefixes[values.get_integer(row)]
                                                  : get_prefix(values.get_string(row));
      if (!IsBetter()(prefixes_[groups[row]], prefix))
        add_value(groups[row], values.get_string(row));
    });
    if (string_bytes_ <= memory_limit_bytes_) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      "the minimums or maximums of a scan exceed its memory limit: size_bytes={} "
                      "memory_limit_bytes={}",
                      string_bytes_, memory_limit_bytes_);
  }

  bool can_change(uint32_t group, const BlockStatistics& statistics) const override {
    const auto* bound =
        std::get_if<std::string_view>(&(kIsMax<IsBetter> ? statistics.max : statistics.min));
    return bound == nullptr || IsBetter()(*bound, std::string_view(*extremes_[group]));
  }

  void keep_groups(std::span<const uint32_t> groups) override {
    keep_elements(prefixes_, groups);
    keep_elements(extremes_, groups);
    string_bytes_ = 0;
    for (const std::optional<std::string>& extreme : extremes_) {
      if (extreme) string_bytes_ += extreme->capacity();
    }
  }

  void write_state(ByteWriter& writer) const override {
    for (const std::optional<std::string>& extreme : std::span(extremes_).subspan(1)) {
      writer.write_fixed<uint8_t>(extreme.has_value());
      if (extreme) writer.write_string(*extreme);
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    for (const uint32_t group : groups) {
      if (reader.read_fixed<uint8_t>() == 0) continue;
      const std::string_view value = reader.read_string();
      if (group != 0) add_value(group, value);
    }
    return {};
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    for (const uint32_t group : groups) {
      column.append_value(extremes_[group] ? ValueView(*extremes_[group]) : ValueView());
    }
    return {};
  }

  size_t get_size_bytes() const override {
    return get_capacity_bytes(prefixes_) + get_capacity_bytes(extremes_) + string_bytes_ +
           cache_.get_size_bytes();
  }

 private:
  void add_value(uint32_t group, std::string_view value) {
    std::optional<std::string>& extreme = extremes_[group];
    if (extreme && !IsBetter()(value, std::string_view(*extreme))) return;
    if (extreme) string_bytes_ -= extreme->capacity();
    extreme = value;
    string_bytes_ += extreme->capacity();
    prefixes_[group] = get_prefix(value);
  }

  const size_t memory_limit_bytes_;
  std::vector<uint64_t> prefixes_;
  std::vector<std::optional<std::string>> extremes_;
  size_t string_bytes_ = 0;
  DictionaryCache<uint64_t> cache_;
};

template <class IsBetter>
std::unique_ptr<Accumulator> make_for_order(Type argument_type, size_t memory_limit_bytes) {
  switch (get_physical_type(argument_type)) {
    case PhysicalType::kBytes:
      return std::make_unique<StringExtremeAccumulator<IsBetter>>(memory_limit_bytes);
    case PhysicalType::kInt128:
      return std::make_unique<NumberExtremeAccumulator<Int128, IsBetter>>();
    default:
      return std::make_unique<NumberExtremeAccumulator<int64_t, IsBetter>>();
  }
}

}  // namespace

std::unique_ptr<Accumulator> make_extreme_accumulator(Type argument_type, bool is_max,
                                                      size_t memory_limit_bytes) {
  return is_max ? make_for_order<std::greater<>>(argument_type, memory_limit_bytes)
                : make_for_order<std::less<>>(argument_type, memory_limit_bytes);
}

}  // namespace nyala::exec
