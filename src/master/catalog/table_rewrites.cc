#include "master/catalog/table_rewrites.h"

#include <algorithm>

#include "master/catalog/removed_producers.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

/// A request without a tablet and bounds makes the outcome of their resends unknown for all keys.
void add_unlisted_producers(pb::TableRecord& table, const auto& producers, uint64_t timestamp) {
  if (producers.empty()) return;
  pb::SaveRemovedProducersRequest request;
  *request.mutable_producers() = producers;
  request.set_timestamp(timestamp);
  add_removed_producers(*table.mutable_removed_producers(), request);
}

}  // namespace

Result<void> check_rewritten_ranges(const pb::TableRecord& old_table,
                                    const pb::TableRecord& new_table) {
  const auto get_bounds = [](const pb::RangeRecord& range) {
    return convert_from_message(range.bounds());
  };
  if (std::ranges::equal(old_table.ranges(), new_table.ranges(), {}, get_bounds, get_bounds))
    return {};
  return make_error(ErrorCode::kConflict, "the ranges of table \"{}\" changed during its rewrite",
                    old_table.definition().name());
}

void inherit_removed_producers(const pb::TableRecord& old_table, pb::TableRecord& new_table) {
  const pb::RemovedProducers& removed = old_table.removed_producers();
  add_unlisted_producers(new_table, removed.producers(), removed.last_timestamp());
}

void save_closed_producers(pb::TableRecord& table, const pb::SaveRemovedProducersRequest& request) {
  if (request.table_id() != table.definition().table_id())
    return add_unlisted_producers(table, request.producers(), request.timestamp());
  add_removed_producers(*table.mutable_removed_producers(), request);
}

}  // namespace nyala
