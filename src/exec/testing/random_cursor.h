// A cursor that uses every freedom of the BlockCursor contract, and checks its consumer's side.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "exec/block_cursor.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {

/// It draws block sizes, invisible rows, encodings and the precision of statistics at random, and
/// puts garbage into every element that the contract leaves arbitrary.
class RandomCursor final : public BlockCursor {
 public:
  /// `schema` and `rows` must outlive the cursor.
  RandomCursor(const Schema& schema, std::span<const Row> rows, uint64_t seed, bool has_statistics);

  Result<size_t> advance_block() override;
  BlockStatistics get_statistics(ColumnId column) override;
  Result<const uint64_t*> read_visible_rows() override;
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

 private:
  /// A null pointer is an element that may be arbitrary.
  using Cells = std::vector<const Value*>;

  struct GrowingDictionary {
    uint64_t id = 0;
    std::vector<std::string_view> entries;
    std::map<std::string_view, uint32_t> codes;
  };

  /// Returns random bytes with exactly the padding of the contract, valid for this block.
  char* allocate_garbage(size_t size_bytes);
  Vector encode_integers(const Cells& cells);
  std::optional<Vector> try_encode_scaled(const Cells& cells);
  Vector encode_dictionary(const Cells& cells, GrowingDictionary& dictionary);
  template <class Stored, class Element>
  Vector encode_plain(const Cells& cells);

  const Schema& schema_;
  std::span<const Row> remaining_rows_;
  Random random_;
  bool has_statistics_;
  size_t max_block_rows_;
  std::vector<const Row*> block_rows_;  ///< Null if invisible.
  std::vector<std::unique_ptr<char[]>> buffers_;
  std::set<ColumnId> read_columns_;
  std::map<ColumnId, GrowingDictionary> dictionaries_;
};

}  // namespace nyala::testing
