// A rewrite drops a table, and creates another with its rows, in one request. The new table keeps
// each producer's highest sequence, so that no resend applies twice. The outcomes are not kept,
// because they belong to the old keys and buckets.
#pragma once

#include "master/catalog/catalog.h"

namespace nyala {

/// Fails with kConflict if the ranges of `old_table` have changed since the gateway copied them.
Result<void> check_rewritten_ranges(const pb::TableRecord& old_table,
                                    const pb::TableRecord& new_table);
/// Adds the producers of the tablets that `old_table` had lost before the rewrite.
void inherit_removed_producers(const pb::TableRecord& old_table, pb::TableRecord& new_table);
/// Adds the producers of a closed tablet of `table`, or of a table that `table` has replaced.
void save_closed_producers(pb::TableRecord& table, const pb::SaveRemovedProducersRequest& request);

/// Sets pb::TableRecord::before_rewrite.
void record_former_table(const pb::TableRecord& old_table, pb::TableRecord& new_table);
/// True if pb::TableRecord::before_rewrite lists `tablet_id`.
bool is_former_tablet(const pb::TableRecord& table, TabletId tablet_id);

}  // namespace nyala
