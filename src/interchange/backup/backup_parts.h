// The parts of a point: groups of tablets that are saved independently of each other.
#pragma once

#include "interchange/backup/backup_store.h"

namespace nyala {

using BackupPart = pb::BackupProgress::Part;

/// The key in the metadata of an Arrow field that has the ID of its column.
inline constexpr char kColumnIdKey[] = "PARQUET:field_id";

struct PartPlan {
  uint32_t table_index = 0;
  /// The previous point, or nothing for a base.
  std::optional<Timestamp> since;
  /// With `since`: the ranges whose storage that point had. The others are saved whole.
  std::vector<KeyRange> continued_ranges;
  /// The parts of a table with more ranges may be more, and those of one with fewer tablets fewer.
  size_t part_count = 1;
};

/// Returns parts that cover every tablet, even after splits.
std::vector<BackupPart> divide_table(const Table& table, const PartPlan& plan);

/// Returns an object that lacks its size and digest. Below the top, no other has its name.
pb::BackupObject name_object(const PointDirectory& directory, pb::BackupObject::Kind kind,
                             const BackupPart& part, Timestamp snapshot);

struct SavedPart {
  std::vector<pb::BackupObject> objects;
  /// False if a range or a column of the snapshot may be missing, because DDL has removed it.
  bool is_exact = true;
};

/// Writes the part's rows or changes and its tombstones, and returns those objects. It omits those
/// without changes. Requires that the caller has leased `snapshot`.
Result<SavedPart> save_part(BlockingClient& client, const BackupStore& store,
                            const PointDirectory& directory, const pb::BackupManifest& manifest,
                            const TableHandle& table, const Snapshot& snapshot,
                            const BackupPart& part);

}  // namespace nyala
