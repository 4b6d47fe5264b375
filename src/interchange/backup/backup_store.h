// The files of one backup, in a directory or below a prefix of objects. It needs no rename, append
// or conditional write. See docs/internals/formats/backup.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <stop_token>

#include "interchange/backup/backup.h"
#include "interchange/backup/backup.pb.h"
#include "interchange/backup/digest_stream.h"
#include "interchange/files/output_file.h"

namespace nyala {

/// The subdirectory with the files that one point has added. A point exists once its manifest does.
struct PointDirectory {
  static PointDirectory create_for_snapshot(Timestamp snapshot);
  /// The first point of a local backup is at its top, as all points were before format version 6.
  bool is_top() const { return prefix.empty(); }

  /// Empty, or ends with a slash.
  std::string prefix;
  /// 0 for the top.
  Timestamp snapshot;
};

struct BackupPoint {
  PointDirectory directory;
  pb::BackupManifest manifest;
};

/// Returns by name the objects that `storage` and its next one list themselves.
std::map<std::string, pb::BackupObject> collect_listed_objects(const pb::BackupStorage& storage);
BackupSummary summarize_point(const pb::BackupManifest& manifest);

/// An object that is being written. Destruction discards it.
class ObjectOutput {
 public:
  ObjectOutput(FileSystem& file_system, std::unique_ptr<OutputFile> file, pb::BackupObject object);

  std::shared_ptr<arrow::io::OutputStream> get_stream() const { return stream_; }
  /// Returns the description with the size and the digest, once the object is durable.
  Result<pb::BackupObject> publish_object();

 private:
  FileSystem& file_system_;
  std::unique_ptr<OutputFile> file_;
  std::shared_ptr<DigestStream> stream_;
  pb::BackupObject object_;
};

/// Thread-safe. Each write is durable on return.
class BackupStore {
 public:
  BackupStore(FileSystem& file_system, std::string directory);

  const std::string& get_directory() const { return directory_; }
  bool is_local() const;
  std::string get_path(std::string_view name) const;

  /// Returns those of finished, unfinished and expired points, oldest first. kAlreadyExists if the
  /// backup's directory has other files and none of these.
  Result<std::vector<PointDirectory>> list_directories() const;
  /// Returns the last point of `directories` at or before `time`, if there is one.
  Result<std::optional<BackupPoint>> find_point(std::span<const PointDirectory> directories,
                                                Timestamp time) const;
  /// Returns the newest manifest of `directories`, even an intermediate one.
  Result<std::optional<BackupPoint>> find_last_manifest(
      std::span<const PointDirectory> directories) const;
  /// As find_point for all directories, but its absence is an error, and so is that of a manifest
  /// which it should have returned.
  Result<BackupPoint> require_point(Timestamp time) const;

  /// The error for the absence of a point that a later one has recorded.
  std::unexpected<Error> make_lost_point_error(Timestamp snapshot) const;

  /// Returns nothing for an unfinished or expired point. Each table of the result has its storage.
  Result<std::optional<pb::BackupManifest>> read_manifest(const PointDirectory& directory) const;
  /// A manifest without an identity gets the format of release 0.6.0.
  Result<void> write_manifest(const PointDirectory& directory, pb::BackupManifest manifest) const;
  /// Returns false if there was none.
  Result<bool> remove_manifest(const PointDirectory& directory) const;
  Result<std::optional<pb::BackupProgress>> read_progress(const PointDirectory& directory) const;
  Result<void> write_progress(const PointDirectory& directory,
                              const pb::BackupProgress& progress) const;
  Result<void> remove_progress(const PointDirectory& directory) const;

  /// `object` has the name, the kind and the timestamp.
  Result<ObjectOutput> create_object(pb::BackupObject object) const;
  Result<pb::BackupObject> write_message(pb::BackupObject object,
                                         const google::protobuf::Message& message) const;
  Result<void> read_message(const pb::BackupObject& object,
                            google::protobuf::Message& message) const;
  /// Replaces each CHAIN by itself and its objects, unless `known_names` has it, which then gets
  /// it.
  Result<std::vector<pb::BackupObject>> list_objects(const pb::BackupChain& chain,
                                                     std::set<std::string>& known_names) const;

  /// Fails if the object is missing or has another size.
  Result<void> check_object(const pb::BackupObject& object) const;
  /// Also fails if it has another digest. `copy` gets its bytes, unless it is null.
  Result<void> verify_object(const pb::BackupObject& object, const std::stop_token& stop_token,
                             std::shared_ptr<arrow::io::OutputStream> copy = nullptr) const;

  /// Removes the files that backups have written to `directory`, except for `kept_names`, the
  /// manifest, and the progress of the point at the top.
  Result<void> remove_objects(const PointDirectory& directory,
                              const std::set<std::string>& kept_names) const;

 private:
  Result<void> write_file(std::string_view name, std::string_view bytes) const;
  Result<std::unique_ptr<OutputFile>> create_file(std::string_view name) const;
  /// Returns the JSON text, or nothing if the file is absent.
  Result<std::optional<std::string>> read_metadata(const std::string& name,
                                                   google::protobuf::Message& message) const;

  FileSystem& file_system_;
  std::string directory_;
};

}  // namespace nyala
