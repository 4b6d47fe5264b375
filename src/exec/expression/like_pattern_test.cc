#include "exec/expression/like_pattern.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

namespace nyala::exec {
namespace {

using Characters = std::vector<std::string>;

std::string join_characters(const Characters& characters) {
  return {std::from_range, std::views::join(characters)};
}

TEST(LikePatternTest, long_segments_match_as_a_search_by_characters_does) {
  const auto is_equal = [](const std::string& actual, const std::string& expected) {
    return expected == "_" || actual == expected;
  };
  const Characters alphabet = {"a", "a", "a", "a", "a", "a", "é", "€"};
  size_t match_count = 0;
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    Characters text(600);
    for (std::string& character : text) character = alphabet[random() % alphabet.size()];
    std::string pattern = "%";
    std::span<const std::string> remainder = text;
    bool is_match = true;
    for (size_t index = 0; index < 2; ++index) {
      const size_t offset = random() % 450;
      Characters segment(std::from_range, std::span(text).subspan(offset, 1 + random() % 150));
      for (std::string& character : segment) {
        if (random() % 4 < seed % 4) character = "_";
      }
      pattern += join_characters(segment) + "%";
      const auto match = std::ranges::search(remainder, segment, is_equal);
      is_match &= !match.empty();
      remainder = {match.end(), remainder.end()};
    }
    ASSERT_EQ(is_match, LikePattern(pattern).is_match(join_characters(text))) << "seed=" << seed;
    match_count += is_match ? 1 : 0;
  }
  EXPECT_GT(match_count, 200);
  EXPECT_LT(match_count, 1800);
}

}  // namespace
}  // namespace nyala::exec
