#include "exec/cache/cache_matching.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <ranges>

namespace nyala::exec {
namespace {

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
      const RowsetBlocks first{range.directory_index, block_count, blocks.first_block};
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

  /// Covers the blocks of `entry` and returns true, if it is valid and they are all uncovered.
  bool cover_entry(const CacheEntry& entry) {
    segment_states_.clear();
    for (const CachedSegment& segment : entry.segments) {
      const auto found = rowsets_.find(segment.rowset_id);
      if (found == rowsets_.end()) return false;
      const RowsetBlocks& rowset = found->second;
      if (segment.first_block < rowset.first_block || segment.end_block > rowset.end_block) {
        return false;
      }
      const size_t first_index = rowset.get_index(segment.first_block);
      const size_t end_index = rowset.get_index(segment.end_block);
      Timestamp changed_at;
      for (size_t index = first_index; index < end_index; ++index) {
        if (states_[index] != BlockState::kUncovered) return false;
        changed_at = std::max(changed_at, versions_[index].changed_at);
      }
      const Timestamp timestamp = request_.directories[rowset.directory_index]->get_timestamp();
      if (changed_at > segment.changed_at) entry.is_stale = true;
      if (changed_at != segment.changed_at || changed_at > timestamp) return false;
      segment_states_.emplace_back(&states_[first_index], end_index - first_index);
    }
    for (const std::span states : segment_states_) std::ranges::fill(states, BlockState::kCovered);
    return true;
  }

  void add_uncovered_blocks(size_t range_index, CacheMatch& match) const {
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
      MissedRange missed{range};
      for (; index < limit_index && states_[index] != BlockState::kCovered &&
             is_old(index) == is_old(start_index);
           ++index) {
        missed.changed_at = std::max(missed.changed_at, versions_[index].changed_at);
        missed.row_count += versions_[index].row_count;
      }
      missed.range.blocks.first_block = get_block(start_index);
      missed.range.blocks.end_block = get_block(index);
      if (is_old(start_index)) {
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
    /// Of first_block in versions_ and states_.
    size_t first_index = 0;
    uint32_t first_block = 0;
    uint32_t end_block = 0;
  };

  const BlockDirectory& get_directory(const SelectedRange& range) const {
    return *request_.directories[range.directory_index];
  }

  const MatchRequest& request_;
  absl::flat_hash_map<RowsetId, RowsetBlocks> rowsets_;
  /// By range: the index of its first block in the next two, if it is cacheable.
  std::vector<std::optional<size_t>> first_indexes_;
  std::vector<BlockVersion> versions_;
  std::vector<BlockState> states_;
  std::vector<std::span<BlockState>> segment_states_;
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
  EntryMatcher matcher(request);
  CacheMatch match;
  for (const auto& entry : lookup.entries) {
    if (!matcher.cover_entry(*entry)) continue;
    ++entry->hit_count;
    entry->last_lookup_number = lookup.number;
    match.hits.push_back(entry);
  }
  for (size_t index = 0; index < request.ranges.size(); ++index) {
    matcher.add_uncovered_blocks(index, match);
  }
  return match;
}

}  // namespace nyala::exec
