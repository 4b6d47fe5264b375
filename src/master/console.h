// The read-only web console. Its files are in console/, and are compiled into the master.
#pragma once

#include "protocol/master_client.h"
#include "server/server.h"

namespace nyala {

/// Serves the console's files, /api/status and /api/tables. The data comes from the leading master
/// through `masters`, so every master serves the same console.
void serve_console_page(MasterClient& masters, const std::string& path, HttpCallback on_response);

}  // namespace nyala
