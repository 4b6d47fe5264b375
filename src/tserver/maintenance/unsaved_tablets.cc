#include "tserver/maintenance/unsaved_tablets.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "io/file/reserved_metadata_file.h"
#include "storage/format/compression.h"

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;
/// A compressed entry takes about 20 bytes.
constexpr size_t kReservedBytes = 128 << 10;

std::string get_directory_name(const std::string& directory) {
  return std::filesystem::path(directory).filename();
}

}  // namespace

Result<void> UnsavedTablets::open_file(std::string path) {
  path_ = std::move(path);
  Result<void> loaded = read_reserved_metadata_file(file_system_, path_, kFormatVersion)
                            .and_then(std::bind_front(&UnsavedTablets::decode_entries, this));
  if (loaded || loaded.error().code == ErrorCode::kNotFound) return {};
  if (loaded.error().code != ErrorCode::kCorruption) return loaded;
  spdlog::warn("replicas without files will be copied: {}", loaded.error());
  return {};
}

void UnsavedTablets::reserve_space() {
  const std::scoped_lock lock(mutex_);
  if (const Result<void> written = write_file(); !written) {
    spdlog::warn("no replica can be created on a full disk: {}", written.error());
  }
}

Result<void> UnsavedTablets::decode_entries(std::string_view contents) {
  ByteReader wrapper(contents);
  std::string scratch;
  ByteReader reader(storage::read_compressed(wrapper, scratch));
  while (!wrapper.has_failed() && !reader.has_failed()) {
    if (reader.is_at_end()) return {};
    const std::string name(reader.read_string());
    Entry entry{TabletId{reader.read_varint()}, std::string(reader.read_string())};
    if (!reader.has_failed()) entries_[name] = std::move(entry);
  }
  return make_error(ErrorCode::kCorruption, "malformed list of tablets: path={}", path_);
}

Result<void> UnsavedTablets::write_file() const {
  std::string encoded;
  ByteWriter writer(encoded);
  for (const auto& [name, entry] : entries_) {
    writer.write_string(name);
    writer.write_varint(entry.tablet_id.value);
    writer.write_string(entry.descriptor);
  }
  std::string contents;
  ByteWriter wrapper(contents);
  storage::write_compressed(wrapper, encoded, storage::Compression::kZstd);
  return write_reserved_metadata_file(file_system_, path_, kFormatVersion, contents,
                                      kReservedBytes);
}

Result<void> UnsavedTablets::add_tablet(TabletId tablet_id, const std::string& directory,
                                        std::string_view descriptor) {
  const std::scoped_lock lock(mutex_);
  const std::string name = get_directory_name(directory);
  entries_[name] = {tablet_id, std::string(descriptor)};
  Result<void> written = write_file();
  if (!written) entries_.erase(name);
  return written;
}

std::optional<std::string> UnsavedTablets::find_descriptor(const std::string& directory) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(get_directory_name(directory));
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.descriptor);
}

void UnsavedTablets::retain_tablets(const std::function<bool(TabletId)>& is_needed) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    std::erase_if(entries_, [&](const auto& entry) { return !is_needed(entry.second.tablet_id); });
  }
}

}  // namespace nyala
