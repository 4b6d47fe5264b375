#include "wal/spill_file.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/check.h"

namespace nyala {
namespace {

constexpr uint32_t kSpillMagic = 0x5053594e;  // "NYSP"
constexpr uint32_t kSpillFormatVersion = 1;

struct SpillHeader {
  uint32_t magic = 0;
  uint32_t format_version = 0;
  uint64_t record_count = 0;
};

/// A spill file is never overwritten in place, so it needs no random salt.
constexpr uint64_t kSpillSalt = 0;

constexpr std::string_view kSpillFilePrefix = "spill-";

/// The records are written whenever this much is buffered.
constexpr size_t kWriteBufferBytes = 1 << 20;

/// Fills the offsets of `spill`, and returns the size of the file.
Result<uint64_t> write_records(File& file, std::span<const RecordLocation> locations,
                               WalSpillFile& spill) {
  uint64_t file_bytes = 0;
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(SpillHeader{kSpillMagic, kSpillFormatVersion, locations.size()});
  for (size_t index = 0; index < locations.size(); ++index) {
    ASSIGN_OR_RETURN(const SharedBytes contents, read_record(locations[index]));
    writer.write_fixed(spill.positions[index]);
    spill.offsets.push_back(file_bytes + bytes.size());
    write_record(bytes, get_record_seed(kSpillSalt, spill.positions[index]), contents.get_view(),
                 {});
    if (bytes.size() < kWriteBufferBytes && index + 1 < locations.size()) continue;
    RETURN_IF_ERROR(file.write_bytes(file_bytes, bytes));
    file_bytes += bytes.size();
    bytes.clear();
  }
  return file_bytes;
}

Result<std::shared_ptr<LogFile>> write_new_file(FileSystem& file_system,
                                                const std::string& directory,
                                                const std::string& temporary_path, std::string path,
                                                std::span<const RecordLocation> locations,
                                                WalSpillFile& spill) {
  ASSIGN_OR_RETURN(auto file, file_system.open_file(temporary_path, OpenMode::kCreate));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, write_records(*file, locations, spill));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(file_system.rename_file(temporary_path, path));
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return std::make_shared<LogFile>(std::move(path), std::move(file), size_bytes);
}

}  // namespace

RecordLocation WalSpillFile::locate_record(WalPosition position) const {
  const auto found = std::ranges::lower_bound(positions, position);
  NYALA_CHECK(found != positions.end() && *found == position, "position={} path={}", position,
              log_file->path);
  return {log_file, offsets[found - positions.begin()], get_record_seed(kSpillSalt, position)};
}

Result<WalSpillFile> write_spill_file(FileSystem& file_system, const std::string& directory,
                                      WalPosition segment_position,
                                      std::vector<WalPosition> positions,
                                      std::span<const RecordLocation> locations) {
  WalSpillFile spill{.positions = std::move(positions)};
  const std::string temporary_path = directory + "/incomplete-spill";
  const std::string path =
      fmt::format("{}/{}{:020}", directory, kSpillFilePrefix, segment_position.value);
  auto written = write_new_file(file_system, directory, temporary_path, path, locations, spill);
  if (!written) {
    std::ignore = file_system.remove_path(temporary_path);
    std::ignore = file_system.remove_path(path);
  }
  ASSIGN_OR_RETURN(spill.log_file, std::move(written));
  return spill;
}

std::optional<WalPosition> parse_spill_file_name(std::string_view name) {
  WalPosition position;
  if (name.starts_with(kSpillFilePrefix) &&
      absl::SimpleAtoi(name.substr(kSpillFilePrefix.size()), &position.value)) {
    return position;
  }
  return std::nullopt;
}

Result<WalSpillFile> read_spill_file(std::shared_ptr<LogFile> log_file,
                                     const RecordVisitor& visit_record) {
  ASSIGN_OR_RETURN(const std::string bytes, read_log_file(*log_file, log_file->size_bytes));
  WalSpillFile spill{.log_file = std::move(log_file)};
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<SpillHeader>();
  if (header.magic != kSpillMagic || header.format_version != kSpillFormatVersion) {
    reader.mark_failed();
  }
  while (!reader.is_at_end()) {
    const auto position = reader.read_fixed<WalPosition>();
    const uint64_t offset = bytes.size() - reader.get_remaining().size();
    const std::string_view contents = parse_record(reader, get_record_seed(kSpillSalt, position));
    if (reader.has_failed()) break;
    RETURN_IF_ERROR(visit_record(position, contents));
    spill.positions.push_back(position);
    spill.offsets.push_back(offset);
  }
  if (reader.has_failed() || spill.positions.empty() ||
      spill.positions.size() != header.record_count) {
    return make_error(ErrorCode::kCorruption,
                      "spill file is damaged: path={} expected_records={} valid_records={}",
                      spill.log_file->path, header.record_count, spill.positions.size());
  }
  return spill;
}

}  // namespace nyala
