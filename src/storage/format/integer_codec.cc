#include "storage/format/integer_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <numeric>
#include <optional>
#include <vector>

namespace nyala::storage {
namespace {

/// The values are part of the file format.
enum class IntegerEncoding : uint8_t { kPacked = 1, kDifferences, kRuns };

/// An element of up to this many bits lies within one unaligned 8-byte load.
constexpr int kMaxPackedBits = 56;
constexpr size_t kFrameHeaderBits = 64;

/// Divides by a constant with one multiplication, if the division is exact.
class ExactDivisor {
 public:
  explicit ExactDivisor(uint64_t divisor)
      : shift_(std::countr_zero(divisor)), max_quotient_(~uint64_t{0} / divisor) {
    // Newton's iteration doubles the number of correct low bits of the inverse, starting from 3.
    const uint64_t odd_part = inverse_ = divisor >> shift_;
    for (int step = 0; step < 5; ++step) inverse_ *= 2 - odd_part * inverse_;
  }

  uint64_t divide_multiple(uint64_t multiple) const {
    return std::rotr(multiple * inverse_, shift_);
  }
  bool is_divisor_of(uint64_t value) const { return divide_multiple(value) <= max_quotient_; }

 private:
  int shift_;
  uint64_t max_quotient_;
  uint64_t inverse_;
};

/// Each value is min + divisor * element, with elements of bit_count bits.
struct Frame {
  uint64_t min = 0;
  uint64_t divisor = 1;
  int bit_count = 0;

  size_t get_size_bits(size_t value_count) const {
    return kFrameHeaderBits + value_count * static_cast<size_t>(bit_count);
  }
};

/// Unlike std::ranges::minmax, it has no branch on the data.
std::pair<int64_t, int64_t> find_extremes(std::span<const int64_t> values) {
  int64_t min = values[0];
  int64_t max = values[0];
  for (const int64_t value : values) {
    min = std::min(min, value);
    max = std::max(max, value);
  }
  return {min, max};
}

Frame choose_frame(std::span<const int64_t> values) {
  if (values.empty()) return {};
  const auto [min, max] = find_extremes(values);
  Frame frame{.min = static_cast<uint64_t>(min)};
  const uint64_t range = static_cast<uint64_t>(max) - frame.min;
  if (range == 0) return frame;
  ExactDivisor divisor(frame.divisor = range);
  for (size_t index = 0; index < values.size() && frame.divisor != 1; ++index) {
    const uint64_t offset = static_cast<uint64_t>(values[index]) - frame.min;
    if (divisor.is_divisor_of(offset)) continue;
    divisor = ExactDivisor(frame.divisor = std::gcd(frame.divisor, offset));
  }
  frame.bit_count = std::bit_width(range / frame.divisor);
  if (frame.bit_count > kMaxPackedBits) frame.bit_count = 64;
  return frame;
}

/// Returns true unless a few neighboring values show that the array has neither runs nor a trend.
bool may_have_locality(std::span<const int64_t> values, const Frame& frame) {
  constexpr size_t kSampleCount = 32;
  if (values.size() < 2 * kSampleCount) return true;
  const size_t stride = values.size() / kSampleCount;
  size_t jump_count = 0;
  for (size_t index = 1; index < values.size(); index += stride) {
    const auto [low, high] = std::minmax(values[index - 1], values[index]);
    const uint64_t step =
        (static_cast<uint64_t>(high) - static_cast<uint64_t>(low)) / frame.divisor;
    jump_count += step != 0 && std::bit_width(step) + 2 >= frame.bit_count ? 1 : 0;
  }
  return jump_count < kSampleCount / 3;
}

void write_packed(ByteWriter& writer, std::span<const int64_t> values, Frame frame) {
  writer.write_varint(encode_zigzag(static_cast<int64_t>(frame.min)));
  writer.write_fixed(static_cast<uint8_t>(frame.bit_count));
  if (frame.bit_count == 0) return;
  writer.write_varint(frame.divisor);
  const size_t size = (values.size() * frame.bit_count + 7) / 8;
  writer.write_in_place(
      size + sizeof(uint64_t), [=, divisor = ExactDivisor(frame.divisor)](char* output) {
        char* const end = output + size;
        uint64_t pending = 0;
        unsigned pending_bit_count = 0;
        for (const int64_t value : values) {
          pending |= divisor.divide_multiple(static_cast<uint64_t>(value) - frame.min)
                     << pending_bit_count;
          std::memcpy(output, &pending, sizeof pending);
          pending_bit_count += frame.bit_count;
          const unsigned byte_count = pending_bit_count / 8;
          output += byte_count;
          pending = pending >> (4 * byte_count) >> (4 * byte_count);
          pending_bit_count %= 8;
        }
        return end;
      });
}

void write_runs(ByteWriter& writer, std::span<const int64_t> values) {
  std::vector<int64_t> run_values;
  std::vector<int64_t> run_lengths;
  for (const int64_t value : values) {
    if (run_values.empty() || run_values.back() != value) {
      run_values.push_back(value);
      run_lengths.push_back(0);
    }
    ++run_lengths.back();
  }
  writer.write_varint(run_values.size());
  write_packed(writer, run_values, choose_frame(run_values));
  write_packed(writer, run_lengths, choose_frame(run_lengths));
}

std::vector<int64_t> expand_runs(ByteReader& reader, std::span<const int64_t> run_values,
                                 std::span<const int64_t> run_lengths, size_t count) {
  std::vector<int64_t> values;
  values.reserve(count);
  for (size_t run = 0; run < run_values.size(); ++run) {
    const auto length = static_cast<size_t>(run_lengths[run]);
    if (length > count - values.size()) break;
    values.insert(values.end(), length, run_values[run]);
  }
  if (values.size() != count) reader.mark_failed();
  return values;
}

}  // namespace

void write_integers(ByteWriter& writer, std::span<const int64_t> values) {
  const Frame frame = choose_frame(values);
  // The other encodings decode several times more slowly, so they have to save a quarter.
  const size_t max_bits = frame.get_size_bits(values.size()) / 4 * 3;
  if (frame.bit_count > 0 && may_have_locality(values, frame)) {
    std::vector<int64_t> differences(values.size() - 1);
    size_t run_count = 1;
    for (size_t index = 0; index < differences.size(); ++index) {
      differences[index] = static_cast<int64_t>(static_cast<uint64_t>(values[index + 1]) -
                                                static_cast<uint64_t>(values[index]));
      run_count += differences[index] != 0 ? 1 : 0;
    }
    const Frame difference_frame = choose_frame(differences);
    const size_t difference_bits = difference_frame.get_size_bits(values.size()) + kFrameHeaderBits;
    // Lengths are assumed to reach 8 times their mean.
    const Frame length_frame{.bit_count = std::bit_width(8 * values.size() / run_count)};
    const size_t run_bits = frame.get_size_bits(run_count) + length_frame.get_size_bits(run_count);
    if (run_bits < std::min(max_bits, difference_bits)) {
      writer.write_fixed(IntegerEncoding::kRuns);
      return write_runs(writer, values);
    }
    if (difference_bits < max_bits) {
      writer.write_fixed(IntegerEncoding::kDifferences);
      writer.write_varint(encode_zigzag(values[0]));
      return write_packed(writer, differences, difference_frame);
    }
  }
  writer.write_fixed(IntegerEncoding::kPacked);
  write_packed(writer, values, frame);
}

/// The packed arrays of a result of write_integers.
class IntegerParts {
 public:
  IntegerParts(ByteReader& reader, size_t count) : encoding_(reader.read_fixed<IntegerEncoding>()) {
    if (encoding_ == IntegerEncoding::kRuns) {
      count = std::min(reader.read_varint(), count);
    } else if (encoding_ == IntegerEncoding::kDifferences && count > 0) {
      first_value_ = static_cast<uint64_t>(decode_zigzag(reader.read_varint()));
      --count;
    } else if (encoding_ != IntegerEncoding::kPacked) {
      reader.mark_failed();
    }
    values_.count_ = run_lengths_.count_ = count;
    values_.read_frame(reader);
    if (encoding_ == IntegerEncoding::kRuns) run_lengths_.read_frame(reader);
  }

  /// Returns nullopt if the runs end before `index`.
  std::optional<int64_t> find_value(size_t index) const {
    if (encoding_ == IntegerEncoding::kPacked) return values_.get_value(index);
    if (encoding_ == IntegerEncoding::kDifferences) {
      uint64_t sum = first_value_;
      find_element(values_, index, [&](uint64_t difference, size_t) {
        sum += difference;
        return false;
      });
      return static_cast<int64_t>(sum);
    }
    uint64_t end = 0;
    const size_t run = find_element(run_lengths_, values_.count_, [&](uint64_t length, size_t) {
      return (end += length) > index;
    });
    return run < values_.count_ ? std::optional(values_.get_value(run)) : std::nullopt;
  }

  void visit_equal_values(uint64_t target, absl::FunctionRef<bool(size_t)> visit) const {
    if (encoding_ == IntegerEncoding::kPacked) {
      find_element(values_, values_.count_,
                   [=](uint64_t value, size_t index) { return value == target && visit(index); });
    } else if (encoding_ == IntegerEncoding::kRuns) {
      find_element(run_lengths_, values_.count_,
                   [&, end = uint64_t{0}](uint64_t length, size_t run) mutable {
                     end += length;
                     if (static_cast<uint64_t>(values_.get_value(run)) != target) return false;
                     for (size_t index = end - length; index < end; ++index) {
                       if (visit(index)) return true;
                     }
                     return false;
                   });
    } else if (first_value_ != target || !visit(0)) {
      uint64_t sum = first_value_;
      const uint64_t min = values_.min_;
      const uint64_t divisor = values_.divisor_;
      // With these bounds the values ascend, and no chunk's total wraps.
      const bool may_skip = std::max(min, divisor) < uint64_t{1} << 30;
      find_element(
          values_, values_.count_,
          [&](uint64_t difference, size_t index) {
            sum += difference;
            return sum == target && visit(index + 1);
          },
          [&](const Chunk& elements) {
            if (!may_skip) return false;
            const uint64_t total = min * elements.size() + divisor * sum_chunk(elements);
            if (target - sum <= total) return false;
            sum += total;
            return true;
          });
    }
  }

 private:
  /// Its size is a multiple of 8, so that each chunk starts at a byte.
  using Chunk = std::array<uint32_t, 256>;
  static constexpr auto kNeverSkip = [](const Chunk&) { return false; };

  static uint64_t sum_chunk(const Chunk& elements) {
    return std::accumulate(elements.begin(), elements.end(), uint64_t{0});
  }

  /// Returns the first index for which `is_match(value, index)` is true, or `count`. It passes over
  /// the whole chunks of elements for which `try_skip` returns true.
  template <class Predicate, class Skip = decltype(kNeverSkip)>
  [[gnu::always_inline]] static size_t find_element(const PackedIntegers& packed, size_t count,
                                                    Predicate is_match, Skip try_skip = {}) {
    Chunk elements;
    const uint64_t min = packed.min_;
    const uint64_t divisor = packed.divisor_;
    size_t index = 0;
    while (const size_t unpacked_count = unpack_bits(
               {packed.bytes_.substr(index / 8 * packed.bit_count_), packed.bit_count_, 0, 1},
               std::span(elements).first(std::min(elements.size(), count - index)))) {
      if (unpacked_count == elements.size() && try_skip(elements)) {
        index += unpacked_count;
        continue;
      }
#pragma GCC unroll 4
      for (size_t offset = 0; offset < unpacked_count; ++offset) {
        if (is_match(min + divisor * elements[offset], index + offset)) [[unlikely]] {
          return index + offset;
        }
      }
      index += unpacked_count;
    }
    while (index < count && !is_match(min + divisor * packed.get_element(index), index)) ++index;
    return index;
  }

  IntegerEncoding encoding_;
  uint64_t first_value_ = 0;
  /// The values, their differences or the values of the runs.
  PackedIntegers values_;
  PackedIntegers run_lengths_;
};

void skip_integers(ByteReader& reader, size_t count) { const IntegerParts parts(reader, count); }

int64_t read_integer_at(ByteReader& reader, size_t count, size_t index) {
  const IntegerParts parts(reader, count);
  const std::optional<int64_t> value = reader.has_failed() ? std::nullopt : parts.find_value(index);
  if (!value) reader.mark_failed();
  return value.value_or(0);
}

void visit_equal_integers(ByteReader& reader, size_t count, int64_t value,
                          absl::FunctionRef<bool(size_t)> visit) {
  const IntegerParts parts(reader, count);
  if (reader.has_failed()) return;
  parts.visit_equal_values(static_cast<uint64_t>(value), [&](size_t index) {
    if (index >= count) reader.mark_failed();
    return index >= count || visit(index);
  });
}

PackedIntegers::PackedIntegers(ByteReader& reader, size_t count) : count_(count) {
  const auto encoding = reader.read_fixed<IntegerEncoding>();
  if (encoding == IntegerEncoding::kPacked) {
    read_frame(reader);
  } else if (encoding == IntegerEncoding::kRuns) {
    const size_t run_count = std::min(reader.read_varint(), count);
    const std::vector<int64_t> run_values = PackedIntegers({}, reader, run_count).get_values();
    const std::vector<int64_t> run_lengths = PackedIntegers({}, reader, run_count).get_values();
    std::vector<int64_t> values = expand_runs(reader, run_values, run_lengths, count);
    if (!values.empty()) adopt_values(std::move(values), find_extremes(run_values));
  } else if (encoding == IntegerEncoding::kDifferences && count > 0) {
    std::vector<int64_t> values(count);
    int64_t sum = values[0] = decode_zigzag(reader.read_varint());
    int64_t min = sum;
    int64_t max = sum;
    const PackedIntegers differences({}, reader, count - 1);
    differences.unpack_values(values.data() + 1, std::identity());
    for (int64_t& value : std::span(values).subspan(1)) {
      value = sum = static_cast<int64_t>(static_cast<uint64_t>(sum) + static_cast<uint64_t>(value));
      min = std::min(min, sum);
      max = std::max(max, sum);
    }
    adopt_values(std::move(values), {min, max});
  } else {
    reader.mark_failed();
  }
  if (!reader.has_failed()) return;
  max_element_ = bit_count_ = 0;
  adopted_values_.clear();
}

PackedIntegers::PackedIntegers(FrameOnly, ByteReader& reader, size_t count) : count_(count) {
  read_frame(reader);
}

void PackedIntegers::read_frame(ByteReader& reader) {
  min_ = static_cast<uint64_t>(decode_zigzag(reader.read_varint()));
  const size_t bit_count = reader.read_fixed<uint8_t>();
  if (bit_count == 0) return;
  if (bit_count > kMaxPackedBits && bit_count != 64) reader.mark_failed();
  divisor_ = reader.read_varint();
  bytes_ = reader.read_raw((count_ * bit_count + 7) / 8);
  if (reader.has_failed()) return;
  bit_count_ = bit_count;
  max_element_ = ~uint64_t{0} >> (64 - bit_count);
}

void PackedIntegers::adopt_values(std::vector<int64_t> values,
                                  std::pair<int64_t, int64_t> extremes) {
  min_ = static_cast<uint64_t>(extremes.first);
  max_element_ = static_cast<uint64_t>(extremes.second) - min_;
  adopted_values_ = std::move(values);
}

std::vector<int64_t> PackedIntegers::get_values() const {
  std::vector<int64_t> values(count_);
  unpack_values(values.data(), std::identity());
  return values;
}

}  // namespace nyala::storage
