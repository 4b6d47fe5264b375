// The values of one column of one block, in or near the form that scan kernels read.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/data/types.h"
#include "common/data/value_identity.h"
#include "exec/block_cursor.h"
#include "storage/format/bitmap.h"
#include "storage/format/numeric_frame.h"
#include "storage/format/string_arena.h"
#include "storage/format/string_dictionary.h"

namespace nyala::storage {

enum class PageKind : uint8_t {
  kInteger,       ///< In an IntegerFrame.
  kScaledDouble,  ///< Integers of up to 4 bytes without a multiplier, over a power of ten.
  kDouble,
  kInt128,
  kCode,    ///< Codes of a StringDictionary, of 1 or 2 bytes.
  kString,  ///< std::string_view elements.
};

inline constexpr size_t kCacheLineBytes = 64;

/// The memory that a scan of a page reads. It is for prefetching only: the page may be gone.
struct PageExtent {
  const char* start = nullptr;
  size_t size_bytes = 0;
  const char* null_bitmap = nullptr;
  size_t null_bitmap_bytes = 0;
};

/// A copy-on-write array of up to kMaxBlockRows nullable values of one physical type. It changes
/// its representation when a value does not fit. Copies cost one atomic operation, and different
/// copies may be used by different threads; copying a page counts as a modification of it.
class Page {
 public:
  /// An absent page, which supports only assignment and conversion to bool.
  Page() = default;
  /// An empty page. `dictionary`, which may be null, must outlive every use of a kBytes page.
  Page(PhysicalType type, StringDictionary* dictionary, size_t capacity);
  Page(const Page& other);
  Page(Page&& other) noexcept
      : buffer_(std::exchange(other.buffer_, nullptr)), fields_(other.fields_) {}
  Page& operator=(Page other) noexcept {
    std::swap(buffer_, other.buffer_);
    fields_ = other.fields_;
    return *this;
  }
  ~Page() {
    if (buffer_ != nullptr) release_buffer();
  }

  // Bulk construction, with `null_bitmap` null or clear from bit `row_count` on. The caller sets
  // the values of an uninitialized page with fill_elements.
  /// Long `values` with the same address and size share their bytes in the page too.
  static Page create_strings(std::span<const std::string_view> values, const uint64_t* null_bitmap);
  /// For kDouble and kInt128.
  static Page create_uninitialized(PageKind kind, size_t row_count, const uint64_t* null_bitmap);
  static Page create_uninitialized(IntegerFrame frame, size_t row_count,
                                   const uint64_t* null_bitmap);
  /// For kScaledDouble.
  static Page create_uninitialized(IntegerFrame frame, uint8_t exponent, size_t row_count,
                                   const uint64_t* null_bitmap);
  static Page create_uninitialized(StringDictionary& dictionary, size_t max_code, size_t row_count,
                                   const uint64_t* null_bitmap);
  /// Lets `fill(Element* output)` write the elements of the rows that are not NULL, without gaps,
  /// and moves them to their rows. Element must have the page's width.
  template <class Element, class Fill>
  void fill_elements(size_t value_count, Fill fill);
  /// The same for the other kinds, with the unsigned type of the page's width.
  template <class Fill>
  void fill_unsigned_elements(size_t value_count, Fill fill);

  explicit operator bool() const { return buffer_ != nullptr; }
  PageKind get_kind() const { return fields_.kind; }
  /// Returns nullptr unless the kind is kCode.
  StringDictionary* get_dictionary() const {
    return fields_.kind == PageKind::kCode ? fields_.dictionary : nullptr;
  }
  size_t get_row_count() const { return fields_.row_count; }
  size_t get_size_bytes() const;

  bool is_null(size_t row) const { return fields_.has_nulls && is_bit_set(get_nulls(), row); }
  /// Returns nullptr if no row has ever been NULL.
  const uint64_t* get_null_bitmap() const { return fields_.has_nulls ? get_nulls() : nullptr; }
  /// Calls `visit(row)` for the rows below `row_count` that are not NULL, in ascending order.
  template <class Visit>
  void visit_non_null_rows(size_t row_count, Visit visit) const;
  // The typed accessors require the matching kind, and return an arbitrary value for a NULL.
  int64_t get_int64(size_t row) const {
    return static_cast<int64_t>(fields_.base + fields_.multiplier * load_unsigned(row));
  }
  double get_double(size_t row) const {
    return fields_.kind == PageKind::kDouble ? get_elements<double>()[row]
                                             : unscale_double(get_int64(row), fields_.exponent);
  }
  /// For kScaledDouble, whose integers get_int64 returns.
  uint8_t get_exponent() const { return fields_.exponent; }
  Int128 get_int128(size_t row) const { return get_elements<Int128>()[row]; }
  size_t get_code(size_t row) const { return load_unsigned(row); }
  /// For kCode and kString. Requires that `row` is not NULL.
  std::string_view get_string(size_t row) const {
    return fields_.kind == PageKind::kCode ? fields_.dictionary->get_string(get_code(row))
                                           : get_elements<std::string_view>()[row];
  }
  /// Returns the first row of a kInteger page without NULLs that has `value`, or the row count.
  size_t find_integer(int64_t value) const;
  /// Returns the rows of a kInteger page for which get_int64 exceeds `value`.
  std::vector<uint16_t> find_greater_integers(int64_t value) const;
  /// Returns a page with the values of `rows`.
  Page select_rows(std::span<const int64_t> rows) const;
  /// A string is valid until the page is modified or destroyed.
  ValueView get_value(size_t row) const;
  /// Returns the rows from `first_row` on, which is a multiple of 64.
  Vector get_vector(size_t first_row) const;
  PageExtent get_extent() const {
    if (buffer_ == nullptr) return {};
    return {
        reinterpret_cast<const char*>(buffer_), sizeof(Buffer) + get_row_count() * fields_.width,
        reinterpret_cast<const char*>(get_nulls()), fields_.has_nulls ? get_row_count() / 8 : 0};
  }
  [[gnu::always_inline]] void prefetch_row(size_t row) const {
    __builtin_prefetch(get_element_address(row));
    if (fields_.has_nulls) __builtin_prefetch(get_nulls() + row / 64);
  }
  /// Also prefetches what copying the page touches.
  [[gnu::always_inline]] void prefetch_for_copy(size_t row) const {
    __builtin_prefetch(buffer_);
    prefetch_row(row);
  }

  // The modifiers require NULL or a value of the page's type that does not refer to this page.
  // They return true if get_size_bytes() may have changed.
  bool set_value(size_t row, const ValueView& value);
  bool append_value(const ValueView& value);

 private:
  /// The header of an allocation. The elements, 8 spare bytes and the null bitmap follow it.
  /// Invariant: the elements and null bits from row_count up to the capacity are zero.
  struct alignas(16) Buffer {
    std::atomic<uint32_t> reference_count = 1;
    /// How often the frame has changed.
    uint32_t frame_change_count = 0;
    /// kString: the total size of the current values, or less if some share their bytes.
    size_t live_string_bytes = 0;
    StringArena arena;
  };

  struct Fields {
    union {
      uint64_t base = 0;
      StringDictionary* dictionary;  ///< kCode.
    };
    uint32_t multiplier = 1;
    uint8_t exponent = 0;
    uint16_t row_count = 0;
    uint16_t capacity = 0;
    PageKind kind = PageKind::kInteger;
    uint8_t width = 0;
    bool has_nulls = false;
    /// False only if the reference count is 1. Spares writers a cache miss on the buffer header.
    mutable bool may_be_shared = false;
  };

  /// Allocates a buffer for `fields`, with uninitialized elements and no NULL.
  explicit Page(const Fields& fields);
  Page(PageKind kind, uint8_t width, size_t row_count, const uint64_t* null_bitmap);
  void release_buffer();

  template <class T>
  T* get_elements() const {
    return reinterpret_cast<T*>(buffer_ + 1);
  }
  char* get_element_address(size_t row) const { return get_elements<char>() + row * fields_.width; }
  uint64_t* get_nulls() const {
    return reinterpret_cast<uint64_t*>(get_element_address(fields_.capacity)) + 1;
  }
  // These use the aligned word that holds the element, which is branch-free for every width. A word
  // that started at the element could reach into a cache line that was not prefetched.
  uint64_t load_unsigned(size_t row) const {
    const size_t offset = row * fields_.width;
    const auto word = load_unaligned<uint64_t>(get_elements<char>() + offset / 8 * 8);
    return (word >> (offset % 8 * 8)) & get_max_element(fields_.width);
  }
  void store_unsigned(size_t row, uint64_t element) {
    const size_t offset = row * fields_.width;
    const size_t shift = offset % 8 * 8;
    char* const address = get_elements<char>() + offset / 8 * 8;
    const uint64_t word =
        (load_unaligned<uint64_t>(address) & ~(get_max_element(fields_.width) << shift)) |
        element << shift;
    std::memcpy(address, &word, sizeof word);
  }
  /// Calls `function` with the array of unsigned elements, unless the width is 0.
  template <class Function>
  void visit_unsigned_elements(Function function) const;

  // These return false if the buffer has to change first.
  /// Requires that `value` is not NULL. With std::optional, GCC stalls on a store for each cell.
  bool try_encode_element(const ValueView& value, uint64_t& element) const;
  bool try_set_null(size_t row);
  /// Returns false if `integer` is outside the frame.
  bool try_encode_integer(int64_t integer, uint64_t& element) const;
  void set_any_value(size_t row, const ValueView& value);
  void set_integer(size_t row, int64_t value);
  void set_double(size_t row, double value);
  void set_string(size_t row, std::string_view value);
  void grow_capacity();
  void make_exclusive();
  void reallocate_buffer(size_t capacity);
  /// Stores `integers`, one per row, in a new frame that fits those of the rows that are not NULL.
  /// Returns false, and changes nothing, if that does not suit the kind.
  bool try_change_frame(std::span<const int64_t> integers, uint8_t exponent);
  /// Replaces the buffer by one for `fields`, which `fill(Page&)` gives its elements.
  template <class Fill>
  void replace_buffer(const Fields& fields, Fill fill);
  /// Converts to kString, with an arena that holds only the current values of the other rows.
  void rebuild_strings(size_t excluded_row);

  Buffer* buffer_ = nullptr;
  Fields fields_;
};

static_assert(sizeof(Page) == 32);

template <class Function>
void Page::visit_unsigned_elements(Function function) const {
  switch (fields_.width) {
    case 1:
      return function(get_elements<uint8_t>());
    case 2:
      return function(get_elements<uint16_t>());
    case 4:
      return function(get_elements<uint32_t>());
    case 8:
      return function(get_elements<uint64_t>());
    default:
      return;
  }
}

template <class Element, class Fill>
void Page::fill_elements(size_t value_count, Fill fill) {
  Element* const elements = get_elements<Element>();
  fill(elements);
  if (value_count == fields_.row_count) return;
  // Each value is moved, and each NULL row cleared, from the end, so that none is overwritten
  // early.
  const uint64_t* const nulls = get_nulls();
  size_t end = fields_.row_count;
  for (size_t word = get_word_count(end); word-- > 0; end = 64 * word) {
    std::array<Element, 64> group{};
    const size_t size = end - 64 * word;
    uint64_t bits = ~nulls[word] & (~uint64_t{0} >> (64 - size));
    value_count -= std::popcount(bits);
    for (const Element* value = elements + value_count; bits != 0; bits &= bits - 1) {
      group[std::countr_zero(bits)] = *value++;
    }
    std::copy_n(group.data(), size, elements + 64 * word);
  }
}

template <class Fill>
void Page::fill_unsigned_elements(size_t value_count, Fill fill) {
  visit_unsigned_elements(
      [&]<class Element>(Element*) { fill_elements<Element>(value_count, fill); });
}

template <class Visit>
[[gnu::always_inline]] inline void Page::visit_non_null_rows(size_t row_count, Visit visit) const {
  if (!fields_.has_nulls) {
    for (size_t row = 0; row < row_count; ++row) visit(row);
    return;
  }
  for (size_t first_row = 0; first_row < row_count; first_row += 64) {
    uint64_t bits = ~get_nulls()[first_row / 64];
    if (row_count - first_row < 64) bits &= (uint64_t{1} << (row_count - first_row)) - 1;
    for (; bits != 0; bits &= bits - 1) visit(first_row + std::countr_zero(bits));
  }
}

[[gnu::always_inline]] inline ValueView Page::get_value(size_t row) const {
  if (is_null(row)) return {};
  if (fields_.kind == PageKind::kInteger) return get_int64(row);
  if (fields_.kind <= PageKind::kDouble) return get_double(row);
  if (fields_.kind == PageKind::kInt128) return get_int128(row);
  return get_string(row);
}

[[gnu::always_inline]] inline bool Page::try_encode_integer(int64_t integer,
                                                            uint64_t& element) const {
  element = static_cast<uint64_t>(integer) - fields_.base;
  if (fields_.multiplier != 1) {
    if (element % fields_.multiplier != 0) return false;
    element /= fields_.multiplier;
  }
  return element <= get_max_element(fields_.width);
}

[[gnu::always_inline]] inline bool Page::try_encode_element(const ValueView& value,
                                                            uint64_t& element) const {
  if (fields_.may_be_shared) return false;
  if (const auto* integer = std::get_if<int64_t>(&value))
    return try_encode_integer(*integer, element);
  if (const auto* real = std::get_if<double>(&value)) {
    element = std::bit_cast<uint64_t>(*real);
    int64_t integer = 0;
    return fields_.kind == PageKind::kDouble ||
           (try_scale_double(*real, fields_.exponent, integer) &&
            try_encode_integer(integer, element));
  }
  if (fields_.kind != PageKind::kCode) return false;
  element = fields_.dictionary->intern_string(*std::get_if<std::string_view>(&value));
  return element <= get_max_element(fields_.width);
}

[[gnu::always_inline]] inline bool Page::try_set_null(size_t row) {
  if (fields_.may_be_shared || fields_.kind == PageKind::kString) return false;
  set_bit(get_nulls(), row);
  return fields_.has_nulls = true;
}

[[gnu::always_inline]] inline bool Page::set_value(size_t row, const ValueView& value) {
  NYALA_DEBUG_CHECK(row < fields_.row_count);
  if (nyala::is_null(value)) {
    if (try_set_null(row)) return false;
  } else if (uint64_t element = 0; try_encode_element(value, element)) [[likely]] {
    store_unsigned(row, element);
    if (fields_.has_nulls) clear_bit(get_nulls(), row);
    return false;
  }
  set_any_value(row, value);
  return true;
}

[[gnu::always_inline]] inline bool Page::append_value(const ValueView& value) {
  const bool is_full = fields_.row_count == fields_.capacity;
  if (is_full) grow_capacity();
  const size_t row = fields_.row_count++;
  if (nyala::is_null(value)) {
    if (try_set_null(row)) return is_full;
  } else if (uint64_t element = 0; try_encode_element(value, element)) [[likely]] {
    // The bytes after the element are zero, so no load has to wait for the cache line.
    std::memcpy(get_element_address(row), &element, sizeof element);
    return is_full;
  }
  set_any_value(row, value);
  return true;
}

}  // namespace nyala::storage
