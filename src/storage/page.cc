#include "storage/page.h"

#include <algorithm>
#include <limits>
#include <new>

#include "storage/tablet_store.h"

namespace nyala::storage {
namespace {

/// Capacities are multiples of this, which keeps the null bitmap aligned.
constexpr size_t kCapacityStep = 8;
/// A kString page is compacted when its arena exceeds twice its values by this much.
constexpr size_t kArenaSlackBytes = 4096;
/// A page whose values keep leaving the frame is widened, although they would fit a moved frame.
constexpr uint32_t kMaxFrameChangeCount = 40;

uint16_t round_capacity(size_t row_count) {
  NYALA_CHECK(row_count <= kMaxBlockRows, "row_count={}", row_count);
  return static_cast<uint16_t>(std::max(row_count + kCapacityStep - 1, kCapacityStep) /
                               kCapacityStep * kCapacityStep);
}

uint8_t get_width_for(uint64_t max_element) {
  const unsigned byte_count = (std::bit_width(max_element) + 7) / 8;
  return byte_count == 0 ? 0 : static_cast<uint8_t>(std::bit_ceil(byte_count));
}

/// Returns a base for elements up to `max_element` that covers [min, max]. It leaves equal room on
/// both sides, so that a drifting column changes its frame a logarithmic number of times.
uint64_t choose_base(int64_t min, int64_t max, uint64_t max_element) {
  using Limits = std::numeric_limits<int64_t>;
  if (max_element == std::numeric_limits<uint64_t>::max()) return 0;
  if (min >= 0 && static_cast<uint64_t>(max) <= max_element) return 0;
  const Int128 centered = min - (max_element - (Int128{max} - min)) / 2;
  return static_cast<uint64_t>(
      std::clamp<Int128>(centered, Limits::min(), Int128{Limits::max()} - max_element));
}

size_t get_array_bytes(size_t capacity, size_t width) {
  return capacity * width + (1 + get_word_count(capacity)) * 8 + kVectorPaddingBytes;
}

}  // namespace

Page::Page(const Fields& fields) : fields_(fields) {
  fields_.has_nulls = fields_.may_be_shared = false;
  buffer_ =
      new (operator new(sizeof(Buffer) + get_array_bytes(fields.capacity, fields.width))) Buffer();
  const size_t used_bytes = size_t{fields.row_count} * fields.width;
  std::memset(get_element_address(fields.row_count), 0,
              get_array_bytes(fields.capacity, fields.width) - used_bytes);
}

Page::Page(PhysicalType type, StringDictionary* dictionary, size_t capacity) {
  Fields fields{.dictionary = dictionary, .capacity = round_capacity(capacity)};
  if (type == PhysicalType::kDouble) {
    fields.kind = PageKind::kDouble;
    fields.width = sizeof(double);
  } else if (type == PhysicalType::kInt128) {
    fields.kind = PageKind::kInt128;
    fields.width = sizeof(Int128);
  } else if (type == PhysicalType::kBytes) {
    fields.kind = dictionary != nullptr ? PageKind::kCode : PageKind::kString;
    fields.width = dictionary != nullptr ? 1 : sizeof(std::string_view);
  }
  *this = Page(fields);
}

Page::Page(const Page& other) : buffer_(other.buffer_), fields_(other.fields_) {
  if (buffer_ == nullptr) return;
  buffer_->reference_count.fetch_add(1, std::memory_order_relaxed);
  if (!other.fields_.may_be_shared) other.fields_.may_be_shared = true;
  fields_.may_be_shared = true;
}

void Page::release_buffer() {
  if (buffer_->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  buffer_->~Buffer();
  operator delete(buffer_);
}

Page::Page(PageKind kind, uint8_t width, size_t row_count, const uint64_t* null_bitmap)
    : Page(Fields{.row_count = static_cast<uint16_t>(row_count),
                  .capacity = round_capacity(row_count),
                  .kind = kind,
                  .width = width}) {
  if (null_bitmap == nullptr) return;
  fields_.has_nulls = true;
  std::copy_n(null_bitmap, get_word_count(row_count), get_nulls());
}

Page Page::create_uninitialized(PageKind kind, size_t row_count, const uint64_t* null_bitmap) {
  const uint8_t width = kind == PageKind::kDouble ? sizeof(double) : sizeof(Int128);
  return {kind, width, row_count, null_bitmap};
}

Page Page::create_uninitialized(int64_t min, Int128 range, size_t row_count,
                                const uint64_t* null_bitmap) {
  const auto max =
      static_cast<int64_t>(std::min<Int128>(min + range, std::numeric_limits<int64_t>::max()));
  const uint8_t width = get_width_for(static_cast<uint64_t>(max) - static_cast<uint64_t>(min));
  Page page(PageKind::kInteger, width, row_count, null_bitmap);
  page.fields_.base = choose_base(min, max, get_max_element(width));
  return page;
}

Page Page::create_uninitialized(StringDictionary& dictionary, size_t max_code, size_t row_count,
                                const uint64_t* null_bitmap) {
  Page page(PageKind::kCode, get_width_for(max_code | 1), row_count, null_bitmap);
  page.fields_.dictionary = &dictionary;
  return page;
}

Page Page::create_strings(std::span<const std::string_view> values, const uint64_t* null_bitmap) {
  Page page(PageKind::kString, sizeof(std::string_view), values.size(), null_bitmap);
  Buffer& buffer = *page.buffer_;
  for (size_t row = 0; row < values.size(); ++row) {
    if (!page.is_null(row)) buffer.live_string_bytes += values[row].size();
  }
  buffer.arena.reserve_bytes(buffer.live_string_bytes);
  for (size_t row = 0; row < values.size(); ++row) {
    page.get_elements<std::string_view>()[row] =
        page.is_null(row) ? std::string_view() : buffer.arena.store_string(values[row]);
  }
  return page;
}

size_t Page::get_size_bytes() const {
  const size_t arena_bytes =
      fields_.kind == PageKind::kString ? buffer_->arena.get_size_bytes() : 0;
  return get_allocation_size(sizeof(Buffer) + get_array_bytes(fields_.capacity, fields_.width)) +
         arena_bytes;
}

Vector Page::get_vector(size_t first_row) const {
  Vector vector{.encoding = VectorEncoding::kPlain,
                .width = fields_.width,
                .base = static_cast<int64_t>(fields_.base),
                .data = get_element_address(first_row),
                .null_bitmap = fields_.has_nulls ? get_nulls() + first_row / 64 : nullptr};
  if (fields_.kind == PageKind::kInteger) {
    vector.encoding = VectorEncoding::kFrameOfReference;
  } else if (fields_.kind == PageKind::kCode) {
    vector.encoding = VectorEncoding::kDictionary;
    vector.dictionary = fields_.dictionary->get_dictionary();
  }
  return vector;
}

void Page::set_any_value(size_t row, const ValueView& value) {
  make_exclusive();
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    set_integer(row, *integer);
  } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    set_string(row, *bytes);
  } else if (const auto* real = std::get_if<double>(&value)) {
    get_elements<double>()[row] = *real;
  } else if (const auto* wide = std::get_if<Int128>(&value)) {
    get_elements<Int128>()[row] = *wide;
  } else {
    if (fields_.kind == PageKind::kString) set_string(row, {});
    set_bit(get_nulls(), row);
    fields_.has_nulls = true;
    return;
  }
  if (fields_.has_nulls) clear_bit(get_nulls(), row);
}

void Page::set_integer(size_t row, int64_t value) {
  if (static_cast<uint64_t>(value) - fields_.base > get_max_element(fields_.width)) {
    int64_t min = value;
    int64_t max = value;
    for (size_t other_row = 0; other_row < fields_.row_count; ++other_row) {
      if (other_row == row || is_null(other_row)) continue;
      min = std::min(min, get_int64(other_row));
      max = std::max(max, get_int64(other_row));
    }
    const uint32_t change_count = buffer_->frame_change_count + 1;
    const uint8_t previous_width = fields_.width;
    const auto width = static_cast<uint8_t>(std::max<int>(
        get_width_for(static_cast<uint64_t>(max) - static_cast<uint64_t>(min)),
        change_count > kMaxFrameChangeCount ? std::max(1, 2 * previous_width) : previous_width));
    change_frame(choose_base(min, max, get_max_element(width)), width);
    if (width == previous_width) buffer_->frame_change_count = change_count;
  }
  store_unsigned(row, static_cast<uint64_t>(value) - fields_.base);
}

void Page::set_string(size_t row, std::string_view value) {
  if (fields_.kind == PageKind::kCode) {
    if (const size_t code = fields_.dictionary->intern_string(value);
        code != StringDictionary::kNoCode) {
      if (code > get_max_element(fields_.width)) change_frame(0, sizeof(uint16_t));
      store_unsigned(row, code);
      return;
    }
    rebuild_strings(row);
  } else if (buffer_->arena.get_size_bytes() > 2 * buffer_->live_string_bytes + kArenaSlackBytes) {
    rebuild_strings(row);
  }
  std::string_view& element = get_elements<std::string_view>()[row];
  buffer_->live_string_bytes += value.size() - element.size();
  element = buffer_->arena.store_string(value);
}

void Page::grow_capacity() {
  NYALA_CHECK(fields_.capacity < kMaxBlockRows);
  size_t capacity = kPreferredBlockRows / 64;
  while (capacity <= fields_.capacity) capacity *= 2;
  reallocate_buffer(round_capacity(std::min(capacity, kMaxBlockRows)));
}

void Page::make_exclusive() {
  if (!fields_.may_be_shared) return;
  if (buffer_->reference_count.load(std::memory_order_acquire) != 1) {
    reallocate_buffer(fields_.capacity);
  }
  fields_.may_be_shared = false;
}

void Page::reallocate_buffer(size_t capacity) {
  Fields fields = fields_;
  fields.capacity = static_cast<uint16_t>(capacity);
  Page page(fields);
  std::memcpy(page.get_element_address(0), get_element_address(0),
              size_t{fields.row_count} * fields.width);
  page.copy_nulls_from(*this);
  page.buffer_->frame_change_count = buffer_->frame_change_count;
  if (fields.kind == PageKind::kString) {
    page.buffer_->live_string_bytes = buffer_->live_string_bytes;
    page.buffer_->arena.share_chunks(buffer_->arena);
  }
  *this = std::move(page);
}

void Page::change_frame(uint64_t base, uint8_t width) {
  Fields fields = fields_;
  fields.base = base;
  fields.width = width;
  Page page(fields);
  page.visit_unsigned_elements([&]<class Element>(Element* elements) {
    for (size_t row = 0; row < fields.row_count; ++row) {
      elements[row] = static_cast<Element>(static_cast<uint64_t>(get_int64(row)) - base);
    }
  });
  page.copy_nulls_from(*this);
  *this = std::move(page);
}

void Page::rebuild_strings(size_t excluded_row) {
  std::vector<std::string_view> values(fields_.row_count);
  for (size_t row = 0; row < values.size(); ++row) {
    if (row != excluded_row && !is_null(row)) values[row] = get_string(row);
  }
  *this = create_strings(values, get_null_bitmap());
}

void Page::copy_nulls_from(const Page& source) {
  fields_.has_nulls = source.fields_.has_nulls;
  if (fields_.has_nulls) {
    std::copy_n(source.get_nulls(), get_word_count(fields_.row_count), get_nulls());
  }
}

}  // namespace nyala::storage
