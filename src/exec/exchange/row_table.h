// Rows in memory, by column, on their way into or out of an exchange.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "exec/aggregate/key_encoder.h"
#include "exec/block_cursor.h"
#include "exec/exchange/text_packing.h"

namespace nyala::exec {

/// A chunk is the self-contained encoding of at most this many rows.
inline constexpr size_t kMaxChunkRows = kMaxBlockRows / 4;

/// Unlike a ColumnBatch, it keeps a text column with few values as dictionary codes. The methods
/// for chunks are in row_chunks.cc.
class RowTable {
 public:
  explicit RowTable(std::span<const Type> types);

  size_t get_row_count() const { return row_count_; }
  /// Without the dictionaries and the capacity, which clear_rows keeps.
  size_t get_size_bytes() const;
  void clear_rows();

  /// `columns` has one operand per column.
  void append_batch(std::span<const Operand> columns, size_t row_count, ScratchArena& arena);
  /// Malformed input fails `reader`, and leaves the table unusable.
  void append_chunk(ByteReader& reader);
  /// Requires 1 to kMaxChunkRows rows. Unlike the other const methods, it is not thread-safe.
  void write_chunk(std::span<const uint32_t> rows, TextCoding coding, ByteWriter& writer) const;

  /// Returns at most kMaxBlockRows rows of a column. The result is valid until the table changes.
  Vector gather_vector(size_t column_index, std::span<const uint32_t> rows,
                       ScratchArena& arena) const;
  Operand gather_operand(size_t column_index, std::span<const uint32_t> rows,
                         ScratchArena& arena) const;

 private:
  static constexpr size_t kMaxDictionarySize = 1024;

  /// The elements of a NULL are arbitrary, except that a code is valid and a size is 0.
  struct TableColumn {
    Type type;
    /// The integer, the bits of a double, the low half of an Int128, or a text's code or offset.
    std::vector<int64_t> values;
    /// The high half of an Int128, or the size of a text without a code.
    std::vector<int64_t> extensions;
    /// Empty if no row is NULL.
    std::vector<uint8_t> null_flags;
    std::string bytes;
    /// Set while a text column has codes. Code 0 is an empty text.
    std::optional<KeyEncoder> encoder;
    std::vector<std::string_view> entries{""};
    /// Scratch memory for the texts of a chunk, without their common prefix.
    mutable std::string suffixes;

    void append_strings(const Operand& strings, size_t row_count, ScratchArena& arena);
    /// Updates `entries` after additions, or calls remove_dictionary if they are too many.
    void update_dictionary();
    void remove_dictionary();

    void write_rows(std::span<const uint32_t> rows, TextCoding coding, ByteWriter& writer) const;
    void write_codes(std::span<const uint32_t> rows, ByteWriter& writer) const;
    void write_strings(std::span<const uint32_t> rows, TextCoding coding, ByteWriter& writer) const;
    void read_rows(size_t row_count, ByteReader& reader);
    void read_codes(size_t row_count, ByteReader& reader);
    void read_strings(size_t row_count, ByteReader& reader);
  };

  std::vector<TableColumn> columns_;
  size_t row_count_ = 0;
};

/// Returns first_row, first_row + 1, and so on.
std::span<const uint32_t> list_consecutive_rows(size_t first_row, size_t row_count,
                                                ScratchArena& arena);

/// Decodes the chunks of a partition, a block at a time.
class ChunkReader {
 public:
  explicit ChunkReader(std::vector<std::string_view> chunk_lists)
      : chunk_lists_(std::move(chunk_lists)) {}

  /// Appends at most kMaxBlockRows rows to `table`, and returns their count: 0 only at the end.
  /// Malformed input is a kCorruption error.
  Result<size_t> read_block(RowTable& table);

 private:
  std::vector<std::string_view> chunk_lists_;
  size_t next_list_index_ = 0;
  ByteReader reader_{""};
};

}  // namespace nyala::exec
