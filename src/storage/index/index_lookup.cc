#include "storage/index/index_lookup.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// Adds the blocks that `index` does not describe at `timestamp`, and those that have received one
/// of the values since it was saved. Requires the store's mutex.
void add_unsaved_blocks(const Rowset& rowset, const StoredIndex& index, size_t slot,
                        Timestamp timestamp, const IndexTerm& term, BlockSet& blocks) {
  const auto is_match = [&](const ChangedValues::Change& change) {
    return change.column == term.column && std::ranges::binary_search(term.hashes, change.hash);
  };
  blocks |= ~BlockSet() << index.block_count;
  for (size_t block_index = 0; block_index < index.block_count; ++block_index) {
    const Block& block = *rowset.blocks[block_index];
    if ((timestamp < index.horizon && block.slots[slot].updated_at > timestamp) ||
        (block.changed_values != nullptr &&
         std::ranges::any_of(block.changed_values->get_changes(), is_match))) {
      blocks.set(block_index);
    }
  }
}

Result<void> add_run_blocks(const IndexRun& run, std::span<const uint32_t> hashes,
                            BlockSet& blocks) {
  for (auto chunk = run.begin(); chunk != run.end() && !hashes.empty() && !blocks.all(); ++chunk) {
    chunk = std::ranges::upper_bound(chunk + 1, run.end(), make_index_entry(hashes.front(), 0), {},
                                     &IndexChunk::first_entry) -
            1;
    ASSIGN_OR_RETURN(const std::vector<IndexEntry> entries, chunk->read_entries());
    // The entries of this hash may continue in the next chunk.
    const uint32_t last_hash =
        chunk + 1 == run.end() ? UINT32_MAX : get_entry_hash(chunk[1].first_entry);
    auto entry = entries.begin();
    for (const uint32_t hash : hashes) {
      if (hash > last_hash) break;
      entry = std::lower_bound(entry, entries.end(), make_index_entry(hash, 0));
      for (; entry != entries.end() && get_entry_hash(*entry) == hash; ++entry) {
        blocks.set(get_entry_block(*entry));
      }
    }
    hashes = {std::ranges::lower_bound(hashes, last_hash), hashes.end()};
  }
  return {};
}

Result<void> add_term_blocks(const StoreState& state, const Rowset& rowset,
                             const ColumnLayout& layout, Timestamp timestamp, const IndexTerm& term,
                             BlockSet& blocks) {
  StoreLock lock(state.mutex);
  const std::shared_ptr<const StoredIndex> index =
      find_stored_index(rowset.get_indexes(), term.column);
  const ColumnInfo* column = layout.find_column(term.column);
  if (index == nullptr || column == nullptr) {
    blocks.set();
    return {};
  }
  add_unsaved_blocks(rowset, *index, column->slot, timestamp, term, blocks);
  lock.unlock();
  RETURN_IF_ERROR(add_run_blocks(index->base, term.hashes, blocks));
  return add_run_blocks(index->delta, term.hashes, blocks);
}

}  // namespace

Result<BlockSet> find_candidate_blocks(const StoreState& state, const Rowset& rowset,
                                       const ColumnLayout& layout, Timestamp timestamp,
                                       const IndexFilter& filter) {
  BlockSet candidates = ~BlockSet();
  for (const std::vector<IndexTerm>& clause : filter.clauses) {
    // With the excluded blocks set, a search stops once it has found all the others.
    BlockSet blocks = ~candidates;
    for (const IndexTerm& term : clause) {
      RETURN_IF_ERROR(add_term_blocks(state, rowset, layout, timestamp, term, blocks));
    }
    candidates &= blocks;
  }
  return candidates;
}

}  // namespace nyala::storage
