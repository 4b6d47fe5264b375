// Table metadata as a client sees it.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/sql_rules.h"
#include "common/data/partition.h"
#include "common/data/schema.h"
#include "common/ids.h"
#include "io/network.h"

namespace nyala {

/// Where a tablet was when the metadata was read. A client corrects it from the servers' hints.
struct TabletRoute {
  TabletId id;
  Partition partition;
  /// The voters. The presumed leader is first.
  std::vector<Address> replicas;
  /// Set if the range was added later. No snapshot up to it has a row in the tablet.
  Timestamp creation_timestamp;
  /// Producers have written to a removed tablet that had some of this one's keys.
  bool has_removed_producers = false;
  /// The tablet that was created empty and has been split into this one, or else `id`.
  TabletId origin_id = id;
};

struct Table {
  TableId id;
  std::string name;
  Schema schema;
  PartitionSchema partition_schema;
  /// Every snapshot this recent can be read without a lease.
  Duration history_window{};
  /// The time of the last truncation or range removal. No earlier snapshot can be read.
  Timestamp earliest_snapshot;
  /// Sorted by bucket, then by range, then by subbucket.
  std::vector<TabletRoute> tablets;
  SqlRules sql_rules;
  /// The last commit timestamp of a transaction with DDL that removed tablets of the table.
  Timestamp catalog_commit_time;
  /// Zero if unknown. A client of another cluster rejects the handle.
  ClusterId cluster_id;
  /// Before this timestamp, the name of the table or of a column may have denoted another one. A
  /// scan through this handle rejects such a snapshot with kSnapshotTooOld.
  Timestamp name_reuse_time;
  /// It has few tablets, until the masters learn of many rows or of a bulk load.
  bool is_small = false;
  /// The table's former names that another table has taken, and the names that it had before those,
  /// each with the timestamp of the first such reuse. encode_table omits this field and the rest.
  std::map<std::string, Timestamp> lost_names;
  /// By the name of a renamed column, its former names, oldest first. Only with name_reuse_time.
  std::map<std::string, std::vector<std::string>> former_column_names;
  /// When a value of an enum type of its columns was last renamed.
  Timestamp enum_rename_time;
};

/// Immutable, so any number of clients and threads may share it. A client needs no master to read
/// and write through a handle. It uses the newest schema version that it has seen of each table,
/// and fetches a newer one when a tablet requires it.
using TableHandle = std::shared_ptr<const Table>;

/// Returns the ascending ranges of `table`. Without a range column, it has one unbounded range.
std::vector<KeyRange> list_table_ranges(const Table& table);

/// Returns the tablet that holds `key`. Requires that a range of `table` covers it.
const TabletRoute& find_route(const Table& table, const PartitionKey& key);

std::string encode_table(const Table& table);
/// Decodes and validates untrusted bytes.
Result<TableHandle> decode_table(std::string_view encoded);

}  // namespace nyala
