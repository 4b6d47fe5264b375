// What must hold before DDL is acknowledged. Sans-IO.
#pragma once

#include <map>
#include <string>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// Until these hold, a client with an older catalog or older routes could read removed rows, or
/// have writes acknowledged that are then lost or that the DDL forbids.
class DdlRequirements {
 public:
  explicit DdlRequirements(const pb::DdlEntry& entry);
  DdlRequirements(const Catalog& catalog, const pb::WaitForDdlRequest& request);

  /// Returns the position of the DDL log that every gateway needs, or 0.
  uint64_t get_gateway_position() const { return gateway_position_; }
  bool needs_tablets() const { return !tables_.empty(); }
  /// Errors: kOutcomeUnknown.
  Result<void> check_tablets(const Catalog& catalog, const ClusterView& view) const;

 private:
  struct TableRequirement {
    std::string name;
    /// Otherwise it suffices that the table's dropped tablets are fenced.
    bool needs_schema_version = false;
  };

  static std::map<TableId, TableRequirement> list_table_requirements(const pb::DdlEntry& entry);

  uint64_t gateway_position_ = 0;
  std::multimap<TableId, TableRequirement> tables_;
};

}  // namespace nyala
