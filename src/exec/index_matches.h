// What a secondary index tells a scan about one rowset.
#pragma once

#include <bitset>
#include <compare>
#include <cstdint>
#include <vector>

namespace nyala {

/// By block index within a rowset.
using BlockSet = std::bitset<128>;

/// A row never moves within its rowset, so its position is the same in all snapshots.
struct IndexedRow {
  friend auto operator<=>(const IndexedRow&, const IndexedRow&) = default;
  bool is_in_block_of(const IndexedRow& other) const {
    return rowset_index == other.rowset_index && block_index == other.block_index;
  }

  uint32_t rowset_index = 0;
  uint16_t block_index = 0;
  uint16_t row = 0;
};

/// A superset of the rows of a rowset that have one of the requested values.
struct IndexMatches {
  /// Replaces both members.
  void assign_blocks(const BlockSet& blocks) {
    whole_blocks = blocks;
    rows.clear();
  }
  /// Returns the blocks of both members.
  BlockSet get_all_blocks() const {
    BlockSet all_blocks = whole_blocks;
    for (const IndexedRow& position : rows) all_blocks.set(position.block_index);
    return all_blocks;
  }

  /// Any row of these may match.
  BlockSet whole_blocks;
  /// Distinct and in any order. They may be in whole_blocks too, or not exist at the snapshot.
  std::vector<IndexedRow> rows;
};

}  // namespace nyala
