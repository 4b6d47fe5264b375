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
  if (!removed.lost_tablets().empty())
    *new_table.mutable_removed_producers()->mutable_lost_tablets() = removed.lost_tablets();
}

void record_former_table(const pb::TableRecord& old_table, pb::TableRecord& new_table) {
  // A server that has missed the earlier rewrite has missed this one too.
  if (old_table.has_before_rewrite()) {
    *new_table.mutable_before_rewrite() = old_table.before_rewrite();
  } else if (!old_table.ranges().empty() &&
             std::ranges::all_of(old_table.ranges(), &pb::RangeRecord::has_initial_table_index)) {
    *new_table.mutable_before_rewrite()->mutable_definition() = old_table.definition();
    *new_table.mutable_before_rewrite()->mutable_ranges() = old_table.ranges();
  }
}

bool is_former_tablet(const pb::TableRecord& table, TabletId tablet_id) {
  return std::ranges::any_of(table.before_rewrite().ranges(), [&](const pb::RangeRecord& range) {
    return std::ranges::contains(list_tablet_ids(range), tablet_id);
  });
}

void save_closed_producers(pb::TableRecord& table, const pb::SaveRemovedProducersRequest& request) {
  if (request.table_id() != table.definition().table_id())
    return add_unlisted_producers(table, request.producers(), request.timestamp());
  add_removed_producers(*table.mutable_removed_producers(), request);
}

}  // namespace nyala
