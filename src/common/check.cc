#include "common/check.h"

#include <cstdlib>

namespace nyala {

void fail_check(std::string_view condition, const std::string& details,
                std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", location.file_name(), location.line(),
             condition, details);
  std::abort();
}

}  // namespace nyala
