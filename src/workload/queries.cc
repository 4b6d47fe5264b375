#include "workload/queries.h"

#include <algorithm>

#include "workload/sql_connection.h"

namespace nyala::workload {
namespace {

/// Bounds the long scan on tables larger than the single-machine profiles.
constexpr uint64_t kMaxLongScanRows = 5'000'000;

struct QueryDefinition {
  std::string_view name;
  uint64_t share_percent;
  std::string sql;
};

const QueryDefinition& get_definition(QueryKind kind) {
  static const auto definitions = std::to_array<QueryDefinition>({
      {"status_board", 30,
       "SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments "
       "WHERE created_at >= $1 AND region IN ($2, $3, $4) GROUP BY status"},
      {"all_time", 10,
       "SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments "
       "WHERE region IN ($1, $2, $3) GROUP BY status"},
      {"late_by_hour", 15,
       "SELECT carrier, date_trunc('hour', promised_at), count(*), avg(eta - promised_at) "
       "FROM shipments WHERE created_at >= $1 AND eta > promised_at GROUP BY 1, 2"},
      {"top_customers", 5,
       "SELECT customer_id, sum(charge) FROM shipments WHERE created_at >= $1 "
       "AND status <> 'delivered' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"},
      {"customer_open", 15,
       "SELECT shipment_id, tracking_code, status, destination_city, eta FROM shipments "
       "WHERE created_at >= $1 AND customer_id = $2 AND status <> 'delivered' "
       "ORDER BY eta, shipment_id LIMIT 50"},
      {"depot_join", 5,
       "SELECT d.country, count(*), count(DISTINCT s.truck_id) "
       "FROM shipments s JOIN depots d USING (depot_id) WHERE s.created_at >= $1 GROUP BY 1"},
      {"track", 20, "SELECT * FROM shipments WHERE shipment_id = $1"},
      {"long_scan", 0,
       "SELECT shipment_id, status, event_seq, charge FROM shipments WHERE created_at >= $1"},
  });
  return definitions[std::to_underlying(kind)];
}

}  // namespace

std::string_view format_as(QueryKind kind) { return get_definition(kind).name; }

const std::string& get_query_sql(QueryKind kind) { return get_definition(kind).sql; }

QueryKind draw_query_kind(Random& random) {
  uint64_t percentile = random.draw_below(100);
  for (uint8_t index = 0;; ++index) {
    const QueryKind kind{index};
    if (percentile < get_definition(kind).share_percent) return kind;
    percentile -= get_definition(kind).share_percent;
  }
}

Query draw_query(QueryKind kind, const Dataset& dataset, uint64_t next_shipment_id,
                 Random& random) {
  static const ZipfDistribution customer_distribution(kCustomerCount);
  uint64_t recent_row_count = dataset.get_recent_row_count();
  if (kind == QueryKind::kLongScan) recent_row_count = std::min(recent_row_count, kMaxLongScanRows);
  Query query{
      .kind = kind,
      .first_recent_id = kind == QueryKind::kAllTime ? 0 : next_shipment_id - recent_row_count,
      .customer_id = get_customer_id(customer_distribution.get_rank(random.draw_fraction())),
      .shipment_id = next_shipment_id - 1 - random.draw_below(recent_row_count)};
  std::ranges::sample(kRegions, query.regions.begin(), query.regions.size(), random);
  return query;
}

std::vector<std::string> get_query_parameters(const Query& query, const Dataset& dataset) {
  if (query.kind == QueryKind::kTrack) return {std::to_string(query.shipment_id)};
  std::vector<std::string> parameters;
  if (query.kind != QueryKind::kAllTime)
    parameters.push_back(format_time(dataset.get_creation_time(query.first_recent_id)));
  if (query.kind == QueryKind::kCustomerOpen)
    parameters.push_back(std::to_string(query.customer_id));
  if (query.kind == QueryKind::kStatusBoard || query.kind == QueryKind::kAllTime) {
    parameters.insert(parameters.end(), query.regions.begin(), query.regions.end());
  }
  return parameters;
}

}  // namespace nyala::workload
