// Keeps statements and logins from running under a catalog that is older than acknowledged DDL.
//
// DDL waits for this gateway unless the masters have evicted it, which it cannot know by itself. So
// a statement needs a confirmation of the gateway's generation that was requested after the
// statement began. Its own read of the latest snapshot or its commit is one. Any other statement,
// even one that fails, asks one tablet, or else the masters. See journal/design/gateway-fence.md.
#pragma once

#include <cstdint>

namespace nyala {

/// Call it last, so that these hooks run before all others.
void install_catalog_check_hooks();

/// Declares that tablets have applied rows of the statement, whose error must therefore reach the
/// client. Raises no error.
void mark_statement_confirmed();

/// Implements ClientOptions::get_gateway_generation. Raises no error.
uint64_t get_statement_generation();

}  // namespace nyala
