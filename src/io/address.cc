#include "io/address.h"

#include <absl/strings/numbers.h>

#include <limits>

namespace nyala {

std::string get_address_host(std::string_view address) {
  if (address.starts_with('[')) return std::string(address.substr(1, address.find(']') - 1));
  return std::string(address.substr(0, address.rfind(':')));
}

Result<uint16_t> parse_address_port(std::string_view address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == address.npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "address \"{}\" is not host:port", address);
  }
  return static_cast<uint16_t>(port);
}

Address format_address(std::string_view host, uint16_t port) {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

}  // namespace nyala
