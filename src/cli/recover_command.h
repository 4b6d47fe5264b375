// nyala recover
#pragma once

#include "cli/commands.h"

namespace nyala {

void add_recover_command(CLI::App& app);

}  // namespace nyala
