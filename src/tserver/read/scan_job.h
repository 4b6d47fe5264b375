// The execution of a ScanRequest.
#pragma once

#include <memory>

#include "tserver/read/read_job.h"

namespace nyala {

/// Splits the tablets into morsels, which workers claim one at a time, and merges the workers'
/// states into one partial result. The number of workers follows the measured cost of the morsels.
std::shared_ptr<ReadJob> create_scan_job(ReadResources& resources, ReadInput input,
                                         SharedBytes encoded_plan,
                                         TaskPriority priority = TaskPriority::kShortScan);

}  // namespace nyala
