#include "exec/join/join_table.h"

#include "exec/expression/operand_operations.h"
#include "exec/kernels/bitmap_kernels.h"
#include "exec/kernels/hash_table.h"

namespace nyala::exec {
namespace {

constexpr uint64_t kEmptySlot = UINT64_MAX;
/// These bound the bytes per row of kDirect and kRanked to those of kHashed.
constexpr size_t kMaxDirectCodesPerRow = 3;
constexpr size_t kMaxRankedCodesPerRow = 128;
/// Below these counts, the arrays stay in the cache however sparse they are.
constexpr size_t kSmallDirectCodeCount = 16 << 10;
constexpr size_t kSmallRankedCodeCount = 2 << 20;
constexpr size_t kMaxRankedCodeCount = 1 << 29;
/// The strings of a table with more rows are rarely repeated enough to be treated as a dictionary.
constexpr size_t kMaxDictionaryRowCount = 256 << 10;

/// Returns the elements of `rows`, in order.
std::span<uint32_t> compress_indexes(const uint32_t* indexes, const RowSet& rows,
                                     ScratchArena& arena) {
  const size_t count = rows.count_rows();
  auto* compressed = arena.allocate_array<uint32_t>(count);
  compress_elements(make_array_operand(indexes), rows, compressed);
  return {compressed, count};
}

}  // namespace

size_t JoinTable::choose_method() {
  UInt128 code_count = 1;
  for (const Key& key : keys_) {
    const ColumnArray& column = get_column(key.column_index);
    const Digit digit{column.bounds, key.matches_null && column.null_flags,
                      static_cast<uint64_t>(code_count)};
    const UInt128 digit_count = UInt128{digit.bounds.get_span()} + (digit.has_null_digit ? 2 : 1);
    if (column.layout != Layout::kIntegers || digit_count > (UInt128{1} << 64) / code_count) {
      digits_.clear();
      return 0;
    }
    code_count *= digit_count;
    digits_.push_back(digit);
  }
  has_short_codes_ = code_count <= UINT32_MAX;
  const auto is_within = [&](size_t small_count, size_t codes_per_row) {
    return code_count <=
           std::min(kMaxRankedCodeCount, std::max(context_.scale_threshold(small_count),
                                                  get_row_count() * codes_per_row));
  };
  if (is_within(kSmallDirectCodeCount, kMaxDirectCodesPerRow)) {
    method_ = Method::kDirect;
  } else if (is_within(kSmallRankedCodeCount, kMaxRankedCodesPerRow)) {
    method_ = Method::kRanked;
  }
  return static_cast<size_t>(code_count);
}

template <class Visit>
Phase JoinTable::make_block_phase(Visit visit) {
  constexpr size_t kBlocksPerStep = 8;
  return make_loop_phase(
      (get_row_count() + kMaxBlockRows - 1) / kMaxBlockRows, kBlocksPerStep,
      [this, visit](size_t block, ScratchArena& arena) -> Result<void> {
        const size_t first_row = block * kMaxBlockRows;
        RowSet rows = RowSet::make_full(std::min(kMaxBlockRows, get_row_count() - first_row));
        std::vector<Operand> keys;
        for (const Key& key : keys_) {
          keys.push_back(
              get_column(key.column_index).read_rows(first_row, rows.get_batch_size(), arena));
        }
        visit(first_row, keys, rows, arena);
        return {};
      });
}

template <class T>
Phases JoinTable::allocate_filled(PaddedArray<T>& array, size_t count, T value) {
  YIELD_IF_ERROR(charge_.add_bytes(count * sizeof(T)));
  array = PaddedArray<T>(count);
  constexpr size_t kUnitCount = (1 << 20) / sizeof(T);
  co_yield make_loop_phase((count + kUnitCount - 1) / kUnitCount, 1,
                           [&](size_t unit, ScratchArena&) -> Result<void> {
                             std::fill_n(&array[unit * kUnitCount],
                                         std::min(kUnitCount, count - unit * kUnitCount), value);
                             return {};
                           });
}

Phases JoinTable::build_table(RowsPointer rows, std::vector<Type> types, std::vector<Key> keys) {
  rows_ = std::move(rows);
  keys_ = std::move(keys);
  YIELD_ALL(load_rows(rows_));
  auto table = RowTable::allocate(rows_->list_run_slices(), types, context_);
  YIELD_IF_ERROR(table);
  table_ = *std::move(table);
  co_yield table_->make_copy_phase();
  for (size_t index = 0; index < types.size(); ++index) {
    dictionary_ids_.push_back(allocate_dictionary_id());
  }
  const size_t row_count = get_row_count();
  YIELD_IF_ERROR(charge_.add_bytes(row_count * sizeof(uint32_t)));
  next_rows_ = PaddedArray<uint32_t>(row_count);
  first_row_count_ = choose_method();

  if (method_ == Method::kHashed) {
    slot_bit_count_ = std::bit_width(row_count + row_count / 2 + 1);
    YIELD_ALL(allocate_filled(slots_, size_t{1} << slot_bit_count_, kEmptySlot));
    if (!has_short_codes_) {
      YIELD_IF_ERROR(charge_.add_bytes(row_count * sizeof(uint64_t)));
      codes_ = PaddedArray<uint64_t>(row_count);
    }
    co_yield make_block_phase(std::bind_front(&JoinTable::insert_hashed, this));
    co_return;
  }
  // Setting the bits shows whether the codes are unique. Then no insertion has to be atomic.
  const size_t word_count = first_row_count_ / kBitmapWordBits + 1;
  if (method_ == Method::kRanked || row_count <= first_row_count_) {
    YIELD_ALL(allocate_filled(code_words_, word_count, uint32_t{0}));
    std::atomic<size_t> coded_count = 0;
    co_yield make_block_phase([&](uint32_t, std::span<const Operand> block_keys, RowSet& block_rows,
                                  ScratchArena& arena) {
      const uint32_t* codes = compute_dense_codes(block_keys, block_rows, arena);
      set_bits_atomically(compress_indexes(codes, block_rows, arena), code_words_.get_data());
      coded_count += block_rows.count_rows();
    });
    YIELD_IF_ERROR(charge_.add_bytes(word_count * sizeof(uint32_t)));
    word_ranks_ = PaddedArray<uint32_t>(word_count);
    const size_t code_count =
        compute_word_ranks({code_words_.get_data(), word_count}, word_ranks_.get_data());
    has_unique_codes_ = code_count == coded_count;
    if (method_ == Method::kRanked) first_row_count_ = code_count;
  }
  YIELD_ALL(allocate_filled(first_rows_, first_row_count_, kNoRow));
  co_yield make_block_phase(std::bind_front(&JoinTable::insert_dense, this));
}

void JoinTable::insert_dense(uint32_t first_row, std::span<const Operand> keys, RowSet& rows,
                             ScratchArena& arena) {
  const uint32_t* codes = compute_dense_codes(keys, rows, arena);
  const std::span<uint32_t> indexes = compress_indexes(codes, rows, arena);
  if (method_ == Method::kRanked) {
    convert_to_ranks(indexes, code_words_.get_data(), word_ranks_.get_data());
  }
  constexpr size_t kPrefetchDistance = 16;
  uint32_t* const first_rows = first_rows_.get_data();
  if (has_unique_codes_) {
    const uint32_t* next_index = indexes.data();
    return rows.for_each_row([&](size_t row) { first_rows[*next_index++] = first_row + row; });
  }
  uint32_t* const next_rows = &next_rows_[first_row];
  size_t successor_count = 0;
  size_t position = 0;
  rows.for_each_row([&](size_t row) {
    __builtin_prefetch(
        first_rows + indexes[std::min(position + kPrefetchDistance, indexes.size() - 1)], 1);
    next_rows[row] = std::atomic_ref(first_rows[indexes[position++]])
                         .exchange(first_row + row, std::memory_order_relaxed);
    successor_count += next_rows[row] != kNoRow ? 1 : 0;
  });
  successor_count_ += successor_count;
}

size_t JoinTable::get_first_slot(uint64_t code) const {
  return (mix_hash(0, code) * 0xd6e8'feb8'6659'fd93) >> (64 - slot_bit_count_);
}

void JoinTable::insert_hashed(uint32_t first_row, std::span<const Operand> keys, RowSet& rows,
                              ScratchArena& arena) {
  KeyHasher hasher;
  const uint64_t* codes = compute_wide_codes(keys, rows, hasher, arena);
  if (codes_) std::copy_n(codes, rows.get_batch_size(), &codes_[first_row]);
  const size_t slot_mask = (size_t{1} << slot_bit_count_) - 1;
  size_t successor_count = 0;
  const auto insert_row = [&](uint64_t code, uint32_t row, size_t index) {
    while (true) {
      const std::atomic_ref slot(slots_[index]);
      uint64_t entry = slot.load(std::memory_order_acquire);
      const auto next_row = static_cast<uint32_t>(entry);
      if (entry != kEmptySlot &&
          (entry >> 32 != static_cast<uint32_t>(code) || (codes_ && codes_[next_row] != code))) {
        index = (index + 1) & slot_mask;
      } else if (slot.compare_exchange_weak(entry, code << 32 | row, std::memory_order_acq_rel)) {
        next_rows_[row] = next_row;
        successor_count += next_row != kNoRow ? 1 : 0;
        return;
      }
    }
  };
  for (size_t word = 0; word < rows.get_word_count(); ++word) {
    const uint64_t* word_codes = codes + word * kWordBits;
    size_t indexes[kWordBits];
    for_each_set_bit(rows.get_words() + word, 1, [&](size_t bit) {
      __builtin_prefetch(&slots_[indexes[bit] = get_first_slot(word_codes[bit])], 1);
    });
    for_each_set_bit(rows.get_words() + word, 1, [&](size_t bit) {
      insert_row(word_codes[bit], first_row + word * kWordBits + bit, indexes[bit]);
    });
  }
  successor_count_ += successor_count;
}

Operand JoinTable::restrict_key(size_t index, Operand key, RowSet& rows,
                                ScratchArena& arena) const {
  const Digit& digit = digits_[index];
  RowSet valid_rows = find_valid_rows(key, rows);
  const RowSet null_rows = subtract_rows(rows, valid_rows);
  if (!key.is_packed()) {
    auto* integers = arena.allocate_array<int64_t>(rows.get_batch_size());
    valid_rows.keep_rows_if([&](size_t row) {
      integers[row] = static_cast<int64_t>(key.get_wide_integer(row));
      return integers[row] == key.get_wide_integer(row);
    });
    key = {.width = sizeof(int64_t), .data = integers, .null_bitmap = key.null_bitmap};
  }
  keep_within_bounds(key, digit.bounds, valid_rows);
  rows = valid_rows;
  if (digit.has_null_digit) rows.add_rows(null_rows);
  return key;
}

uint32_t* JoinTable::compute_dense_codes(std::span<const Operand> keys, RowSet& rows,
                                         ScratchArena& arena) const {
  auto* codes = arena.allocate_array<uint32_t>(rows.get_batch_size());
  if (keys.empty()) std::fill_n(codes, rows.get_batch_size(), 0);
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand key = restrict_key(index, keys[index], rows, arena);
    const Scaling scaling{digits_[index].get_origin(),
                          static_cast<uint32_t>(digits_[index].multiplier),
                          index == 0 ? nullptr : codes};
    scale_integers(key, scaling, find_valid_rows(key, rows), codes);
  }
  return codes;
}

const uint64_t* JoinTable::compute_wide_codes(std::span<const Operand> keys, RowSet& rows,
                                              KeyHasher& hasher, ScratchArena& arena) const {
  if (digits_.empty()) {
    for (size_t index = 0; index < keys.size(); ++index) {
      if (!keys_[index].matches_null) rows.remove_rows(keys[index].null_bitmap);
    }
    return hasher.hash_keys(keys, rows, arena);
  }
  auto* codes = arena.allocate_array<uint64_t>(rows.get_batch_size());
  std::fill_n(codes, rows.get_batch_size(), 0);
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand key = restrict_key(index, keys[index], rows, arena);
    const auto origin = static_cast<uint64_t>(digits_[index].get_origin());
    visit_packed(key, [&, multiplier = digits_[index].multiplier](auto get_key) {
      find_valid_rows(key, rows).for_each_row([&](size_t row) {
        codes[row] += (static_cast<uint64_t>(get_key(row)) - origin) * multiplier;
      });
    });
  }
  return codes;
}

uint32_t* JoinTable::find_chains(std::span<const Operand> keys, RowSet& rows, KeyHasher& hasher,
                                 ScratchArena& arena) const {
  if (method_ == Method::kHashed) {
    return find_hashed_chains(compute_wide_codes(keys, rows, hasher, arena), rows, arena);
  }
  uint32_t* codes = compute_dense_codes(keys, rows, arena);
  const std::span first_rows(first_rows_.get_data(), first_row_count_);
  if (method_ == Method::kDirect) {
    look_up_indexes(make_array_operand(codes), first_rows, rows.get_batch_size(), codes);
    keep_within_bounds(make_array_operand(codes), {0, kNoRow - 1}, rows);
    return compress_indexes(codes, rows, arena).data();
  }
  keep_set_bits(codes, code_words_.get_data(), rows);
  const std::span<uint32_t> chains = compress_indexes(codes, rows, arena);
  convert_to_ranks(chains, code_words_.get_data(), word_ranks_.get_data());
  look_up_indexes(make_array_operand(chains.data()), first_rows, chains.size(), chains.data());
  return chains.data();
}

/// Each pass examines one slot for every unresolved row, without a branch, so that the cache misses
/// overlap.
uint32_t* JoinTable::find_hashed_chains(const uint64_t* codes, RowSet& rows,
                                        ScratchArena& arena) const {
  const size_t batch_size = rows.get_batch_size();
  const size_t slot_mask = (size_t{1} << slot_bit_count_) - 1;
  const uint64_t* const slots = slots_.get_data();
  const uint64_t* const stored_codes = codes_.get_data();
  auto* chains = arena.allocate_array<uint32_t>(batch_size);
  auto* open_rows = arena.allocate_array<uint16_t>(batch_size);
  auto* open_slots = arena.allocate_array<uint32_t>(batch_size);
  size_t open_count = 0;
  rows.for_each_row([&](size_t row) {
    open_rows[open_count] = row;
    open_slots[open_count++] = get_first_slot(codes[row]);
  });
  while (open_count > 0) {
    constexpr size_t kPrefetchDistance = 32;
    const size_t count = std::exchange(open_count, 0);
    for (size_t index = 0; index < count; ++index) {
      __builtin_prefetch(slots + open_slots[std::min(index + kPrefetchDistance, count - 1)]);
      const uint64_t entry = slots[open_slots[index]];
      const bool has_same_half = entry >> 32 == static_cast<uint32_t>(codes[open_rows[index]]);
      chains[open_rows[index]] = static_cast<uint32_t>(entry);
      open_rows[open_count] = open_rows[index];
      open_slots[open_count] = (open_slots[index] + 1) & slot_mask;
      open_count += entry != kEmptySlot && !has_same_half ? 1 : 0;
    }
  }
  keep_within_bounds(make_array_operand(chains), {0, kNoRow - 1}, rows);
  if (stored_codes == nullptr) return compress_indexes(chains, rows, arena).data();
  rows.for_each_row(
      [&](size_t row) { __builtin_prefetch(stored_codes + chains[row], 0, /*locality=*/2); });
  RowSet colliding_rows = rows;
  colliding_rows.keep_rows_if([&](size_t row) { return stored_codes[chains[row]] != codes[row]; });
  colliding_rows.for_each_row([&](size_t row) {
    size_t index = get_first_slot(codes[row]);
    do {
      chains[row] = static_cast<uint32_t>(slots[index]);
      index = (index + 1) & slot_mask;
    } while (chains[row] != kNoRow && stored_codes[chains[row]] != codes[row]);
  });
  keep_within_bounds(make_array_operand(chains), {0, kNoRow - 1}, rows);
  return compress_indexes(chains, rows, arena).data();
}

Operand JoinTable::gather_column(size_t index, std::span<const uint32_t> rows,
                                 ScratchArena& arena) const {
  const ColumnArray& column = get_column(index);
  if (column.layout != Layout::kStrings ||
      get_row_count() > context_.scale_threshold(kMaxDictionaryRowCount)) {
    return column.gather_rows(rows, arena);
  }
  Operand codes = make_array_operand(rows.data(), Layout::kDictionary);
  codes.dictionary = {
      dictionary_ids_[index],
      {reinterpret_cast<const std::string_view*>(column.elements.get_data()), get_row_count()}};
  codes.null_bitmap = column.gather_nulls(rows, arena);
  return codes;
}

}  // namespace nyala::exec
