// Makes the writers of other gateways and native clients wait for the tables that the current
// transaction has locked. That only avoids conflicts: the commit checks those tables in any case.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

/// The tablets of a table, or those of one of its ranges.
struct TableTablets {
  bool operator==(const TableTablets&) const = default;
  bool contains_tablets(const TableTablets& other) const {
    return table_id == other.table_id && (!range || range == other.range);
  }

  Oid relation_id = InvalidOid;
  TableId table_id;
  std::optional<KeyRange> range;
};

/// Returns a copy of `table` that lists only the tablets of `range`, or `table` without a range.
TableHandle select_tablets(TableHandle table, const std::optional<KeyRange>& range);

/// The reservation ends with the backend's next commit, and once the backend has been idle for 3 s.
/// Tablets that do not answer stay unreserved. Methods require C++ mode unless they raise no error.
class TableReservation {
 public:
  /// Keeps the earlier tablets.
  void reserve_tablets(std::span<const TableTablets> tablets);
  /// Call it before waiting for a local lock on the relation. Releases its tablets if they are
  /// reserved without one, because the holders may be waiting for them.
  void release_unlocked_table(Oid relation_id);
  /// These raise no error. has_reserved is true if the tablets have answered, and are expected to
  /// vote. Their reservation may have lapsed since.
  bool has_reserved(const TableTablets& tablets) const;
  bool is_empty() const { return entries_.empty(); }
  /// True if has_reserved for any tablets of the table.
  bool has_table(TableId id) const;
  /// Releases the tablets of a subtransaction and all later ones. A writer that takes over one of
  /// their local locks must not wait for this backend, which may need that lock again.
  void discard_subtransaction(SubTransactionId subtransaction_id);

 private:
  struct Entry {
    TableTablets tablets;
    /// Null if the tablets could not be reserved.
    TableHandle table;
    SubTransactionId subtransaction_id = InvalidSubTransactionId;
  };

  /// The entries from `first_new_index` on are not reserved yet.
  void send_reservation(size_t first_new_index);

  std::vector<Entry> entries_;
};

}  // namespace nyala
