
#include "gateway/transaction/table_reservation.h"

#include <algorithm>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/relation_locks.h"

namespace nyala {
namespace {

/// Each change of the reservation costs a log entry on all its tablets.
constexpr size_t kMaxEntryCount = 64;

}  // namespace

TableHandle select_tablets(TableHandle table, const std::optional<KeyRange>& range) {
  if (!range) return table;
  const auto selection = std::make_shared<Table>(*table);
  std::erase_if(selection->tablets,
                [&](const TabletRoute& tablet) { return tablet.partition.range != *range; });
  return selection;
}

void TableReservation::reserve_tablets(std::span<const TableTablets> tablets) {
  const size_t old_count = entries_.size();
  for (const TableTablets& added : tablets) {
    const auto has_added = [&](const Entry& entry) {
      return entry.tablets.contains_tablets(added);
    };
    if (!added.table_id || entries_.size() >= kMaxEntryCount ||
        std::ranges::any_of(entries_, has_added)) {
      continue;
    }
    const Result<TableHandle> table = fetch_table(added.table_id, get_commit_timeout());
    // The commit reports that concurrent DDL has dropped the table.
    if (!table && table.error().code == ErrorCode::kNotFound) continue;
    entries_.push_back(
        {added, select_tablets(get_or_throw(table), added.range), GetCurrentSubTransactionId()});
  }
  if (entries_.size() != old_count) send_reservation(old_count);
}

void TableReservation::release_unlocked_table(Oid relation_id) {
  const auto must_yield = [&](const Entry& entry) {
    return entry.tablets.relation_id == relation_id && !is_locked_against_writes(relation_id) &&
           has_local_writer(relation_id);
  };
  if (std::erase_if(entries_, must_yield) != 0) send_reservation(entries_.size());
}

bool TableReservation::has_table(TableId id) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.table != nullptr && entry.tablets.table_id == id;
  });
}

bool TableReservation::has_reserved(const TableTablets& tablets) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.table != nullptr && entry.tablets.contains_tablets(tablets);
  });
}

void TableReservation::discard_subtransaction(SubTransactionId subtransaction_id) {
  const auto is_discarded = [&](const Entry& entry) {
    return entry.subtransaction_id >= subtransaction_id;
  };
  if (std::erase_if(entries_, is_discarded) == 0) return;
  try {
    send_reservation(entries_.size());
  } catch (...) {
    // A rollback cannot fail.
    release_reserved_keys();
  }
}

void TableReservation::send_reservation(size_t first_new_index) {
  std::vector<TableHandle> tables;
  bool has_unlocked_table = false;
  for (const Entry& entry : entries_) {
    if (entry.table == nullptr) continue;
    tables.push_back(entry.table);
    has_unlocked_table |= !is_locked_against_writes(entry.tablets.relation_id);
  }
  if (tables.empty()) {
    release_reserved_keys();
  } else if (!reserve_table_keys(tables, has_unlocked_table)) {
    for (Entry& entry : std::span(entries_).subspan(first_new_index)) entry.table = nullptr;
  }
  // The client sends a release only while its loop runs, and the backend may block next.
  get_backend_client().wait_until([] { return true; });
}

}  // namespace nyala
