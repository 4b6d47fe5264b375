// The producers' records of a removed tablet, in a directory that outlives the replica. The tablet
// was closed, so they are final, and any replica's archive gives the same answers.
#pragma once

#include "common/data/schema.h"
#include "tablet/deduplication/retry_records.h"

namespace nyala {

/// A tablet's records at one log index.
struct ProducerCapture {
  RetryRecords::Capture records;
  /// In `directory`.
  std::vector<RecordFile> files;
  std::string directory;
  std::string encoded_schema;
  /// One for each of `files`, after open_captured_files.
  std::vector<std::shared_ptr<File>> open_files;
};

struct ArchivedWrite {
  /// Nothing if the sequence is above all that the tablet has applied.
  std::optional<TabletWriteResult> result;
  /// The tablet has applied some sequence of the producer.
  bool has_producer = false;
};

/// Blocks.
class ProducerArchive {
 public:
  /// Does nothing if `directory` has a complete archive. Requires open_captured_files. Links
  /// the files, and copies only those that have been removed since.
  static Result<void> create_archive(FileSystem& file_system, const std::string& directory,
                                     ProducerCapture& capture);
  /// kNotFound or kCorruption unless `directory` has a complete archive. Also syncs `directory`.
  static Result<void> verify_archive(FileSystem& file_system, const std::string& directory);
  /// kNotFound unless `directory` has a complete archive. `operations` may be empty.
  static Result<ArchivedWrite> find_write(FileSystem& file_system, const std::string& directory,
                                          WriteIdentity identity, Timestamp close_time,
                                          std::string_view operations);

 private:
  static Result<void> write_archive(FileSystem& file_system, const std::string& directory,
                                    ProducerCapture& capture);
};

std::string get_archive_path(const std::string& parent_directory, TabletId tablet_id,
                             Timestamp close_time);

/// Keeps the capture's files readable after a merge or the replica's deletion. Blocks.
Result<void> open_captured_files(FileSystem& file_system, ProducerCapture& capture);

/// True if no stored row and no earlier schema can have made the tablet reject one of the rows.
bool is_never_rejected(const Schema& schema, std::string_view operations);

/// Returns the highest sequence that each producer has applied or bound. Blocks.
Result<std::map<ClientId, uint64_t>> list_highest_sequences(FileSystem& file_system,
                                                            const ProducerCapture& capture);

}  // namespace nyala
