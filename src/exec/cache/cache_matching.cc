#include "exec/cache/cache_matching.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <ranges>

namespace nyala::exec {
namespace {

/// Limits the writes to shared entries.
constexpr Duration kMinTimestampAdvance = std::chrono::milliseconds(100);

enum class BlockState : uint8_t { kExcluded, kUncovered, kCovered };

class EntryMatcher {
 public:
  explicit EntryMatcher(const MatchRequest& request) : request_(request) {
    size_t block_count = 0;
    first_indexes_.reserve(request.ranges.size());
    for (const SelectedRange& range : request.ranges) {
      std::optional<size_t>& first_index = first_indexes_.emplace_back();
      if ((range.undecided_conjuncts & ~request.entry_conjuncts) != 0) continue;
      const BlockRange blocks = range.blocks;
      const RowsetId id = get_directory(range).get_rowset_id(blocks.rowset_index);
      const RowsetBlocks first{range.directory_index, blocks.rowset_index, block_count,
                               blocks.first_block};
      RowsetBlocks& rowset = rowsets_.try_emplace(id, first).first->second;
      // A request may name a tablet twice.
      if (rowset.directory_index != range.directory_index) continue;
      // The ranges of a rowset are consecutive and ascending, so only the last rowset grows.
      rowset.end_block = blocks.end_block;
      first_index = rowset.get_index(blocks.first_block);
      block_count = rowset.get_index(blocks.end_block);
    }
    versions_.resize(block_count);
    states_.resize(block_count, BlockState::kExcluded);
    for (const auto& [range, first_index] : std::views::zip(request.ranges, first_indexes_)) {
      if (!first_index) continue;
      const size_t count = range.blocks.get_block_count();
      get_directory(range).read_versions(range.blocks, request.columns,
                                         std::span(versions_).subspan(*first_index, count));
      std::fill_n(&states_[*first_index], count, BlockState::kUncovered);
    }
  }

  /// Covers the blocks of `entry`, if they are all uncovered. `origins` starts with the timestamps
  /// that its segments had before this object was constructed.
  std::optional<CacheHit> cover_entry(const std::shared_ptr<const CacheEntry>& entry,
                                      std::span<const Timestamp> origins) {
    segment_rowsets_.clear();
    for (const CachedSegment& segment : entry->segments) {
      const auto found = rowsets_.find(segment.rowset_id);
      if (found == rowsets_.end()) return std::nullopt;
      const RowsetBlocks& rowset = found->second;
      if (segment.first_block < rowset.first_block || segment.end_block > rowset.end_block) {
        return std::nullopt;
      }
      for (uint32_t block = segment.first_block; block < segment.end_block; ++block) {
        if (states_[rowset.get_index(block)] != BlockState::kUncovered) return std::nullopt;
      }
      segment_rowsets_.push_back(&rowset);
    }
    CacheHit hit{entry};
    hit.ranges.reserve(entry->segments.size());
    for (const auto& [rowset, origin] : std::views::zip(segment_rowsets_, origins)) {
      cover_next_segment(*rowset, origin, hit);
    }
    return hit;
  }

  void add_uncovered_blocks(size_t range_index, bool builds_recent_blocks,
                            CacheMatch& match) const {
    const SelectedRange& range = request_.ranges[range_index];
    if (!first_indexes_[range_index]) return match.uncacheable_ranges.push_back(range);
    const Timestamp last_change =
        add_duration(get_directory(range).get_timestamp(), -request_.min_block_age);
    const size_t first_index = *first_indexes_[range_index];
    const size_t end_index = first_index + range.blocks.get_block_count();
    const auto get_block = [&](size_t index) {
      return static_cast<uint32_t>(range.blocks.first_block + index - first_index);
    };
    const auto is_old = [&](size_t index) { return versions_[index].changed_at <= last_change; };
    for (size_t index = first_index; index < end_index;) {
      if (states_[index] == BlockState::kCovered) {
        ++index;
        continue;
      }
      const size_t start_index = index;
      const size_t limit_index = std::min<size_t>(end_index, index + request_.max_block_count);
      MissedRange missed{.range = range, .is_recent = !is_old(start_index)};
      for (; index < limit_index && states_[index] != BlockState::kCovered &&
             is_old(index) == is_old(start_index);
           ++index) {
        missed.row_count += versions_[index].row_count;
      }
      missed.range.blocks.first_block = get_block(start_index);
      missed.range.blocks.end_block = get_block(index);
      if (!missed.is_recent || builds_recent_blocks) {
        match.missed_ranges.push_back(missed);
      } else {
        match.uncacheable_ranges.push_back(missed.range);
      }
    }
  }

 private:
  /// The blocks of a rowset from its first to its last cacheable one.
  struct RowsetBlocks {
    size_t get_index(uint32_t block) const { return first_index + (block - first_block); }

    uint32_t directory_index = 0;
    uint32_t rowset_index = 0;
    /// Of first_block in versions_ and states_.
    size_t first_index = 0;
    uint32_t first_block = 0;
    uint32_t end_block = 0;
  };

  void cover_next_segment(const RowsetBlocks& rowset, Timestamp origin, CacheHit& hit) {
    const auto segment_index = static_cast<uint32_t>(hit.ranges.size());
    const CachedSegment& segment = hit.entry->segments[segment_index];
    hit.ranges.push_back(
        {rowset.directory_index, {rowset.rowset_index, segment.first_block, segment.end_block}});
    const Timestamp timestamp = request_.directories[rowset.directory_index]->get_timestamp();
    bool has_changed = false;
    for (uint32_t block = segment.first_block; block < segment.end_block; ++block) {
      const size_t index = rowset.get_index(block);
      states_[index] = BlockState::kCovered;
      hit.row_count += versions_[index].row_count;
      if (origin == timestamp || versions_[index].changed_at <= std::min(origin, timestamp))
        continue;
      hit.changed_blocks.push_back({segment_index, block, origin});
      has_changed = true;
    }
    if (!has_changed && timestamp > add_duration(origin, kMinTimestampAdvance)) {
      segment.advance_timestamp(timestamp);
    }
  }

  const BlockDirectory& get_directory(const SelectedRange& range) const {
    return *request_.directories[range.directory_index];
  }

  const MatchRequest& request_;
  absl::flat_hash_map<RowsetId, RowsetBlocks> rowsets_;
  /// By range: the index of its first block in the next two, if it is cacheable.
  std::vector<std::optional<size_t>> first_indexes_;
  std::vector<BlockVersion> versions_;
  std::vector<BlockState> states_;
  std::vector<const RowsetBlocks*> segment_rowsets_;
};

}  // namespace

ConjunctSet choose_entry_conjuncts(std::span<const SelectedRange> ranges) {
  std::array<uint64_t, kMaxConjunctCount> undecided_counts{};
  uint64_t block_count = 0;
  for (const SelectedRange& range : ranges) {
    block_count += range.blocks.get_block_count();
    for (ConjunctSet rest = range.undecided_conjuncts; rest != 0; rest &= rest - 1) {
      undecided_counts[std::countr_zero(rest)] += range.blocks.get_block_count();
    }
  }
  ConjunctSet conjuncts = 0;
  for (size_t index = 0; index < kMaxConjunctCount; ++index) {
    if (2 * undecided_counts[index] > block_count) conjuncts |= ConjunctSet{1} << index;
  }
  return conjuncts;
}

CacheMatch match_entries(const MatchRequest& request, const PlanLookup& lookup) {
  // The matcher's versions must cover every write up to each origin. Another scan may advance a
  // segment past later writes that restore its contents, so the origins are read first.
  std::vector<Timestamp> origins;
  for (const auto& entry : lookup.entries) {
    for (const CachedSegment& segment : entry->segments) origins.push_back(segment.get_timestamp());
  }
  EntryMatcher matcher(request);
  CacheMatch match;
  for (std::span remaining_origins(origins); const auto& entry : lookup.entries) {
    std::optional<CacheHit> hit = matcher.cover_entry(entry, remaining_origins);
    remaining_origins = remaining_origins.subspan(entry->segments.size());
    if (!hit) continue;
    ++entry->hit_count;
    entry->last_lookup_number = lookup.number;
    match.hits.push_back(*std::move(hit));
  }
  for (size_t index = 0; index < request.ranges.size(); ++index) {
    matcher.add_uncovered_blocks(index, lookup.builds_recent_blocks, match);
  }
  return match;
}

}  // namespace nyala::exec
