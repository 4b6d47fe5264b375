// The descriptors of replicas that were created on a full disk, and have no files yet. They run
// from memory and the WAL's reserve, because a read of a table must ask each of its tablets.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "common/ids.h"
#include "io/file_system.h"

namespace nyala {

/// Stored in one preallocated file. Thread-safe.
class UnsavedTablets {
 public:
  explicit UnsavedTablets(FileSystem& file_system) : file_system_(file_system) {}

  /// Must precede the other calls. Writes nothing. Blocks.
  Result<void> open_file(std::string path);
  /// Preallocates the file if the disk has space. Blocks.
  void reserve_space();
  /// Durably records the initial `descriptor` of the replica in `directory`. Blocks.
  Result<void> add_tablet(TabletId tablet_id, const std::string& directory,
                          std::string_view descriptor);
  /// May block.
  std::optional<std::string> find_descriptor(const std::string& directory) const;
  /// Removes the tablets for which `is_needed` is false; the file keeps them until the next
  /// add_tablet. Does nothing if it would block.
  void retain_tablets(const std::function<bool(TabletId)>& is_needed);

 private:
  struct Entry {
    TabletId tablet_id;
    std::string descriptor;
  };

  Result<void> write_file() const;
  Result<void> decode_entries(std::string_view contents);

  FileSystem& file_system_;
  std::string path_;
  /// Guards entries_ and the file.
  mutable std::mutex mutex_;
  /// By the last component of the directory's path.
  std::map<std::string, Entry> entries_;
};

}  // namespace nyala
