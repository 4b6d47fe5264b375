// metadata_format.h, and write_metadata_file and read_metadata_file of file_system.h.
#include <filesystem>

#include "io/file_system.h"
#include "io/metadata_format.h"

namespace nyala {
namespace {

constexpr std::string_view kMagic = "NYMD";

}  // namespace

std::string encode_metadata(uint32_t format_version, std::string_view contents) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_raw(kMagic);
  writer.write_fixed(format_version);
  writer.write_fixed(hash_bytes(contents, format_version));
  writer.write_raw(contents);
  return bytes;
}

Result<std::string_view> decode_metadata(std::string_view bytes, std::string_view path,
                                         uint32_t max_format_version) {
  ByteReader reader(bytes);
  const std::string_view magic = reader.read_raw(kMagic.size());
  const auto format_version = reader.read_fixed<uint32_t>();
  const auto expected_checksum = reader.read_fixed<uint64_t>();
  const uint64_t actual_checksum = hash_bytes(reader.get_remaining(), format_version);
  if (magic != kMagic || actual_checksum != expected_checksum) {
    return make_error(
        ErrorCode::kCorruption,
        "read_metadata_file: damaged file: path={} expected_checksum={:#x} actual={:#x}", path,
        expected_checksum, actual_checksum);
  }
  if (format_version > max_format_version) {
    return make_error(ErrorCode::kUnsupported,
                      "{} was written by a newer release: format_version={} maximum={}", path,
                      format_version, max_format_version);
  }
  return reader.get_remaining();
}

Result<void> write_metadata_file(FileSystem& file_system, const std::string& path,
                                 uint32_t format_version, std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->write_bytes(0, encode_metadata(format_version, contents)));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  return file_system.sync_directory(std::filesystem::path(path).parent_path());
}

Result<std::string> read_metadata_file(FileSystem& file_system, const std::string& path,
                                       uint32_t max_format_version) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file->read_bytes(0, bytes));

  ASSIGN_OR_RETURN(const std::string_view contents,
                   decode_metadata(bytes, path, max_format_version));
  return std::string(contents);
}

}  // namespace nyala
