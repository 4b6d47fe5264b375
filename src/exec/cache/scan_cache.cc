#include "exec/cache/scan_cache.h"

#include <algorithm>
#include <functional>

namespace nyala {
namespace exec {

/// Guarded by the mutex of its cache.
struct CachedPlan {
  const std::string key;
  /// In descending order of row count.
  CacheEntryList entries;
  /// Of the key and the entries.
  size_t size_bytes = 0;
  uint64_t lookup_count = 0;
  /// The cache's count of lookups at the last one of this plan.
  uint64_t last_use = 0;
  uint64_t last_suspended_lookup = 0;
  /// A token bucket: the rows that scans may add to entries. Empty until the first scan.
  std::optional<uint64_t> build_tokens;
  bool is_evicted = false;
  std::atomic<bool> is_building = false;
};

}  // namespace exec

namespace {

using namespace exec;

constexpr size_t kCandidateCount = 4096;
/// The nodes and control blocks of a plan or an entry.
constexpr size_t kOverheadBytes = 256;
/// A row that is added to an entry can cost three times a plain scan of it, so two hits pay for it.
constexpr uint64_t kHitsPerBuildToken = 2;
/// Bounds the cost of a plan whose entries never hit to about 3%.
constexpr uint64_t kMissesPerBuildToken = 128;
/// The bucket holds this many builds of everything that a scan reads.
constexpr uint64_t kMaxStoredBuildCount = 4;

size_t get_entry_bytes(const CacheEntry& entry) {
  return kOverheadBytes + entry.segments.capacity() * sizeof(CachedSegment) +
         entry.partial_result.capacity();
}

}  // namespace

ScanCache::ScanCache(const ScanCacheOptions& options)
    : options_(options), candidate_hashes_(kCandidateCount) {}

ScanCache::~ScanCache() = default;

template <class Predicate>
void ScanCache::remove_entries(CachedPlan& plan, Predicate is_removed) {
  std::erase_if(plan.entries, [&](const std::shared_ptr<const CacheEntry>& entry) {
    if (!is_removed(entry)) return false;
    const size_t size_bytes = get_entry_bytes(*entry);
    plan.size_bytes -= size_bytes;
    size_bytes_ -= size_bytes;
    return true;
  });
}

PlanLookup ScanCache::find_plan(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  ++lookup_count_;
  PlanLookup lookup;
  if (const auto found = plans_by_key_.find(key); found != plans_by_key_.end()) {
    plans_.splice(plans_.end(), plans_, found->second);
    lookup.plan = plans_.back();
  } else {
    lookup.plan = admit_plan(key);
    if (lookup.plan == nullptr) return lookup;
  }
  CachedPlan& plan = *lookup.plan;
  plan.last_use = lookup_count_;
  lookup.number = ++plan.lookup_count;
  lookup.is_suspended = lookup.number <= plan.last_suspended_lookup;
  remove_entries(plan, [&](const std::shared_ptr<const CacheEntry>& entry) {
    return entry->is_stale || entry->last_lookup_number + kMaxIdleLookupCount < lookup.number;
  });
  lookup.entries = plan.entries;
  return lookup;
}

std::shared_ptr<CachedPlan> ScanCache::admit_plan(std::string_view key) {
  // Unlike absl::Hash, this is the same in every process, so simulations repeat.
  const uint64_t hash = std::hash<std::string_view>()(key);
  uint64_t& candidate_hash = candidate_hashes_[hash % kCandidateCount];
  const size_t size_bytes = kOverheadBytes + key.size();
  if (std::exchange(candidate_hash, hash) != hash || !reserve_bytes(size_bytes)) return nullptr;
  candidate_hash = 0;
  const auto plan = plans_.insert(plans_.end(), std::make_shared<CachedPlan>(std::string(key)));
  (*plan)->size_bytes = size_bytes;
  plans_by_key_.emplace((*plan)->key, plan);
  return *plan;
}

bool ScanCache::reserve_bytes(size_t size_bytes) {
  if (size_bytes > options_.limit_bytes) return false;
  while (size_bytes_ + size_bytes > options_.limit_bytes) {
    // If plans in use evicted each other, each would be built again and again without a hit.
    CachedPlan& oldest = *plans_.front();
    if (oldest.last_use + kMaxIdleLookupCount > lookup_count_) return false;
    size_bytes_ -= std::exchange(oldest.size_bytes, 0);
    oldest.entries.clear();
    oldest.is_evicted = true;
    plans_by_key_.erase(oldest.key);
    plans_.pop_front();
  }
  size_bytes_ += size_bytes;
  return true;
}

std::optional<uint64_t> ScanCache::start_build(CachedPlan& plan, const CacheUsage& usage) {
  const uint64_t row_count = usage.hit_row_count + usage.missed_row_count;
  if (row_count == 0) return std::nullopt;
  const uint64_t saved_row_count =
      usage.hit_row_count - std::min(usage.hit_row_count, usage.merge_cost);
  const std::scoped_lock lock(mutex_);
  uint64_t tokens = plan.build_tokens.value_or(row_count);
  if (tokens < kMaxStoredBuildCount * row_count) {
    tokens += saved_row_count / kHitsPerBuildToken + 1 + row_count / kMissesPerBuildToken;
  }
  plan.build_tokens = tokens;
  if (plan.is_evicted || plan.is_building.exchange(true)) return std::nullopt;
  // A smaller build would mostly pay its fixed costs.
  if (tokens < std::min(usage.missed_row_count / 4, options_.entry_row_count)) return 0;
  const uint64_t allowed_row_count = std::min(tokens, usage.missed_row_count);
  plan.build_tokens = tokens - allowed_row_count;
  return allowed_row_count;
}

void ScanCache::finish_build(CachedPlan& plan) { plan.is_building = false; }

void ScanCache::add_entry(CachedPlan& plan, std::shared_ptr<const CacheEntry> entry,
                          std::span<const std::shared_ptr<const CacheEntry>> replaced) {
  const size_t size_bytes = get_entry_bytes(*entry);
  const std::scoped_lock lock(mutex_);
  remove_entries(plan, [&](const auto& other) { return std::ranges::contains(replaced, other); });
  if (plan.is_evicted || !reserve_bytes(size_bytes)) return;
  if (plan.is_evicted) {
    // The plan became idle while this entry was built, and reserve_bytes evicted it.
    size_bytes_ -= size_bytes;
    return;
  }
  plan.size_bytes += size_bytes;
  entry->last_lookup_number = plan.lookup_count;
  const auto position = std::ranges::upper_bound(plan.entries, entry->row_count, std::greater(),
                                                 &CacheEntry::row_count);
  plan.entries.insert(position, std::move(entry));
}

void ScanCache::suspend_plan(CachedPlan& plan) {
  const std::scoped_lock lock(mutex_);
  plan.last_suspended_lookup = plan.lookup_count + kMaxIdleLookupCount;
}

}  // namespace nyala
