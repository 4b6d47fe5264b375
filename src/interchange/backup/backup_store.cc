#include "interchange/backup/backup_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <google/protobuf/json/json.h>

#include <filesystem>
#include <ranges>

#include "interchange/arrow/arrow_conversion.h"
#include "interchange/backup/point_time.h"
#include "interchange/files/file_access.h"
#include "interchange/parallel_tasks.h"
#include "io/metadata_format.h"

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 6;
/// That of release 0.6.0.
constexpr uint32_t kSinglePointFormatVersion = 5;
constexpr int64_t kReadBlockBytes = 16 << 20;
constexpr std::string_view kPointPrefix = "point-";
constexpr char kManifestName[] = "MANIFEST";
constexpr char kIntermediateName[] = "INTERMEDIATE";
constexpr char kProgressName[] = "PROGRESS";

Result<std::string> format_json(const google::protobuf::Message& message) {
  // An earlier release rejects a field that it does not know, even with its default value.
  std::string json;
  const auto status = google::protobuf::json::MessageToJsonString(
      message, &json, {.preserve_proto_field_names = true, .unquote_int64_if_possible = true});
  if (status.ok()) return json;
  return make_error(ErrorCode::kInternal, "format_json: {}", status.message());
}

/// Returns the JSON text.
Result<std::string_view> parse_metadata(std::string_view bytes, const std::string& path,
                                        google::protobuf::Message& message) {
  ASSIGN_OR_RETURN(const std::string_view json, decode_metadata(bytes, path, kFormatVersion));
  const auto status = google::protobuf::json::JsonStringToMessage(json, &message);
  if (status.ok()) return json;
  return make_error(ErrorCode::kCorruption, "{}: {}", path, status.message());
}

void derive_storage(uint64_t snapshot, pb::BackupManifest::Table& table) {
  const auto add_object = [&](pb::BackupObject::Kind kind, const std::string& name,
                              const std::string& digest) {
    pb::BackupObject* object = table.mutable_storage()->mutable_chain()->add_objects();
    object->set_kind(kind);
    object->set_name(name);
    object->set_sha256(digest);
    object->set_timestamp(snapshot);
    return object;
  };
  add_object(pb::BackupObject::BASE, table.file_name(), table.file_sha256())
      ->set_row_count(table.row_count());
  if (table.tombstone_file_name().empty()) return;
  add_object(pb::BackupObject::TOMBSTONES, table.tombstone_file_name(),
             table.tombstone_file_sha256());
}

/// The inverse of derive_storage. A name is that of a directory if the table has several parts.
void add_file_names(pb::BackupManifest::Table& table) {
  for (const pb::BackupObject& object : table.storage().chain().objects()) {
    const std::string name = object.name().substr(0, object.name().find('/'));
    const std::string digest = name == object.name() ? object.sha256() : "";
    if (object.kind() == pb::BackupObject::BASE) {
      table.set_file_name(name);
      table.set_file_sha256(digest);
    } else {
      table.set_tombstone_file_name(name);
      table.set_tombstone_file_sha256(digest);
    }
  }
}

/// True for the objects and the temporary files of the point at the top.
bool is_top_object(std::string_view name) {
  return name.starts_with("table-") || name.starts_with("tombstones-") ||
         name.starts_with("MANIFEST.") || name.starts_with(kIntermediateName) ||
         name.starts_with("PROGRESS.");
}

}  // namespace

PointDirectory PointDirectory::create_for_snapshot(Timestamp snapshot) {
  return {fmt::format("{}{:019}/", kPointPrefix, snapshot.value), snapshot};
}

std::map<std::string, pb::BackupObject> collect_listed_objects(const pb::BackupStorage& storage) {
  std::map<std::string, pb::BackupObject> objects;
  for (const pb::BackupChain* chain : {&storage.chain(), &storage.next().chain()}) {
    for (const pb::BackupObject& object : chain->objects()) objects.emplace(object.name(), object);
  }
  return objects;
}

BackupSummary summarize_point(const pb::BackupManifest& manifest) {
  BackupSummary summary{.table_count = static_cast<size_t>(manifest.tables_size()),
                        .snapshot_timestamp = {manifest.snapshot_timestamp()}};
  for (const pb::BackupManifest::Table& table : manifest.tables()) {
    summary.row_count += table.row_count();
    bool has_base = false;
    for (const auto& [name, object] : collect_listed_objects(table.storage())) {
      if (object.timestamp() != manifest.snapshot_timestamp()) continue;
      summary.added_bytes += object.size_bytes();
      has_base |= object.kind() == pb::BackupObject::BASE;
    }
    summary.base_count += has_base && !table.storage().has_next();
  }
  return summary;
}

ObjectOutput::ObjectOutput(FileSystem& file_system, std::unique_ptr<OutputFile> file,
                           pb::BackupObject object)
    : file_system_(file_system),
      file_(std::move(file)),
      stream_(std::make_shared<DigestStream>(file_->get_stream())),
      object_(std::move(object)) {}

Result<pb::BackupObject> ObjectOutput::publish_object() {
  object_.set_size_bytes(stream_->get_size_bytes());
  ASSIGN_OR_RETURN(*object_.mutable_sha256(), stream_->finish_digest());
  RETURN_IF_ERROR(file_->publish_file(file_system_));
  return object_;
}

BackupStore::BackupStore(FileSystem& file_system, std::string directory)
    : file_system_(file_system), directory_(std::move(directory)) {
  while (directory_.size() > 1 && directory_.ends_with('/')) directory_.pop_back();
}

bool BackupStore::is_local() const { return !is_object_uri(directory_); }

std::string BackupStore::get_path(std::string_view name) const {
  return fmt::format("{}/{}", directory_, name);
}

Result<std::vector<PointDirectory>> BackupStore::list_directories() const {
  ASSIGN_OR_RETURN(const auto entries, list_file_entries(directory_, /*is_recursive=*/false));
  std::vector<PointDirectory> directories;
  bool has_top_files = false;
  bool has_top_point = false;
  for (const FileEntry& entry : entries) {
    std::string_view digits = entry.name;
    Timestamp snapshot;
    if (absl::ConsumePrefix(&digits, kPointPrefix) && absl::SimpleAtoi(digits, &snapshot.value) &&
        PointDirectory::create_for_snapshot(snapshot).prefix == entry.name + '/') {
      directories.push_back(PointDirectory::create_for_snapshot(snapshot));
    }
    has_top_point |= entry.name == kManifestName || entry.name == kIntermediateName ||
                     entry.name.starts_with(kProgressName);
    has_top_files |= is_top_object(entry.name);
  }
  if (has_top_point || (has_top_files && !directories.empty()))
    directories.insert(directories.begin(), PointDirectory());
  if (entries.empty() || !directories.empty()) return directories;
  return make_error(ErrorCode::kAlreadyExists, "{} is not empty, and has no backup: {} is absent",
                    directory_, get_path(kManifestName));
}

Result<std::optional<BackupPoint>> BackupStore::find_point(
    std::span<const PointDirectory> directories, Timestamp time) const {
  for (const PointDirectory& directory : std::views::reverse(directories)) {
    if (directory.snapshot > time) continue;
    ASSIGN_OR_RETURN(std::optional<pb::BackupManifest> manifest, read_manifest(directory));
    if (manifest && manifest->snapshot_timestamp() <= time.value)
      return BackupPoint{directory, *std::move(manifest)};
  }
  return std::nullopt;
}

Result<std::optional<BackupPoint>> BackupStore::find_last_manifest(
    std::span<const PointDirectory> directories) const {
  for (const PointDirectory& directory : std::views::reverse(directories)) {
    ASSIGN_OR_RETURN(std::optional<pb::BackupManifest> manifest, read_manifest(directory));
    if (manifest) return BackupPoint{directory, *std::move(manifest)};
    ASSIGN_OR_RETURN(const auto json,
                     read_metadata(directory.prefix + kIntermediateName, manifest.emplace()));
    if (json) return BackupPoint{directory, *std::move(manifest)};
  }
  return std::nullopt;
}

Result<BackupPoint> BackupStore::require_point(Timestamp time) const {
  ASSIGN_OR_RETURN(const auto directories, list_directories());
  ASSIGN_OR_RETURN(std::optional<BackupPoint> point, find_point(directories, time));
  for (const PointDirectory& directory : directories) {
    if (point && directory.snapshot <= time) continue;
    ASSIGN_OR_RETURN(const auto next, read_manifest(directory));
    if (!next) continue;
    if (!point) {
      return make_error(ErrorCode::kNotFound, "{} has no point at or before {}: its first is at {}",
                        directory_, format_point_time(time),
                        format_point_time({next->snapshot_timestamp()}));
    }
    if (next->previous_timestamp() <= point->manifest.snapshot_timestamp()) break;
    return make_lost_point_error({next->previous_timestamp()});
  }
  if (point) return *std::move(point);
  return make_error(ErrorCode::kNotFound, "{} is not a complete backup: it has no {}", directory_,
                    kManifestName);
}

std::unexpected<Error> BackupStore::make_lost_point_error(Timestamp snapshot) const {
  return make_error(ErrorCode::kCorruption, "{} is missing, which had the point at {}",
                    get_path(PointDirectory::create_for_snapshot(snapshot).prefix + kManifestName),
                    format_point_time(snapshot));
}

Result<std::optional<pb::BackupManifest>> BackupStore::read_manifest(
    const PointDirectory& directory) const {
  pb::BackupManifest manifest;
  ASSIGN_OR_RETURN(const auto json, read_metadata(directory.prefix + kManifestName, manifest));
  if (!json) return std::nullopt;
  if (!directory.is_top() && manifest.snapshot_timestamp() != directory.snapshot.value) {
    return make_error(ErrorCode::kCorruption, "{} belongs to another point: snapshot={}",
                      get_path(directory.prefix + kManifestName), manifest.snapshot_timestamp());
  }
  // Versions 0.3.0 and 0.4.0 share a format version. Only the latter writes this field, even empty.
  if (json->contains(R"("unconfirmed_sequence_ids":)")) manifest.set_includes_schema_names(true);
  for (pb::BackupManifest::Table& table : *manifest.mutable_tables()) {
    if (!manifest.has_identity()) derive_storage(manifest.snapshot_timestamp(), table);
  }
  return manifest;
}

Result<void> BackupStore::write_manifest(const PointDirectory& directory,
                                         pb::BackupManifest manifest) const {
  for (pb::BackupManifest::Table& table : *manifest.mutable_tables()) {
    if (directory.is_top()) add_file_names(table);
    if (!manifest.has_identity()) table.clear_storage();
  }
  if (!manifest.has_identity()) {
    manifest.clear_ddl_position();
    manifest.clear_recovery_position();
  }
  ASSIGN_OR_RETURN(std::string json, format_json(manifest));
  // The manual lists these, and other programs may expect them.
  for (const auto& [name, size] :
       {std::pair{"tables", manifest.tables_size()},
        {"ddl_log", manifest.ddl_log_size()},
        {"sequences", manifest.sequences_size()},
        {"unconfirmed_sequence_ids", manifest.unconfirmed_sequence_ids_size()}}) {
    if (size == 0)
      json.insert(json.size() - 1, fmt::format(R"({}"{}":[])", json.size() > 2 ? "," : "", name));
  }
  return write_file(
      directory.prefix + (manifest.is_intermediate() ? kIntermediateName : kManifestName),
      encode_metadata(manifest.has_identity() ? kFormatVersion : kSinglePointFormatVersion, json));
}

Result<bool> BackupStore::remove_manifest(const PointDirectory& directory) const {
  const std::string path = get_path(directory.prefix + kManifestName);
  const Result<FileEntry> entry = get_file_entry(path);
  if (!entry && entry.error().code == ErrorCode::kNotFound) return false;
  RETURN_IF_ERROR(remove_file_tree(path));
  if (is_local()) RETURN_IF_ERROR(file_system_.sync_directory(get_path(directory.prefix)));
  return true;
}

Result<std::optional<pb::BackupProgress>> BackupStore::read_progress(
    const PointDirectory& directory) const {
  pb::BackupProgress progress;
  ASSIGN_OR_RETURN(const auto json, read_metadata(directory.prefix + kProgressName, progress));
  if (!json) return std::nullopt;
  return progress;
}

Result<void> BackupStore::write_progress(const PointDirectory& directory,
                                         const pb::BackupProgress& progress) const {
  ASSIGN_OR_RETURN(const std::string json, format_json(progress));
  return write_file(directory.prefix + kProgressName, encode_metadata(kFormatVersion, json));
}

Result<void> BackupStore::remove_progress(const PointDirectory& directory) const {
  return remove_file_tree(get_path(directory.prefix + kProgressName));
}

Result<ObjectOutput> BackupStore::create_object(pb::BackupObject object) const {
  ASSIGN_OR_RETURN(auto file, create_file(object.name()));
  return ObjectOutput(file_system_, std::move(file), std::move(object));
}

Result<pb::BackupObject> BackupStore::write_message(
    pb::BackupObject object, const google::protobuf::Message& message) const {
  ASSIGN_OR_RETURN(const std::string json, format_json(message));
  ASSIGN_OR_RETURN(ObjectOutput output, create_object(std::move(object)));
  RETURN_IF_ERROR(
      convert_result(output.get_stream()->Write(encode_metadata(kFormatVersion, json))));
  return output.publish_object();
}

Result<void> BackupStore::read_message(const pb::BackupObject& object,
                                       google::protobuf::Message& message) const {
  ASSIGN_OR_RETURN(const auto copy, convert_result(arrow::io::BufferOutputStream::Create()));
  RETURN_IF_ERROR(verify_object(object, {}, copy));
  ASSIGN_OR_RETURN(const auto bytes, convert_result(copy->Finish()));
  RETURN_IF_ERROR(parse_metadata(std::string_view(*bytes), get_path(object.name()), message));
  return {};
}

Result<std::vector<pb::BackupObject>> BackupStore::list_objects(
    const pb::BackupChain& chain, std::set<std::string>& known_names) const {
  std::vector<pb::BackupObject> objects;
  for (pb::BackupChain segment = chain; !segment.objects().empty();) {
    objects.append_range(std::views::reverse(segment.objects()));
    segment.Clear();
    if (objects.back().kind() == pb::BackupObject::CHAIN &&
        known_names.insert(objects.back().name()).second) {
      RETURN_IF_ERROR(read_message(objects.back(), segment));
    }
  }
  std::ranges::reverse(objects);
  return objects;
}

Result<void> BackupStore::check_object(const pb::BackupObject& object) const {
  const std::string path = get_path(object.name());
  ASSIGN_OR_RETURN(const FileEntry entry, get_file_entry(path));
  if (!object.has_size_bytes() || entry.size_bytes == object.size_bytes()) return {};
  return make_error(ErrorCode::kCorruption, "{} is damaged: expected_bytes={} actual={}", path,
                    object.size_bytes(), entry.size_bytes);
}

Result<void> BackupStore::verify_object(const pb::BackupObject& object,
                                        const std::stop_token& stop_token,
                                        std::shared_ptr<arrow::io::OutputStream> copy) const {
  const std::string path = get_path(object.name());
  ASSIGN_OR_RETURN(const auto input, open_input_stream(path));
  ASSIGN_OR_RETURN(const int64_t size_bytes, convert_result(input->GetSize()));
  DigestStream stream(std::move(copy));
  for (int64_t offset = 0; offset < size_bytes; offset += kReadBlockBytes) {
    RETURN_IF_ERROR(check_stop_token(stop_token));
    const auto block = convert_result(input->Read(std::min(kReadBlockBytes, size_bytes - offset)));
    if (!block) return add_context(block.error(), path);
    RETURN_IF_ERROR(convert_result(stream.Write(*block)));
  }
  ASSIGN_OR_RETURN(const std::string digest, stream.finish_digest());
  if (digest == object.sha256()) return {};
  return make_error(ErrorCode::kCorruption, "{} is damaged: expected_sha256={} actual={}", path,
                    object.sha256(), digest);
}

Result<void> BackupStore::remove_objects(const PointDirectory& directory,
                                         const std::set<std::string>& kept_names) const {
  const auto has_kept_child = [&](const std::string& prefix) {
    const auto name = kept_names.lower_bound(prefix);
    return name != kept_names.end() && name->starts_with(prefix);
  };
  ASSIGN_OR_RETURN(const auto entries,
                   list_file_entries(get_path(directory.prefix), /*is_recursive=*/false));
  if (!directory.is_top() && !has_kept_child(directory.prefix) &&
      !std::ranges::contains(entries, kManifestName, &FileEntry::name)) {
    return remove_file_tree(get_path(directory.prefix));
  }
  for (const FileEntry& entry : entries) {
    const std::string name = directory.prefix + entry.name;
    if (kept_names.contains(name) || entry.name == kManifestName ||
        (directory.is_top() && !is_top_object(name))) {
      continue;
    }
    RETURN_IF_ERROR(has_kept_child(name + '/') ? remove_objects({name + '/'}, kept_names)
                                               : remove_file_tree(get_path(name)));
  }
  return {};
}

Result<std::unique_ptr<OutputFile>> BackupStore::create_file(std::string_view name) const {
  const std::string path = get_path(name);
  if (is_local())
    RETURN_IF_ERROR(file_system_.create_directories(std::filesystem::path(path).parent_path()));
  return OutputFile::create_file(path, OutputMode::kReplace);
}

Result<void> BackupStore::write_file(std::string_view name, std::string_view bytes) const {
  ASSIGN_OR_RETURN(const auto file, create_file(name));
  RETURN_IF_ERROR(convert_result(file->get_stream()->Write(bytes)));
  return file->publish_file(file_system_);
}

Result<std::optional<std::string>> BackupStore::read_metadata(
    const std::string& name, google::protobuf::Message& message) const {
  const std::string path = get_path(name);
  const auto input = open_input_stream(path);
  if (!input && input.error().code == ErrorCode::kNotFound) return std::nullopt;
  RETURN_IF_ERROR(input);
  ASSIGN_OR_RETURN(const int64_t size_bytes, convert_result((*input)->GetSize()));
  ASSIGN_OR_RETURN(const auto bytes, convert_result((*input)->Read(size_bytes)));
  ASSIGN_OR_RETURN(const std::string_view json,
                   parse_metadata(std::string_view(*bytes), path, message));
  return std::string(json);
}

}  // namespace nyala
