#include "protocol/fence_record.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace nyala {
namespace {

template <class Entry>
using Entries = google::protobuf::RepeatedPtrField<Entry>;

uint64_t get_entry_id(const pb::FenceRecord::Server& entry) { return entry.server_id(); }
uint64_t get_entry_id(const pb::FenceRecord::Tablet& entry) { return entry.tablet_id(); }
uint64_t get_entry_id(const pb::FenceRecord::Table& entry) { return entry.table_id(); }

/// Returns an empty entry if none has `id`.
template <class Entry>
const Entry& find_entry(const Entries<Entry>& entries, uint64_t id) {
  const auto entry = std::ranges::lower_bound(
      entries, id, {}, [](const Entry& other) { return get_entry_id(other); });
  return entry != entries.end() && get_entry_id(*entry) == id ? *entry : Entry::default_instance();
}

template <class Entry>
bool includes_entries(const Entries<Entry>& entries, const Entries<Entry>& others) {
  return std::ranges::all_of(others, [&](const Entry& other) {
    return other.epoch() <= find_entry(entries, get_entry_id(other)).epoch();
  });
}

template <class Entry>
void merge_entries(Entries<Entry>& entries, const Entries<Entry>& others) {
  entries.MergeFrom(others);
  std::map<uint64_t, Entry> merged;
  for (Entry& entry : entries) {
    Entry& latest = merged[get_entry_id(entry)];
    if (entry.epoch() >= latest.epoch()) latest = std::move(entry);
  }
  entries.Clear();
  for (Entry& entry : merged | std::views::values) entries.Add(std::move(entry));
}

}  // namespace

uint64_t get_min_registration_epoch(const pb::FenceRecord& record, ServerId server_id) {
  return std::max(find_entry(record.servers(), server_id.value).epoch(),
                  record.min_registration_epoch());
}

const pb::FenceRecord::Tablet& get_tablet_fence(const pb::FenceRecord& record, TabletId tablet_id) {
  return find_entry(record.tablets(), tablet_id.value);
}

const pb::FenceRecord::Table& get_table_fence(const pb::FenceRecord& record, TableId table_id) {
  return find_entry(record.tables(), table_id.value);
}

bool includes_fence_record(const pb::FenceRecord& record, const pb::FenceRecord& other) {
  return other.epoch() <= record.epoch() && other.gateway_fence() <= record.gateway_fence() &&
         other.min_registration_epoch() <= record.min_registration_epoch() &&
         includes_entries(record.servers(), other.servers()) &&
         includes_entries(record.tablets(), other.tablets()) &&
         includes_entries(record.tables(), other.tables());
}

bool merge_fence_record(pb::FenceRecord& record, const pb::FenceRecord& other) {
  if (includes_fence_record(record, other)) return false;
  record.set_epoch(std::max(record.epoch(), other.epoch()));
  record.set_gateway_fence(std::max(record.gateway_fence(), other.gateway_fence()));
  record.set_min_registration_epoch(
      std::max(record.min_registration_epoch(), other.min_registration_epoch()));
  merge_entries(*record.mutable_servers(), other.servers());
  merge_entries(*record.mutable_tablets(), other.tablets());
  merge_entries(*record.mutable_tables(), other.tables());
  return true;
}

}  // namespace nyala
