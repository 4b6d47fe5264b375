#include "io/security/local_users.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <fstream>

namespace nyala {
namespace {

using asio::ip::tcp;

/// Returns the number of read system calls of this process, or 0 if the kernel does not count them.
uint64_t count_read_calls() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  for (uint64_t value = 0; counters >> name >> value;) {
    if (name == "syscr:") return value;
  }
  return 0;
}

TEST(LocalUsersTest, rejects_a_closed_connection_without_reading_the_table_of_all_sockets) {
  constexpr uint64_t kQueryCount = 100;
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(acceptor.local_endpoint());
  const tcp::socket server = acceptor.accept();
  const tcp::endpoint remote = client.local_endpoint();
  const auto count_query_reads = [&](bool is_trusted) {
    const uint64_t initial_count = count_read_calls();
    for (uint64_t count = 0; count < kQueryCount; ++count)
      EXPECT_EQ(is_peer_user_trusted(server.local_endpoint(), remote).value_or(false), is_trusted);
    return count_read_calls() - initial_count;
  };
  if (count_query_reads(true) >= kQueryCount) GTEST_SKIP() << "the kernel has no socket queries";
  client.close();
  EXPECT_LT(count_query_reads(false), kQueryCount);
}

}  // namespace
}  // namespace nyala
