#include "master/removed_producers.h"

#include <algorithm>

#include "master/table_change.h"

namespace nyala {
namespace {

/// Far above kRestartableClientWindow, because a step of cluster time counts toward it.
constexpr Duration kRecordLifetime = std::chrono::days(90);

bool is_expired(const auto& record, Timestamp now) {
  return now > add_duration(Timestamp{record.timestamp()}, kRecordLifetime);
}

}  // namespace

void add_removed_producers(pb::RemovedProducers& removed,
                           const pb::SaveRemovedProducersRequest& request) {
  const Timestamp now{request.timestamp()};
  auto& ranges = *removed.mutable_ranges();
  const auto replaced =
      std::ranges::remove_if(ranges, [&](const pb::RemovedProducers::Range& range) {
        return is_expired(range, now) || (range.bounds().lower() == request.range().lower() &&
                                          range.bounds().upper() == request.range().upper());
      });
  ranges.erase(replaced.begin(), replaced.end());
  pb::RemovedProducers::Range& range = *ranges.Add();
  *range.mutable_bounds() = request.range();
  range.set_timestamp(now.value);

  auto& producers = *removed.mutable_producers();
  const int sorted_count = producers.size();
  for (const pb::RemovedProducer& added : request.producers()) {
    const auto known =
        std::ranges::equal_range(producers.begin(), producers.begin() + sorted_count,
                                 added.client_id(), {}, &pb::RemovedProducer::client_id);
    pb::RemovedProducer& producer = known.empty() ? *producers.Add() : known.front();
    producer.set_client_id(added.client_id());
    producer.set_highest_sequence(std::max(producer.highest_sequence(), added.highest_sequence()));
    producer.set_timestamp(now.value);
  }
  // Every replica of every tablet sends a request, and most of them add no producer.
  if (producers.size() == sorted_count) return;
  std::inplace_merge(
      producers.pointer_begin(), producers.pointer_begin() + sorted_count, producers.pointer_end(),
      [](const auto* left, const auto* right) { return left->client_id() < right->client_id(); });
  const auto expired = std::ranges::remove_if(
      producers, [&](const auto& producer) { return is_expired(producer, now); });
  producers.erase(expired.begin(), expired.end());
}

bool overlaps_removed_range(const pb::RemovedProducers& removed, const pb::RangeBounds& bounds,
                            Timestamp now) {
  return std::ranges::any_of(removed.ranges(), [&](const pb::RemovedProducers::Range& range) {
    return !is_expired(range, now) && !is_range_below(range.bounds(), bounds) &&
           !is_range_below(bounds, range.bounds());
  });
}

pb::RemovedProducer find_removed_producer(const pb::RemovedProducers& removed, ClientId client_id,
                                          Timestamp now) {
  const auto producer = std::ranges::lower_bound(removed.producers(), client_id.value, {},
                                                 &pb::RemovedProducer::client_id);
  const bool is_found =
      producer != removed.producers().end() && producer->client_id() == client_id.value;
  return is_found && !is_expired(*producer, now) ? *producer : pb::RemovedProducer();
}

}  // namespace nyala
