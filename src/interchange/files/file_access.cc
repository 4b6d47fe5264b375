#include "interchange/files/file_access.h"

#include <absl/strings/strip.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/io/file.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "common/local_path.h"
#include "interchange/arrow/arrow_conversion.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kObjectScheme = "s3://";
/// With the SDK's exponential delays, a request outlasts an outage of about 25 s.
constexpr int64_t kMaxRetryCount = 10;
constexpr double kConnectTimeoutSeconds = 10;
constexpr double kRequestTimeoutSeconds = 30;

/// Returns the first of these variables that is not empty, or "".
std::string read_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

Result<std::shared_ptr<arrow::fs::FileSystem>> create_object_file_system() {
  const std::string endpoint = read_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  std::string_view address = absl::StripSuffix(endpoint, "/");
  const bool uses_tls = absl::ConsumePrefix(&address, "https://");
  if ((!uses_tls && !absl::ConsumePrefix(&address, "http://")) || address.empty() ||
      address.find_first_of("@?") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a URI with s3:// needs AWS_ENDPOINT_URL in the form https://HOST[:PORT], "
                      "such as https://s3.eu-west-1.amazonaws.com");
  }
  // The SDK's log would have the headers of requests.
  RETURN_IF_ERROR(convert_result(arrow::fs::InitializeS3(
      {.log_level = arrow::fs::S3LogLevel::Off, .install_sigpipe_handler = true})));
  arrow::fs::S3Options options = arrow::fs::S3Options::Defaults();
  options.scheme = uses_tls ? "https" : "http";
  options.endpoint_override = address;
  options.region = read_variable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  if (options.region.empty()) options.region = "us-east-1";
  options.tls_ca_file_path = read_variable({"AWS_CA_BUNDLE"});
  options.connect_timeout = kConnectTimeoutSeconds;
  options.request_timeout = kRequestTimeoutSeconds;
  options.retry_strategy = arrow::fs::S3RetryStrategy::GetAwsDefaultRetryStrategy(kMaxRetryCount);
  // A small object then takes one request.
  options.allow_delayed_open = true;
  // The queue of background writes has no bound.
  options.background_writes = false;
  return convert_result(arrow::fs::S3FileSystem::Make(options));
}

Result<std::shared_ptr<arrow::fs::FileSystem>>& get_object_file_system() {
  static auto file_system = create_object_file_system();
  return file_system;
}

FileEntry convert_entry(const arrow::fs::FileInfo& info, std::string name) {
  return {std::move(name), info.IsDirectory(),
          static_cast<uint64_t>(std::max<int64_t>(info.size(), 0)),
          info.mtime().time_since_epoch().count()};
}

std::unexpected<Error> make_absence_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "{} does not exist", path);
}

std::unexpected<Error> make_local_error(const std::string& path, std::error_code error) {
  if (error == std::errc::no_such_file_or_directory) return make_absence_error(path);
  return make_error(ErrorCode::kIoError, "{}: {}", path, error.message());
}

Result<arrow::fs::FileInfo> fetch_object_info(const ResolvedPath& object, const std::string& uri) {
  ASSIGN_OR_RETURN(arrow::fs::FileInfo info,
                   convert_result(object.file_system->GetFileInfo(object.path)));
  if (info.type() == arrow::fs::FileType::NotFound) return make_absence_error(uri);
  return info;
}

Result<std::vector<FileEntry>> list_objects(const std::string& uri, bool is_recursive) {
  ASSIGN_OR_RETURN(const ResolvedPath directory, resolve_object_uri(uri));
  arrow::fs::FileSelector selector;
  selector.base_dir = directory.path;
  selector.allow_not_found = true;
  selector.recursive = is_recursive;
  ASSIGN_OR_RETURN(const auto infos, convert_result(directory.file_system->GetFileInfo(selector)));
  std::vector<FileEntry> entries;
  for (const arrow::fs::FileInfo& info : infos)
    entries.push_back(convert_entry(info, info.path().substr(directory.path.size() + 1)));
  return entries;
}

Result<std::vector<FileEntry>> list_local_files(const std::string& directory, bool is_recursive) {
  std::vector<FileEntry> entries;
  std::error_code error;
  for (fs::recursive_directory_iterator child(directory, error); !error && child != end(child);
       child.increment(error)) {
    if (!is_recursive) child.disable_recursion_pending();
    Result<FileEntry> entry = get_file_entry(child->path());
    if (!entry && entry.error().code == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(entry);
    entry->name = child->path().lexically_relative(directory);
    entries.push_back(*std::move(entry));
  }
  if (error && (error != std::errc::no_such_file_or_directory || !entries.empty()))
    return make_local_error(directory, error);
  return entries;
}

}  // namespace

Result<void> check_file_path(std::string_view path) {
  if (!is_object_uri(path)) return check_local_path(path);
  const std::string_view name = path.substr(kObjectScheme.size());
  const std::string_view bucket = name.substr(0, name.find('/'));
  if (!bucket.empty() && !bucket.contains(':') && name.find_first_of("@?") == std::string::npos)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "expected s3://BUCKET/KEY without @ or ?; pass credentials and the endpoint in "
                    "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL");
}

Result<ResolvedPath> resolve_object_uri(const std::string& uri) {
  RETURN_IF_ERROR(check_file_path(uri));
  ASSIGN_OR_RETURN(auto file_system, auto(get_object_file_system()));
  std::string path = uri.substr(kObjectScheme.size());
  while (path.ends_with('/')) path.pop_back();
  return ResolvedPath{std::move(file_system), std::move(path)};
}

void close_object_storage() {
  if (!arrow::fs::IsS3Initialized()) return;
  get_object_file_system() = make_error(ErrorCode::kCancelled, "the process is exiting");
  std::ignore = arrow::fs::FinalizeS3();
}

Result<FileEntry> get_file_entry(const std::string& path) {
  if (is_object_uri(path)) {
    ASSIGN_OR_RETURN(const ResolvedPath object, resolve_object_uri(path));
    ASSIGN_OR_RETURN(const arrow::fs::FileInfo info, fetch_object_info(object, path));
    return convert_entry(info, "");
  }
  std::error_code error;
  const fs::file_status status = fs::status(path, error);
  FileEntry entry{.is_directory = is_directory(status)};
  if (!error && is_regular_file(status)) entry.size_bytes = fs::file_size(path, error);
  if (!error) {
    entry.modification_time =
        fs::file_time_type::clock::to_sys(fs::last_write_time(path, error)).time_since_epoch() /
        std::chrono::nanoseconds(1);
  }
  if (error) return make_local_error(path, error);
  return entry;
}

Result<std::vector<FileEntry>> list_file_entries(const std::string& directory, bool is_recursive) {
  ASSIGN_OR_RETURN(std::vector<FileEntry> entries, is_object_uri(directory)
                                                       ? list_objects(directory, is_recursive)
                                                       : list_local_files(directory, is_recursive));
  std::ranges::sort(entries, {}, &FileEntry::name);
  return entries;
}

Result<std::shared_ptr<arrow::io::RandomAccessFile>> open_input_stream(const std::string& path) {
  if (!is_object_uri(path)) {
    RETURN_IF_ERROR(get_file_entry(path));
    return convert_result(arrow::io::ReadableFile::Open(path));
  }
  ASSIGN_OR_RETURN(const ResolvedPath object, resolve_object_uri(path));
  ASSIGN_OR_RETURN(const arrow::fs::FileInfo info, fetch_object_info(object, path));
  return convert_result(object.file_system->OpenInputFile(info));
}

Result<void> remove_file_tree(const std::string& path) {
  if (!is_object_uri(path)) {
    std::error_code error;
    fs::remove_all(path, error);
    if (error) return make_local_error(path, error);
    return {};
  }
  ASSIGN_OR_RETURN(const ResolvedPath object, resolve_object_uri(path));
  const Result<arrow::fs::FileInfo> info = fetch_object_info(object, path);
  if (!info && info.error().code == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(info);
  return convert_result(info->IsDirectory() ? object.file_system->DeleteDir(object.path)
                                            : object.file_system->DeleteFile(object.path));
}

}  // namespace nyala
