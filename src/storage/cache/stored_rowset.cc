#include "storage/cache/stored_rowset.h"

#include <algorithm>

#include "storage/index/key_index.h"

namespace nyala::storage {
namespace {

uint32_t compute_overlap_depth(std::span<const BlockSummary* const> blocks) {
  std::vector<std::string_view> min_keys;
  std::vector<std::string_view> max_keys;
  for (const BlockSummary* block : blocks) {
    min_keys.emplace_back(block->min_key);
    max_keys.emplace_back(block->max_key);
  }
  std::ranges::sort(min_keys);
  std::ranges::sort(max_keys);
  size_t depth = 0;
  for (size_t index = 0, ended_count = 0; index < blocks.size(); ++index) {
    while (ended_count < index && max_keys[ended_count] < min_keys[index]) ++ended_count;
    depth = std::max(depth, index + 1 - ended_count);
  }
  return static_cast<uint32_t>(depth);
}

void add_usage(StoredRowset& rowset, const StoredRowset::Usage& added, Timestamp horizon) {
  if (added.file == nullptr) return;
  const auto usage = std::ranges::find_if(rowset.usages, [&](const StoredRowset::Usage& other) {
    return other.file == added.file && !other.expires_at == !added.expires_at &&
           (other.expires_at <= horizon) == (added.expires_at <= horizon);
  });
  if (usage == rowset.usages.end()) return rowset.usages.push_back(added);
  usage->size_bytes += added.size_bytes;
  usage->expires_at = std::max(usage->expires_at, added.expires_at);
}

PageSummary summarize_column(const ColumnLayout& layout, const ColumnInfo& column,
                             std::span<const BlockImage> blocks, const StoredRowset* previous) {
  const ValueBounds default_bounds = layout.get_default_bounds(column.slot);
  PageSummary summary;
  bool needs_previous = false;
  for (const BlockImage& block : blocks) {
    needs_previous |= block.pages == nullptr;
    if (block.pages) summary.add_summary(block.pages->get_summary(column.slot, default_bounds));
  }
  if (needs_previous) summary.add_summary(previous->get_column_summary(column.id, default_bounds));
  return summary;
}

void write_columns(ByteWriter& writer, std::span<const StoredRowset::Column> columns) {
  writer.write_varint(columns.size());
  for (const auto& [id, summary] : columns) {
    write_column_code(writer, id);
    writer.write_varint(summary.updated_at.value);
    write_bounds(writer, summary.bounds);
  }
}

std::vector<StoredRowset::Column> read_columns(ByteReader& reader) {
  std::vector<StoredRowset::Column> columns(reader.read_count());
  for (auto& [id, summary] : columns) {
    id = read_column_code(reader);
    summary.updated_at = read_timestamp(reader);
    summary.bounds = read_bounds(reader);
  }
  return columns;
}

}  // namespace

RowsetShape compute_shape(std::span<const BlockSummary* const> blocks) {
  RowsetShape shape{.block_count = static_cast<uint32_t>(blocks.size()),
                    .overlap_depth = compute_overlap_depth(blocks),
                    .appended_at = blocks.back()->appended_at,
                    .min_key = std::ranges::min(blocks, {}, &BlockSummary::min_key)->min_key,
                    .max_key = std::ranges::max(blocks, {}, &BlockSummary::max_key)->max_key};
  const size_t stride = (blocks.size() - 1) / RowsetShape::kMaxSampleKeyCount + 1;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const BlockSummary& block = *blocks[index];
    shape.row_count += block.row_count;
    shape.deleted_row_weight += std::max(block.deleted_row_count, block.deleted_row_weight);
    shape.string_bytes += std::max<int64_t>(block.string_bytes, 0);
    shape.max_block_string_bytes = std::max(shape.max_block_string_bytes, block.string_bytes);
    if (block.row_count > 1) {
      shape.max_splittable_string_bytes =
          std::max(shape.max_splittable_string_bytes, block.string_bytes);
    }
    if (index % stride == 0) shape.sample_keys.push_back(block.min_key);
  }
  return shape;
}

PageSummary StoredRowset::get_column_summary(ColumnId id, ValueBounds default_bounds) const {
  const auto column = std::ranges::find(columns, id, &Column::id);
  return column != columns.end() ? column->summary : PageSummary{default_bounds};
}

FileMap StoredRowset::get_files() const {
  FileMap files;
  for (const Usage& usage : usages) files.emplace(usage.file->number, usage.file);
  return files;
}

size_t StoredRowset::get_size_bytes() const {
  size_t size_bytes = sizeof(StoredRowset) + shape.min_key.size() + shape.max_key.size() +
                      (columns.capacity() + run_columns.capacity()) * sizeof(Column) +
                      usages.capacity() * sizeof(Usage) + runs.capacity() * sizeof(WriteRun);
  for (const std::string& key : shape.sample_keys) size_bytes += sizeof(std::string) + key.size();
  return size_bytes;
}

StoredRowset summarize_blocks(const ColumnLayout& layout, const Extent& directory,
                              std::span<const BlockImage> blocks, const StoredRowset* previous,
                              Timestamp horizon) {
  StoredRowset rowset{.directory = directory,
                      .metadata_bytes = directory.size,
                      .has_open_block = !blocks.back().block->bloom_filter};
  add_usage(rowset, {directory.file, directory.size}, horizon);
  std::vector<const BlockSummary*> summaries;
  for (const BlockImage& image : blocks) {
    const StoredBlock& block = *image.block;
    summaries.push_back(&block.summary);
    rowset.metadata_bytes += block.page_list.size;
    add_usage(rowset, {block.page_list.file, block.page_list.size}, horizon);
    add_usage(rowset, {block.bloom_filter.file, block.bloom_filter.size}, horizon);
    for (const auto& [file, size_bytes] : block.page_shares) {
      add_usage(rowset, {file, size_bytes}, horizon);
    }
    for (const UndoSegment& segment : block.undo_segments) {
      add_usage(rowset, {segment.extent.file, segment.extent.size, segment.last_timestamp},
                horizon);
      rowset.first_undo_expiry = std::min(rowset.first_undo_expiry, segment.last_timestamp);
    }
  }
  rowset.usages.shrink_to_fit();
  rowset.shape = compute_shape(summaries);
  rowset.columns.reserve(layout.get_columns().size());
  for (const ColumnInfo& column : layout.get_columns()) {
    rowset.columns.push_back({column.id, summarize_column(layout, column, blocks, previous)});
  }
  return rowset;
}

void write_stored_rowset(ByteWriter& writer, const StoredRowset& rowset) {
  const RowsetShape& shape = rowset.shape;
  writer.write_varint(shape.block_count);
  writer.write_varint(shape.row_count);
  writer.write_varint(shape.deleted_row_weight);
  writer.write_varint(shape.overlap_depth);
  writer.write_varint(shape.string_bytes);
  writer.write_varint(shape.max_block_string_bytes);
  writer.write_varint(shape.max_splittable_string_bytes);
  writer.write_varint(shape.appended_at.value);
  writer.write_string(shape.min_key);
  writer.write_string(shape.max_key);
  writer.write_varint(shape.sample_keys.size());
  for (const std::string& key : shape.sample_keys) writer.write_string(key);
  write_columns(writer, rowset.columns);
  writer.write_varint(rowset.usages.size());
  for (const StoredRowset::Usage& usage : rowset.usages) {
    write_file_share(writer, {usage.file, usage.size_bytes});
    writer.write_varint(usage.expires_at.value);
  }
  writer.write_varint(rowset.metadata_bytes);
  writer.write_varint(rowset.first_undo_expiry.value);
  writer.write_fixed(rowset.has_open_block);
}

StoredRowset read_stored_rowset(ByteReader& reader, const Extent& directory, const FileMap& files) {
  const auto read_size = [&] { return static_cast<int64_t>(reader.read_varint()); };
  StoredRowset rowset{.directory = directory,
                      .shape = {.block_count = read_uint32(reader),
                                .row_count = read_uint32(reader),
                                .deleted_row_weight = read_uint32(reader),
                                .overlap_depth = read_uint32(reader),
                                .string_bytes = read_size(),
                                .max_block_string_bytes = read_size(),
                                .max_splittable_string_bytes = read_size(),
                                .appended_at = read_timestamp(reader),
                                .min_key = std::string(reader.read_string()),
                                .max_key = std::string(reader.read_string())}};
  rowset.shape.sample_keys.resize(reader.read_count());
  for (std::string& key : rowset.shape.sample_keys) key = reader.read_string();
  rowset.columns = read_columns(reader);
  rowset.usages.resize(reader.read_count());
  for (StoredRowset::Usage& usage : rowset.usages) {
    FileShare share = read_file_share(reader, files);
    usage = {std::move(share.file), share.size_bytes, read_timestamp(reader)};
  }
  rowset.metadata_bytes = reader.read_varint();
  rowset.first_undo_expiry = read_timestamp(reader);
  rowset.has_open_block = read_flag(reader);
  if (rowset.shape.block_count == 0 || rowset.shape.block_count > KeyIndex::kMaxBlockCount ||
      rowset.shape.row_count < rowset.shape.block_count) {
    reader.mark_failed();
  }
  return rowset;
}

void write_stored_runs(ByteWriter& writer, const StoredRowset& rowset) {
  writer.write_varint(rowset.runs.size());
  for (const WriteRun& run : rowset.runs) write_run_reference(writer, run);
  write_columns(writer, rowset.run_columns);
}

void read_stored_runs(ByteReader& reader, const FileMap& files, StoredRowset& rowset) {
  rowset.runs.resize(reader.read_count());
  for (WriteRun& run : rowset.runs) run = read_run_reference(reader, files);
  rowset.run_columns = read_columns(reader);
  if (rowset.runs.size() > UINT8_MAX) reader.mark_failed();
}

}  // namespace nyala::storage
