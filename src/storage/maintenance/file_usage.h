// What a store's files hold that is still needed, and which files are worth emptying.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "storage/format/data_file.h"
#include "storage/format/manifest.h"
#include "storage/history/history_retention.h"

namespace nyala::storage {

/// The referenced bytes of each file, as of one flush.
class FileUsage {
 public:
  void add_file(const std::shared_ptr<const DataFile>& file);
  /// Counts the extents of a rowset, which are history as a whole if it is retired.
  void add_rowset(const RowsetEntry& rowset, const StoredRowset& stored,
                  const TimestampSet& retained);

  /// Call after the last addition, once the size of every file is known.
  void compute_totals();

  FileMap get_files() const;
  size_t get_file_count() const { return files_.size(); }
  uint64_t get_disk_bytes() const { return disk_bytes_; }
  uint64_t get_history_bytes() const { return history_bytes_; }
  /// See StoreStatus for these two.
  uint64_t get_row_bytes() const { return row_bytes_; }
  uint64_t get_own_bytes() const { return own_bytes_; }
  /// Returns the size of the history that is kept only for timestamps before the flush's horizon.
  uint64_t get_leased_bytes() const { return leased_bytes_; }
  /// Returns the size of other history that a flush with `horizon` would discard or thin, at least.
  uint64_t get_expired_bytes(Timestamp horizon) const;

  /// Returns the numbers of the files whose extents the next flush should move, because they are
  /// mostly unreferenced, or small and numerous.
  std::set<uint64_t> choose_files_to_empty() const;
  /// Returns the referenced bytes of those files, without expiring history.
  uint64_t sum_data_bytes(const std::set<uint64_t>& file_numbers) const;
  /// Returns how much space emptying the mostly unreferenced files would free, at least.
  uint64_t get_reclaimable_bytes() const {
    return reclaimable_bytes_ > irreducible_bytes_ ? reclaimable_bytes_ : 0;
  }
  /// Call it after a flush without new data. Emptying a file rewrites metadata, which can leave
  /// another file mostly unreferenced. An amount that a flush has failed to free is therefore not
  /// reported again, or cleanups would never end.
  void record_cleanup(const FileUsage& previous);

 private:
  struct Entry {
    uint64_t get_live_bytes() const { return data_bytes + expiring_bytes; }

    std::shared_ptr<const DataFile> file;
    uint64_t data_bytes = 0;
    /// History within the window, all of which has expired once the horizon reaches expires_at.
    uint64_t expiring_bytes = 0;
    Timestamp expires_at;
    /// The part of the live bytes that a split has given to other tablets too.
    uint64_t foreign_bytes = 0;
  };

  bool is_mostly_unreferenced(const Entry& entry) const;
  Entry& get_entry(const std::shared_ptr<const DataFile>& file);
  void add_history(const std::shared_ptr<const DataFile>& file, uint64_t size_bytes,
                   Timestamp expires_at, const TimestampSet& retained);

  std::map<uint64_t, Entry> files_;
  uint64_t leased_bytes_ = 0;
  uint64_t directory_bytes_ = 0;
  uint64_t history_bytes_ = 0;
  uint64_t row_bytes_ = 0;
  uint64_t own_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t reclaimable_bytes_ = 0;
  uint64_t irreducible_bytes_ = 0;
  /// The files together exceed the bound on space amplification.
  bool is_store_sparse_ = false;
  /// The least expires_at of a file with expiring history.
  Timestamp next_expiry_ = kMaxTimestamp;
};

}  // namespace nyala::storage
