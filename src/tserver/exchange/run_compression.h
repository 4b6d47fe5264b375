// Compression of the runs that one server fetches from another.
#pragma once

#include "common/feature.h"
#include "exec/query/row_run.h"
#include "protocol/query_protocol.h"

namespace nyala {

inline constexpr Feature kCompressedRunsFeature{.version = 7, .name = "compressed exchanges"};
/// As kFetchOutputMethod, except that each run of the response may be a result of compress_run.
inline constexpr RpcMethod kFetchCompressedOutputMethod{143};

/// Returns `encoded` itself if it is large, or if compression does not help.
SharedBytes compress_run(SharedBytes encoded);
/// Returns the argument of compress_run, or `bytes` itself if it is not compressed. The result
/// refers to `bytes` or to `scratch`. Errors: kCorruption.
Result<std::string_view> expand_run(std::string_view bytes, std::string& scratch);

}  // namespace nyala
