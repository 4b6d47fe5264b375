// The execution of a ChecksumRequest.
#pragma once

#include <memory>

#include "tserver/read/read_job.h"

namespace nyala {

/// A tablet's checksum is the sum of its rows' hashes, so it does not depend on the order of rows,
/// which differs between replicas. Half of the executor's threads read one tablet each.
std::shared_ptr<ReadJob> create_checksum_job(ReadResources& resources, ReadInput input);

}  // namespace nyala
