// Loads what the lookups of any value would read.
#pragma once

#include <memory>

#include "tserver/read/read_job.h"

namespace nyala {

/// An index serves the filter of `plan`. In the blocks that its other conjuncts select, the job
/// loads that index and the plan's columns into the block cache, in the order of the targets. It
/// skips either of the two if that would exceed the memory for reads. Its response is empty.
std::shared_ptr<ReadJob> create_warm_up_job(ReadResources& resources, ReadInput input,
                                            ScanPlan plan);

}  // namespace nyala
