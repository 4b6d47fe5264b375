// What a server does when the operating system rejects memory. See
// journal/design/resource-errors.md.
#pragma once

namespace nyala {

/// From now on, an allocation that fails waits and is repeated, because an exception could leave
/// replicated state half changed. After 10 s of that, or if a library throws std::bad_alloc, the
/// process exits with an error.
void install_out_of_memory_handlers();

/// Makes the process execute itself with `arguments` instead of that exit. To its peers and its
/// disk this is a crash. Call it on the main thread, once the server has started.
void enable_out_of_memory_restart(char** arguments);

}  // namespace nyala
