#include "storage/maintenance/file_usage.h"

#include <algorithm>
#include <vector>

namespace nyala::storage {
namespace {

/// A file is emptied when less than this share of both it and the store is referenced. Space
/// amplification is thereby at most 1.5, and a freed byte costs at most two bytes of copying.
constexpr double kMinStoreLiveShare = 2.0 / 3;
/// Below this share of the file, the rest of the store does not matter.
constexpr double kMinLiveShare = 1.0 / 3;
/// The same for a file with expiring history, which copying would usually only delay.
constexpr double kMinLiveShareWithHistory = 0.2;
/// Bounds the duration of a flush. One file is emptied whatever its size.
constexpr uint64_t kMaxMovedBytes = 64 << 20;
constexpr uint64_t kSmallFileBytes = 8 << 20;
/// A store may have this many small files, and one more for each kSmallFileBytes of its size.
constexpr size_t kMaxSmallFileCount = 12;

}  // namespace

bool FileUsage::is_mostly_unreferenced(const Entry& entry) const {
  const double min_share = entry.expiring_bytes > entry.data_bytes ? kMinLiveShareWithHistory
                           : is_store_sparse_                      ? kMinStoreLiveShare
                                                                   : kMinLiveShare;
  return static_cast<double>(entry.get_live_bytes()) <
         min_share * static_cast<double>(entry.file->size_bytes);
}

FileUsage::Entry& FileUsage::get_entry(const std::shared_ptr<const DataFile>& file) {
  Entry& entry = files_[file->number];
  if (entry.file == nullptr) entry.file = file;
  return entry;
}

void FileUsage::add_file(const std::shared_ptr<const DataFile>& file) { get_entry(file); }

void FileUsage::add_history(const std::shared_ptr<const DataFile>& file, uint64_t size_bytes,
                            Timestamp expires_at, const TimestampSet& retained) {
  Entry& entry = get_entry(file);
  history_bytes_ += size_bytes;
  if (expires_at <= retained.horizon) {
    entry.data_bytes += size_bytes;
    leased_bytes_ += size_bytes;
  } else {
    entry.expiring_bytes += size_bytes;
    entry.expires_at = std::max(entry.expires_at, expires_at);
  }
}

void FileUsage::add_rowset(const RowsetEntry& rowset, const StoredRowset& stored,
                           const TimestampSet& retained) {
  directory_bytes_ += stored.metadata_bytes;
  const auto add_usage = [&](const StoredRowset::Usage& usage) {
    const auto& [file, size_bytes, expires_at] = usage;
    // Half of the latest rows are this tablet's. The history may be from any earlier split.
    if (rowset.is_inherited) {
      const bool is_history = expires_at || rowset.retired_at <= kMaxTimestamp;
      get_entry(file).foreign_bytes += is_history ? size_bytes : size_bytes / 2;
    }
    if (expires_at) {
      add_history(file, size_bytes, expires_at, retained);
    } else if (rowset.retired_at <= kMaxTimestamp) {
      add_history(file, size_bytes, rowset.retired_at, retained);
    } else {
      get_entry(file).data_bytes += size_bytes;
      if (!rowset.is_inherited) row_bytes_ += size_bytes;
    }
  };
  std::ranges::for_each(stored.usages, add_usage);
  for (const WriteRun& run : stored.runs) add_usage({run.index.file, run.get_size_bytes()});
  for (const StoredIndex& index : rowset.indexes) {
    for (const IndexRun* run : {&index.base, &index.delta}) {
      if (run->chunk_table) add_usage({run->chunk_table.file, run->get_size_bytes()});
    }
  }
}

FileMap FileUsage::get_files() const {
  FileMap files;
  for (const auto& [number, entry] : files_) files.emplace(number, entry.file);
  return files;
}

void FileUsage::compute_totals() {
  uint64_t live_bytes = 0;
  for (const auto& [number, entry] : files_) {
    disk_bytes_ += entry.file->size_bytes;
    live_bytes += entry.get_live_bytes();
    const double foreign_share = static_cast<double>(entry.foreign_bytes) /
                                 static_cast<double>(std::max<uint64_t>(entry.get_live_bytes(), 1));
    own_bytes_ +=
        static_cast<uint64_t>((1 - foreign_share) * static_cast<double>(entry.file->size_bytes));
  }
  is_store_sparse_ =
      static_cast<double>(live_bytes) < kMinStoreLiveShare * static_cast<double>(disk_bytes_);
  for (const auto& [number, entry] : files_) {
    if (entry.expiring_bytes != 0) next_expiry_ = std::min(next_expiry_, entry.expires_at);
    // The newest file always holds the manifest, which is not counted as referenced.
    if (is_mostly_unreferenced(entry) && number != files_.rbegin()->first) {
      reclaimable_bytes_ += entry.file->size_bytes - entry.get_live_bytes();
    }
  }
  // Moving extents replaces directories, which leaves new unreferenced bytes behind.
  reclaimable_bytes_ -= std::min(reclaimable_bytes_, 2 * directory_bytes_);
}

uint64_t FileUsage::get_expired_bytes(Timestamp horizon) const {
  if (horizon < next_expiry_) return 0;
  uint64_t size_bytes = 0;
  for (const auto& [number, entry] : files_) {
    if (entry.expires_at <= horizon) size_bytes += entry.expiring_bytes;
  }
  return size_bytes;
}

std::set<uint64_t> FileUsage::choose_files_to_empty() const {
  std::vector<const Entry*> entries;
  for (const auto& [number, entry] : files_) entries.push_back(&entry);
  std::ranges::stable_sort(entries, {}, &Entry::get_live_bytes);
  const auto is_small = [](const Entry* entry) {
    return entry->get_live_bytes() < kSmallFileBytes;
  };
  const size_t small_file_count = std::ranges::count_if(entries, is_small);
  // Emptying the smaller half at once keeps the copying logarithmic, as in a size-tiered merge.
  const bool has_surplus = small_file_count > kMaxSmallFileCount + disk_bytes_ / kSmallFileBytes;
  const size_t surplus_count = has_surplus ? small_file_count / 2 : 0;

  std::set<uint64_t> numbers;
  uint64_t moved_bytes = 0;
  for (size_t index = 0; index < entries.size() && moved_bytes < kMaxMovedBytes; ++index) {
    if (index >= surplus_count && !is_mostly_unreferenced(*entries[index])) continue;
    numbers.insert(entries[index]->file->number);
    moved_bytes += entries[index]->get_live_bytes();
  }
  return numbers;
}

void FileUsage::record_cleanup(const FileUsage& previous) {
  irreducible_bytes_ = previous.irreducible_bytes_;
  if (disk_bytes_ >= previous.disk_bytes_)
    irreducible_bytes_ = std::max(irreducible_bytes_, previous.reclaimable_bytes_);
}

uint64_t FileUsage::sum_data_bytes(const std::set<uint64_t>& file_numbers) const {
  uint64_t size_bytes = 0;
  for (const uint64_t number : file_numbers) size_bytes += files_.at(number).data_bytes;
  return size_bytes;
}

}  // namespace nyala::storage
