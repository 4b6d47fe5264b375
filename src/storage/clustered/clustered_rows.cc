#include "storage/clustered/clustered_rows.h"

#include <ranges>

#include "exec/plan/index_filter.h"

namespace nyala::storage {
namespace {

/// A chunk is merged below this share of its capacity.
constexpr size_t kMinFillDivisor = 8;
constexpr size_t kMinRowsPerChunk = 4;

uint32_t get_key_hash(uint64_t key) { return static_cast<uint32_t>(key >> 32); }
RowPosition get_key_position(uint64_t key) { return static_cast<RowPosition>(key); }
SourceId get_source(int64_t position) {
  return static_cast<SourceId>(static_cast<uint64_t>(position) / kMaxBlockRows);
}

void add_position(RowChunk& chunk, RowPosition position) {
  chunk.min_source = std::min(chunk.min_source, get_source(position));
  chunk.max_source = std::max(chunk.max_source, get_source(position));
  ++chunk.live_row_count;
}

size_t find_row(const RowChunk& chunk, uint64_t key) {
  const size_t row = chunk.positions.find_integer(get_key_position(key));
  NYALA_CHECK(row < chunk.get_row_count(), "key={:x}", key);
  return row;
}

void remove_rows(RowChunk& chunk, std::span<const size_t> rows) {
  const auto live_rows = std::make_shared<RowBitmap>();
  if (chunk.live_rows != nullptr) {
    *live_rows = *chunk.live_rows;
  } else {
    live_rows->fill(~uint64_t{0});
  }
  for (const size_t row : rows) {
    clear_bit(live_rows->data(), row);
    chunk.positions.set_value(row, int64_t{0});
  }
  chunk.live_rows = live_rows;
  chunk.live_row_count -= rows.size();
}

}  // namespace

void SourceSet::add_source(SourceId source) {
  if (words_.size() <= source / 64) words_.resize(source / 64 + 1);
  set_bit(words_.data(), source);
}

bool SourceSet::has_source_in_range(SourceId first, SourceId last) const {
  for (size_t index = first / 64; index <= last / 64 && index < words_.size(); ++index) {
    uint64_t word = words_[index];
    if (index == first / 64) word &= ~uint64_t{0} << first % 64;
    if (index == last / 64) word &= ~uint64_t{0} >> (63 - last % 64);
    if (word != 0) return true;
  }
  return false;
}

const uint64_t* RowChunk::find_visible_rows(const SourceSet& excluded, RowBitmap& scratch) const {
  if (!excluded.has_source_in_range(min_source, max_source)) {
    return live_rows != nullptr ? live_rows->data() : nullptr;
  }
  for (size_t first_row = 0; first_row < get_row_count(); first_row += 64) {
    uint64_t word = 0;
    for (size_t row = first_row; row < std::min(first_row + 64, get_row_count()); ++row) {
      const SourceId source = get_source(positions.get_int64(row));
      word |= uint64_t{source != 0 && !excluded.has_source(source)} << row % 64;
    }
    scratch[first_row / 64] = word;
  }
  return scratch.data();
}

ClusteredRows::ClusteredRows(std::vector<const ColumnInfo*> columns, size_t clustering_index,
                             size_t rows_per_chunk)
    : columns_(std::move(columns)),
      clustering_index_(clustering_index),
      rows_per_chunk_(std::max(rows_per_chunk, kMinRowsPerChunk)) {
  RowChunk chunk{.positions = Page(PhysicalType::kInt64, nullptr, 0)};
  for (const ColumnInfo* column : columns_) {
    chunk.columns.push_back({Page(column->physical_type, column->dictionary.get(), 0)});
  }
  update_size(chunks_[0] = {std::make_shared<RowChunk>(std::move(chunk))});
}

std::optional<uint64_t> ClusteredRows::make_key(const ValueView& value, RowPosition position) {
  if (is_null(value)) return std::nullopt;
  return uint64_t{exec::hash_indexed_value(value)} << 32 | position;
}

RowChunk& ClusteredRows::get_exclusive_chunk(Entry& entry) {
  // use_count is a relaxed load. The release of the temporary reference orders the reads of the
  // last scan before the caller's writes.
  if (std::shared_ptr(entry.chunk).use_count() > 2) {
    entry.chunk = std::make_shared<RowChunk>(*entry.chunk);
  }
  return *entry.chunk;
}

void ClusteredRows::update_size(Entry& entry) {
  size_t size_bytes =
      sizeof(RowChunk) + sizeof(RowBitmap) + entry.chunk->positions.get_size_bytes();
  for (const RowChunk::ColumnData& column : entry.chunk->columns) {
    size_bytes += sizeof column + column.page.get_size_bytes();
  }
  size_bytes_ += size_bytes - std::exchange(entry.size_bytes, size_bytes);
}

void ClusteredRows::insert_row(uint64_t key, std::span<const ValueView> values) {
  Entry* entry = &find_entry(key)->second;
  if (entry->chunk->get_row_count() == rows_per_chunk_) {
    split_chunk(key);
    entry = &find_entry(key)->second;
  }
  RowChunk& chunk = get_exclusive_chunk(*entry);
  bool is_resized = chunk.positions.append_value(int64_t{get_key_position(key)});
  for (auto&& [column, value] : std::views::zip(chunk.columns, values)) {
    is_resized |= column.page.append_value(value);
    column.bounds.add_value(value);
  }
  add_position(chunk, get_key_position(key));
  if (is_resized) update_size(*entry);
}

void ClusteredRows::update_row(uint64_t key, std::span<const ValueView> values) {
  Entry& entry = find_entry(key)->second;
  RowChunk& chunk = get_exclusive_chunk(entry);
  const size_t row = find_row(chunk, key);
  for (const RowChunk::ColumnData& column : chunk.columns) column.page.prefetch_row(row);
  bool is_resized = false;
  for (auto&& [column, value] : std::views::zip(chunk.columns, values)) {
    if (is_same_value(column.page.get_value(row), value)) continue;
    is_resized |= column.page.set_value(row, value);
    column.bounds.add_value(value);
  }
  if (is_resized) update_size(entry);
}

void ClusteredRows::remove_row(uint64_t key) {
  Entry& entry = find_entry(key)->second;
  RowChunk& chunk = get_exclusive_chunk(entry);
  remove_rows(chunk, std::array{find_row(chunk, key)});
  update_size(entry);
}

std::optional<uint64_t> ClusteredRows::remove_sources(const SourceSet& sources, uint64_t key) {
  const auto position = find_entry(key);
  std::optional<uint64_t> next_key;
  if (const auto next = std::next(position); next != chunks_.end()) next_key = next->first;
  const RowChunk& chunk = *position->second.chunk;
  if (!sources.has_source_in_range(chunk.min_source, chunk.max_source)) return next_key;
  std::vector<size_t> rows;
  for (size_t row = 0; row < chunk.get_row_count(); ++row) {
    if (sources.has_source(get_source(chunk.positions.get_int64(row)))) rows.push_back(row);
  }
  if (rows.empty()) return next_key;
  remove_rows(get_exclusive_chunk(position->second), rows);
  update_size(position->second);
  shrink_chunk(position);
  return next_key;
}

std::vector<std::pair<uint64_t, int64_t>> ClusteredRows::sort_rows(const RowChunk& chunk) const {
  std::vector<std::pair<uint64_t, int64_t>> rows;
  rows.reserve(chunk.live_row_count);
  const Page& values = chunk.columns[clustering_index_].page;
  for (size_t row = 0; row < chunk.get_row_count(); ++row) {
    const auto position = static_cast<RowPosition>(chunk.positions.get_int64(row));
    if (position != 0) rows.emplace_back(make_key(values.get_value(row), position).value(), row);
  }
  std::ranges::sort(rows, {}, &std::pair<uint64_t, int64_t>::first);
  return rows;
}

void ClusteredRows::store_chunk(uint64_t first_key, const RowChunk& source,
                                std::span<const std::pair<uint64_t, int64_t>> rows) {
  const auto indexes = std::ranges::to<std::vector>(std::views::values(rows));
  const auto chunk = std::make_shared<RowChunk>();
  chunk->positions = source.positions.select_rows(indexes);
  chunk->columns.reserve(columns_.size());
  for (const RowChunk::ColumnData& column : source.columns) {
    Page page = column.page.select_rows(indexes);
    const ValueBounds bounds = compute_bounds(page, indexes.size());
    chunk->columns.push_back({std::move(page), bounds});
  }
  for (const uint64_t key : std::views::keys(rows)) add_position(*chunk, get_key_position(key));
  Entry& entry = chunks_[first_key];
  entry.chunk = chunk;
  update_size(entry);
}

void ClusteredRows::split_chunk(uint64_t key) {
  const auto [first_key, entry] = *find_entry(key);
  const auto sorted_rows = sort_rows(*entry.chunk);
  const std::span rows(sorted_rows);
  if (4 * rows.size() <= 3 * rows_per_chunk_) return store_chunk(first_key, *entry.chunk, rows);
  size_t left_count = rows.size() / 2;
  uint64_t right_key = rows[left_count].first;
  // The rows of a frequent value arrive in key order, so its earlier chunks get no more.
  const auto is_preceding = [key](const auto& row) { return row.first < key; };
  const auto preceding_count =
      static_cast<size_t>(std::ranges::partition_point(rows, is_preceding) - rows.begin());
  if (preceding_count > left_count && get_key_hash(rows.front().first) == get_key_hash(key)) {
    left_count = preceding_count;
    right_key = key;
  }
  store_chunk(first_key, *entry.chunk, rows.first(left_count));
  store_chunk(right_key, *entry.chunk, rows.subspan(left_count));
}

void ClusteredRows::shrink_chunk(ChunkMap::iterator position) {
  const auto [first_key, entry] = *position;
  const RowChunk& chunk = *entry.chunk;
  if (3 * chunk.live_row_count > 2 * chunk.get_row_count()) return;
  if (first_key == 0 || kMinFillDivisor * chunk.live_row_count >= rows_per_chunk_) {
    return store_chunk(first_key, chunk, sort_rows(chunk));
  }
  size_bytes_ -= entry.size_bytes;
  chunks_.erase(position);
  std::vector<ValueView> values(columns_.size());
  for (const auto& [key, row] : sort_rows(chunk)) {
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = chunk.columns[index].page.get_value(row);
    }
    insert_row(key, values);
  }
}

ChunkList ClusteredRows::find_chunks(std::span<const uint32_t> hashes) const {
  ChunkList chunks;
  for (const uint32_t hash : hashes) {
    for (auto position = std::prev(chunks_.upper_bound(uint64_t{hash} << 32));
         position != chunks_.end() && get_key_hash(position->first) <= hash; ++position) {
      const std::shared_ptr<RowChunk>& chunk = position->second.chunk;
      if (chunk->live_row_count != 0 && (chunks.empty() || chunks.back() != chunk)) {
        chunks.push_back(chunk);
      }
    }
  }
  return chunks;
}

}  // namespace nyala::storage
