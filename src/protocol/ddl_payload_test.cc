#include "protocol/ddl_payload.h"

#include <gtest/gtest.h>

#include <random>

namespace nyala {
namespace {

const std::vector<LoggedStatement> kStatements = {{"CREATE VIEW v AS SELECT",
                                                   "owner",
                                                   "postgres",
                                                   {{"search_path", "sales"}, {"TimeZone", "UTC"}},
                                                   852'000'000'000'000,
                                                   7},
                                                  {"DROP VIEW v", "postgres", "postgres", {}}};

TEST(ddl_payload, round_trips_statements) {
  EXPECT_EQ(decode_statements(encode_statements(kStatements)).value(), kStatements);
}

TEST(ddl_payload, rejects_a_newer_format) {
  std::string payload = encode_statements(kStatements);
  ++payload[0];
  EXPECT_EQ(decode_statements(payload).error().code, ErrorCode::kUnsupported);
}

TEST(ddl_payload, rejects_every_truncation) {
  const std::string payload = encode_statements(kStatements);
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(decode_statements(payload.substr(0, size))) << "size=" << size;
  }
}

TEST(ddl_payload, decodes_mutated_input_to_an_error_or_a_valid_value) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string payload = encode_statements(kStatements);
    for (int count = 0; count < 3; ++count)
      payload[random() % payload.size()] = static_cast<char>(random());
    if (const auto decoded = decode_statements(payload)) {
      EXPECT_EQ(decode_statements(encode_statements(*decoded)).value(), *decoded);
    }
  }
}

}  // namespace
}  // namespace nyala
