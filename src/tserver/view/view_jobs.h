// The jobs that answer the requests of protocol/view_protocol.h.
#pragma once

#include "protocol/view_protocol.h"
#include "tserver/read/read_job.h"

namespace nyala {

std::shared_ptr<ReadJob> create_build_job(ReadResources& resources, ReadInput input,
                                          BuildViewRequest request);

/// recovery_epochs has one element per target, or none if the response is discarded.
std::shared_ptr<ReadJob> create_change_job(ReadResources& resources, ReadInput input,
                                           ReadChangesRequest request,
                                           std::vector<uint64_t> recovery_epochs,
                                           TaskPriority priority = TaskPriority::kShortScan);

}  // namespace nyala
