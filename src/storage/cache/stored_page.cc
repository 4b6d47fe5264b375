#include "storage/cache/stored_page.h"

#include <algorithm>

#include "storage/cache/memory_account.h"
#include "storage/format/compression.h"

namespace nyala::storage {
namespace {

/// The number of IDs that are reserved for hidden columns, at the end of the range.
constexpr uint32_t kColumnCodeOffset = 16;

/// An Extent without a reference to its file, whose count all threads would contend for.
struct ExtentFields {
  bool is_within(const DataFile& file) const {
    return size <= file.size_bytes && offset <= file.size_bytes - size;
  }
  Extent make_extent(std::shared_ptr<const DataFile> file) const {
    return {std::move(file), offset, size, checksum};
  }

  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

ExtentFields read_extent_fields(ByteReader& reader) {
  const uint64_t file_number = reader.read_varint();
  if (file_number == 0) return {};
  return {file_number, reader.read_varint(), read_uint32(reader), reader.read_fixed<uint32_t>()};
}

/// `page` lacks its extents and its inline base.
struct PageFields {
  ExtentFields base;
  std::string_view inline_base;
  ExtentFields delta;
  StoredPage page;
};

/// A directory before format version 5 lists absent pages, and has no inline bases.
PageFields read_page_fields(ByteReader& reader, bool may_be_absent = false) {
  PageFields fields{.base = read_extent_fields(reader)};
  if (fields.base.file_number == 0) {
    if (may_be_absent) return fields;
    fields.inline_base = reader.read_string();
  }
  fields.delta = read_extent_fields(reader);
  StoredPage& page = fields.page;
  page.base_timestamp = read_timestamp(reader);
  page.updated_at = read_timestamp(reader);
  page.base_row_count = read_uint32(reader);
  page.delta_bytes_written = read_uint32(reader);
  page.bounds = read_bounds(reader);
  return fields;
}

void write_page_entry(ByteWriter& writer, const StoredPage& page) {
  write_extent(writer, page.base);
  if (!page.base) writer.write_string(page.inline_base);
  write_extent(writer, page.delta);
  writer.write_varint(page.base_timestamp.value);
  writer.write_varint(page.updated_at.value);
  writer.write_varint(page.base_row_count);
  writer.write_varint(page.delta_bytes_written);
  write_bounds(writer, page.bounds);
}

Extent resolve_extent(ByteReader& reader, const ExtentFields& fields, const FileMap& files) {
  if (fields.file_number == 0) return {};
  const auto file = files.find(fields.file_number);
  if (file != files.end() && fields.is_within(*file->second)) {
    return fields.make_extent(file->second);
  }
  reader.mark_failed();
  return {};
}

const FileShare* find_share(std::span<const FileShare> shares, uint64_t file_number) {
  for (const FileShare& share : shares) {
    if (share.file->number == file_number) return &share;
  }
  return nullptr;
}

}  // namespace

void write_extent(ByteWriter& writer, const Extent& extent) {
  writer.write_varint(extent ? extent.file->number : 0);
  if (!extent) return;
  writer.write_varint(extent.offset);
  writer.write_varint(extent.size);
  writer.write_fixed(extent.checksum);
}

Extent read_extent(ByteReader& reader, const FileMap& files) {
  return resolve_extent(reader, read_extent_fields(reader), files);
}

void write_file_share(ByteWriter& writer, const FileShare& share) {
  writer.write_varint(share.file->number);
  writer.write_varint(share.size_bytes);
}

FileShare read_file_share(ByteReader& reader, const FileMap& files) {
  const auto file = files.find(reader.read_varint());
  if (file != files.end()) return {file->second, reader.read_varint()};
  reader.mark_failed();
  return {};
}

void write_bounds(ByteWriter& writer, const ValueBounds& bounds) {
  writer.write_varint(encode_zigzag(bounds.min));
  writer.write_varint(static_cast<uint64_t>(bounds.max) - bounds.min);
  writer.write_fixed(bounds.has_nulls);
}

ValueBounds read_bounds(ByteReader& reader) {
  const int64_t min = decode_zigzag(reader.read_varint());
  return {min, static_cast<int64_t>(reader.read_varint() + min), read_flag(reader)};
}

void write_column_code(ByteWriter& writer, ColumnId id) {
  writer.write_varint(uint32_t{id.value + kColumnCodeOffset});
}

ColumnId read_column_code(ByteReader& reader) { return {read_uint32(reader) - kColumnCodeOffset}; }

StoredPage read_page_entry(ByteReader& reader, const FileMap& files) {
  auto [base, inline_base, delta, page] = read_page_fields(reader, /*may_be_absent=*/true);
  page.base = resolve_extent(reader, base, files);
  page.delta = resolve_extent(reader, delta, files);
  return std::move(page);
}

StoredPageList::StoredPageList(std::span<const StoredPage> pages) {
  ByteWriter writer(entries_);
  entry_ends_.reserve(pages.size());
  for (const StoredPage& page : pages) {
    if (page.has_base()) write_page_entry(writer, page);
    entry_ends_.push_back(static_cast<uint32_t>(entries_.size()));
    add_extent(page.base);
    add_extent(page.delta);
  }
  entries_.shrink_to_fit();
}

std::string StoredPageList::encode_list(const ColumnLayout& layout) const {
  std::string entries;
  ByteWriter writer(entries);
  for (size_t slot = 0; slot < get_slot_count(); ++slot) {
    if (!has_page(slot)) continue;
    write_column_code(writer, layout.find_column_in_slot(slot)->id);
    writer.write_raw(get_entry(slot));
  }
  // The pages of a block share most of their timestamps and row counts.
  std::string encoded;
  ByteWriter output(encoded);
  write_compressed(output, entries, Compression::kLz4);
  return encoded;
}

Result<StoredPageList> StoredPageList::decode_list(std::string_view encoded,
                                                   const ColumnLayout& layout,
                                                   std::vector<FileShare> file_shares,
                                                   SummaryVisitor visit_summary) {
  const auto is_valid = [&](const ExtentFields& extent) {
    const FileShare* share = find_share(file_shares, extent.file_number);
    return share != nullptr && extent.is_within(*share->file);
  };
  std::vector<std::string_view> entries(layout.get_slot_count());
  ByteReader input(encoded);
  std::string scratch;
  const std::string_view contents = read_compressed(input, scratch);
  ByteReader reader(contents);
  if (input.has_failed() || !input.is_at_end()) reader.mark_failed();
  while (!reader.is_at_end()) {
    const ColumnInfo* column = layout.find_column(read_column_code(reader));
    const std::string_view start = reader.get_remaining();
    const PageFields fields = read_page_fields(reader);
    if (column == nullptr || (fields.inline_base.empty() && !is_valid(fields.base)) ||
        (fields.delta.file_number != 0 && !is_valid(fields.delta))) {
      reader.mark_failed();
      break;
    }
    visit_summary(column->slot, {fields.page.bounds, fields.page.updated_at});
    entries[column->slot] = start.substr(0, start.size() - reader.get_remaining().size());
  }
  StoredPageList list;
  list.entries_.reserve(contents.size());
  list.entry_ends_.reserve(entries.size());
  for (const std::string_view entry : entries) {
    list.entry_ends_.push_back(static_cast<uint32_t>(list.entries_.append(entry).size()));
  }
  list.file_shares_ = std::move(file_shares);
  if (reader.has_failed() || !list.has_key_pages(layout)) {
    return make_error(ErrorCode::kCorruption, "decode_list: malformed page list: size={}",
                      encoded.size());
  }
  return list;
}

bool StoredPageList::has_key_pages(const ColumnLayout& layout) const {
  return std::ranges::all_of(layout.get_key_columns(),
                             [&](const ColumnInfo* column) { return has_page(column->slot); });
}

void StoredPageList::add_extent(const Extent& extent) {
  if (!extent) return;
  auto share = std::ranges::find(file_shares_, extent.file, &FileShare::file);
  if (share == file_shares_.end()) share = file_shares_.insert(share, {extent.file});
  share->size_bytes += extent.size;
}

std::string_view StoredPageList::get_entry(size_t slot) const {
  if (slot >= entry_ends_.size()) return {};
  const size_t begin = slot == 0 ? 0 : entry_ends_[slot - 1];
  return std::string_view(entries_).substr(begin, entry_ends_[slot] - begin);
}

StoredPage StoredPageList::get_page(size_t slot) const {
  if (!has_page(slot)) return {};
  ByteReader reader(get_entry(slot));
  auto [base, inline_base, delta, page] = read_page_fields(reader);
  page.inline_base = inline_base;
  if (inline_base.empty())
    page.base = base.make_extent(find_share(file_shares_, base.file_number)->file);
  if (delta.file_number != 0) {
    page.delta = delta.make_extent(find_share(file_shares_, delta.file_number)->file);
  }
  return std::move(page);
}

PageSummary StoredPageList::get_summary(size_t slot, ValueBounds default_bounds) const {
  if (!has_page(slot)) return {default_bounds};
  ByteReader reader(get_entry(slot));
  const PageFields fields = read_page_fields(reader);
  return {fields.page.bounds, fields.page.updated_at};
}

size_t StoredPageList::get_size_bytes() const {
  return sizeof(StoredPageList) + get_allocation_size(entries_.capacity()) +
         entry_ends_.capacity() * sizeof(uint32_t) + file_shares_.capacity() * sizeof(FileShare);
}

}  // namespace nyala::storage
