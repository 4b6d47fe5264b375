#include "exec/expression/json_members.h"

#include <gtest/gtest.h>

#include <string>

namespace nyala::exec {
namespace {

constexpr std::string_view kDocument = R"({"a": [{"b": 1}, "]"], "b": "x\", \"c\": 2", "d": {}})";

TEST(JsonMembersTest, finds_only_members_of_the_outermost_object) {
  ScratchArena arena;
  EXPECT_EQ(R"([{"b": 1}, "]"])", find_json_member(kDocument, R"("a")", arena));
  EXPECT_EQ(R"("x\", \"c\": 2")", find_json_member(kDocument, R"("b")", arena));
  EXPECT_EQ("", find_json_member(kDocument, R"("c")", arena));
  EXPECT_EQ("{}", find_json_member(kDocument, R"("d")", arena));
  EXPECT_EQ("", find_json_member(R"(["a", 1])", R"("a")", arena));
}

TEST(JsonMembersTest, unquotes_only_strings) {
  ScratchArena arena;
  EXPECT_EQ("\"\\\n\x01é", unquote_json(R"("\"\\\n\u0001é")", arena));
  EXPECT_EQ(R"(["\n"])", unquote_json(R"(["\n"])", arena));
}

TEST(JsonMembersTest, reads_any_form_as_postgres_does) {
  ScratchArena arena;
  constexpr std::string_view kText = R"( {"a":1,"\u0062" : "\u00e9\/" ,"a":{"y":1e2,"x":[ ]} })";
  EXPECT_EQ(R"("é/")", find_json_member(kText, R"("b")", arena));
  EXPECT_EQ(R"({"x": [], "y": 100})",
            unquote_json(find_json_member(kText, R"("a")", arena), arena));
}

TEST(JsonMembersTest, stays_within_truncated_text) {
  ScratchArena arena;
  for (size_t size = 0; size < kDocument.size(); ++size) {
    const std::string text(kDocument.substr(0, size));
    const std::string_view member = find_json_member(text, R"("b")", arena);
    EXPECT_TRUE(text.contains(member));
    EXPECT_LE(unquote_json(member, arena).size(), member.size());
  }
}

}  // namespace
}  // namespace nyala::exec
