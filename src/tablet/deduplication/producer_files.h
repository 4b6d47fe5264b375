// The files to which a tablet moves the retry records of its producers.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <span>

#include "tablet/deduplication/record_file.h"

namespace nyala {

/// A map in several RecordFiles, of which a newer one overrides the older ones.
/// The const methods are thread-safe. The others run one at a time. Those with a Result block.
class ProducerFiles {
 public:
  using RecordPredicate = absl::FunctionRef<Result<bool>(const RecordKey&, std::string_view)>;
  using RecordSource = absl::FunctionRef<Result<void>(RecordFileWriter&)>;

  /// `files` is an earlier result of list_files.
  ProducerFiles(FileSystem& file_system, std::string directory, std::vector<RecordFile> files = {});

  const std::string& get_directory() const { return directory_; }
  bool is_empty() const { return is_empty_; }
  bool has_had_files() const { return last_number_ != 0; }
  /// The oldest first.
  std::vector<RecordFile> list_files() const;
  Result<std::optional<std::string>> find_record(const RecordKey& key) const;
  /// Visits the records in key order, until `visit` returns false.
  Result<void> visit_records(RecordPredicate visit) const;
  /// Verifies about `target_bytes` more. Returns true from the end of the files until
  /// restart_scrub. These two may overlap any other method but each other.
  Result<bool> scrub_files(size_t target_bytes);
  void restart_scrub() { scrub_position_ = {}; }

  /// Writes and syncs the newest file. After an error, nothing has changed.
  Result<void> add_file(RecordSource write_records);
  /// Merges files of similar size, so that their number is logarithmic, and drops the records for
  /// which `is_needed` is false. The replaced files stay on disk.
  Result<void> merge_files(RecordPredicate is_needed);
  void clear_files();
  /// Removes what list_files omits. Requires that no durable state refers to that.
  Result<void> remove_other_files();

 private:
  Result<RecordCursor> open_cursor(const RecordFile& file, const RecordKey& key) const;
  Result<void> visit_files(std::span<const RecordFile> files, RecordPredicate visit) const;
  Result<RecordFile> write_file(RecordSource write_records);

  FileSystem& file_system_;
  const std::string directory_;
  std::atomic<bool> is_empty_;
  /// Keeps remove_other_files from deleting a file that find_record is about to open.
  mutable std::mutex lookup_mutex_;
  mutable std::mutex files_mutex_;
  std::vector<RecordFile> files_;
  uint64_t last_number_;
  /// The file number and the key of the next record to verify.
  std::pair<uint64_t, RecordKey> scrub_position_;
};

void write_record_files(ByteWriter& writer, std::span<const RecordFile> files);
std::vector<RecordFile> read_record_files(ByteReader& reader);

}  // namespace nyala
