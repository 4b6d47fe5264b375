#include "exec/exchange/key_hashing.h"

#include "exec/expression/dictionary_cache.h"
#include "exec/expression/operand_operations.h"
#include "exec/kernels/hash_table.h"

namespace nyala::exec {
namespace {

/// Differs from the seed of GroupIndex, whose table would otherwise get correlated hashes.
constexpr uint64_t kSeed = 0x6a09'e667'f3bc'c908;

/// Stores a word that depends only on the value of each of valid_rows.
void compute_words(const Operand& key, const RowSet& valid_rows, uint64_t* words,
                   ScratchArena& arena) {
  const size_t batch_size = valid_rows.get_batch_size();
  const auto hash_string = [](std::string_view string) { return hash_bytes(string); };
  DictionaryCache<uint64_t> cache;
  if (const uint64_t* table = cache.find_table(key, hash_string, valid_rows.count_rows())) {
    visit_packed(key, [&](auto get_code) {
      for (size_t row = 0; row < batch_size; ++row) words[row] = table[get_code(row)];
    });
  } else if (key.has_strings()) {
    valid_rows.for_each_row([&](size_t row) { words[row] = hash_string(key.get_string(row)); });
  } else if (key.is_packed()) {
    convert_integers(make_comparable(key, true, batch_size, arena), batch_size,
                     {words, sizeof *words});
  } else {
    valid_rows.for_each_row(
        [&](size_t row) { words[row] = static_cast<uint64_t>(key.get_wide_integer(row)); });
  }
}

}  // namespace

const uint64_t* hash_keys(std::span<const Operand> keys, const RowSet& rows, ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  auto* hashes = arena.allocate_array<uint64_t>(batch_size);
  auto* words = arena.allocate_array<uint64_t>(batch_size);
  std::fill_n(hashes, batch_size, kSeed);
  for (const Operand& key : keys) {
    const RowSet valid_rows = find_valid_rows(key, rows);
    compute_words(key, valid_rows, words, arena);
    subtract_rows(rows, valid_rows).for_each_row([&](size_t row) { words[row] = 0; });
    for (size_t row = 0; row < batch_size; ++row) hashes[row] = mix_hash(hashes[row], words[row]);
  }
  return hashes;
}

}  // namespace nyala::exec
