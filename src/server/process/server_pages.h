// Connects a Server, which belongs to the event loop, to the threads of an HttpEndpoint.
#pragma once

#include "server/process/http_endpoint.h"
#include "server/server.h"

namespace nyala {

/// `environment` and `server` must outlive the result.
PageHandler make_server_page_handler(Environment& environment, Server& server);

}  // namespace nyala
