#include "storage/clustered/chunk_directory.h"

#include <absl/container/inlined_vector.h>

namespace nyala::storage {
namespace {

constexpr size_t kChunksPerRange = BlockSet().size();

class ChunkCursor final : public BlockCursor {
 public:
  ChunkCursor(const ChunkSelection& selection, size_t first_index, size_t end_index)
      : selection_(selection),
        next_index_(first_index),
        end_index_(end_index),
        string_bounds_(selection.columns.size()) {}

  Result<size_t> advance_block() override {
    if (next_index_ == end_index_) return 0;
    chunk_ = selection_.chunks[next_index_++].get();
    if (next_index_ != end_index_) {
      for (const auto& column : selection_.chunks[next_index_]->columns)
        __builtin_prefetch(&column);
    }
    return chunk_->get_row_count();
  }
  BlockStatistics get_statistics(ColumnId column) override {
    const size_t index = get_column_index(column);
    return chunk_->columns[index].bounds.get_statistics(selection_.columns[index]->physical_type,
                                                        string_bounds_[index]);
  }
  void prefetch_rows(std::span<const ColumnId> columns, std::span<const uint16_t> rows) override {
    constexpr size_t kMaxRowCount = 16;
    for (const ColumnId column : columns) {
      const Page& page = chunk_->columns[get_column_index(column)].page;
      for (const uint16_t row : rows.last(std::min(rows.size(), kMaxRowCount))) {
        page.prefetch_row(row);
      }
    }
  }
  Result<const uint64_t*> read_visible_rows() override {
    return chunk_->find_visible_rows(selection_.excluded_sources, visible_rows_);
  }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> /*rows*/) override {
    return chunk_->columns[get_column_index(column)].page.get_vector(0);
  }

 private:
  size_t get_column_index(ColumnId column) const {
    const auto found = std::ranges::find(selection_.columns, column, &ColumnInfo::id);
    NYALA_CHECK(found != selection_.columns.end(), "column_id={}", column);
    return found - selection_.columns.begin();
  }

  const ChunkSelection& selection_;
  size_t next_index_;
  const size_t end_index_;
  const RowChunk* chunk_ = nullptr;
  absl::InlinedVector<BlockDirectory::StringScratch, 8> string_bounds_;
  RowBitmap visible_rows_{};
};

class ChunkDirectory final : public BlockDirectory {
 public:
  explicit ChunkDirectory(ChunkSelection selection) : selection_(std::move(selection)) {
    for (size_t index = 0; index < selection_.chunks.size(); index += kChunksPerRange) {
      const size_t count = std::min(kChunksPerRange, selection_.chunks.size() - index);
      ranges_.push_back({static_cast<uint32_t>(ranges_.size()), 0, static_cast<uint32_t>(count)});
    }
  }

  Timestamp get_timestamp() const override { return {}; }
  std::span<const BlockRange> get_ranges() const override { return ranges_; }
  RowsetId get_rowset_id(uint32_t /*rowset_index*/) const override { return {}; }
  BlockStatistics get_statistics(BlockRange, ColumnId, StringScratch&) const override { return {}; }
  void read_versions(BlockRange, std::span<const ColumnId>,
                     std::span<BlockVersion> versions) const override {
    std::ranges::fill(versions, BlockVersion{.changed_at = kMaxTimestamp + 1});
  }
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool) const override {
    const size_t offset = range.rowset_index * kChunksPerRange;
    return std::make_unique<ChunkCursor>(selection_, offset + range.first_block,
                                         offset + range.end_block);
  }

 private:
  const ChunkSelection selection_;
  absl::InlinedVector<BlockRange, 2> ranges_;
};

}  // namespace

std::unique_ptr<BlockDirectory> open_chunk_directory(ChunkSelection selection) {
  return std::make_unique<ChunkDirectory>(std::move(selection));
}

}  // namespace nyala::storage
