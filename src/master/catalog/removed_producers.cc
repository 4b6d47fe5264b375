#include "master/catalog/removed_producers.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "protocol/tserver_protocol.h"

namespace nyala {
namespace {

constexpr std::chrono::seconds kRecordLifetime = std::chrono::days(30);
constexpr std::chrono::seconds kMaxCountedInterval = std::chrono::days(1);
/// Per table.
constexpr int kMaxTabletCount = 100'000;

bool is_expired(const auto& record, const pb::RemovedProducers& removed) {
  return removed.elapsed_seconds() > record.saved_seconds() + kRecordLifetime.count();
}

bool may_get_resends(const pb::RemovedTablet& lost, Timestamp now) {
  return now <= add_duration({lost.timestamp()}, kRestartableClientWindow);
}

void advance_clock(pb::RemovedProducers& removed, Timestamp now) {
  const auto get_seconds = [](Timestamp timestamp) {
    return std::chrono::floor<std::chrono::seconds>(get_physical_time(timestamp));
  };
  if (now.value <= removed.last_timestamp()) return;
  const auto interval = get_seconds(now) - get_seconds({removed.last_timestamp()});
  removed.set_elapsed_seconds(removed.elapsed_seconds() +
                              std::min(interval, kMaxCountedInterval).count());
  removed.set_last_timestamp(now.value);
}

void add_removed_tablet(pb::RemovedProducers& removed,
                        const pb::SaveRemovedProducersRequest& request) {
  auto& tablets = *removed.mutable_tablets();
  auto tablet =
      std::ranges::lower_bound(tablets, request.tablet_id(), {}, &pb::RemovedTablet::tablet_id);
  if (tablet == tablets.end() || tablet->tablet_id() != request.tablet_id()) {
    const auto index = tablet - tablets.begin();
    tablets.Add();
    std::rotate(tablets.pointer_begin() + index, tablets.pointer_end() - 1, tablets.pointer_end());
    tablet = tablets.begin() + index;
  }
  tablet->set_tablet_id(request.tablet_id());
  tablet->set_bucket(request.bucket());
  tablet->set_subbucket(request.subbucket());
  *tablet->mutable_range() = request.range();
  tablet->set_timestamp(request.timestamp());
  tablet->set_saved_seconds(removed.elapsed_seconds());
  if (request.server_id() != 0 &&
      !std::ranges::contains(tablet->server_ids(), request.server_id())) {
    tablet->add_server_ids(request.server_id());
  }
  while (tablets.size() > kMaxTabletCount || is_expired(tablets[0], removed)) {
    removed.set_unlisted_timestamp(std::max(removed.unlisted_timestamp(), tablets[0].timestamp()));
    tablets.erase(tablets.begin());
  }
}

void describe_saved_records(const pb::RemovedProducers& removed,
                            const pb::GetRemovedProducerRequest& request,
                            pb::GetRemovedProducerResponse& response) {
  const auto producers = std::ranges::equal_range(removed.producers(), request.client_id(), {},
                                                  &pb::RemovedProducer::client_id);
  if (producers.empty()) return;
  const pb::RemovedProducer& producer = producers.front();
  response.set_highest_sequence(producer.highest_sequence());
  if (request.sequence() == 0 || request.sequence() > producer.highest_sequence()) return;
  response.set_is_incomplete(
      producer.first_timestamp() <= removed.unlisted_timestamp() &&
      (removed.tablets().empty() || request.min_tablet_id() < removed.tablets(0).tablet_id()));
  for (const pb::RemovedTablet& tablet : removed.tablets()) {
    if (tablet.bucket() != request.bucket() || tablet.tablet_id() < request.min_tablet_id() ||
        tablet.timestamp() < producer.first_timestamp() ||
        tablet.timestamp() > producer.timestamp()) {
      continue;
    }
    *response.add_tablets() = tablet;
  }
}

}  // namespace

void add_removed_producers(pb::RemovedProducers& removed,
                           const pb::SaveRemovedProducersRequest& request) {
  const Timestamp now{request.timestamp()};
  advance_clock(removed, now);
  if (request.tablet_id() != 0) add_removed_tablet(removed, request);
  auto& ranges = *removed.mutable_ranges();
  const auto replaced =
      std::ranges::remove_if(ranges, [&](const pb::RemovedProducers::Range& range) {
        return is_expired(range, removed) || (range.bounds().lower() == request.range().lower() &&
                                              range.bounds().upper() == request.range().upper());
      });
  ranges.erase(replaced.begin(), replaced.end());
  pb::RemovedProducers::Range& range = *ranges.Add();
  *range.mutable_bounds() = request.range();
  range.set_saved_seconds(removed.elapsed_seconds());

  auto& producers = *removed.mutable_producers();
  const int sorted_count = producers.size();
  for (const pb::RemovedProducer& added : request.producers()) {
    const auto known =
        std::ranges::equal_range(producers.begin(), producers.begin() + sorted_count,
                                 added.client_id(), {}, &pb::RemovedProducer::client_id);
    const bool is_new = known.empty();
    pb::RemovedProducer& producer = is_new ? *producers.Add() : known.front();
    producer.set_client_id(added.client_id());
    producer.set_highest_sequence(std::max(producer.highest_sequence(), added.highest_sequence()));
    const uint64_t listed_timestamp = request.tablet_id() != 0 ? now.value : 0;
    producer.set_first_timestamp(is_new ? listed_timestamp
                                        : std::min(producer.first_timestamp(), listed_timestamp));
    producer.set_timestamp(std::max(producer.timestamp(), now.value));
    producer.set_saved_seconds(removed.elapsed_seconds());
  }
  // Every replica of every tablet sends a request, and most of them add no producer.
  if (producers.size() == sorted_count) return;
  std::inplace_merge(
      producers.pointer_begin(), producers.pointer_begin() + sorted_count, producers.pointer_end(),
      [](const auto* left, const auto* right) { return left->client_id() < right->client_id(); });
  const auto expired = std::ranges::remove_if(
      producers, [&](const auto& producer) { return is_expired(producer, removed); });
  producers.erase(expired.begin(), expired.end());
}

void add_lost_tablet(pb::RemovedProducers& removed, const pb::TabletRecord& tablet, Timestamp now) {
  if (find_removed_tablet(removed, {tablet.tablet_id()}) != nullptr) return;
  add_lost_range(removed, tablet.dropped_range(), {tablet.tablet_id()}, now);
}

void add_lost_range(pb::RemovedProducers& removed, const pb::RangeBounds& bounds,
                    TabletId max_tablet_id, Timestamp now) {
  auto& tablets = *removed.mutable_lost_tablets();
  pb::RemovedTablet added;
  added.set_tablet_id(max_tablet_id.value);
  *added.mutable_range() = bounds;
  added.set_timestamp(now.value);
  const auto replaced = std::ranges::remove_if(tablets, [&](const pb::RemovedTablet& lost) {
    return !may_get_resends(lost, now) || (lost.tablet_id() <= added.tablet_id() &&
                                           lost.range().lower() == added.range().lower() &&
                                           lost.range().upper() == added.range().upper());
  });
  tablets.erase(replaced.begin(), replaced.end());
  tablets.Add(std::move(added));
}

bool has_lost_records(const pb::RemovedProducers& removed, Timestamp now) {
  return std::ranges::any_of(removed.lost_tablets(),
                             [&](const auto& lost) { return may_get_resends(lost, now); });
}

bool overlaps_removed_range(const pb::RemovedProducers& removed, const pb::RangeBounds& bounds) {
  const auto overlaps = [&](const pb::RangeBounds& other) {
    return !is_range_below(other, bounds) && !is_range_below(bounds, other);
  };
  return std::ranges::any_of(removed.ranges(), overlaps, &pb::RemovedProducers::Range::bounds) ||
         std::ranges::any_of(removed.lost_tablets(), overlaps, &pb::RemovedTablet::range);
}

const pb::RemovedTablet* find_removed_tablet(const pb::RemovedProducers& removed,
                                             TabletId tablet_id) {
  const auto tablets = std::ranges::equal_range(removed.tablets(), tablet_id.value, {},
                                                &pb::RemovedTablet::tablet_id);
  return tablets.empty() ? nullptr : &tablets.front();
}

pb::GetRemovedProducerResponse find_removed_producer(const Catalog& catalog,
                                                     const pb::GetRemovedProducerRequest& request,
                                                     Timestamp now) {
  pb::GetRemovedProducerResponse response;
  const auto table = catalog.find_table({request.table_id()}, {});
  const TabletId attempted_id{request.attempted_tablet_id()};
  if (!table || (catalog.is_tablet_undrained(attempted_id) &&
                 find_removed_tablet((*table)->removed_producers(), attempted_id) == nullptr)) {
    response.set_is_incomplete(true);
    return response;
  }
  const pb::RemovedProducers& removed = (*table)->removed_producers();
  describe_saved_records(removed, request, response);
  // A binding applies no row.
  if (request.is_binding()) return response;
  for (const pb::RemovedTablet& lost : removed.lost_tablets()) {
    if (!may_get_resends(lost, now)) continue;
    response.set_highest_sequence(UINT64_MAX);
    // No server has its archive, so the outcome of the rows in its range is unknown.
    if (request.sequence() != 0 && lost.tablet_id() >= request.min_tablet_id())
      *response.add_tablets() = lost;
  }
  std::ranges::sort(*response.mutable_tablets(), {}, &pb::RemovedTablet::tablet_id);
  return response;
}

}  // namespace nyala
