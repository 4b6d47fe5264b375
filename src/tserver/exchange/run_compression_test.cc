#include "tserver/exchange/run_compression.h"

#include <gtest/gtest.h>

#include "common/check.h"

namespace nyala {
namespace {

TEST(RunCompressionTest, expands_what_it_has_compressed_and_rejects_a_truncation) {
  std::string scratch;
  for (const size_t size_bytes : {1, 100'000, 1 << 20, (1 << 20) + 1}) {
    const std::string encoded(size_bytes, '\1');
    const SharedBytes compressed = compress_run(SharedBytes(encoded));
    EXPECT_EQ(check_ok(expand_run(compressed.get_view(), scratch)), encoded);
    const bool is_compressed = size_bytes > 1 && size_bytes <= 1 << 20;
    ASSERT_EQ(compressed.get_size() < size_bytes, is_compressed);
    for (size_t length = 1; is_compressed && length < compressed.get_size(); ++length) {
      EXPECT_FALSE(expand_run(compressed.get_view().substr(0, length), scratch));
    }
  }
}

}  // namespace
}  // namespace nyala
