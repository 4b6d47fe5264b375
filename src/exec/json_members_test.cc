#include "exec/json_members.h"

#include <gtest/gtest.h>

#include <string>

namespace nyala::exec {
namespace {

constexpr std::string_view kDocument = R"({"a": [{"b": 1}, "]"], "b": "x\", \"c\": 2", "d": {}})";

TEST(JsonMembersTest, finds_only_members_of_the_outermost_object) {
  EXPECT_EQ(R"([{"b": 1}, "]"])", find_json_member(kDocument, R"("a")"));
  EXPECT_EQ(R"("x\", \"c\": 2")", find_json_member(kDocument, R"("b")"));
  EXPECT_EQ("", find_json_member(kDocument, R"("c")"));
  EXPECT_EQ("{}", find_json_member(kDocument, R"("d")"));
  EXPECT_EQ("", find_json_member(R"(["a", 1])", R"("a")"));
}

TEST(JsonMembersTest, unquotes_only_strings) {
  ScratchArena arena;
  EXPECT_EQ("\"\\\n\x01é", unquote_json(R"("\"\\\n\u0001é")", arena));
  EXPECT_EQ(R"(["\n"])", unquote_json(R"(["\n"])", arena));
}

TEST(JsonMembersTest, stays_within_truncated_text) {
  ScratchArena arena;
  for (size_t size = 0; size < kDocument.size(); ++size) {
    const std::string text(kDocument.substr(0, size));
    const std::string_view member = find_json_member(text, R"("b")");
    EXPECT_TRUE(text.contains(member));
    EXPECT_LE(unquote_json(member, arena).size(), member.size());
  }
}

}  // namespace
}  // namespace nyala::exec
