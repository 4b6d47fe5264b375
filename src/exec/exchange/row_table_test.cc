#include "exec/exchange/row_table.h"

#include <gtest/gtest.h>

#include "exec/testing/byte_mutation.h"

namespace nyala::exec {
namespace {

constexpr Type kTextType{TypeKind::kText};

/// Returns the chunk of the first kMaxChunkRows of `texts`.
std::string encode_texts(const std::vector<std::string>& texts) {
  const std::vector<std::string_view> views(texts.begin(), texts.end());
  ScratchArena arena;
  RowTable table({{kTextType}});
  table.append_batch({{make_array_operand(views.data(), Layout::kStrings)}}, views.size(), arena);
  std::string chunk;
  ByteWriter writer(chunk);
  table.write_chunk(list_consecutive_rows(0, kMaxChunkRows, arena), TextCoding::kPacked, writer);
  return chunk;
}

TEST(RowTableTest, texts_of_any_alphabet_and_prefix_survive_a_chunk) {
  Random random(1);
  for (const size_t alphabet_size : {2, 16, 17, 32, 33, 64, 65, 256}) {
    for (const size_t prefix_size : {0, 3, 200}) {
      std::vector<std::string> texts(kMaxBlockRows);
      for (std::string& text : texts) {
        if (random.draw_bool(0.1)) continue;
        text.assign(prefix_size, '\xff');
        for (size_t count = random.draw_below(40); count > 0; --count) {
          text += static_cast<char>(255 - random.draw_below(alphabet_size));
        }
      }
      const std::string chunk = encode_texts(texts);
      RowTable table({{kTextType}});
      ASSERT_EQ(ChunkReader({chunk}).read_block(table), kMaxChunkRows);
      ScratchArena arena;
      const Operand decoded =
          table.gather_operand(0, list_consecutive_rows(0, kMaxChunkRows, arena), arena);
      for (size_t row = 0; row < kMaxChunkRows; ++row)
        ASSERT_EQ(decoded.get_string(row), texts[row]);
      for (int mutation = 0; mutation < 100; ++mutation) {
        RowTable other({{kTextType}});
        const std::string mutated = nyala::testing::mutate_bytes(chunk, random);
        EXPECT_LE(ChunkReader({mutated}).read_block(other).value_or(0), kMaxBlockRows);
      }
    }
  }
}

}  // namespace
}  // namespace nyala::exec
