#include "storage/format/page.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <new>
#include <numeric>

#include "storage/tablet_store.h"

namespace nyala::storage {
namespace {

/// Capacities are multiples of this, which keeps the null bitmap aligned.
constexpr size_t kCapacityStep = 8;
/// A kString page is compacted when its arena exceeds twice its values by this much.
constexpr size_t kArenaSlackBytes = 4096;
/// The copies of a shorter string in all rows take no more than 1 MiB.
constexpr size_t kMinSharedStringBytes = StringDictionary::kMaxEntryBytes + 1;
/// A page whose values keep leaving the frame is widened, although they would fit a moved frame.
constexpr uint32_t kMaxFrameChangeCount = 64;

uint16_t round_capacity(size_t row_count) {
  NYALA_CHECK(row_count <= kMaxBlockRows, "row_count={}", row_count);
  return static_cast<uint16_t>(std::max(row_count + kCapacityStep - 1, kCapacityStep) /
                               kCapacityStep * kCapacityStep);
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
  Fields fields{.capacity = round_capacity(capacity)};
  if (type == PhysicalType::kDouble) {
    fields.kind = PageKind::kScaledDouble;
  } else if (type == PhysicalType::kInt128) {
    fields.kind = PageKind::kInt128;
    fields.width = sizeof(Int128);
  } else if (type == PhysicalType::kBytes) {
    fields.dictionary = dictionary;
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

Page Page::create_uninitialized(IntegerFrame frame, size_t row_count, const uint64_t* null_bitmap) {
  Page page(PageKind::kInteger, frame.width, row_count, null_bitmap);
  page.fields_.base = frame.base;
  page.fields_.multiplier = frame.multiplier;
  return page;
}

Page Page::create_uninitialized(IntegerFrame frame, uint8_t exponent, size_t row_count,
                                const uint64_t* null_bitmap) {
  Page page = create_uninitialized(frame, row_count, null_bitmap);
  page.fields_.kind = PageKind::kScaledDouble;
  page.fields_.exponent = exponent;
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
  absl::flat_hash_map<std::pair<const void*, size_t>, size_t> first_rows;
  const auto find_first_row = [&](size_t row) {
    const std::string_view value = values[row];
    if (value.size() < kMinSharedStringBytes) return row;
    return first_rows.try_emplace({value.data(), value.size()}, row).first->second;
  };
  for (size_t row = 0; row < values.size(); ++row) {
    if (!page.is_null(row) && find_first_row(row) == row) {
      buffer.live_string_bytes += values[row].size();
    }
  }
  buffer.arena.reserve_bytes(buffer.live_string_bytes);
  auto* const elements = page.get_elements<std::string_view>();
  for (size_t row = 0; row < values.size(); ++row) {
    elements[row] = {};
    if (page.is_null(row)) continue;
    const size_t first_row = find_first_row(row);
    elements[row] = first_row == row ? buffer.arena.store_string(values[row]) : elements[first_row];
  }
  return page;
}

size_t Page::find_integer(int64_t value) const {
  constexpr size_t kGroupSize = 64;
  const size_t row_count = fields_.row_count;
  uint64_t wide_element = 0;
  if (!try_encode_integer(value, wide_element)) return row_count;
  size_t row = 0;
  visit_unsigned_elements([&]<class Element>(const Element* elements) {
    const auto element = static_cast<Element>(wide_element);
    // The compiler vectorizes the inner loop, which has no early exit.
    for (; row + kGroupSize <= row_count; row += kGroupSize) {
      Element match_count = 0;
      for (size_t index = 0; index < kGroupSize; ++index) {
        match_count += elements[row + index] == element ? 1 : 0;
      }
      if (match_count != 0) break;
    }
    row = std::find(elements + row, elements + row_count, element) - elements;
  });
  return row;
}

std::vector<uint16_t> Page::find_greater_integers(int64_t value) const {
  std::array<uint16_t, kMaxBlockRows> rows;
  const auto select_rows = [&, fields = fields_](auto get_element) {
    size_t count = 0;
    for (size_t row = 0; row < fields.row_count; ++row) {
      rows[count] = static_cast<uint16_t>(row);
      count +=
          static_cast<int64_t>(fields.base + fields.multiplier * get_element(row)) > value ? 1 : 0;
    }
    return count;
  };
  size_t count = fields_.width == 0 ? select_rows([](size_t) { return uint64_t{0}; }) : 0;
  visit_unsigned_elements([&](const auto* elements) {
    count = select_rows([=](size_t row) { return uint64_t{elements[row]}; });
  });
  return {rows.data(), rows.data() + count};
}

Page Page::select_rows(std::span<const int64_t> rows) const {
  if (fields_.kind == PageKind::kString || fields_.kind == PageKind::kInt128) {
    Page selected(fields_.kind == PageKind::kString ? PhysicalType::kBytes : PhysicalType::kInt128,
                  nullptr, rows.size());
    for (const int64_t row : rows) selected.append_value(get_value(row));
    return selected;
  }
  Fields fields = fields_;
  fields.row_count = static_cast<uint16_t>(rows.size());
  fields.capacity = round_capacity(rows.size());
  Page selected(fields);
  visit_unsigned_elements([&]<class Element>(const Element* elements) {
    std::ranges::transform(rows, selected.get_elements<Element>(),
                           [=](int64_t row) { return elements[row]; });
  });
  for (size_t index = 0; index < rows.size() && fields_.has_nulls; ++index) {
    const bool is_null_row = is_null(rows[index]);
    selected.get_nulls()[index / 64] |= uint64_t{is_null_row} << index % 64;
    selected.fields_.has_nulls |= is_null_row;
  }
  return selected;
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
                .data = get_element_address(first_row),
                .null_bitmap = fields_.has_nulls ? get_nulls() + first_row / 64 : nullptr};
  if (fields_.kind == PageKind::kInteger) {
    vector.encoding =
        fields_.multiplier == 1 ? VectorEncoding::kFrameOfReference : VectorEncoding::kScaled;
    vector.base = static_cast<int64_t>(fields_.base);
    vector.multiplier = fields_.multiplier;
  } else if (fields_.kind == PageKind::kScaledDouble) {
    vector.encoding = VectorEncoding::kScaled;
    vector.base = static_cast<int64_t>(fields_.base);
    vector.divisor = kPowersOfTen[fields_.exponent];
  } else if (fields_.kind == PageKind::kCode) {
    vector.encoding = VectorEncoding::kDictionary;
    vector.dictionary = fields_.dictionary->get_dictionary();
  }
  return vector;
}

template <class Fill>
void Page::replace_buffer(const Fields& fields, Fill fill) {
  Page page(fields);
  page.fields_.has_nulls = fields_.has_nulls;
  if (fields_.has_nulls) {
    std::copy_n(get_nulls(), get_word_count(fields_.row_count), page.get_nulls());
  }
  fill(page);
  *this = std::move(page);
}

void Page::set_any_value(size_t row, const ValueView& value) {
  make_exclusive();
  if (nyala::is_null(value)) {
    if (fields_.kind == PageKind::kString) set_string(row, {});
    set_bit(get_nulls(), row);
    fields_.has_nulls = true;
    return;
  }
  if (fields_.has_nulls) clear_bit(get_nulls(), row);
  if (uint64_t element = 0; try_encode_element(value, element)) {
    store_unsigned(row, element);
  } else if (const auto* integer = std::get_if<int64_t>(&value)) {
    set_integer(row, *integer);
  } else if (const auto* real = std::get_if<double>(&value)) {
    set_double(row, *real);
  } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    set_string(row, *bytes);
  } else {
    get_elements<Int128>()[row] = std::get<Int128>(value);
  }
}

void Page::set_integer(size_t row, int64_t value) {
  std::vector<int64_t> integers(fields_.row_count);
  for (size_t index = 0; index < integers.size(); ++index) integers[index] = get_int64(index);
  integers[row] = value;
  NYALA_CHECK(try_change_frame(integers, 0));
}

void Page::set_double(size_t row, double value) {
  std::vector<double> values(fields_.row_count);
  visit_non_null_rows(values.size(), [&](size_t index) { values[index] = get_double(index); });
  values[row] = value;
  std::vector<int64_t> integers(values.size());
  for (uint8_t exponent = fields_.exponent; exponent < kPowersOfTen.size(); ++exponent) {
    if (!try_scale_double(value, exponent, integers[row])) continue;
    if (try_scale_doubles(values, exponent, integers) && try_change_frame(integers, exponent))
      return;
    break;
  }
  const Fields fields{.row_count = fields_.row_count,
                      .capacity = fields_.capacity,
                      .kind = PageKind::kDouble,
                      .width = sizeof(double)};
  replace_buffer(fields,
                 [&](Page& page) { std::ranges::copy(values, page.get_elements<double>()); });
}

bool Page::try_change_frame(std::span<const int64_t> integers, uint8_t exponent) {
  IntegerSpread spread{std::numeric_limits<int64_t>::max(), std::numeric_limits<int64_t>::min()};
  visit_non_null_rows(integers.size(), [&](size_t row) {
    spread.min = std::min(spread.min, integers[row]);
    spread.max = std::max(spread.max, integers[row]);
  });
  const auto get_offset = [](int64_t value, uint64_t base) {
    return static_cast<uint64_t>(value) - base;
  };
  if (fields_.kind == PageKind::kInteger &&
      get_width_for(get_offset(spread.max, spread.min)) == 8) {
    spread.divisor = get_offset(spread.max, spread.min);
    visit_non_null_rows(integers.size(), [&](size_t row) {
      if (spread.divisor == 1) return;
      const uint64_t remainder = get_offset(integers[row], spread.min) % spread.divisor;
      if (remainder != 0) spread.divisor = std::gcd(spread.divisor, remainder);
    });
  }
  const uint32_t change_count = buffer_->frame_change_count + 1;
  const bool is_unstable = change_count > kMaxFrameChangeCount;
  // Only a new multiplier may narrow the page.
  const uint8_t min_width = is_unstable ? static_cast<uint8_t>(std::max(1, 2 * fields_.width))
                            : spread.divisor != fields_.multiplier ? 0
                                                                   : fields_.width;
  const IntegerFrame frame = choose_integer_frame(spread, min_width);
  if (fields_.kind == PageKind::kScaledDouble && frame.width == 8) return false;

  Fields fields = fields_;
  fields.base = frame.base;
  fields.multiplier = frame.multiplier;
  fields.exponent = exponent;
  fields.width = frame.width;
  replace_buffer(fields, [&](Page& page) {
    page.buffer_->frame_change_count = is_unstable ? kMaxFrameChangeCount / 2 : change_count;
    page.visit_unsigned_elements([&]<class Element>(Element* elements) {
      for (const int64_t integer : integers) {
        const uint64_t offset = get_offset(integer, frame.base);
        *elements++ =
            static_cast<Element>(frame.multiplier == 1 ? offset : offset / frame.multiplier);
      }
    });
  });
  return true;
}

void Page::set_string(size_t row, std::string_view value) {
  if (fields_.kind == PageKind::kCode) {
    if (const size_t code = fields_.dictionary->intern_string(value);
        code != StringDictionary::kNoCode) {
      Fields fields = fields_;
      fields.width = sizeof(uint16_t);
      replace_buffer(fields, [&](Page& page) {
        for (size_t index = 0; index < fields.row_count; ++index) {
          page.get_elements<uint16_t>()[index] = static_cast<uint16_t>(get_code(index));
        }
      });
      store_unsigned(row, code);
      return;
    }
    rebuild_strings(row);
  } else if (buffer_->arena.get_size_bytes() > 2 * buffer_->live_string_bytes + kArenaSlackBytes) {
    rebuild_strings(row);
  }
  std::string_view& element = get_elements<std::string_view>()[row];
  buffer_->live_string_bytes += value.size() - std::min(element.size(), buffer_->live_string_bytes);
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
  replace_buffer(fields, [&](Page& page) {
    std::memcpy(page.get_element_address(0), get_element_address(0),
                size_t{fields.row_count} * fields.width);
    page.buffer_->frame_change_count = buffer_->frame_change_count;
    page.buffer_->live_string_bytes = buffer_->live_string_bytes;
    page.buffer_->arena.share_chunks(buffer_->arena);
  });
}

void Page::rebuild_strings(size_t excluded_row) {
  std::vector<std::string_view> values(fields_.row_count);
  for (size_t row = 0; row < values.size(); ++row) {
    if (row != excluded_row && !is_null(row)) values[row] = get_string(row);
  }
  *this = create_strings(values, get_null_bitmap());
}

}  // namespace nyala::storage
