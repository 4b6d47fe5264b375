#include "exec/rows/key_hasher.h"

#include "exec/expression/operand_operations.h"
#include "exec/kernels/hash_table.h"

namespace nyala::exec {
namespace {

constexpr int64_t kNullWord = 0x5bd1'e995'7f4a'7c15;

/// Returns packed integers that are equal where the values of `valid_rows` are.
Operand reduce_to_words(const Operand& key, const RowSet& valid_rows,
                        DictionaryCache<uint64_t>& cache, ScratchArena& arena) {
  const size_t batch_size = valid_rows.get_batch_size();
  if (key.is_packed() && !key.has_strings()) return make_comparable(key, true, batch_size, arena);
  auto* words = arena.allocate_array<uint64_t>(batch_size);
  const auto hash_string = [](std::string_view string) { return hash_bytes(string); };
  if (!key.has_strings()) {
    valid_rows.for_each_row([&](size_t row) {
      const Int128 value = key.get_wide_integer(row);
      const auto low = static_cast<int64_t>(value);
      words[row] = low == value ? low : mix_hash(low, static_cast<uint64_t>(value >> 64));
    });
  } else if (const uint64_t* table = cache.find_table(key, hash_string, valid_rows.count_rows())) {
    visit_packed(key, [&](auto get_code) {
      for (size_t row = 0; row < batch_size; ++row) words[row] = table[get_code(row)];
    });
  } else {
    valid_rows.for_each_row([&](size_t row) { words[row] = hash_string(key.get_string(row)); });
  }
  return make_array_operand(words);
}

}  // namespace

uint64_t* KeyHasher::hash_keys(std::span<const Operand> keys, const RowSet& rows,
                               ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  caches_.resize(keys.size());
  auto* hashes = arena.allocate_array<uint64_t>(batch_size);
  std::fill_n(hashes, batch_size, 0);
  for (size_t index = 0; index < keys.size(); ++index) {
    const RowSet valid_rows = find_valid_rows(keys[index], rows);
    Operand words = reduce_to_words(keys[index], valid_rows, caches_[index], arena);
    if (keys[index].null_bitmap != nullptr) {
      const PackedOutput output{arena.allocate_array<int64_t>(batch_size), sizeof(int64_t)};
      convert_integers(words, batch_size, output);
      blend_integers(make_integer_constant(kNullWord), subtract_rows(rows, valid_rows), output);
      words = output.get_operand();
    }
    visit_packed(words, [&](auto get_word) {
      for (size_t row = 0; row < batch_size; ++row) {
        hashes[row] = mix_hash(hashes[row], get_word(row));
      }
    });
  }
  return hashes;
}

}  // namespace nyala::exec
