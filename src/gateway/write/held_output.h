// Withholds the beginning of a statement's results from the client, so that the statement can
// still be restarted. Notices are not withheld. Requires PostgreSQL mode.
#pragma once

namespace nyala {

void begin_holding_output();
/// Returns false if the results were too large, so that the client has received some.
bool discard_held_output();
/// Sends the held results. Raises no error.
void end_holding_output();

}  // namespace nyala
