// `nyala statement list|cancel`: the running SQL statements of all gateways.
#pragma once

#include "cli/commands.h"

namespace nyala {

void add_statement_command(CLI::App& app);

}  // namespace nyala
