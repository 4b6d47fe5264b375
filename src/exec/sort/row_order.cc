#include "exec/sort/row_order.h"

#include <hwy/contrib/sort/vqsort.h>

#include <cstring>

#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

constexpr int kWordBitCount = 64;
constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr size_t kStringBytesPerWord = 7;
/// The low byte of a word that is not the last of its string.
constexpr uint8_t kContinuationMarker = kStringBytesPerWord + 1;

uint64_t encode_string(std::string_view string, size_t offset) {
  string.remove_prefix(std::min(offset, string.size()));
  if (string.size() > kStringBytesPerWord) {
    return (std::byteswap(load_unaligned<uint64_t>(string.data())) & ~uint64_t{0xff}) |
           kContinuationMarker;
  }
  uint64_t bytes = 0;
  string.copy(reinterpret_cast<char*>(&bytes), string.size());
  return std::byteswap(bytes) | string.size();
}

/// Sorts `words`, which have bit_count bits, and permutes `rows` with them.
void sort_by_words(std::span<uint64_t> words, int bit_count, std::span<uint32_t> rows,
                   ScratchArena& arena) {
  if (std::ranges::is_sorted(words)) return;
  // The row is part of the key, because the pivots are random and the sort is not stable.
  const int row_bit_count = std::bit_width(std::ranges::max(rows));
  if (bit_count + row_bit_count <= kWordBitCount) {
    for (size_t index = 0; index < rows.size(); ++index) {
      words[index] = words[index] << row_bit_count | rows[index];
    }
    hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
    for (size_t index = 0; index < rows.size(); ++index) {
      rows[index] = words[index] & ((uint64_t{1} << row_bit_count) - 1);
      words[index] >>= row_bit_count;
    }
    return;
  }
  auto* pairs = arena.allocate_array<hwy::uint128_t>(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    pairs[index] = {.lo = rows[index], .hi = words[index]};
  }
  hwy::VQSort(pairs, rows.size(), hwy::SortAscending());
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = pairs[index].lo;
    words[index] = pairs[index].hi;
  }
}

}  // namespace

RowOrder::RowOrder(std::span<const ColumnArray> columns, std::span<const SortKey> keys) {
  for (const SortKey& sort_key : keys) {
    const ColumnArray& column = columns[sort_key.output_index];
    const Key key = keys_.emplace_back(&column, sort_key.is_descending, sort_key.has_nulls_first);
    if (column.null_flags) add_field({key, FieldKind::kNullFlag, 1});
    if (column.layout == Layout::kIntegers) {
      add_field({key, FieldKind::kInteger, std::bit_width(column.bounds.get_span() | 1)});
    } else if (column.layout == Layout::kWideIntegers) {
      add_field({key, FieldKind::kHighHalf, kWordBitCount});
      add_field({key, FieldKind::kLowHalf, kWordBitCount});
    } else {
      add_field({key, column.layout == Layout::kDoubles ? FieldKind::kDouble : FieldKind::kString,
                 kWordBitCount});
    }
  }
}

void RowOrder::skip_common_prefixes(size_t row_count) {
  for (Word& word : words_) {
    Field& field = word.fields[0];
    if (field.kind != FieldKind::kString) continue;
    const Operand strings = field.key.column->view_elements();
    std::optional<std::string_view> prefix;
    for (size_t row = 0; row < row_count && prefix != ""; ++row) {
      if (field.key.column->is_null(row)) continue;
      const std::string_view string = strings.get_string(row);
      if (!prefix) prefix = string;
      if (string.starts_with(*prefix)) continue;
      prefix = std::string_view(prefix->begin(), std::ranges::mismatch(*prefix, string).in1);
    }
    field.prefix_length = prefix.value_or("").size();
  }
}

void RowOrder::add_field(Field field) {
  if (words_.empty() || words_.back().bit_count + field.bit_count > kWordBitCount) {
    words_.emplace_back();
  }
  words_.back().fields.push_back(field);
  words_.back().bit_count += field.bit_count;
}

[[gnu::always_inline]] inline std::weak_ordering RowOrder::compare_key(const Key& key,
                                                                       uint32_t left,
                                                                       uint32_t right) {
  const ColumnArray& column = *key.column;
  const bool is_left_null = column.is_null(left);
  const bool is_right_null = column.is_null(right);
  if (is_left_null || is_right_null) {
    return key.has_nulls_first ? is_right_null <=> is_left_null : is_left_null <=> is_right_null;
  }
  if (key.is_descending) std::swap(left, right);
  const Operand values = column.view_elements();
  switch (column.layout) {
    case Layout::kIntegers:
      return values.get_integer(left) <=> values.get_integer(right);
    case Layout::kDoubles:
      return order_double(values.get_double(left)) <=> order_double(values.get_double(right));
    case Layout::kWideIntegers:
      return values.get_wide_integer(left) <=> values.get_wide_integer(right);
    default:
      return values.get_string(left) <=> values.get_string(right);
  }
}

std::weak_ordering RowOrder::compare_rows(uint32_t left, uint32_t right) const {
  for (const Key& key : keys_) {
    if (const std::weak_ordering order = compare_key(key, left, right); order != 0) return order;
  }
  return std::weak_ordering::equivalent;
}

size_t RowOrder::find_different_key(uint32_t left, uint32_t right) const {
  size_t index = 0;
  while (index < keys_.size() && compare_key(keys_[index], left, right) == 0) ++index;
  return index;
}

void RowOrder::compute_words(const Word& word, size_t string_offset, std::span<const uint32_t> rows,
                             uint64_t* words) {
  std::fill_n(words, rows.size(), 0);
  int shift = word.bit_count;
  for (const Field& field : word.fields) {
    const ColumnArray& column = *field.key.column;
    const Operand values = column.view_elements();
    shift -= field.bit_count;
    const uint64_t inversion =
        field.key.is_descending ? ~uint64_t{0} >> (kWordBitCount - field.bit_count) : 0;
    const auto add_digits = [&](auto get_digit) {
      for (size_t index = 0; index < rows.size(); ++index) {
        const uint64_t digit = get_digit(rows[index]) ^ inversion;
        words[index] |= (column.is_null(rows[index]) ? 0 : digit) << shift;
      }
    };
    switch (field.kind) {
      case FieldKind::kNullFlag:
        for (size_t index = 0; index < rows.size(); ++index) {
          words[index] |= uint64_t{column.is_null(rows[index]) != field.key.has_nulls_first}
                          << shift;
        }
        break;
      case FieldKind::kInteger:
        visit_packed(values, [&](auto get_value) {
          add_digits(
              [&](size_t row) { return Bounds{column.bounds.min, get_value(row)}.get_span(); });
        });
        break;
      case FieldKind::kDouble:
        add_digits([&](size_t row) { return order_double(values.get_double(row)) ^ kSignBit; });
        break;
      case FieldKind::kHighHalf:
        add_digits([&](size_t row) {
          return static_cast<uint64_t>(values.get_wide_integer(row) >> kWordBitCount) ^ kSignBit;
        });
        break;
      case FieldKind::kLowHalf:
        add_digits([&](size_t row) { return static_cast<uint64_t>(values.get_wide_integer(row)); });
        break;
      case FieldKind::kString:
        add_digits([&](size_t row) {
          return encode_string(values.get_string(row), field.prefix_length + string_offset);
        });
    }
  }
}

void RowOrder::sort_rows(std::span<uint32_t> all_rows) const {
  struct Ties {
    std::span<uint32_t> rows;
    size_t word_index = 0;
    size_t string_offset = 0;
  };
  constexpr size_t kMaxComparedRowCount = 8;
  const auto is_before = [&](uint32_t left, uint32_t right) {
    return compare_rows(left, right) < 0;
  };
  std::vector<Ties> stack;
  const auto add_ties = [&](const Ties& ties) {
    if (ties.rows.size() < 2 || ties.word_index == words_.size()) return;
    if (ties.rows.size() > kMaxComparedRowCount) return stack.push_back(ties);
    std::ranges::sort(ties.rows, is_before);
  };
  add_ties({all_rows});
  ScratchArena arena;
  while (!stack.empty()) {
    const auto [rows, word_index, string_offset] = stack.back();
    stack.pop_back();
    const Word& word = words_[word_index];
    arena.release_arrays();
    const std::span words(arena.allocate_array<uint64_t>(rows.size()), rows.size());
    compute_words(word, string_offset, rows, words.data());
    sort_by_words(words, word.bit_count, rows, arena);
    const Field& field = word.fields[0];
    const bool is_string = field.kind == FieldKind::kString;
    if (!is_string && word_index + 1 == words_.size()) continue;
    const uint8_t marker = field.key.is_descending ? ~kContinuationMarker : kContinuationMarker;
    for (size_t first = 0, end = 0; first < rows.size(); first = end) {
      while (end < rows.size() && words[end] == words[first]) ++end;
      const std::span tied_rows = rows.subspan(first, end - first);
      add_ties(is_string && static_cast<uint8_t>(words[first]) == marker
                   ? Ties{tied_rows, word_index, string_offset + kStringBytesPerWord}
                   : Ties{tied_rows, word_index + 1});
    }
  }
}

}  // namespace nyala::exec
