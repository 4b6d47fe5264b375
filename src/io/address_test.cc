#include "io/address.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

TEST(Address, round_trips_names_and_both_ip_versions) {
  for (const std::string_view host : {"db-1.example", "10.0.0.1", "::1"}) {
    const Address address = format_address(host, 7051);
    EXPECT_EQ(get_address_host(address), host);
    EXPECT_EQ(parse_address_port(address).value_or(0), 7051);
  }
  EXPECT_EQ(format_address("::1", 80), "[::1]:80");
}

TEST(Address, reads_the_host_of_an_address_without_a_port) {
  EXPECT_EQ(get_address_host("localhost"), "localhost");
  EXPECT_EQ(get_address_host("[::1]"), "::1");
}

TEST(Address, refuses_a_missing_or_invalid_port) {
  for (const std::string_view address : {"", "host", "host:", "host:-1", "host:65536", "[::1]"}) {
    EXPECT_FALSE(parse_address_port(address).has_value()) << address;
  }
}

}  // namespace
}  // namespace nyala
