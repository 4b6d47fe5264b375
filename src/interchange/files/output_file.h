// A file that appears under its name only when it is complete and durable.
#pragma once

#include <memory>
#include <string>

#include "io/file_system.h"

namespace arrow::io {
class OutputStream;
}

namespace nyala {

enum class OutputMode : uint8_t {
  kReplace,
  /// The name must be unused. Publishing the file also makes every unfinished output of that name
  /// fail, even in another process, so that none that began earlier appears later. Local only.
  kExclusive,
};

/// Writes PATH.NUMBER.tmp, or an upload of the object PATH, and removes that on destruction.
class OutputFile {
 public:
  static Result<std::unique_ptr<OutputFile>> create_file(const std::string& path, OutputMode mode);
  ~OutputFile();

  const std::shared_ptr<arrow::io::OutputStream>& get_stream() const { return stream_; }
  Result<void> publish_file(FileSystem& file_system);

 private:
  Result<void> remove_other_outputs() const;
  Result<void> rename_exclusively() const;

  std::string path_;
  /// Empty for an object.
  std::string temporary_path_;
  OutputMode mode_ = OutputMode::kReplace;
  std::shared_ptr<arrow::io::OutputStream> stream_;
};

}  // namespace nyala
