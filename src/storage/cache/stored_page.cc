#include "storage/cache/stored_page.h"

#include <algorithm>

#include "storage/cache/memory_account.h"

namespace nyala::storage {
namespace {

/// `find_file(number)` returns the file of an extent, or null.
Extent decode_extent(ByteReader& reader, const auto& find_file) {
  const uint64_t file_number = reader.read_varint();
  if (file_number == 0) return {};
  return {.file = find_file(file_number),
          .offset = reader.read_varint(),
          .size = read_uint32(reader),
          .checksum = reader.read_fixed<uint32_t>()};
}

/// `read_page_extent()` reads the next extent from `reader`.
StoredPage decode_page_entry(ByteReader& reader, const auto& read_page_extent) {
  StoredPage page{.base = read_page_extent()};
  if (!page.base) return page;
  page.delta = read_page_extent();
  page.base_timestamp = read_timestamp(reader);
  page.updated_at = read_timestamp(reader);
  page.base_row_count = read_uint32(reader);
  page.delta_bytes_written = read_uint32(reader);
  page.bounds.min = decode_zigzag(reader.read_varint());
  page.bounds.max = static_cast<int64_t>(reader.read_varint() + page.bounds.min);
  page.bounds.has_nulls = read_flag(reader);
  return page;
}

void write_page_entry(ByteWriter& writer, const StoredPage& page) {
  write_extent(writer, page.base);
  if (!page.base) return;
  write_extent(writer, page.delta);
  writer.write_varint(page.base_timestamp.value);
  writer.write_varint(page.updated_at.value);
  writer.write_varint(page.base_row_count);
  writer.write_varint(page.delta_bytes_written);
  writer.write_varint(encode_zigzag(page.bounds.min));
  writer.write_varint(static_cast<uint64_t>(page.bounds.max) - page.bounds.min);
  writer.write_fixed(page.bounds.has_nulls);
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
  Extent extent = decode_extent(reader, [&](uint64_t number) {
    const auto file = files.find(number);
    if (file != files.end()) return file->second;
    reader.mark_failed();
    return std::shared_ptr<const DataFile>();
  });
  if (extent && (extent.size > extent.file->size_bytes ||
                 extent.offset > extent.file->size_bytes - extent.size)) {
    reader.mark_failed();
    return {};
  }
  return extent;
}

StoredPage read_page_entry(ByteReader& reader, const FileMap& files) {
  return decode_page_entry(reader, [&] { return read_extent(reader, files); });
}

StoredPageList::StoredPageList(std::span<const StoredPage> pages) {
  ByteWriter writer(entries_);
  entry_ends_.reserve(pages.size());
  for (const StoredPage& page : pages) {
    write_page_entry(writer, page);
    entry_ends_.push_back(static_cast<uint32_t>(entries_.size()));
    add_extent(page.base);
    add_extent(page.delta);
  }
  entries_.shrink_to_fit();
}

void StoredPageList::add_extent(const Extent& extent) {
  if (!extent) return;
  auto share = std::ranges::find(file_shares_, extent.file, &FileShare::file);
  if (share == file_shares_.end()) share = file_shares_.insert(share, {extent.file});
  share->size_bytes += extent.size;
}

std::string_view StoredPageList::get_entry(size_t slot) const {
  if (slot >= entry_ends_.size()) return kAbsentEntry;
  const size_t begin = slot == 0 ? 0 : entry_ends_[slot - 1];
  return std::string_view(entries_).substr(begin, entry_ends_[slot] - begin);
}

StoredPage StoredPageList::get_page(size_t slot) const {
  const auto find_file = [&](uint64_t number) {
    return std::ranges::find(file_shares_, number,
                             [](const FileShare& share) { return share.file->number; })
        ->file;
  };
  ByteReader reader(get_entry(slot));
  return decode_page_entry(reader, [&] { return decode_extent(reader, find_file); });
}

size_t StoredPageList::get_size_bytes() const {
  return get_allocation_size(entries_.capacity()) + entry_ends_.capacity() * sizeof(uint32_t) +
         file_shares_.capacity() * sizeof(FileShare);
}

}  // namespace nyala::storage
