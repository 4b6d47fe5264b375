// Detects the rows that the source has sent although their table's row filter excludes them. It
// does so while the table's schema is published, which no catalog read may ever see.
#pragma once

#include <map>
#include <set>

#include "ingest/postgres/replication_messages.h"
#include "ingest/postgres/source_catalog.h"

namespace nyala {

struct RowFilter {
  /// The SourceColumn::number of each column of `condition`.
  std::vector<int32_t> column_numbers;
  /// Converts the text columns c<number> to the names, types and collations of the table.
  std::string select_list;
  std::string condition;
};

/// By the OID of the table.
using RowFilters = std::map<uint32_t, RowFilter>;

/// Waits for the exclusive locks on the tables that have a filter.
Result<RowFilters> read_row_filters(PostgresConnection& connection,
                                    const std::string& publication_name);

/// Has the source evaluate one table's filter.
class RowFilterCheck {
 public:
  /// Returns nothing if `table` lacks a column of `filter`. The references must outlive the result.
  static std::optional<RowFilterCheck> create_check(PostgresConnection& connection,
                                                    const RowFilter& filter,
                                                    const SourceTable& table);

  /// `tuple` has the table's columns. Returns true if the caller should call check_rows now.
  bool add_row(const Tuple& tuple);
  /// True if the filter accepts all rows since the last call.
  Result<bool> check_rows();

 private:
  RowFilterCheck(PostgresConnection& connection, const RowFilter& filter)
      : connection_(&connection), filter_(&filter) {}

  PostgresConnection* connection_;
  const RowFilter* filter_;
  /// Of the filter's columns, in a tuple.
  std::vector<size_t> value_indexes_;
  /// The distinct rows of a VALUES list.
  std::set<std::string> rows_;
  size_t size_bytes_ = 0;
};

}  // namespace nyala
