#include "server/monitoring/literal_masking.h"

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
      {R"(SELECT E'a\'b', c)", "SELECT E?, c"},
      {R"(SELECT 'a\b', 'c\\', d)", "SELECT ?, ?, d"},
      {"SELECT e'a'\n'b\\' secret', c", "SELECT e?\n?, c"},
      {R"(SELECT 'a\', 'b')", "SELECT ?"},
      {"SELECT 'truncated", "SELECT ?"},
      {"SELECT $tag$trunc", "SELECT ?"},
      {"SELECT /* trunc", "SELECT ?"},
      {"SELECT $", "SELECT ?"}};
  for (const auto& [sql, expected] : cases) EXPECT_EQ(mask_literals(sql, false), expected);
}

TEST(LiteralMaskingTest, a_backslash_escapes_nothing_in_a_standard_string) {
  EXPECT_EQ(mask_literals(R"(SELECT 'a\', b, E'c\', d', e'f', g = 'h\' FROM t)", true),
            "SELECT ?, b, E?, e?, g = ? FROM t");
}

TEST(LiteralMaskingTest, statements_of_one_shape_get_one_text) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"  SELECT a\n  FROM t /* id 7 */ WHERE b = -1 AND c = $2 - 3; ",
       "SELECT a FROM t WHERE b = ? AND c = ? - ?"},
      {"SELECT a FROM t WHERE b IN (1, -2,'3', $1)", "SELECT a FROM t WHERE b IN (?)"},
      {"INSERT INTO t VALUES (1, f(2), 'a'), (3, f(4), 'b'),(5, f(6), 'c')",
       "INSERT INTO t VALUES (?, f(?), ?)"},
      {"SELECT f(a), g(a), (b), (c))) -- x", "SELECT f(a), g(a), (b), (c)))"},
      {"ALTER ROLE r PASSWORD 'secret'", "ALTER ROLE r PASSWORD ?"},
      {" ; ", ""}};
  for (const auto& [sql, expected] : cases)
    EXPECT_EQ(normalize_statement(sql, true, 100), expected);
}

TEST(LiteralMaskingTest, a_shape_is_truncated_between_characters) {
  EXPECT_EQ(normalize_statement("SELECT \u00e9\u00e9", true, 10), "SELECT \u00e9");
}

}  // namespace
}  // namespace nyala
