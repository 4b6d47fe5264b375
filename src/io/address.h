// Network addresses as text.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// "host:port" or "[IPv6 address]:port".
using Address = std::string;

/// Returns the host without the brackets of an IPv6 address. `address` may lack its port.
std::string get_address_host(std::string_view address);
/// Returns kInvalidArgument unless `address` ends with a port.
Result<uint16_t> parse_address_port(std::string_view address);
Address format_address(std::string_view host, uint16_t port);

}  // namespace nyala
