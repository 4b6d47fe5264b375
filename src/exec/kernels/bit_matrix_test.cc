#include "exec/kernels/bit_matrix.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace nyala::exec {
namespace {

TEST(BitMatrixTest, round_trips_at_every_density_and_shrinks_at_the_extremes) {
  constexpr size_t kRowWords = 101;
  constexpr size_t kGroupCount = 3;
  Random random(1);
  for (const double density : {0.0, 0.01, 0.03, 0.5, 0.97, 0.99, 1.0}) {
    BitMatrix matrix{{-7, -8 + int64_t{kRowWords}},
                     std::vector<uint64_t>(kRowWords * (kGroupCount + 1))};
    for (size_t bit = kRowWords * kWordBits; bit < matrix.words.size() * kWordBits; ++bit) {
      if (random.draw_bool(density)) set_bit(matrix.words.data(), bit);
    }
    std::string encoded;
    ByteWriter writer(encoded);
    write_bit_matrix(writer, matrix);
    ByteReader reader(encoded);
    const BitMatrix decoded = read_bit_matrix(reader, kGroupCount);
    EXPECT_TRUE(reader.is_at_end() && !reader.has_failed());
    EXPECT_EQ(decoded.domain.min, matrix.domain.min);
    EXPECT_EQ(decoded.words, matrix.words) << "density=" << density;
    if (density < 0.02 || density > 0.98) {
      EXPECT_LT(encoded.size(), kRowWords * kGroupCount * sizeof(uint64_t) / 3);
    }
  }
}

}  // namespace
}  // namespace nyala::exec
