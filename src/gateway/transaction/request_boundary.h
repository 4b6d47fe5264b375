// Whether a client can observe its transaction before the commit. Requires C++ mode.
#pragma once

namespace nyala {

/// True if the transaction ends with the client's current request, which is therefore atomic.
bool commits_with_request();

}  // namespace nyala
