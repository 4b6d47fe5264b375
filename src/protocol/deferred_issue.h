// Writes whose client has their commit timestamps issued. See docs/internals/timestamps.md.
#pragma once

#include "common/feature.h"
#include "io/rpc.h"

namespace nyala {

inline constexpr Feature kDeferredIssueFeature{.version = 7, .name = "deferred issue of commits"};

/// Like kWriteMethod, but the request starts with a u64 above which its entries should be stamped,
/// and the commit timestamps in the response may not be issued.
inline constexpr RpcMethod kDeferredIssueWriteMethod{191};

/// While such writes run, the votes follow the time by this much. No commit is deferred further.
inline constexpr Duration kMaxIssueDelay = std::chrono::milliseconds(400);

}  // namespace nyala
