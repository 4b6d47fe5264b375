// The reserve file has two slots that are overwritten in turn, so a torn write leaves the previous
// contents. A valid slot overrides the metadata file, and the next write with space discards both.
#include "io/file/reserved_metadata_file.h"

#include <bit>
#include <filesystem>
#include <optional>

namespace nyala {
namespace {

constexpr uint64_t kMinSlotBytes = 2 * kDiskBlockBytes;

struct Slot {
  /// Its lowest bit is the slot's index.
  uint64_t sequence = 0;
  uint32_t format_version = 0;
  std::string contents;
};

struct Reserve {
  /// Null if the file is absent.
  std::shared_ptr<File> file;
  uint64_t slot_bytes = 0;
  std::optional<Slot> latest_slot;
};

std::string get_reserve_path(const std::string& path) { return path + ".reserve"; }

std::string encode_slot(const Slot& slot) {
  std::string body;
  ByteWriter(body).write_fixed(slot.format_version);
  ByteWriter(body).write_fixed(slot.sequence);
  ByteWriter(body).write_raw(slot.contents);
  std::string bytes;
  ByteWriter(bytes).write_fixed(hash_bytes(body));
  ByteWriter(bytes).write_string(body);
  return bytes;
}

std::optional<Slot> decode_slot(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.read_fixed<uint64_t>();
  const std::string_view body = reader.read_string();
  if (reader.has_failed() || checksum != hash_bytes(body)) return std::nullopt;
  ByteReader body_reader(body);
  const auto format_version = body_reader.read_fixed<uint32_t>();
  const auto sequence = body_reader.read_fixed<uint64_t>();
  return Slot{sequence, format_version, std::string(body_reader.get_remaining())};
}

Result<Reserve> read_reserve(FileSystem& file_system, const std::string& path) {
  Reserve reserve;
  auto opened = file_system.open_file(get_reserve_path(path), OpenMode::kReadWrite);
  if (!opened && opened.error().code == ErrorCode::kNotFound) return reserve;
  ASSIGN_OR_RETURN(reserve.file, std::move(opened));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, reserve.file->get_size());
  reserve.slot_bytes = size_bytes / 2;
  std::string bytes(reserve.slot_bytes, '\0');
  for (const uint64_t offset : {uint64_t{0}, reserve.slot_bytes}) {
    RETURN_IF_ERROR(reserve.file->read_bytes(offset, bytes));
    std::optional<Slot> slot = decode_slot(bytes);
    if (slot && (!reserve.latest_slot || slot->sequence > reserve.latest_slot->sequence)) {
      reserve.latest_slot = std::move(slot);
    }
  }
  return reserve;
}

/// Fails with `disk_full_error` if `slot` does not fit.
Result<void> write_slot(const Reserve& reserve, const Slot& slot, const Error& disk_full_error) {
  const std::string bytes = encode_slot(slot);
  if (bytes.size() > reserve.slot_bytes) return std::unexpected(disk_full_error);
  // After kill -9, the other slot may be readable but not yet durable.
  RETURN_IF_ERROR(reserve.file->sync_data());
  RETURN_IF_ERROR(reserve.file->write_bytes(slot.sequence % 2 * reserve.slot_bytes, bytes));
  return reserve.file->sync_data();
}

/// Replaces the reserve file with an empty one. Lack of space leaves none.
Result<void> reset_reserve(FileSystem& file_system, const std::string& path, uint64_t slot_bytes) {
  const std::string reserve_path = get_reserve_path(path);
  RETURN_IF_ERROR(file_system.remove_path(reserve_path));
  const auto create_file = [&]() -> Result<void> {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(reserve_path, OpenMode::kCreate));
    RETURN_IF_ERROR(file->resize_file(2 * slot_bytes));
    return file->sync_data();
  };
  if (!create_file()) RETURN_IF_ERROR(file_system.remove_path(reserve_path));
  return {};
}

}  // namespace

Result<void> write_reserved_metadata_file(FileSystem& file_system, const std::string& path,
                                          uint32_t format_version, std::string_view contents,
                                          size_t min_reserved_bytes) {
  ASSIGN_OR_RETURN(Reserve reserve, read_reserve(file_system, path));
  const Result<void> written = write_metadata_file(file_system, path, format_version, contents);
  if (written) {
    const uint64_t slot_bytes =
        std::max({kMinSlotBytes, min_reserved_bytes, std::bit_ceil(2 * contents.size() + 64)});
    if (!reserve.latest_slot && reserve.slot_bytes >= slot_bytes) return {};
    reserve.file.reset();  // Frees its space for the new file.
    RETURN_IF_ERROR(reset_reserve(file_system, path, slot_bytes));
  } else if (written.error().code == ErrorCode::kDiskFull) {
    const uint64_t sequence = reserve.latest_slot ? reserve.latest_slot->sequence + 1 : 0;
    RETURN_IF_ERROR(
        write_slot(reserve, {sequence, format_version, std::string(contents)}, written.error()));
  } else {
    return written;
  }
  return file_system.sync_directory(std::filesystem::path(path).parent_path());
}

Result<std::string> read_reserved_metadata_file(FileSystem& file_system, const std::string& path,
                                                uint32_t max_format_version) {
  ASSIGN_OR_RETURN(std::string contents, read_metadata_file(file_system, path, max_format_version));
  ASSIGN_OR_RETURN(Reserve reserve, read_reserve(file_system, path));
  if (!reserve.latest_slot) return contents;
  if (reserve.latest_slot->format_version > max_format_version) {
    return make_error(
        ErrorCode::kUnsupported, "{} was written by a newer release: format_version={} maximum={}",
        get_reserve_path(path), reserve.latest_slot->format_version, max_format_version);
  }
  return std::move(reserve.latest_slot->contents);
}

}  // namespace nyala
