#include "storage/format/manifest.h"

#include "storage/history/undo_log.h"
#include "storage/index/key_index.h"

namespace nyala::storage {
namespace {

constexpr uint32_t kFormatVersion = 6;
/// A file that needs no later version has this one, which the previous release can read.
constexpr uint32_t kBaseFormatVersion = 5;
constexpr uint64_t kFooterMagic = 0x424154414c41594e;  // "NYALATAB"

struct Footer {
  uint64_t manifest_offset = 0;
  uint32_t manifest_size = 0;
  uint32_t manifest_checksum = 0;
  uint32_t format_version = kFormatVersion;
  /// Of the members above.
  uint32_t checksum = 0;
  uint64_t magic = kFooterMagic;

  uint32_t compute_checksum() const {
    return static_cast<uint32_t>(
        hash_bytes({reinterpret_cast<const char*>(this), offsetof(Footer, checksum)}));
  }
};
static_assert(sizeof(Footer) == 32);

bool has_indexed_rows(const Manifest& manifest) {
  return std::ranges::any_of(manifest.rowsets, [](const RowsetEntry& rowset) {
    return std::ranges::any_of(rowset.indexes, &IndexRun::has_rows, &StoredIndex::base);
  });
}

bool has_write_runs(const Manifest& manifest) {
  return std::ranges::any_of(manifest.rowsets, [](const RowsetEntry& rowset) {
    return rowset.stored != nullptr && !rowset.stored->runs.empty();
  });
}

bool needs_newest_format(const Manifest& manifest) {
  return has_indexed_rows(manifest) || has_write_runs(manifest);
}

bool has_runs_of_unknown_column(const Manifest& manifest) {
  const auto is_unknown = [&](const StoredRowset::Column& column) {
    return column.id < kLastLockColumnId ? manifest.schema.find_column(column.id) == nullptr
                                         : column.id == kAppendColumnId;
  };
  return std::ranges::any_of(manifest.rowsets, [&](const RowsetEntry& rowset) {
    return rowset.stored != nullptr && std::ranges::any_of(rowset.stored->run_columns, is_unknown);
  });
}

Result<void> write_footer(DataFileWriter& writer, const Extent& manifest, uint32_t format_version) {
  Footer footer{manifest.offset, manifest.size, manifest.checksum, format_version};
  footer.checksum = footer.compute_checksum();
  RETURN_IF_ERROR(writer.append_extent({reinterpret_cast<const char*>(&footer), sizeof footer}));
  return {};
}

Result<Extent> read_footer(const std::shared_ptr<const DataFile>& file) {
  Footer footer{.magic = 0};
  if (file->size_bytes >= sizeof footer) {
    ASSIGN_OR_RETURN(const std::string bytes,
                     file->read_range(file->size_bytes - sizeof footer, sizeof footer));
    bytes.copy(reinterpret_cast<char*>(&footer), sizeof footer);
  }
  if (footer.magic != kFooterMagic || footer.checksum != footer.compute_checksum() ||
      footer.manifest_size > file->size_bytes) {
    return make_error(ErrorCode::kCorruption, "read_footer: malformed footer: path={}", file->path);
  }
  if (footer.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "read_footer: format_version={} exceeds the supported {}: path={}",
                      footer.format_version, kFormatVersion, file->path);
  }
  return Extent{file, footer.manifest_offset, footer.manifest_size, footer.manifest_checksum};
}

void write_stored_block(ByteWriter& writer, const StoredBlock& block) {
  const BlockSummary& summary = block.summary;
  writer.write_varint(summary.row_count);
  writer.write_varint(summary.deleted_row_count);
  writer.write_varint(summary.created_at.value);
  writer.write_varint(summary.appended_at.value);
  writer.write_varint(std::max<int64_t>(summary.string_bytes, 0));
  writer.write_fixed(summary.is_sorted);
  writer.write_string(summary.min_key);
  writer.write_string(summary.max_key);
  write_extent(writer, block.bloom_filter);
  writer.write_varint(summary.deleted_row_weight);
  write_extent(writer, block.page_list);
  writer.write_varint(block.page_shares.size());
  for (const FileShare& share : block.page_shares) write_file_share(writer, share);
  writer.write_varint(block.undo_segments.size());
  for (const UndoSegment& segment : block.undo_segments) {
    write_extent(writer, segment.extent);
    writer.write_varint(segment.last_timestamp.value);
    writer.write_varint(segment.retained_timestamp_count);
  }
}

StoredPageList read_inline_page_list(ByteReader& reader, const ColumnLayout& layout,
                                     std::span<const ColumnInfo* const> columns,
                                     const FileMap& files) {
  std::vector<StoredPage> pages(layout.get_slot_count());
  for (const ColumnInfo* column : columns) {
    StoredPage page = read_page_entry(reader, files);
    // A flush rewrites every directory that has a page of a dropped column.
    if (column == nullptr && page.base) reader.mark_failed();
    if (column != nullptr) pages[column->slot] = std::move(page);
  }
  StoredPageList list(pages);
  if (!list.has_key_pages(layout)) reader.mark_failed();
  return list;
}

/// `inline_columns` is null unless the page list is inline.
BlockImage read_stored_block(ByteReader& reader, const std::shared_ptr<const ColumnLayout>& layout,
                             const std::vector<const ColumnInfo*>* inline_columns,
                             const FileMap& files) {
  StoredBlock block{.summary = {.row_count = read_uint32(reader),
                                .deleted_row_count = read_uint32(reader),
                                .created_at = read_timestamp(reader),
                                .appended_at = read_timestamp(reader),
                                .string_bytes = static_cast<int64_t>(reader.read_varint()),
                                .is_sorted = read_flag(reader),
                                .min_key = std::string(reader.read_string()),
                                .max_key = std::string(reader.read_string())}};
  block.layout = layout;
  block.bloom_filter = read_extent(reader, files);
  std::shared_ptr<const StoredPageList> pages;
  if (inline_columns != nullptr) {
    pages = std::make_shared<const StoredPageList>(
        read_inline_page_list(reader, *layout, *inline_columns, files));
    block.page_shares = pages->get_file_shares();
  } else {
    block.summary.deleted_row_weight = read_uint32(reader);
    block.page_list = read_extent(reader, files);
    if (!block.page_list) reader.mark_failed();
    block.page_shares.resize(reader.read_count());
    for (FileShare& share : block.page_shares) share = read_file_share(reader, files);
  }
  block.undo_segments.resize(reader.read_count());
  for (UndoSegment& segment : block.undo_segments) {
    segment = {read_extent(reader, files), read_timestamp(reader), read_uint32(reader)};
    if (!segment.extent) reader.mark_failed();
  }
  if (block.summary.row_count == 0 || block.summary.row_count > kMaxBlockRows) reader.mark_failed();
  return {std::make_shared<const StoredBlock>(std::move(block)), std::move(pages)};
}

/// Reads what follows the schema.
void read_manifest_body(ByteReader& reader, OpenFileCache& open_files, const std::string& directory,
                        Manifest& manifest) {
  manifest.mark = {{reader.read_varint()}, std::string(reader.read_string())};
  manifest.log_time = read_timestamp(reader);
  manifest.servable.horizon = read_timestamp(reader);
  for (size_t count = reader.read_count(); count > 0; --count) {
    manifest.servable.add_timestamp(read_timestamp(reader));
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint64_t number = reader.read_varint();
    auto file =
        std::make_shared<DataFile>(open_files, directory, number, reader.read_fixed<FileKind>());
    file->size_bytes = reader.read_varint();
    manifest.files.emplace(number, std::move(file));
  }
  manifest.rowsets.resize(reader.read_count());
  for (RowsetEntry& rowset : manifest.rowsets) {
    rowset = {read_timestamp(reader), read_timestamp(reader), read_flag(reader), read_flag(reader),
              read_extent(reader, manifest.files)};
    if (!rowset.directory) reader.mark_failed();
  }
  // Format version 1 ends here.
  if (reader.is_at_end()) return manifest.timestamps.advance_log_time(manifest.log_time);
  manifest.timestamps = TimestampMap::read_map(reader);
  // Format version 2 ends here.
  if (!reader.is_at_end()) manifest.deleted_rows = reader.read_string();
  // Format version 3 ends here.
  if (reader.is_at_end()) return;
  for (RowsetEntry& rowset : manifest.rowsets) rowset.is_inherited = read_flag(reader);
  // Format version 4 ends here.
  if (reader.is_at_end()) return;
  std::vector<std::shared_ptr<StoredRowset>> summaries;
  for (RowsetEntry& rowset : manifest.rowsets) {
    if (!read_flag(reader)) continue;
    rowset.stored = summaries.emplace_back(std::make_shared<StoredRowset>(
        read_stored_rowset(reader, rowset.directory, manifest.files)));
  }
  // Without an index or a write run, the manifest ends here.
  if (reader.is_at_end()) return;
  for (RowsetEntry& rowset : manifest.rowsets) {
    rowset.indexes.resize(reader.read_count());
    for (StoredIndex& index : rowset.indexes) index = read_stored_index(reader, manifest.files);
  }
  // Format version 5 ends here.
  if (reader.is_at_end()) return;
  for (RowsetEntry& rowset : manifest.rowsets) {
    for (StoredIndex& index : rowset.indexes) {
      index.base.has_rows = read_flag(reader);
      if (!is_valid_run(index.base)) reader.mark_failed();
    }
  }
  // Without a write run, it ends here.
  if (reader.is_at_end()) return;
  for (const auto& summary : summaries) read_stored_runs(reader, manifest.files, *summary);
}

}  // namespace

std::string encode_manifest(const Manifest& manifest, uint64_t file_number) {
  std::string encoded;
  ByteWriter output(encoded);
  output.write_string(encode_schema(manifest.schema));
  output.write_varint(manifest.mark.applied_index.value);
  output.write_string(manifest.mark.caller_state);
  output.write_varint(manifest.log_time.value);
  output.write_varint(manifest.servable.horizon.value);
  output.write_varint(manifest.servable.earlier_timestamps.size());
  for (const Timestamp timestamp : manifest.servable.earlier_timestamps) {
    output.write_varint(timestamp.value);
  }
  NYALA_CHECK(manifest.files.contains(file_number));
  output.write_varint(manifest.files.size() - 1);
  for (const auto& [number, file] : manifest.files) {
    if (number == file_number) continue;
    output.write_varint(number);
    output.write_fixed(file->kind);
    output.write_varint(file->size_bytes);
  }
  output.write_varint(manifest.rowsets.size());
  for (const RowsetEntry& rowset : manifest.rowsets) {
    output.write_varint(rowset.created_at.value);
    output.write_varint(rowset.retired_at.value);
    output.write_fixed(rowset.is_clustered);
    output.write_fixed(rowset.is_tail);
    write_extent(output, rowset.directory);
  }
  manifest.timestamps.write_map(output);
  output.write_string(manifest.deleted_rows);
  for (const RowsetEntry& rowset : manifest.rowsets) output.write_fixed(rowset.is_inherited);
  for (const RowsetEntry& rowset : manifest.rowsets) {
    output.write_fixed(rowset.stored != nullptr);
    if (rowset.stored != nullptr) write_stored_rowset(output, *rowset.stored);
  }
  const bool has_runs = has_write_runs(manifest);
  if (!has_runs && std::ranges::none_of(manifest.schema.columns, &ColumnSchema::is_indexed))
    return encoded;
  for (const RowsetEntry& rowset : manifest.rowsets) {
    output.write_varint(rowset.indexes.size());
    for (const StoredIndex& index : rowset.indexes) write_stored_index(output, index);
  }
  if (!needs_newest_format(manifest)) return encoded;
  for (const RowsetEntry& rowset : manifest.rowsets) {
    for (const StoredIndex& index : rowset.indexes) output.write_fixed(index.base.has_rows);
  }
  if (!has_runs) return encoded;
  for (const RowsetEntry& rowset : manifest.rowsets) {
    if (rowset.stored != nullptr) write_stored_runs(output, *rowset.stored);
  }
  return encoded;
}

Result<void> write_manifest(DataFileWriter& writer, const Manifest& manifest) {
  ASSIGN_OR_RETURN(const Extent extent,
                   writer.append_extent(encode_manifest(manifest, writer.get_file()->number)));
  return write_footer(writer, extent,
                      needs_newest_format(manifest) ? kFormatVersion : kBaseFormatVersion);
}

Result<void> write_merge_footer(DataFileWriter& writer) {
  return write_footer(writer, {}, kBaseFormatVersion);
}

Result<Manifest> read_manifest(OpenFileCache& open_files, const std::string& directory,
                               uint64_t file_number) {
  return read_manifest(
      open_files, directory,
      std::make_shared<DataFile>(open_files, directory, file_number, FileKind::kFlush));
}

Result<Manifest> read_manifest(OpenFileCache& open_files, const std::string& directory,
                               const std::shared_ptr<DataFile>& file) {
  ASSIGN_OR_RETURN(file->size_bytes, file->read_size());
  ASSIGN_OR_RETURN(const Extent extent, read_footer(file));
  ASSIGN_OR_RETURN(const std::string encoded, extent.read_contents());
  return decode_manifest(encoded, open_files, directory, file);
}

Result<Manifest> decode_manifest(std::string_view encoded, OpenFileCache& open_files,
                                 const std::string& directory,
                                 const std::shared_ptr<const DataFile>& file) {
  ByteReader reader(encoded);
  Result<Schema> schema = decode_schema(reader.read_string());
  Manifest manifest{.files = {{file->number, file}}};
  read_manifest_body(reader, open_files, directory, manifest);
  if (schema) manifest.schema = std::move(*schema);
  if (!schema || reader.has_failed() || !reader.is_at_end() ||
      has_runs_of_unknown_column(manifest)) {
    return make_error(ErrorCode::kCorruption, "decode_manifest: malformed manifest: path={}",
                      file->path);
  }
  return manifest;
}

std::string encode_directory(std::span<const BlockImage> blocks) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(blocks.size());
  for (const BlockImage& image : blocks) write_stored_block(writer, *image.block);
  return encoded;
}

Result<std::vector<BlockImage>> decode_directory(std::string_view encoded,
                                                 const std::shared_ptr<const ColumnLayout>& layout,
                                                 const FileMap& files, bool has_inline_page_lists) {
  ByteReader reader(encoded);
  std::vector<const ColumnInfo*> columns(has_inline_page_lists ? reader.read_count() : 0);
  for (const ColumnInfo*& column : columns) column = layout->find_column({read_uint32(reader)});
  const size_t block_count = reader.read_count();
  if (block_count == 0 || block_count > KeyIndex::kMaxBlockCount) reader.mark_failed();
  std::vector<BlockImage> blocks;
  while (blocks.size() < block_count && !reader.has_failed()) {
    blocks.push_back(
        read_stored_block(reader, layout, has_inline_page_lists ? &columns : nullptr, files));
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_directory: malformed directory: size={}",
                      encoded.size());
  }
  return blocks;
}

Result<std::vector<BlockImage>> read_directory(const StoredRowset& rowset,
                                               const std::shared_ptr<const ColumnLayout>& layout) {
  ASSIGN_OR_RETURN(const std::string encoded, rowset.directory.read_contents());
  ASSIGN_OR_RETURN(
      std::vector<BlockImage> blocks,
      decode_directory(encoded, layout, rowset.get_files(), rowset.has_inline_page_lists));
  if (blocks.size() != rowset.shape.block_count) {
    return make_error(ErrorCode::kCorruption,
                      "read_directory: wrong block count: path={} expected={} actual={}",
                      rowset.directory.file->path, rowset.shape.block_count, blocks.size());
  }
  return blocks;
}

Result<std::shared_ptr<const StoredPageList>> read_page_list(const StoredBlock& block,
                                                             const ExtentBuffer& buffer,
                                                             SummaryVisitor visit_summary) {
  std::string scratch;
  ASSIGN_OR_RETURN(const std::string_view encoded, buffer.read_contents(block.page_list, scratch));
  ASSIGN_OR_RETURN(
      StoredPageList pages,
      StoredPageList::decode_list(encoded, *block.layout, block.page_shares, visit_summary));
  return std::make_shared<const StoredPageList>(std::move(pages));
}

}  // namespace nyala::storage
