// The kernels of kernels.h that search strings or take them apart.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/text_kernels.cc"
#include <hwy/foreach_target.h>

#include <bit>

#include "exec/kernels/kernel_support-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nyala::exec::HWY_NAMESPACE {

/// The first bytes of a string. Bit i of a result stands for byte i.
class ByteWindow {
 public:
  static constexpr size_t kSize = 64;

  HWY_INLINE explicit ByteWindow(std::string_view text) {
    for (size_t index = 0; index < kVectorCount; ++index) {
      const size_t offset = std::min(index * kLaneCount<D>, text.size());
      vectors_[index] = hn::LoadN(D(), reinterpret_cast<const uint8_t*>(text.data()) + offset,
                                  std::min(text.size() - offset, kLaneCount<D>));
    }
  }

  /// Requires that `byte` is not 0.
  HWY_INLINE uint64_t find_byte(char byte) const {
    uint64_t bits = 0;
    for (size_t index = 0; index < kVectorCount; ++index) {
      const auto is_equal = hn::Eq(vectors_[index], hn::Set(D(), static_cast<uint8_t>(byte)));
      bits |= hn::BitsFromMask(D(), is_equal) << (index * kLaneCount<D>);
    }
    return bits;
  }

  HWY_INLINE bool has_same_bytes(const ByteWindow& other) const {
    bool is_same = true;
    for (size_t index = 0; index < kVectorCount; ++index) {
      is_same &= hn::AllTrue(D(), hn::Eq(vectors_[index], other.vectors_[index]));
    }
    return is_same;
  }

  /// Returns a copy in which `bits` are set in every byte, also past the end of the string.
  HWY_INLINE ByteWindow set_bits(uint8_t bits) const {
    ByteWindow copy = *this;
    for (auto& vector : copy.vectors_) vector = hn::Or(vector, hn::Set(D(), bits));
    return copy;
  }

 private:
  using D = Tag<uint8_t>;
  static constexpr size_t kVectorCount = kSize / kLaneCount<D>;

  hn::Vec<D> vectors_[kVectorCount];
};

/// Without `flatten`, GCC does not inline a function of this instruction set into RowSet's loop.
template <class Predicate>
[[gnu::flatten]] void keep_strings_if(const std::string_view* strings, RowSet& rows,
                                      Predicate is_kept) {
  rows.keep_rows_if([=, batch_size = rows.get_batch_size()](size_t row) HWY_ATTR {
    prefetch_later_string(strings, row, batch_size);
    return is_kept(row);
  });
}

void keep_equal_strings(const std::string_view* strings, std::string_view constant, RowSet& rows) {
  const ByteWindow expected(constant);
  keep_strings_if(strings, rows, [&](size_t row) HWY_ATTR -> bool {
    // Only AVX-512 has masked byte loads, which avoid every branch.
    if (HWY_MAX_BYTES < 64 || constant.size() > ByteWindow::kSize) return strings[row] == constant;
    return int{strings[row].size() == constant.size()} &
           int{ByteWindow(strings[row]).has_same_bytes(expected)};
  });
}

void keep_caseless_candidates(const std::string_view* strings, std::string_view literal,
                              RowSet& rows) {
  constexpr uint8_t kCaseBit = 0x20;
  const size_t last_offset = std::min(literal.size(), ByteWindow::kSize) - 1;
  keep_strings_if(strings, rows, [&](size_t row) HWY_ATTR {
    uint64_t candidates = 0;
    for (size_t offset = 0;; offset += ByteWindow::kSize - last_offset) {
      const ByteWindow window = ByteWindow(strings[row].substr(offset)).set_bits(kCaseBit);
      uint64_t starts = ~uint64_t{0};
      for (const size_t index : {size_t{0}, last_offset / 2, last_offset}) {
        starts &= window.find_byte(static_cast<char>(literal[index] | kCaseBit)) >> index;
      }
      candidates |= starts | window.set_bits(0x7f).find_byte('\xff');
      if (offset + ByteWindow::kSize >= strings[row].size()) return candidates != 0;
    }
  });
}

/// Returns the scalar at the start of `json`, or "" unless that is short and has no escape.
HWY_INLINE std::string_view take_json_scalar(std::string_view json) {
  const ByteWindow window(json);
  const uint64_t quotes = window.find_byte('"');
  const bool is_string = (quotes & 1) != 0;
  const uint64_t ends =
      is_string ? (quotes - 1) << 1 : window.find_byte(',') | window.find_byte('}');
  const uint64_t unsupported =
      is_string ? window.find_byte('\\') : window.find_byte('{') | window.find_byte('[');
  const int size = std::countr_zero(ends);
  return json.substr(0, size < std::countr_zero(unsupported) ? size : 0);
}

/// Before the first escape or nested value, a name and a colon can only be that member.
HWY_INLINE std::string_view find_flat_member(std::string_view json, std::string_view quoted_name) {
  const size_t name_size = quoted_name.size();
  if (!json.starts_with('{')) return "";
  for (size_t offset = 1; offset < json.size(); offset += ByteWindow::kSize - name_size - 1) {
    const ByteWindow window(json.substr(offset));
    const uint64_t unsupported =
        window.find_byte('\\') | window.find_byte('{') | window.find_byte('[');
    uint64_t starts = window.find_byte('"') & window.find_byte(quoted_name[1]) >> 1 &
                      window.find_byte(':') >> name_size &
                      window.find_byte(' ') >> (name_size + 1) & (unsupported - 1) & ~unsupported;
    for (; starts != 0; starts &= starts - 1) {
      const std::string_view member = json.substr(offset + std::countr_zero(starts));
      if (member.starts_with(quoted_name)) return take_json_scalar(member.substr(name_size + 2));
    }
    if (unsupported != 0) break;
  }
  return "";
}

void find_flat_json_members(const std::string_view* strings, std::string_view quoted_name,
                            RowSet& rows, std::string_view* results) {
  keep_strings_if(strings, rows, [&](size_t row) HWY_ATTR {
    results[row] = find_flat_member(strings[row], quoted_name);
    return results[row].empty();
  });
}

void take_short_fields(const std::string_view* strings, char delimiter, size_t number, RowSet& rows,
                       std::string_view* results) {
  keep_strings_if(strings, rows, [&](size_t row) HWY_ATTR {
    const std::string_view text = strings[row];
    if (text.size() >= ByteWindow::kSize) return true;
    uint64_t ends = ByteWindow(text).find_byte(delimiter);
    uint64_t starts = ends << 1 | 1;
    for (size_t skipped = 1; skipped < std::min(number, ByteWindow::kSize + 1); ++skipped) {
      starts &= starts - 1;
      ends &= ends - 1;
    }
    const uint64_t text_end = uint64_t{1} << text.size();
    results[row] = {text.data() + std::countr_zero(starts | text_end),
                    text.data() + std::countr_zero(ends | text_end)};
    return false;
  });
}

}  // namespace nyala::exec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nyala::exec {

void keep_equal_strings(const std::string_view* strings, std::string_view constant, RowSet& rows) {
  NYALA_DISPATCH(keep_equal_strings, strings, constant, rows);
}

void keep_caseless_candidates(const std::string_view* strings, std::string_view literal,
                              RowSet& rows) {
  NYALA_DISPATCH(keep_caseless_candidates, strings, literal, rows);
}

void find_flat_json_members(const std::string_view* strings, std::string_view quoted_name,
                            RowSet& rows, std::string_view* results) {
  constexpr size_t kMaxNameBytes = 40;
  // Such a name could match the text between two strings.
  constexpr std::string_view kSeparators = ",:}";
  if (quoted_name.size() < 3 || quoted_name.size() > kMaxNameBytes ||
      kSeparators.contains(quoted_name[1])) {
    return;
  }
  NYALA_DISPATCH(find_flat_json_members, strings, quoted_name, rows, results);
}

void take_short_fields(const std::string_view* strings, char delimiter, size_t number, RowSet& rows,
                       std::string_view* results) {
  NYALA_DISPATCH(take_short_fields, strings, delimiter, number, rows, results);
}

}  // namespace nyala::exec
#endif
