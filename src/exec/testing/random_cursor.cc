#include "exec/testing/random_cursor.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <numeric>

#include "common/check.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {
namespace {

void assign_bit(char* bitmap, size_t index, bool value) {
  const int bit = 1 << (index % 8);
  bitmap[index / 8] = static_cast<char>((bitmap[index / 8] & ~bit) | (value ? bit : 0));
}

/// Returns a width of at least min_width that holds max_element, and sometimes a wider one.
uint8_t draw_width(uint64_t max_element, uint8_t min_width, uint8_t max_width, Random& random) {
  uint8_t width = min_width;
  while (width < max_width && (max_element >> (8 * width) != 0 || random.draw_bool(0.15))) {
    width = std::max(1, 2 * width);
  }
  return width;
}

}  // namespace

RandomCursor::RandomCursor(const Schema& schema, std::span<const Row> rows, uint64_t seed,
                           bool has_statistics)
    : schema_(schema),
      remaining_rows_(rows),
      random_(seed),
      has_statistics_(has_statistics),
      max_block_rows_(
          draw_element(std::array<size_t, 4>{70, 700, kMaxBlockRows, 99'999}, random_)) {}

Result<size_t> RandomCursor::advance_block() {
  buffers_.clear();
  read_columns_.clear();
  block_rows_.clear();
  const size_t row_count = std::min(kMaxBlockRows, 1 + random_.draw_below(max_block_rows_));
  const double invisible_fraction = draw_element(std::array{0.0, 0.0, 0.02, 0.5, 0.97}, random_);
  while (block_rows_.size() < row_count && !remaining_rows_.empty()) {
    const bool is_visible = !random_.draw_bool(invisible_fraction);
    block_rows_.push_back(is_visible ? remaining_rows_.data() : nullptr);
    if (is_visible) remaining_rows_ = remaining_rows_.subspan(1);
  }
  return block_rows_.size();
}

BlockStatistics RandomCursor::get_statistics(ColumnId column) {
  if (!has_statistics_) return {};
  BlockStatistics statistics{.may_have_nulls = random_.draw_bool(0.1),
                             .may_have_values = random_.draw_bool(0.1)};
  const Value* min = nullptr;
  const Value* max = nullptr;
  for (const Row* row : block_rows_) {
    if (row == nullptr) continue;
    const Value& value = (*row)[column.value - 1];
    (is_null(value) ? statistics.may_have_nulls : statistics.may_have_values) = true;
    if (is_null(value)) continue;
    if (min == nullptr || compare_reference(value, *min) < 0) min = &value;
    if (max == nullptr || compare_reference(value, *max) > 0) max = &value;
  }
  if (min != nullptr && random_.draw_bool(0.9)) statistics.min = view_value(*min);
  if (max != nullptr && random_.draw_bool(0.9)) statistics.max = view_value(*max);
  return statistics;
}

char* RandomCursor::allocate_garbage(size_t size_bytes) {
  size_bytes += kVectorPaddingBytes;
  char* bytes = buffers_.emplace_back(std::make_unique_for_overwrite<char[]>(size_bytes)).get();
  for (size_t offset = 0; offset < size_bytes; offset += sizeof(uint64_t)) {
    const uint64_t garbage = random_.draw_uint64();
    std::memcpy(bytes + offset, &garbage, std::min(sizeof garbage, size_bytes - offset));
  }
  return bytes;
}

Result<const uint64_t*> RandomCursor::read_visible_rows() {
  if (!std::ranges::contains(block_rows_, nullptr) && random_.draw_bool(0.8)) return nullptr;
  char* bitmap = allocate_garbage(block_rows_.size() / 8 + 1);
  for (size_t row = 0; row < block_rows_.size(); ++row) {
    assign_bit(bitmap, row, block_rows_[row] != nullptr);
  }
  return reinterpret_cast<const uint64_t*>(bitmap);
}

Vector RandomCursor::encode_integers(const Cells& cells) {
  int64_t min = INT64_MAX;
  for (const Value* cell : cells) {
    if (cell != nullptr) min = std::min(min, std::get<int64_t>(*cell));
  }
  const uint64_t base = min - draw_element(std::array<uint64_t, 5>{0, 0, 0, 7, ~0ULL}, random_);
  uint64_t max_element = 0;
  for (const Value* cell : cells) {
    if (cell != nullptr) max_element = std::max(max_element, std::get<int64_t>(*cell) - base);
  }
  const uint8_t width = draw_width(max_element, 0, 8, random_);
  char* data = allocate_garbage(cells.size() * width);
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] == nullptr) continue;
    const uint64_t element = std::get<int64_t>(*cells[row]) - base;
    std::memcpy(data + row * width, &element, width);
  }
  return {VectorEncoding::kFrameOfReference, width, static_cast<int64_t>(base),
          width == 0 ? nullptr : data};
}

std::optional<Vector> RandomCursor::try_encode_scaled(const Cells& cells) {
  constexpr double kDivisor = 100;
  Vector vector{.encoding = VectorEncoding::kScaled, .base = INT64_MAX, .divisor = kDivisor};
  std::vector<int64_t> integers(cells.size());
  bool has_doubles = false;
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] == nullptr) continue;
    if (const auto* number = std::get_if<double>(cells[row])) {
      if (!(std::fabs(*number) < 1e15)) return std::nullopt;
      integers[row] = std::llround(*number * kDivisor);
      const double restored = static_cast<double>(integers[row]) / kDivisor;
      if (restored != *number || std::signbit(restored) != std::signbit(*number)) return {};
      has_doubles = true;
    } else {
      integers[row] = std::get<int64_t>(*cells[row]);
    }
    vector.base = std::min(vector.base, integers[row]);
  }
  std::vector<uint64_t> offsets(cells.size());
  uint64_t multiplier = has_doubles ? 1 : 3'600'000'000;
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] != nullptr) offsets[row] = static_cast<uint64_t>(integers[row]) - vector.base;
    multiplier = std::gcd(multiplier, offsets[row]);
  }
  vector.multiplier = static_cast<uint32_t>(multiplier);
  vector.width = draw_width(std::ranges::max(offsets) / multiplier, 0, 8, random_);
  if (vector.width == 8) return std::nullopt;
  char* data = allocate_garbage(cells.size() * vector.width);
  for (size_t row = 0; row < cells.size(); ++row) {
    const uint64_t element = offsets[row] / multiplier;
    if (cells[row] != nullptr) std::memcpy(data + row * vector.width, &element, vector.width);
  }
  vector.data = data;
  return vector;
}

Vector RandomCursor::encode_dictionary(const Cells& cells, GrowingDictionary& dictionary) {
  static std::atomic<uint64_t> last_dictionary_id = 0;
  if (dictionary.id == 0 || random_.draw_bool(0.2)) dictionary = {++last_dictionary_id};
  std::vector<uint32_t> codes(cells.size());
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] == nullptr) {
      codes[row] = random_.draw_below(dictionary.entries.size());
      continue;
    }
    const auto [entry, is_new] =
        dictionary.codes.try_emplace(std::get<std::string>(*cells[row]), dictionary.entries.size());
    if (is_new) dictionary.entries.push_back(entry->first);
    codes[row] = entry->second;
  }
  const uint8_t width = draw_width(std::ranges::max(codes), 1, 4, random_);
  char* data = allocate_garbage(cells.size() * width);
  for (size_t row = 0; row < cells.size(); ++row)
    std::memcpy(data + row * width, &codes[row], width);
  return {.encoding = VectorEncoding::kDictionary,
          .width = width,
          .data = data,
          .dictionary = {dictionary.id, dictionary.entries}};
}

template <class Stored, class Element>
Vector RandomCursor::encode_plain(const Cells& cells) {
  // The offset gives Int128 elements no more alignment than the contract promises.
  char* data = allocate_garbage(8 + cells.size() * sizeof(Element)) + 8;
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] == nullptr) continue;
    const Element element = std::get<Stored>(*cells[row]);
    std::memcpy(data + row * sizeof element, &element, sizeof element);
  }
  return {.encoding = VectorEncoding::kPlain, .data = data};
}

Result<Vector> RandomCursor::read_column(ColumnId column, std::span<const uint16_t> selected_rows) {
  NYALA_CHECK(read_columns_.insert(column).second, "column={} was read twice", column);
  NYALA_CHECK(std::ranges::is_sorted(selected_rows));
  Cells cells(block_rows_.size());
  char* null_bitmap = allocate_garbage(cells.size() / 8 + 1);
  bool has_null_bitmap = random_.draw_bool(0.2);
  for (size_t row = 0; row < cells.size(); ++row) {
    const bool is_selected =
        selected_rows.empty() || std::ranges::binary_search(selected_rows, row);
    if (block_rows_[row] == nullptr || !is_selected) continue;
    const Value& value = (*block_rows_[row])[column.value - 1];
    assign_bit(null_bitmap, row, is_null(value));
    has_null_bitmap |= is_null(value);
    if (!is_null(value)) cells[row] = &value;
  }
  const PhysicalType type = get_physical_type(schema_.find_column(column)->type);
  std::optional<Vector> scaled;
  if (type <= PhysicalType::kDouble && random_.draw_bool(0.4)) scaled = try_encode_scaled(cells);
  Vector vector;
  switch (type) {
    case PhysicalType::kInt64:
      vector = scaled ? *scaled : encode_integers(cells);
      break;
    case PhysicalType::kDouble:
      vector = scaled ? *scaled : encode_plain<double, double>(cells);
      break;
    case PhysicalType::kInt128:
      vector = encode_plain<Int128, Int128>(cells);
      break;
    case PhysicalType::kBytes:
      vector = random_.draw_bool(0.25) ? encode_plain<std::string, std::string_view>(cells)
                                       : encode_dictionary(cells, dictionaries_[column]);
      break;
  }
  if (has_null_bitmap) vector.null_bitmap = reinterpret_cast<const uint64_t*>(null_bitmap);
  return vector;
}

}  // namespace nyala::testing
