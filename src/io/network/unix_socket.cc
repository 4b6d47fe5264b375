#include "io/network/unix_socket.h"

#include <sys/stat.h>

#include <asio/local/stream_protocol.hpp>

namespace nyala {
namespace {

using asio::ip::tcp;
using UnixEndpoint = asio::local::stream_protocol::endpoint;

int check_result(int result) {
  if (result < 0) throw asio::system_error(errno, asio::system_category());
  return result;
}

void assign_new_socket(auto& socket) {
  socket.assign(tcp::v4(),
                check_result(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)));
}

}  // namespace

void connect_unix_socket(tcp::socket& socket, const Address& address) {
  const UnixEndpoint endpoint(address.substr(kUnixAddressPrefix.size()));
  assign_new_socket(socket);
  check_result(connect(socket.native_handle(), endpoint.data(), endpoint.size()));
}

tcp::acceptor open_unix_acceptor(asio::io_context& context, const Address& address) {
  const std::string path = address.substr(kUnixAddressPrefix.size());
  const UnixEndpoint endpoint(path);
  tcp::acceptor acceptor(context);
  assign_new_socket(acceptor);
  unlink(path.c_str());
  check_result(bind(acceptor.native_handle(), endpoint.data(), endpoint.size()));
  check_result(chmod(path.c_str(), S_IRUSR | S_IWUSR));
  acceptor.listen();
  return acceptor;
}

}  // namespace nyala
