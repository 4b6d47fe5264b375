// The accumulator of kCountDistinct.
#include "exec/aggregate/accumulator.h"
#include "exec/aggregate/dense_layout.h"
#include "exec/aggregate/key_encoder.h"
#include "exec/expression/operand_operations.h"
#include "exec/kernels/bit_matrix.h"
#include "exec/kernels/pair_set.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

Bounds get_word_bounds(Bounds codes) {
  return codes.is_empty() ? codes : Bounds{codes.min >> kWordShift, codes.max >> kWordShift};
}

/// Pairs of a group and a code.
struct PairList {
  std::vector<int64_t> groups;
  std::vector<int64_t> codes;
};

PairList list_pairs(const BitMatrix& matrix) {
  PairList pairs;
  const auto first_code = static_cast<uint64_t>(matrix.get_first_code());
  for (size_t row = 1; row < matrix.get_row_count(); ++row) {
    for_each_set_bit(matrix.get_row(row), matrix.get_row_words(), [&](size_t bit) {
      pairs.codes.push_back(static_cast<int64_t>(first_code + bit));
    });
    pairs.groups.resize(pairs.codes.size(), static_cast<int64_t>(row));
  }
  return pairs;
}

PairList list_pairs(PairSet& set) {
  set.remove_duplicates();
  PairList pairs;
  pairs.groups.reserve(set.get_min_pair_count());
  pairs.codes.reserve(set.get_min_pair_count());
  for (size_t group = 1; group < set.get_end_group(); ++group) {
    pairs.codes.append_range(set.get_codes(group));
    pairs.groups.resize(pairs.codes.size(), static_cast<int64_t>(group));
  }
  return pairs;
}

/// Holds the distinct pairs of a group and a value's code: in a BitMatrix while that is small,
/// otherwise in a PairSet.
class DistinctAccumulator final : public Accumulator {
 public:
  DistinctAccumulator(Type type, size_t memory_limit_bytes)
      : encoder_(type), budget_(memory_limit_bytes) {}

  void resize_groups(size_t group_count) override { group_count_ = group_count; }

  Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                        ScratchArena& arena) override {
    Operand codes = encoder_.encode_values(values, rows, arena);
    codes.null_bitmap = nullptr;
    add_pairs(make_array_operand(groups), codes, rows, arena);
    return {};
  }

  void keep_groups(std::span<const uint32_t> groups) override {
    std::vector<uint32_t> new_groups(group_count_ + 1);
    for (size_t index = 0; index < groups.size(); ++index) new_groups[groups[index]] = index + 1;
    const PairList listed = list_all_pairs();
    PairList kept;
    for (size_t pair = 0; pair < listed.codes.size(); ++pair) {
      if (new_groups[listed.groups[pair]] == 0) continue;
      kept.groups.push_back(new_groups[listed.groups[pair]]);
      kept.codes.push_back(listed.codes[pair]);
    }
    encoder_.keep_codes(kept.codes);
    matrix_ = {};
    pairs_ = {};
    group_count_ = groups.size();
    min_pair_count_ = 0;
    store_pairs(kept);
  }

  void write_state(ByteWriter& writer) const override {
    encoder_.write_interned(writer);
    const std::span words =
        std::span(matrix_.words).subspan(is_dense() ? matrix_.get_row_words() : 0);
    const size_t chunk_count = words.size() * kWordBits / kMatrixChunkBits;
    const bool writes_matrix = chunk_count < count_set_bits(words.data(), words.size());
    writer.write_fixed<uint8_t>(writes_matrix);
    // A merge adds a margin to the domain that it reads, so margins would grow exponentially.
    if (writes_matrix) return write_bit_matrix(writer, trim_bit_matrix(matrix_));
    const PairList listed = list_all_pairs();
    writer.write_varint(listed.codes.size());
    write_integers(writer, listed.groups);
    write_integers(writer, listed.codes);
  }

  Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) override {
    Source source{reader, encoder_.read_interned(reader), KeyEncoder::Translation(1)};
    source.groups.insert(source.groups.end(), groups.begin(), groups.end());
    if (reader.read_fixed<uint8_t>() != 0) {
      merge_matrix(source);
    } else {
      const size_t pair_count = reader.read_count();
      const Operand source_groups = read_integers(reader, pair_count);
      merge_pairs(source, source_groups, read_integers(reader, pair_count), pair_count);
    }
    return {};
  }

  Result<void> append_results(std::span<const uint32_t> groups, Column& column) const override {
    pairs_.remove_duplicates();
    for (const uint32_t group : groups) {
      const size_t count = group < matrix_.get_row_count()
                               ? count_set_bits(matrix_.get_row(group), matrix_.get_row_words())
                               : pairs_.get_codes(group).size();
      column.append_int64(static_cast<int64_t>(count));
    }
    return {};
  }

  size_t get_size_bytes() const override {
    return encoder_.get_size_bytes() + get_capacity_bytes(matrix_.words) + pairs_.get_size_bytes();
  }

 private:
  /// A state that is being merged, with the local numbers of its codes and groups.
  struct Source {
    ByteReader& reader;
    KeyEncoder::Translation codes;
    KeyEncoder::Translation groups;
  };

  bool is_dense() const { return !matrix_.domain.is_empty(); }
  PairList list_all_pairs() const { return is_dense() ? list_pairs(matrix_) : list_pairs(pairs_); }

  void add_pairs(const Operand& groups, const Operand& codes, const RowSet& rows,
                 ScratchArena& arena) {
    if (rows.is_empty()) return;
    budget_.add_rows(rows.count_rows());
    if (is_dense() || budget_.is_retry_due()) {
      Bounds required = get_word_bounds(estimate_bounds(codes));
      if (!matrix_.domain.contains_bounds(required)) {
        required = get_word_bounds(find_bounds(codes, rows));
      }
      choose_layout(required);
    }
    if (!is_dense()) return pairs_.add_pairs(groups, codes, rows, arena);
    const size_t batch_size = rows.get_batch_size();
    auto* bits = arena.allocate_array<uint32_t>(batch_size);
    scale_integers(codes, {matrix_.get_first_code()}, rows, bits);
    scale_integers(groups, {0, static_cast<uint32_t>(matrix_.get_row_words() * kWordBits), bits},
                   rows, bits);
    set_indexed_bits(bits, batch_size, matrix_.words.data());
  }

  /// Makes the matrix cover every group and the `required` words, or else leaves it unused.
  void choose_layout(Bounds required) {
    required.include_bounds(get_word_bounds(pairs_.get_code_bounds()));
    const Bounds domain = grow_domain(matrix_.domain, required);
    min_pair_count_ = std::max(min_pair_count_, pairs_.get_min_pair_count());
    const UInt128 word_count = (UInt128{domain.get_span()} + 1) * (group_count_ + 1);
    if (word_count * sizeof(uint64_t) > budget_.get_allowed_bytes(min_pair_count_)) {
      budget_.record_rejection();
      store_pairs(list_pairs(std::exchange(matrix_, {})));
    } else if (matrix_.domain.contains_bounds(domain)) {
      matrix_.words.resize(static_cast<size_t>(word_count));
    } else {
      rebuild_matrix({domain, std::vector<uint64_t>(static_cast<size_t>(word_count))});
    }
  }

  /// Requires that the matrix is not in use.
  void store_pairs(const PairList& listed) {
    for_each_slice(listed.codes.size(), [&](const Slice& slice) {
      pairs_.add_pairs(slice.copy_integers(make_array_operand(listed.groups.data())),
                       slice.copy_integers(make_array_operand(listed.codes.data())), slice.rows,
                       slice.arena);
    });
  }

  void rebuild_matrix(BitMatrix matrix) {
    for (size_t row = 1; row < matrix_.get_row_count(); ++row) matrix.unite_row(row, matrix_, row);
    const auto first_code = static_cast<uint64_t>(matrix.get_first_code());
    pairs_.remove_duplicates();
    for (size_t row = 1; row < pairs_.get_end_group(); ++row) {
      for (const int64_t code : pairs_.get_codes(row)) {
        set_bit(&matrix.words[row * matrix.get_row_words()],
                static_cast<uint64_t>(code) - first_code);
      }
    }
    matrix_ = std::move(matrix);
    pairs_ = {};
  }

  void merge_pairs(const Source& source, const Operand& groups, const Operand& codes,
                   size_t pair_count) {
    for_each_slice(pair_count, [&](const Slice& slice) {
      const auto translate = [&](const Operand& values,
                                 const KeyEncoder::Translation& translation) {
        return KeyEncoder::translate_codes(slice.copy_integers(values), translation, slice.rows,
                                           source.reader, slice.arena);
      };
      const Operand local_groups = translate(groups, source.groups);
      const Operand local_codes = translate(codes, source.codes);
      if (source.reader.has_failed()) return;
      RowSet rows = slice.rows;
      keep_within_bounds(local_groups, {1, static_cast<int64_t>(group_count_)}, rows);
      add_pairs(local_groups, local_codes, rows, slice.arena);
    });
  }

  void merge_matrix(const Source& source) {
    const BitMatrix matrix = read_bit_matrix(source.reader, source.groups.size() - 1);
    if (source.reader.has_failed()) return;
    if (source.codes.empty()) {
      budget_.add_rows(matrix.words.size());
      if (is_dense() || budget_.is_retry_due()) choose_layout(matrix.domain);
    }
    if (source.codes.empty() && is_dense()) {
      for (size_t row = 1; row < matrix.get_row_count(); ++row) {
        matrix_.unite_row(source.groups[row], matrix, row);
      }
      return;
    }
    const PairList listed = list_pairs(matrix);
    merge_pairs(source, make_array_operand(listed.groups.data()),
                make_array_operand(listed.codes.data()), listed.codes.size());
  }

  KeyEncoder encoder_;
  size_t group_count_ = 0;
  DenseBudget budget_;
  size_t min_pair_count_ = 0;
  BitMatrix matrix_;
  /// Reading it first removes its duplicates, which does not change the set.
  mutable PairSet pairs_;
};

}  // namespace

std::unique_ptr<Accumulator> make_distinct_accumulator(Type argument_type,
                                                       size_t memory_limit_bytes) {
  return std::make_unique<DistinctAccumulator>(argument_type, memory_limit_bytes);
}

}  // namespace nyala::exec
