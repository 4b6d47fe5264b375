// The execution of a ReadChunkRequest.
#pragma once

#include <memory>

#include "tserver/read/read_job.h"

namespace nyala {

/// Reads the tablets in request order, one key interval after another, on one thread. The interval
/// size adapts to the bytes that the plan returns per row.
std::shared_ptr<ReadJob> create_chunk_job(ReadResources& resources, ReadInput input,
                                          ReadChunkRequest request);

}  // namespace nyala
