// The subcommands of `nyala` that run the shipments workload.
#pragma once

#include "cli/commands.h"

namespace nyala {

void add_bench_command(CLI::App& app);
void add_demo_command(CLI::App& app);

}  // namespace nyala
