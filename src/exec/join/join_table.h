// The build side of a join: its rows, and an index from a key to them.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "exec/pipeline/row_table.h"
#include "exec/rows/key_hasher.h"

namespace nyala::exec {

/// A key becomes one integer, its code. Integer keys are packed into it exactly if their ranges
/// allow that, and other keys are hashed. The rows with one code form a chain. The first row is
/// found in one of three ways, by the number of possible codes. Without keys, all rows have code 0.
///
/// It is immutable and thread-safe once it is built.
class JoinTable {
 public:
  struct Key {
    uint32_t column_index = 0;
    bool matches_null = false;
  };

  explicit JoinTable(TaskContext& context) : context_(context), charge_(context) {}

  Phases build_table(RowsPointer rows, std::vector<Type> types, std::vector<Key> keys);

  uint32_t get_row_count() const { return table_->get_row_count(); }
  const ColumnArray& get_column(size_t index) const { return table_->get_columns()[index]; }
  bool has_long_strings() const { return table_->has_long_strings(); }
  /// Returns at most kMaxBlockRows rows of a column, and may refer to `rows`, which is padded.
  Operand gather_column(size_t index, std::span<const uint32_t> rows, ScratchArena& arena) const;

  /// If false, the rows of a chain may have different keys.
  bool has_exact_codes() const { return !digits_.empty() || keys_.empty(); }
  /// Keeps the rows whose code has a chain, and returns the first build row of each, in order.
  /// `keys` correspond to those of build_table.
  uint32_t* find_chains(std::span<const Operand> keys, RowSet& rows, KeyHasher& hasher,
                        ScratchArena& arena) const;
  /// Returns the successor of each build row in its chain, or kNoRow. Null if no row has one.
  const uint32_t* get_next_rows() const {
    return successor_count_.load(std::memory_order_relaxed) > 0 ? next_rows_.get_data() : nullptr;
  }
  /// The number of rows that have a successor.
  size_t get_successor_count() const { return successor_count_; }

  /// Each chain starts in one slot. The other slots have kNoRow.
  size_t get_slot_count() const { return slots_ ? size_t{1} << slot_bit_count_ : first_row_count_; }
  uint32_t get_chain(size_t slot) const { return slots_ ? slots_[slot] : first_rows_[slot]; }

 private:
  enum class Method : uint8_t {
    kDirect,  ///< first_rows_ has an element per possible code.
    kRanked,  ///< A bitmap has the codes, and first_rows_ has an element per set bit.
    kHashed,  ///< slots_ is a table with linear probing.
  };

  /// The part of one key in an exact code. It is 0 for NULL if has_null_digit.
  struct Digit {
    Bounds bounds;
    bool has_null_digit = false;
    uint64_t multiplier = 0;

    int64_t get_origin() const {
      return static_cast<int64_t>(static_cast<uint64_t>(bounds.min) - (has_null_digit ? 1 : 0));
    }
  };

  /// Sets digits_ and method_, and returns the number of possible codes unless that is kHashed.
  size_t choose_method();
  /// Calls `visit(first_row, keys, rows, arena)` for the blocks of the table.
  template <class Visit>
  Phase make_block_phase(Visit visit);
  template <class T>
  Phases allocate_filled(PaddedArray<T>& array, size_t count, T value);
  void insert_dense(uint32_t first_row, std::span<const Operand> keys, RowSet& rows,
                    ScratchArena& arena);
  void insert_hashed(uint32_t first_row, std::span<const Operand> keys, RowSet& rows,
                     ScratchArena& arena);

  /// These remove from `rows` those that cannot have a match.
  Operand restrict_key(size_t index, Operand key, RowSet& rows, ScratchArena& arena) const;
  uint32_t* compute_dense_codes(std::span<const Operand> keys, RowSet& rows,
                                ScratchArena& arena) const;
  const uint64_t* compute_wide_codes(std::span<const Operand> keys, RowSet& rows, KeyHasher& hasher,
                                     ScratchArena& arena) const;

  size_t get_first_slot(uint64_t code) const;
  uint32_t* find_hashed_chains(const uint64_t* codes, RowSet& rows, ScratchArena& arena) const;

  TaskContext& context_;
  MemoryCharge charge_;
  RowsPointer rows_;
  std::unique_ptr<RowTable> table_;
  /// By column.
  std::vector<uint64_t> dictionary_ids_;
  std::vector<Key> keys_;
  /// By key, or empty if the codes are hashes.
  std::vector<Digit> digits_;

  Method method_ = Method::kHashed;
  PaddedArray<uint32_t> first_rows_;
  size_t first_row_count_ = 0;
  PaddedArray<uint32_t> code_words_;
  PaddedArray<uint32_t> word_ranks_;
  /// The low half of the code, above the first row. It is all ones if it is empty.
  PaddedArray<uint64_t> slots_;
  int slot_bit_count_ = 0;
  /// By row. Absent if every code fits in a slot.
  PaddedArray<uint64_t> codes_;
  bool has_short_codes_ = false;
  /// If true, next_rows_ is not filled.
  bool has_unique_codes_ = false;
  PaddedArray<uint32_t> next_rows_;
  std::atomic<size_t> successor_count_ = 0;
};

}  // namespace nyala::exec
