// Answers kScanBatchMethod: opens the snapshots once, and runs one scan job per plan on them.
#pragma once

#include <memory>

#include "protocol/scan_batch_protocol.h"
#include "tserver/read/read_job.h"

namespace nyala {

std::shared_ptr<ReadJob> create_scan_batch_job(ReadResources& resources, ReadInput input,
                                               BatchedPlans batch);

}  // namespace nyala
