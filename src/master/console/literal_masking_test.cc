#include "master/console/literal_masking.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

TEST(LiteralMaskingTest, masks_every_form_of_literal) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {R"(SELECT a1, "b'2", c$d$ FROM t WHERE e = $12)",
       R"(SELECT a1, "b'2", c$d$ FROM t WHERE e = $12)"},
      {"SELECT 'it''s', 12.5e3, 0xFF, x'AB', 1_000", "SELECT ?, ?, ?, x?, ?"},
      {"DO $a$ $$ 'x $a$; SELECT $$y$$, z", "DO ?; SELECT ?, z"},
      {"SELECT a -- it's\n, 'b' /* /* c */ ' */, d", "SELECT a ?\n, ? ?, d"},
      {R"(SELECT E'a\'b', c)", "SELECT E?"},
      {R"(SELECT 'a\', 'b')", "SELECT ?"},
      {"SELECT 'truncated", "SELECT ?"},
      {"SELECT $tag$trunc", "SELECT ?"},
      {"SELECT /* trunc", "SELECT ?"},
      {"SELECT $", "SELECT ?"}};
  for (const auto& [sql, expected] : cases) EXPECT_EQ(mask_literals(sql), expected);
}

}  // namespace
}  // namespace nyala
