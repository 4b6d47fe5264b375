#include "interchange/backup/backup_manifest.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/json/json.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "client/restored_log.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

namespace nyala {
namespace {

constexpr uint32_t kManifestVersion = 5;
constexpr size_t kHashBlockBytes = 4 << 20;

std::string get_manifest_path(const std::string& directory) { return directory + "/MANIFEST"; }

}  // namespace

Result<void> write_manifest(FileSystem& file_system, const std::string& directory,
                            const pb::BackupManifest& manifest) {
  // An earlier release rejects a field that it does not know, even with its default value.
  std::string json;
  const auto status = google::protobuf::json::MessageToJsonString(
      manifest, &json, {.preserve_proto_field_names = true, .unquote_int64_if_possible = true});
  if (!status.ok()) return make_error(ErrorCode::kInternal, "write_manifest: {}", status.message());
  // The manual lists these, and other programs may expect them.
  for (const auto& [name, size] :
       {std::pair{"tables", manifest.tables_size()},
        {"ddl_log", manifest.ddl_log_size()},
        {"sequences", manifest.sequences_size()},
        {"unconfirmed_sequence_ids", manifest.unconfirmed_sequence_ids_size()}}) {
    if (size == 0)
      json.insert(json.size() - 1, fmt::format(R"({}"{}":[])", json.size() > 2 ? "," : "", name));
  }
  return write_metadata_file(file_system, get_manifest_path(directory), kManifestVersion, json);
}

Result<pb::BackupManifest> read_manifest(FileSystem& file_system, const std::string& directory) {
  const std::string path = get_manifest_path(directory);
  const Result<std::string> json = read_metadata_file(file_system, path, kManifestVersion);
  if (!json && json.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "{} is not a complete backup: {} does not exist",
                      directory, path);
  }
  RETURN_IF_ERROR(json);
  pb::BackupManifest manifest;
  const auto status = google::protobuf::json::JsonStringToMessage(*json, &manifest);
  if (!status.ok()) return make_error(ErrorCode::kCorruption, "{}: {}", path, status.message());
  // Versions 0.3.0 and 0.4.0 share a format version. Only the latter writes this field, even empty.
  if (json->contains(R"("unconfirmed_sequence_ids":)")) manifest.set_includes_schema_names(true);
  return manifest;
}

Result<std::string> hash_file(FileSystem& file_system, const std::string& path,
                              const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  bool is_valid = EVP_DigestInit(context.get(), EVP_sha256()) == 1;
  std::string block;
  for (uint64_t offset = 0; is_valid && offset < size_bytes; offset += block.size()) {
    block.resize(std::min(kHashBlockBytes, size_bytes - offset));
    RETURN_IF_ERROR(file->read_bytes(offset, block));
    is_valid = EVP_DigestUpdate(context.get(), block.data(), block.size()) == 1;
    RETURN_IF_ERROR(
        observer.report_progress("Hashing " + path, static_cast<double>(offset) / size_bytes));
  }
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  if (!is_valid ||
      EVP_DigestFinal(context.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) != 1) {
    return make_error(ErrorCode::kInternal, "hash_file: SHA-256 failed: path={}", path);
  }
  return absl::BytesToHexString(digest);
}

Result<std::vector<pb::DdlEntry>> read_ddl_log(BlockingClient& client, uint64_t last_position,
                                               bool skips_redundant_entries,
                                               uint64_t recovery_position) {
  std::vector<pb::DdlEntry> entries;
  size_t recovered_count = 0;
  pb::ReadDdlLogRequest request;
  if (skips_redundant_entries) request.set_max_skipped_position(last_position);
  while (request.after_position() < last_position) {
    ASSIGN_OR_RETURN(pb::ReadDdlLogResponse response,
                     call_master(client, kReadDdlLogMethod, request, kCatalogTimeout));
    if (response.entries().empty()) {
      return make_error(ErrorCode::kConflict, "the DDL log ends early: expected={} actual={}",
                        last_position, response.last_position());
    }
    for (pb::DdlEntry& entry : *response.mutable_entries()) {
      request.set_after_position(entry.position());
      if (entry.position() > last_position) break;
      if (is_restored_part(entry)) continue;
      RETURN_IF_ERROR(load_restored_parts(client, entry));
      if (entry.restored_entries().empty() && changes_definitions(entry)) entries.push_back(entry);
      entries.append_range(entry.restored_entries());
      if (entry.position() <= recovery_position) recovered_count = entries.size();
    }
  }
  for (pb::DdlEntry& entry : std::span(entries).first(recovered_count))
    entry.set_precedes_recovery(true);
  return entries;
}

}  // namespace nyala
