#include "storage/format/manifest.h"

#include "storage/index/key_index.h"

namespace nyala::storage {
namespace {

constexpr uint32_t kFormatVersion = 4;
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

Result<void> write_footer(DataFileWriter& writer, const Extent& manifest) {
  Footer footer{manifest.offset, manifest.size, manifest.checksum};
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

void write_stored_block(ByteWriter& writer, const ColumnLayout& layout, const StoredBlock& block) {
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
  for (const ColumnInfo& column : layout.get_columns()) {
    writer.write_raw(block.pages.get_entry(column.slot));
  }
  writer.write_varint(block.undo_segments.size());
  for (const UndoSegment& segment : block.undo_segments) {
    write_extent(writer, segment.extent);
    writer.write_varint(segment.last_timestamp.value);
    writer.write_varint(segment.retained_timestamp_count);
  }
}

StoredBlock read_stored_block(ByteReader& reader, const ColumnLayout& layout,
                              std::span<const ColumnInfo* const> columns, const FileMap& files) {
  StoredBlock block{.summary = {.row_count = read_uint32(reader),
                                .deleted_row_count = read_uint32(reader),
                                .created_at = read_timestamp(reader),
                                .appended_at = read_timestamp(reader),
                                .string_bytes = static_cast<int64_t>(reader.read_varint()),
                                .is_sorted = read_flag(reader),
                                .min_key = std::string(reader.read_string()),
                                .max_key = std::string(reader.read_string())}};
  block.bloom_filter = read_extent(reader, files);
  std::vector<StoredPage> pages(layout.get_slot_count());
  for (const ColumnInfo* column : columns) {
    StoredPage page = read_page_entry(reader, files);
    // A flush rewrites every directory that has a page of a dropped column.
    if (column == nullptr && page.base) reader.mark_failed();
    if (column != nullptr) pages[column->slot] = std::move(page);
  }
  block.pages = StoredPageList(pages);
  block.undo_segments.resize(reader.read_count());
  for (UndoSegment& segment : block.undo_segments) {
    segment = {read_extent(reader, files), read_timestamp(reader), read_uint32(reader)};
    if (!segment.extent) reader.mark_failed();
  }
  const auto is_stored = [&](const ColumnInfo* column) {
    return block.pages.has_page(column->slot);
  };
  if (block.summary.row_count == 0 || block.summary.row_count > kMaxBlockRows ||
      !std::ranges::all_of(layout.get_key_columns(), is_stored)) {
    reader.mark_failed();
  }
  return block;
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
  return encoded;
}

Result<void> write_manifest(DataFileWriter& writer, const Manifest& manifest) {
  ASSIGN_OR_RETURN(const Extent extent,
                   writer.append_extent(encode_manifest(manifest, writer.get_file()->number)));
  return write_footer(writer, extent);
}

Result<void> write_merge_footer(DataFileWriter& writer) { return write_footer(writer, {}); }

Result<Manifest> read_manifest(OpenFileCache& open_files, const std::string& directory,
                               uint64_t file_number) {
  const auto file =
      std::make_shared<DataFile>(open_files, directory, file_number, FileKind::kFlush);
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
  if (!schema || reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_manifest: malformed manifest: path={}",
                      file->path);
  }
  manifest.schema = *std::move(schema);
  return manifest;
}

std::string encode_directory(const ColumnLayout& layout, const StoredBlockList& blocks) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(layout.get_columns().size());
  for (const ColumnInfo& column : layout.get_columns()) writer.write_varint(column.id.value);
  writer.write_varint(blocks.size());
  for (const auto& block : blocks) write_stored_block(writer, layout, *block);
  return encoded;
}

Result<StoredBlockList> decode_directory(std::string_view encoded, const ColumnLayout& layout,
                                         const FileMap& files) {
  ByteReader reader(encoded);
  std::vector<const ColumnInfo*> columns(reader.read_count());
  for (const ColumnInfo*& column : columns) column = layout.find_column({read_uint32(reader)});
  const size_t block_count = reader.read_count();
  if (block_count == 0 || block_count > KeyIndex::kMaxBlockCount) reader.mark_failed();
  StoredBlockList blocks;
  while (blocks.size() < block_count && !reader.has_failed()) {
    blocks.push_back(
        std::make_shared<const StoredBlock>(read_stored_block(reader, layout, columns, files)));
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_directory: malformed directory: size={}",
                      encoded.size());
  }
  return blocks;
}

}  // namespace nyala::storage
