// The queries of the dashboards and of the customers' portal, and their parameters.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/random.h"
#include "workload/shipments.h"

namespace nyala::workload {

enum class QueryKind : uint8_t {
  kStatusBoard,
  kAllTime,
  kLateByHour,
  kTopCustomers,
  kCustomerOpen,
  kDepotJoin,
  kTrack,
  kCustomerSummary,
  kFindByCode,
  kLongScan,  ///< Read through a cursor, and not part of the mix.
};
inline constexpr size_t kMixedQueryKindCount = std::to_underlying(QueryKind::kLongScan);

std::string_view format_as(QueryKind kind);

/// Each kind uses some of the parameters.
struct Query {
  QueryKind kind = QueryKind::kStatusBoard;
  /// Rows created before this shipment are not recent.
  uint64_t first_recent_id = 0;
  std::array<std::string_view, 3> regions;
  int64_t customer_id = 0;
  uint64_t shipment_id = 0;
};

enum class QueryMix : uint8_t { kDashboard, kPortal };

bool is_in_mix(QueryKind kind, QueryMix mix);
QueryKind draw_query_kind(QueryMix mix, Random& random);
Query draw_query(QueryKind kind, const Dataset& dataset, uint64_t next_shipment_id, Random& random);

const std::string& get_query_sql(QueryKind kind);
std::vector<std::string> get_query_parameters(const Query& query, const Dataset& dataset);

}  // namespace nyala::workload
