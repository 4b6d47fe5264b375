// Catalog changes and the DDL log of the SQL gateways.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "client/table.h"

namespace nyala {

struct CreateTable {
  std::string name;
  Schema schema;
  /// A bucket_count of 0 lets the master choose.
  PartitionSchema partition_schema{.bucket_count = 0};
};

struct TableSummary {
  TableId id;
  std::string name;
};

struct CatalogChange {};
struct CatalogChangeResult {};
struct DdlLog {};

}  // namespace nyala
