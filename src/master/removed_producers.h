// A truncation or a range drop deletes the tablets' retry records. The catalog keeps each
// producer's highest sequence instead, so that a resend does not apply again on the tablets that
// follow.
#pragma once

#include "common/ids.h"
#include "master/catalog.pb.h"

namespace nyala {

/// Also removes the records that have expired by the request's timestamp.
void add_removed_producers(pb::RemovedProducers& removed,
                           const pb::SaveRemovedProducersRequest& request);
bool overlaps_removed_range(const pb::RemovedProducers& removed, const pb::RangeBounds& bounds,
                            Timestamp now);
/// The result is empty if the producer has no record.
pb::RemovedProducer find_removed_producer(const pb::RemovedProducers& removed, ClientId client_id,
                                          Timestamp now);

}  // namespace nyala
