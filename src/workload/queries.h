// The queries of the dashboards, of the customers' portal and of analysts, and their parameters.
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
  kPanel,
  // The rest are not part of a mix.
  kLongScan,
  kDistinctCount,
  kLargeJoin,
  kLargeSort,
  kDeepPage,
};
inline constexpr size_t kMixedQueryKindCount = std::to_underlying(QueryKind::kLongScan);
inline constexpr size_t kPageRowCount = 50;

std::string_view format_as(QueryKind kind);

/// Each kind uses some of the parameters.
struct Query {
  QueryKind kind = QueryKind::kStatusBoard;
  /// Indexes of kRegions.
  std::array<uint8_t, 3> region_indexes{};
  uint16_t panel_index = 0;
  /// Rows created before this shipment are not recent.
  uint64_t first_recent_id = 0;
  int64_t customer_id = 0;
  /// The row to find, or whose initial value a panel filters on.
  uint64_t shipment_id = 0;
};

enum class QueryMix : uint8_t { kDashboard, kPortal, kPanels };
inline constexpr size_t kQueryMixCount = 3;

bool is_in_mix(QueryKind kind, QueryMix mix);
QueryKind draw_query_kind(QueryMix mix, Random& random);
/// Leaves Query::panel_index at 0.
Query draw_query(QueryKind kind, const Dataset& dataset, uint64_t next_shipment_id, Random& random);

const std::string& get_query_sql(const Query& query);
std::vector<std::string> get_query_parameters(const Query& query, const Dataset& dataset);
/// Returns the statement with literals in place of its parameters.
std::string format_query(const Query& query, const Dataset& dataset);
/// The OFFSET of kDeepPage.
uint64_t get_page_offset(const Dataset& dataset);

}  // namespace nyala::workload
