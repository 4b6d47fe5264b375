// How the catalog worker of a gateway with --primary makes sure that it is the only one. Requires
// C++ mode.
#pragma once

namespace nyala {

namespace pb {
class ReadDdlLogRequest;
class ReadDdlLogResponse;
}  // namespace pb

void add_primary_claim(pb::ReadDdlLogRequest& request);

/// Stops the gateway if another is the primary. Call it before the response's generation is used.
void handle_primary_response(const pb::ReadDdlLogResponse& response);

/// Pauses briefly and returns true if the gateway's start should wait for the masters' decision.
bool wait_for_primary_decision();

}  // namespace nyala
