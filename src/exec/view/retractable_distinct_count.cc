// A count of distinct values from which rows can be removed again.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "exec/aggregate/accumulator.h"
#include "exec/aggregate/dense_layout.h"
#include "exec/aggregate/key_encoder.h"
#include "exec/expression/operand_operations.h"
#include "exec/kernels/bit_matrix.h"
#include "exec/result/partial_format.h"
#include "exec/view/retractable_accumulator.h"

namespace nyala::exec {
namespace {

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
    visit_integers(codes, rows, [&](size_t row, Int128 code) {
      __builtin_prefetch(&low_counts_[get_bit(groups[row], static_cast<int64_t>(code))]);
    });
    visit_integers(codes, rows, [&](size_t row, Int128 code) {
      const Pair pair{groups[row], static_cast<int64_t>(code)};
      add_to_count(get_bit(pair.first, pair.second), pair, sign);
    });
    return {};
  }

  void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const override {
    encoder_.write_interned(writer);
    const size_t row_count = std::min(groups.size() + 1, matrix_.get_row_count());
    writer.write_varint(std::max<size_t>(row_count, 1) - 1);
    if (row_count <= 1) return;
    const size_t word_count = used_domain_.get_span() + 1;
    writer.write_varint(encode_zigzag(used_domain_.min));
    writer.write_varint(word_count);
    for (size_t row = 1; row < row_count; ++row) {
      const size_t first_word =
          row * matrix_.get_row_words() + (used_domain_.min - matrix_.domain.min);
      writer.write_array(
          std::span(low_counts_).subspan(first_word * kWordBits, word_count * kWordBits));
    }
    // The order of a hash table differs between runs.
    std::vector<std::pair<Pair, int64_t>> high_counts(high_counts_.begin(), high_counts_.end());
    std::ranges::sort(high_counts);
    writer.write_varint(high_counts.size());
    for (const auto& [pair, count] : high_counts) {
      writer.write_varint(pair.first - 1);
      writer.write_varint(static_cast<uint64_t>(pair.second) -
                          static_cast<uint64_t>(used_domain_.min) * kWordBits);
      writer.write_varint(count);
    }
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                           RowSign sign) override {
    const KeyEncoder::Translation translation = encoder_.read_interned(reader);
    const size_t row_count = reader.read_count();
    if (row_count == 0) return {};
    const int64_t first_word = decode_zigzag(reader.read_varint());
    const auto word_count = static_cast<int64_t>(reader.read_count());
    if (row_count > groups.size() || word_count == 0 || first_word < kMinInt64 >> kWordShift ||
        first_word > (kMaxInt64 >> kWordShift) - (word_count - 1)) {
      reader.mark_failed();
      return {};
    }
    RETURN_IF_ERROR(grow_matrix(translation.empty()
                                    ? Bounds{first_word, first_word + (word_count - 1)}
                                    : Bounds{0, std::ranges::max(translation) >> kWordShift}));
    const auto code_count = static_cast<size_t>(word_count) * kWordBits;
    const auto add_pair = [&](size_t row, size_t offset, int64_t count) {
      auto code = static_cast<int64_t>(static_cast<uint64_t>(first_word) * kWordBits + offset);
      if (row >= row_count || offset >= code_count ||
          (!translation.empty() && (code <= 0 || code >= std::ssize(translation)))) {
        return reader.mark_failed();
      }
      if (!translation.empty()) code = translation[code];
      add_to_count(get_bit(groups[row], code), {groups[row], code}, sign * count);
    };
    for (size_t row = 0; row < row_count; ++row) {
      const std::string_view counts = reader.read_raw(code_count);
      for (size_t offset = 0; offset < counts.size(); ++offset) {
        if (counts[offset] != 0) add_pair(row, offset, static_cast<int8_t>(counts[offset]));
      }
    }
    for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
      const size_t row = reader.read_varint();
      const size_t offset = reader.read_varint();
      add_pair(row, offset, int64_t{static_cast<uint32_t>(reader.read_varint())} * kHighCountUnit);
    }
    return {};
  }

  void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const override {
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

  static constexpr int64_t kHighCountUnit = 256;

  size_t get_bit(uint32_t group, int64_t code) const {
    return group * matrix_.get_row_words() * kWordBits +
           (static_cast<uint64_t>(code) - static_cast<uint64_t>(matrix_.get_first_code()));
  }

  void add_to_count(size_t bit, Pair pair, int64_t count) {
    const int64_t sum = low_counts_[bit] + count;
    low_counts_[bit] = static_cast<int8_t>(sum);
    const int64_t carry = (sum - low_counts_[bit]) / kHighCountUnit;
    if (carry != 0 && (high_counts_[pair] += carry) == 0) high_counts_.erase(pair);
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
  /// A pair's count is its element here, by bit of the matrix, plus kHighCountUnit times that in
  /// high_counts_.
  std::vector<int8_t> low_counts_;
  absl::flat_hash_map<Pair, int64_t> high_counts_;
};

}  // namespace

std::unique_ptr<RetractableAccumulator> make_retractable_distinct_count(Type argument_type,
                                                                        size_t memory_limit_bytes) {
  return std::make_unique<RetractableDistinctCount>(argument_type, memory_limit_bytes);
}

}  // namespace nyala::exec
