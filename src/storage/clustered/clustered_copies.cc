#include "storage/clustered_copies.h"

#include <list>

#include "exec/plan/plan_validation.h"
#include "storage/cache/usage_counter.h"
#include "storage/clustered/clustered_copy.h"

namespace nyala {
namespace storage {
namespace {

using exec::SelectedRange;
using DirectoryList = std::vector<std::unique_ptr<BlockDirectory>>;

/// Each further value costs a chunk, and soon as much as the blocks.
constexpr size_t kMaxValueCount = 64;
constexpr size_t kMaxCopyCount = 64;
/// At a limit, a copy is evicted that none of this many scans has used.
constexpr uint64_t kMaxIdleScanCount = 4096;

struct CopyKey {
  friend bool operator==(const CopyKey&, const CopyKey&) = default;

  TableId table_id;
  uint32_t schema_version = 0;
  ColumnId clustering_column;
  std::vector<ColumnId> columns;
  /// A schema change that was reverted may have used the same version and IDs.
  std::vector<Type> types;
};

std::vector<SelectedRange> select_ranges(const CompiledPlan& plan,
                                         ClusteredCopy::Directories directories) {
  std::vector<SelectedRange> ranges;
  exec::RangePruner pruner(plan);
  for (uint32_t index = 0; index < directories.size(); ++index) {
    if (directories[index] != nullptr) pruner.select_ranges(*directories[index], index, ranges);
  }
  return ranges;
}

size_t count_blocks(ClusteredCopy::Directories directories) {
  size_t block_count = 0;
  for (const SnapshotDirectory* directory : directories) {
    if (directory == nullptr) continue;
    for (const BlockRange range : directory->get_ranges()) block_count += range.get_block_count();
  }
  return block_count;
}

/// Returns the blocks of `selection` that a copy of `directories` would make faster to read.
std::vector<SelectedRange> list_missed_ranges(const exec::BlockSelection& selection,
                                              ClusteredCopy::Directories directories,
                                              size_t max_located_row_count) {
  std::vector<SelectedRange> ranges = selection.ranges;
  const std::vector<IndexedRow>& rows = selection.rows;
  const std::vector<uint32_t>& directory_indexes = selection.row_directory_indexes;
  for (size_t index = 0; rows.size() > max_located_row_count && index < rows.size(); ++index) {
    if (index == 0 || directory_indexes[index] != directory_indexes[index - 1] ||
        !rows[index].is_in_block_of(rows[index - 1])) {
      ranges.push_back({directory_indexes[index], get_block_range(rows[index])});
    }
  }
  std::erase_if(ranges, [&](const SelectedRange& range) {
    return range.directory_index >= directories.size() ||
           directories[range.directory_index] == nullptr;
  });
  return ranges;
}

class CopyRegistry final : public ClusteredCopies, private CacheMember {
 public:
  CopyRegistry(SharedContext& context, const ClusteredCopyOptions& options)
      : context_(context),
        options_(options),
        account_(std::make_shared<MemoryAccount>(&context.accounts.cache)),
        member_handle_(context.add_cache_member(*this)) {}
  ~CopyRegistry() override { context_.remove_cache_member(member_handle_); }

  Substitution substitute_blocks(TableId table_id, const CompiledPlan& plan,
                                 DirectoryList& all_directories) override;
  size_t get_size_bytes() const override { return account_->get_bytes(); }

 private:
  struct Entry {
    CopyKey key;
    std::shared_ptr<ClusteredCopy> copy;
    uint64_t use_count = 0;
    uint64_t last_scan_number = 0;
    UsageCounter usage;
  };
  struct Use {
    /// Null if there is none.
    std::shared_ptr<ClusteredCopy> copy;
    bool is_expiry_check_due = false;
  };

  Use find_copy(const CopyKey& key);
  void add_copy(const CopyKey& key, const std::shared_ptr<const ColumnLayout>& layout);
  bool sweep_cache() override;

  SharedContext& context_;
  const ClusteredCopyOptions options_;
  const std::shared_ptr<MemoryAccount> account_;
  /// No other mutex is taken under it.
  Mutex mutex_;
  /// From the most to the least recently used.
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  uint64_t scan_number_ ABSL_GUARDED_BY(mutex_) = 0;
  const SharedContext::MemberHandle member_handle_;
};

ClusteredCopies::Substitution CopyRegistry::substitute_blocks(TableId table_id,
                                                              const CompiledPlan& plan,
                                                              DirectoryList& all_directories) {
  const auto cast_directory = [](const std::unique_ptr<BlockDirectory>& directory) {
    return dynamic_cast<SnapshotDirectory*>(directory.get());
  };
  const auto first = std::ranges::find_if(all_directories, cast_directory);
  const ScanPlan& source = plan.source;
  const bool may_end_early = source.limit && source.sort_keys.empty() && !source.is_aggregation;
  if (first == all_directories.end() || may_end_early || !source.allows_scan_cache) return {};
  const auto& layout = cast_directory(*first)->get_layout();
  const exec::IndexFilter filter(source.filter,
                                 [&](ColumnId column) { return (*first)->is_indexed(column); });
  const exec::IndexFilter::Term* term = filter.find_narrowest_term();
  if (term == nullptr || term->hashes.size() > kMaxValueCount) return {};

  CopyKey key{table_id, layout->get_schema().version, term->column, get_referenced_columns(source)};
  key.types.reserve(key.columns.size());
  for (const ColumnId id : key.columns) {
    const ColumnSchema* column = layout->get_schema().find_column(id);
    // A hidden column changes without a version.
    if (column == nullptr) return {};
    key.types.push_back(column->type);
  }
  absl::InlinedVector<SnapshotDirectory*, 64> directories;
  for (const auto& entry : all_directories) {
    SnapshotDirectory* directory = cast_directory(entry);
    const bool has_version =
        directory != nullptr && directory->get_layout()->get_schema().version == key.schema_version;
    directories.push_back(has_version ? directory : nullptr);
  }
  const auto [copy, is_expiry_check_due] = find_copy(key);
  if (is_expiry_check_due) copy->expire_blocks(directories, select_ranges(plan, directories));
  Substitution result;
  if (copy != nullptr) {
    const size_t block_count = count_blocks(directories);
    std::optional<ChunkSelection> chunks = copy->select_rows(directories, term->hashes);
    result.removed_block_count = block_count - count_blocks(directories);
    result.uses_copy = chunks.has_value();
    if (chunks) all_directories.push_back(open_chunk_directory(*std::move(chunks)));
  }
  const std::vector<SelectedRange> missed_ranges =
      list_missed_ranges(result.selection.emplace(exec::select_blocks(plan, all_directories)),
                         directories, options_.max_located_row_count);
  size_t missed_block_count = 0;
  for (const SelectedRange& range : missed_ranges) {
    missed_block_count += range.blocks.get_block_count();
  }
  if (copy != nullptr) {
    copy->add_missed_blocks(directories, missed_ranges);
    context_.evict_excess();
  } else if (missed_block_count >= options_.min_block_count) {
    add_copy(key, layout);
  }
  return result;
}

CopyRegistry::Use CopyRegistry::find_copy(const CopyKey& key) {
  std::list<Entry> evicted;
  const StoreLock lock(mutex_);
  ++scan_number_;
  const bool is_full = entries_.size() == kMaxCopyCount || get_size_bytes() >= options_.limit_bytes;
  if (is_full && entries_.size() > 1 &&
      scan_number_ - entries_.back().last_scan_number > kMaxIdleScanCount) {
    evicted.splice(evicted.end(), entries_, std::prev(entries_.end()));
  }
  const auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end()) return {};
  entries_.splice(entries_.begin(), entries_, entry);
  entry->last_scan_number = scan_number_;
  entry->usage.record_costly_use();
  return {entry->copy, ++entry->use_count % options_.expiry_check_interval == 0};
}

void CopyRegistry::add_copy(const CopyKey& key, const std::shared_ptr<const ColumnLayout>& layout) {
  std::vector<const ColumnInfo*> columns;
  columns.reserve(key.columns.size());
  for (const ColumnId id : key.columns) columns.push_back(layout->find_column(id));
  const size_t clustering_index =
      std::ranges::find(key.columns, key.clustering_column) - key.columns.begin();
  const auto copy =
      std::make_shared<ClusteredCopy>(options_, context_.options.rows_per_block, account_, layout,
                                      std::move(columns), clustering_index);
  const StoreLock lock(mutex_);
  if (entries_.size() == kMaxCopyCount || std::ranges::contains(entries_, key, &Entry::key)) return;
  entries_.push_front({.key = key, .copy = copy, .last_scan_number = scan_number_});
  entries_.front().usage.record_costly_use();
}

bool CopyRegistry::sweep_cache() {
  std::list<Entry> evicted;
  const StoreLock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->usage.advance_age()) evicted.splice(evicted.end(), entries_, entry);
  }
  return true;
}

}  // namespace
}  // namespace storage

std::unique_ptr<ClusteredCopies> ClusteredCopies::create_copies(
    StorageContext& context, const ClusteredCopyOptions& options) {
  return std::make_unique<storage::CopyRegistry>(static_cast<storage::SharedContext&>(context),
                                                 options);
}

}  // namespace nyala
