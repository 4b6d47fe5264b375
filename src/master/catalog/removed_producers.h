// A truncation or a range drop deletes tablets. The catalog keeps each producer's highest sequence
// on them, and the servers that hold their records, from which a resend learns its outcome.
#pragma once

#include "common/ids.h"
#include "master/catalog/catalog.h"

namespace nyala {

/// Also removes the records that have expired by the request's timestamp.
void add_removed_producers(pb::RemovedProducers& removed,
                           const pb::SaveRemovedProducersRequest& request);
/// For a dropped tablet that is deleted without its records. Any write of any producer to its range
/// may then be a resend, until kRestartableClientWindow has passed.
void add_lost_tablet(pb::RemovedProducers& removed, const pb::TabletRecord& tablet, Timestamp now);
/// Like add_lost_tablet, for unknown tablets of `bounds` with IDs up to `max_tablet_id`.
void add_lost_range(pb::RemovedProducers& removed, const pb::RangeBounds& bounds,
                    TabletId max_tablet_id, Timestamp now);
bool has_lost_records(const pb::RemovedProducers& removed, Timestamp now);
bool overlaps_removed_range(const pb::RemovedProducers& removed, const pb::RangeBounds& bounds);
/// Returns null if the tablet has not been saved.
const pb::RemovedTablet* find_removed_tablet(const pb::RemovedProducers& removed,
                                             TabletId tablet_id);
pb::GetRemovedProducerResponse find_removed_producer(const Catalog& catalog,
                                                     const pb::GetRemovedProducerRequest& request,
                                                     Timestamp now);

}  // namespace nyala
