#include "interchange/files/output_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <arrow/filesystem/filesystem.h>
#include <arrow/io/file.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <filesystem>
#include <random>

#include "interchange/arrow/arrow_conversion.h"
#include "interchange/files/file_access.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporarySuffix = ".tmp";

std::unexpected<Error> reject_existing_file(const std::string& path) {
  return make_error(ErrorCode::kAlreadyExists,
                    "{} exists, and may hold changes that the consumer has acknowledged", path);
}

bool is_temporary_name(std::string_view name, const std::string& final_name) {
  return absl::ConsumePrefix(&name, final_name + '.') &&
         absl::ConsumeSuffix(&name, kTemporarySuffix) && !name.empty() &&
         std::ranges::all_of(name, absl::ascii_isdigit);
}

}  // namespace

Result<std::unique_ptr<OutputFile>> OutputFile::create_file(const std::string& path,
                                                            OutputMode mode) {
  auto file = std::make_unique<OutputFile>();
  file->path_ = path;
  file->mode_ = mode;
  if (is_object_uri(path)) {
    if (mode == OutputMode::kExclusive) {
      return make_error(ErrorCode::kUnsupported,
                        "{}: a consumer's changes need a local file, because a concurrent export "
                        "could replace an object",
                        path);
    }
    ASSIGN_OR_RETURN(const ResolvedPath object, resolve_object_uri(path));
    ASSIGN_OR_RETURN(file->stream_,
                     convert_result(object.file_system->OpenOutputStream(object.path)));
    return file;
  }
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (exists(status) && mode == OutputMode::kExclusive) return reject_existing_file(path);
  if (exists(status) && !is_regular_file(status))
    return make_error(ErrorCode::kInvalidArgument, "{} exists and is not a regular file", path);
  // Processes in different containers can have the same ID.
  file->temporary_path_ = fmt::format("{}.{}{}", path, std::random_device()(), kTemporarySuffix);
  ASSIGN_OR_RETURN(file->stream_,
                   convert_result(arrow::io::FileOutputStream::Open(file->temporary_path_)));
  if (exists(status)) fs::permissions(file->temporary_path_, status.permissions(), error);
  return file;
}

OutputFile::~OutputFile() {
  // The destructor of an upload would complete it.
  if (stream_ != nullptr && !stream_->closed()) std::ignore = stream_->Abort();
  std::error_code ignored_error;
  fs::remove(temporary_path_, ignored_error);
}

Result<void> OutputFile::publish_file(FileSystem& file_system) {
  RETURN_IF_ERROR(convert_result(stream_->Close()));
  if (temporary_path_.empty()) return {};
  const Result<void> renamed = [&] -> Result<void> {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path_, OpenMode::kRead));
    RETURN_IF_ERROR(file->sync_data());
    if (mode_ == OutputMode::kReplace) return file_system.rename_file(temporary_path_, path_);
    RETURN_IF_ERROR(remove_other_outputs());
    return rename_exclusively();
  }();
  if (std::error_code error; !renamed && !fs::exists(temporary_path_, error) && !error) {
    return make_error(ErrorCode::kConflict, "{} was removed, as by a concurrent export to {}",
                      temporary_path_, path_);
  }
  RETURN_IF_ERROR(renamed);
  return file_system.sync_directory(fs::absolute(path_).parent_path());
}

Result<void> OutputFile::remove_other_outputs() const {
  const fs::path path = fs::absolute(path_);
  std::error_code error;
  for (fs::directory_iterator entry(path.parent_path(), error); !error && entry != end(entry);
       entry.increment(error)) {
    const fs::path name = entry->path().filename();
    if (name == fs::path(temporary_path_).filename() ||
        !is_temporary_name(name.native(), path.filename())) {
      continue;
    }
    if (fs::remove(entry->path(), error); error) break;
  }
  if (!error) return {};
  return make_error(ErrorCode::kIoError, "cannot remove the unfinished exports to {}: {}", path_,
                    error.message());
}

Result<void> OutputFile::rename_exclusively() const {
  const char* source = temporary_path_.c_str();
  // NFS has only the second call, and exFAT only the first.
  if (renameat2(AT_FDCWD, source, AT_FDCWD, path_.c_str(), RENAME_NOREPLACE) == 0 ||
      (errno == EINVAL && link(source, path_.c_str()) == 0)) {
    return {};
  }
  // A FUSE file system may have neither. Other exports are excluded by remove_other_outputs.
  if (errno != EEXIST && access(path_.c_str(), F_OK) != 0 && rename(source, path_.c_str()) == 0)
    return {};
  const int error_number = errno;
  if (access(path_.c_str(), F_OK) == 0) return reject_existing_file(path_);
  return make_error(ErrorCode::kIoError, "cannot rename {}: {}", source,
                    std::strerror(error_number));
}

}  // namespace nyala
