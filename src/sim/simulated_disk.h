// A disk that distinguishes visible from durable state. Internal to src/sim.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/random.h"
#include "common/result.h"

namespace nyala {

struct DiskImage {
  /// A directory has no contents.
  std::map<std::string, std::optional<std::string>> entries;
};

namespace sim {

class Inode {
 public:
  explicit Inode(const std::string& contents = {})
      : contents_(contents), durable_contents_(contents) {}

  const std::string& get_contents() const { return contents_; }
  void write_bytes(uint64_t offset, std::string_view bytes);
  void resize_contents(uint64_t size);
  void sync_contents();
  /// Keeps a random part of the unsynced changes, as a failed sync does.
  void lose_unsynced_changes(Random& random);
  void flip_bit(Random& random);
  /// Returns the durable contents with a random part of the unsynced changes.
  std::string draw_crash_contents(Random& random) const;

 private:
  /// A write, or a resize to `offset` if `bytes` is empty.
  struct Change {
    uint64_t offset;
    std::string bytes;
  };
  static void apply_change(std::string& contents, uint64_t offset, std::string_view bytes);

  std::string contents_;
  std::string durable_contents_;
  std::vector<Change> unsynced_changes_;
};

/// The namespace. Its changes are atomic, and any subset of the unsynced ones survives power loss.
class SimulatedDisk {
 public:
  /// Returns null if `path` is absent or a directory.
  std::shared_ptr<Inode> find_file(const std::string& path) const;
  Result<std::shared_ptr<Inode>> create_file(const std::string& path);
  Result<void> rename_path(const std::string& source, const std::string& target);
  Result<void> link_file(const std::string& source, const std::string& target);
  void remove_path(const std::string& path);
  void create_directories(const std::string& path);
  Result<void> sync_directory(const std::string& path);
  Result<std::vector<std::string>> list_directory(const std::string& path) const;

  bool corrupt_file(std::string_view path_part, Random& random);
  DiskImage draw_crash_image(Random& random) const;
  void restore_image(const DiskImage& image);
  /// The same for only the contents of `path`.
  void restore_directory(const std::string& path, const DiskImage& image);

 private:
  /// A directory has a null inode.
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;
  /// Moves `source` to `target`. A creation has no source, and a removal no target.
  struct Change {
    std::string source;
    std::string target;
    std::shared_ptr<Inode> inode;
  };

  static void apply_change(Entries& entries, const Change& change);
  void record_change(Change change);
  template <class Predicate>
  void commit_changes(Predicate is_affected_path);
  Result<void> check_directory(const std::string& path) const;

  Entries entries_;
  Entries durable_entries_;
  std::vector<Change> unsynced_changes_;
};

}  // namespace sim
}  // namespace nyala
