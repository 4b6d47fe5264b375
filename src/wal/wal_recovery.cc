// One batch is written at a time, so only the last can be torn, and any batch header proves that
// everything before its position had been synced.
//
// Recovery looks for such a proof where row values may lie: in the remains of a torn batch, and in
// the old contents of a recycled segment. So a header counts only if it shows a secret.
#include "wal/wal_recovery.h"

#include <algorithm>

namespace nyala {
namespace {

struct ScanResult {
  WalPosition end_position;
  /// Of the last complete batch.
  WalPosition start_position;
};

struct DirectoryContents {
  /// The files that start with a batch header, ordered by its position.
  std::deque<Segment> segments;
  /// Unused files, and files whose first header is torn or damaged.
  std::vector<std::shared_ptr<LogFile>> headerless_files;
  std::vector<std::pair<WalPosition, std::string>> spill_paths;
  std::vector<std::string> other_paths;
};

Result<DirectoryContents> list_log_files(FileSystem& file_system, const std::string& directory) {
  DirectoryContents contents;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    std::string path = fmt::format("{}/{}", directory, name);
    if (const std::optional<WalPosition> position = parse_spill_file_name(name)) {
      contents.spill_paths.emplace_back(*position, std::move(path));
      continue;
    }
    if (!name.starts_with(kSegmentFilePrefix)) {
      contents.other_paths.push_back(std::move(path));
      continue;
    }
    ASSIGN_OR_RETURN(auto log_file, open_log_file(file_system, std::move(path)));
    ASSIGN_OR_RETURN(const std::string bytes, read_log_file(*log_file, sizeof(BatchHeader)));
    const std::optional<BatchHeader> header = parse_batch_header(bytes);
    if (!header) {
      contents.headerless_files.push_back(std::move(log_file));
    } else if (header->format_version > kWalFormatVersion) {
      return make_error(ErrorCode::kUnsupported, "{} has format_version={}; the maximum is {}",
                        log_file->path, header->format_version, kWalFormatVersion);
    } else {
      contents.segments.push_back({.log_file = std::move(log_file),
                                   .format_version = header->format_version,
                                   .begin_position = header->position,
                                   .salts = {{header->position, header->salt}}});
    }
  }
  std::ranges::stable_sort(contents.segments, {}, &Segment::begin_position);
  return contents;
}

/// True if the log wrote `header` to `segment`. In format version 1 the only secret is the salt.
bool is_header_of(const Segment& segment, const BatchHeader& header) {
  return header.format_version == segment.format_version &&
         (header.format_version == 1 ? header.salt == segment.salts.begin()->second
                                     : header.has_key(segment.log_file->get_key()));
}

/// Visits the records of `segment` up to its first batch that is not complete, and collects their
/// salts. `bytes` is the file.
Result<ScanResult> scan_batches(Segment& segment, std::string_view bytes,
                                const RecordVisitor& visit_record) {
  ScanResult result{.end_position = segment.begin_position};
  while (true) {
    const std::optional<BatchHeader> header = parse_batch_header(bytes);
    if (!header || !is_header_of(segment, *header) || header->position != result.end_position ||
        header->size_bytes > bytes.size() || round_to_blocks(header->size_bytes) > bytes.size()) {
      return result;
    }
    ByteReader reader(bytes.substr(0, header->size_bytes).substr(header->get_header_bytes()));
    while (!reader.is_at_end()) {
      const WalPosition position =
          header->position + (header->size_bytes - reader.get_remaining().size());
      const std::string_view contents =
          parse_record(reader, get_record_seed(header->salt, position));
      if (reader.has_failed()) return result;
      RETURN_IF_ERROR(visit_record(position, contents));
    }
    if (header->salt != segment.get_salt(header->position)) {
      segment.salts[header->position] = header->salt;
    }
    bytes.remove_prefix(round_to_blocks(header->size_bytes));
    result = {header->position + round_to_blocks(header->size_bytes), header->start_position};
  }
}

/// Returns kCorruption if `bytes`, a whole file, has a batch from `first_offset` on that was
/// written after `end_position` had been synced. `is_authentic` gets a header and its offset.
Result<void> check_no_later_batch(const LogFile& log_file, std::string_view bytes,
                                  uint64_t first_offset, WalPosition end_position,
                                  const std::predicate<BatchHeader, uint64_t> auto& is_authentic) {
  for (uint64_t offset = first_offset; offset < bytes.size(); offset += kDiskBlockBytes) {
    const std::optional<BatchHeader> header = parse_batch_header(bytes.substr(offset));
    if (header && header->position > end_position && is_authentic(*header, offset)) {
      return make_error(ErrorCode::kCorruption,
                        "synced WAL data is damaged or missing at position={}: {} has a batch with "
                        "position={} at offset={}",
                        end_position, log_file.path, header->position, offset);
    }
  }
  return {};
}

/// The same for a file without a first header, which follows the segments of `log` if it was in
/// use.
Result<void> check_headerless_file(const LogFile& log_file, const RecoveredLog& log,
                                   WalPosition end_position) {
  const bool may_have_version_1 = log.segments.empty() || log.segments.back().format_version == 1;
  ASSIGN_OR_RETURN(const std::string bytes, read_log_file(log_file, log_file.size_bytes));
  return check_no_later_batch(
      log_file, bytes, 0, end_position, [&](const BatchHeader& header, uint64_t offset) {
        if (header.format_version != 1) return header.has_key(log_file.get_key());
        // The salt was in the first header, so only the position is left to tell.
        return may_have_version_1 && header.position == end_position + offset;
      });
}

/// Finds the last complete batch. Moves a segment that has none to `unused_paths`.
Result<ScanResult> find_log_end(std::deque<Segment>& segments,
                                std::vector<std::string>& unused_paths) {
  WalPosition torn_segment_position;
  for (; !segments.empty(); segments.pop_back()) {
    Segment& segment = segments.back();
    const LogFile& log_file = *segment.log_file;
    ASSIGN_OR_RETURN(const std::string bytes, read_log_file(log_file, log_file.size_bytes));
    const auto skip_record = [](WalPosition, std::string_view) { return Result<void>(); };
    ASSIGN_OR_RETURN(const ScanResult end, scan_batches(segment, bytes, skip_record));
    RETURN_IF_ERROR(check_no_later_batch(
        log_file, bytes, end.end_position - segment.begin_position, end.end_position,
        [&](const BatchHeader& header, uint64_t) { return is_header_of(segment, header); }));
    if (end.end_position < torn_segment_position) break;
    if (end.end_position > segment.begin_position) {
      // After kill -9, the last batch may be readable but not yet durable.
      RETURN_IF_ERROR(log_file.file->sync_data());
      return end;
    }
    torn_segment_position = segment.begin_position;
    unused_paths.push_back(log_file.path);
  }
  if (!torn_segment_position) return ScanResult{};
  return make_error(ErrorCode::kCorruption,
                    "synced WAL data is damaged or missing before position={}",
                    torn_segment_position);
}

Result<void> replay_segments(std::deque<Segment>& segments, const ScanResult& log_range,
                             const RecordVisitor& visit_record) {
  WalPosition position = log_range.start_position;
  for (size_t index = 0; index < segments.size(); ++index) {
    Segment& segment = segments[index];
    segment.end_position =
        index + 1 < segments.size() ? segments[index + 1].begin_position : log_range.end_position;
    if (segment.begin_position != position) break;
    ASSIGN_OR_RETURN(const std::string bytes,
                     read_log_file(*segment.log_file, segment.end_position - position));
    ASSIGN_OR_RETURN(const ScanResult scan, scan_batches(segment, bytes, visit_record));
    position = scan.end_position;
  }
  if (position == log_range.end_position) return {};
  return make_error(ErrorCode::kCorruption,
                    "synced WAL data is damaged or missing at position={}: start_position={} "
                    "end_position={}",
                    position, log_range.start_position, log_range.end_position);
}

/// Moves a reserve segment from `unused_files` to `log`, if there is one.
Result<void> choose_reserve_file(std::vector<std::shared_ptr<LogFile>>& unused_files,
                                 RecoveredLog& log) {
  const auto reserve = std::ranges::find_if(unused_files, [](const auto& log_file) {
    return log_file->path.ends_with(kReserveFileSuffix);
  });
  if (reserve == unused_files.end()) return {};
  log.reserve_file = *reserve;
  unused_files.erase(reserve);
  return log.reserve_file->file->sync_data();
}

/// Makes the largest of `unused_files` the spare file of `log`, and the others its unused paths.
Result<void> choose_spare_file(const std::vector<std::shared_ptr<LogFile>>& unused_files,
                               RecoveredLog& log) {
  // The files of format version 1 are not marked to be overwritten in place.
  if (!unused_files.empty() && !log.segments.empty() &&
      log.segments.front().format_version == kWalFormatVersion) {
    log.spare_file = std::ranges::max(unused_files, {}, &LogFile::size_bytes);
    // The process may have been killed while it created the file.
    RETURN_IF_ERROR(log.spare_file->file->sync_data());
  }
  for (const std::shared_ptr<LogFile>& log_file : unused_files) {
    if (log_file != log.spare_file) log.unused_paths.push_back(log_file->path);
  }
  return {};
}

}  // namespace

Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const RecordVisitor& visit_record) {
  ASSIGN_OR_RETURN(DirectoryContents contents, list_log_files(file_system, directory));
  RecoveredLog log{std::move(contents.segments), {}, std::move(contents.other_paths)};
  ASSIGN_OR_RETURN(const ScanResult log_range, find_log_end(log.segments, log.unused_paths));
  for (const std::shared_ptr<LogFile>& log_file : contents.headerless_files) {
    RETURN_IF_ERROR(check_headerless_file(*log_file, log, log_range.end_position));
  }
  std::vector<std::shared_ptr<LogFile>> unused_files = std::move(contents.headerless_files);
  while (!log.segments.empty() && log.segments.front().begin_position < log_range.start_position) {
    unused_files.push_back(std::move(log.segments.front().log_file));
    log.segments.pop_front();
  }
  RETURN_IF_ERROR(choose_reserve_file(unused_files, log));
  RETURN_IF_ERROR(choose_spare_file(unused_files, log));
  for (auto& [segment_position, path] : contents.spill_paths) {
    if (segment_position >= log_range.start_position) {
      log.unused_paths.push_back(std::move(path));
      continue;
    }
    ASSIGN_OR_RETURN(auto log_file, open_log_file(file_system, std::move(path)));
    ASSIGN_OR_RETURN(WalSpillFile spill_file, read_spill_file(std::move(log_file), visit_record));
    log.spill_files.push_back(std::move(spill_file));
  }
  RETURN_IF_ERROR(replay_segments(log.segments, log_range, visit_record));
  return log;
}

}  // namespace nyala
