#include "workload/queries.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <ranges>

#include "workload/panels.h"
#include "workload/sql_connection.h"

namespace nyala::workload {
namespace {

/// Bounds the long scan on tables larger than the single-machine profiles.
constexpr uint64_t kMaxLongScanRows = 5'000'000;
constexpr uint64_t kMaxPageOffset = 1'000'000;

struct QueryDefinition {
  std::string_view name;
  /// Relative frequencies, by QueryMix.
  std::array<uint64_t, kQueryMixCount> weights;
  std::string sql;
};

const QueryDefinition& get_definition(QueryKind kind) {
  static const auto definitions = std::to_array<QueryDefinition>({
      {"status_board",
       {30, 0},
       "SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments "
       "WHERE created_at >= $1 AND region IN ($2, $3, $4) GROUP BY status"},
      {"all_time",
       {10, 0},
       "SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments "
       "WHERE region IN ($1, $2, $3) GROUP BY status"},
      {"late_by_hour",
       {15, 0},
       "SELECT carrier, date_trunc('hour', promised_at), count(*), avg(eta - promised_at) "
       "FROM shipments WHERE created_at >= $1 AND eta > promised_at GROUP BY 1, 2"},
      {"top_customers",
       {5, 0},
       "SELECT customer_id, sum(charge) FROM shipments WHERE created_at >= $1 "
       "AND status <> 'delivered' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"},
      {"customer_open",
       {15, 1},
       "SELECT shipment_id, tracking_code, status, destination_city, eta FROM shipments "
       "WHERE created_at >= $1 AND customer_id = $2 AND status <> 'delivered' "
       "ORDER BY eta, shipment_id LIMIT 50"},
      {"depot_join",
       {5, 0},
       "SELECT d.country, count(*), count(DISTINCT s.truck_id) "
       "FROM shipments s JOIN depots d USING (depot_id) WHERE s.created_at >= $1 GROUP BY 1"},
      {"track", {20, 0}, "SELECT * FROM shipments WHERE shipment_id = $1"},
      {"customer_summary",
       {0, 1},
       "SELECT status, count(*), sum(charge) FROM shipments "
       "WHERE created_at >= $1 AND customer_id = $2 GROUP BY status"},
      {"find_by_code", {0, 1}, "SELECT * FROM shipments WHERE tracking_code = $1"},
      {"panel", {0, 0, 1}, ""},
      {"long_scan",
       {},
       "SELECT shipment_id, status, event_seq, charge FROM shipments WHERE created_at >= $1"},
      {"distinct_count",
       {},
       "SELECT region, count(DISTINCT tracking_code) FROM shipments WHERE created_at >= $1 "
       "GROUP BY 1"},
      {"large_join",
       {},
       "SELECT a.region, count(*), sum(b.charge) FROM shipments a "
       "JOIN shipments b ON b.shipment_id = a.shipment_id - a.depot_id "
       "WHERE a.created_at >= $1 AND b.created_at >= $1 GROUP BY 1"},
      {"large_sort",
       {},
       "SELECT count(*), sum(abs(step)) FROM (SELECT weight_kg - lag(weight_kg) OVER "
       "(PARTITION BY route_id ORDER BY weight_kg) AS step FROM shipments "
       "WHERE created_at >= $1) steps"},
      {"deep_page",
       {},
       fmt::format("SELECT shipment_id, tracking_code, weight_kg FROM shipments "
                   "WHERE created_at >= $1 ORDER BY weight_kg, shipment_id LIMIT {} OFFSET $2",
                   kPageRowCount)},
  });
  return definitions[std::to_underlying(kind)];
}

uint64_t get_weight(QueryKind kind, QueryMix mix) {
  return get_definition(kind).weights[std::to_underlying(mix)];
}

}  // namespace

std::string_view format_as(QueryKind kind) { return get_definition(kind).name; }

const std::string& get_query_sql(const Query& query) {
  return query.kind == QueryKind::kPanel ? get_panel(query.panel_index).sql
                                         : get_definition(query.kind).sql;
}

uint64_t get_page_offset(const Dataset& dataset) {
  return std::min(dataset.get_recent_row_count() / 2, kMaxPageOffset);
}

bool is_in_mix(QueryKind kind, QueryMix mix) { return get_weight(kind, mix) > 0; }

QueryKind draw_query_kind(QueryMix mix, Random& random) {
  uint64_t total_weight = 0;
  for (uint8_t index = 0; index < kMixedQueryKindCount; ++index)
    total_weight += get_weight(QueryKind{index}, mix);
  uint64_t position = random.draw_below(total_weight);
  for (uint8_t index = 0;; ++index) {
    const QueryKind kind{index};
    if (position < get_weight(kind, mix)) return kind;
    position -= get_weight(kind, mix);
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
  if (kind == QueryKind::kFindByCode) {
    query.shipment_id =
        next_shipment_id - 1 - ZipfDistribution(recent_row_count).get_rank(random.draw_fraction());
  }
  std::ranges::sample(std::views::iota(uint8_t{0}, uint8_t{kRegions.size()}),
                      query.region_indexes.begin(), query.region_indexes.size(), random);
  return query;
}

std::vector<std::string> get_query_parameters(const Query& query, const Dataset& dataset) {
  if (query.kind == QueryKind::kTrack) return {std::to_string(query.shipment_id)};
  const auto get_initial_text = [&](size_t column_index) {
    TextBuffer buffer;
    return std::string(std::get<std::string_view>(
        dataset.generate_value(column_index, query.shipment_id, 0, buffer)));
  };
  if (query.kind == QueryKind::kFindByCode)
    return {get_initial_text(find_column_index("tracking_code"))};
  std::vector<std::string> parameters;
  if (query.kind != QueryKind::kAllTime)
    parameters.push_back(format_time(dataset.get_creation_time(query.first_recent_id)));
  if (query.kind == QueryKind::kCustomerOpen || query.kind == QueryKind::kCustomerSummary)
    parameters.push_back(std::to_string(query.customer_id));
  if (query.kind == QueryKind::kStatusBoard || query.kind == QueryKind::kAllTime) {
    for (const uint8_t index : query.region_indexes) parameters.emplace_back(kRegions[index]);
  }
  if (query.kind == QueryKind::kPanel)
    parameters.push_back(get_initial_text(get_panel(query.panel_index).filter_index));
  if (query.kind == QueryKind::kDeepPage)
    parameters.push_back(std::to_string(get_page_offset(dataset)));
  return parameters;
}

std::string format_query(const Query& query, const Dataset& dataset) {
  std::vector<std::pair<std::string, std::string>> literals;
  for (const std::string& parameter : get_query_parameters(query, dataset))
    literals.emplace_back(fmt::format("${}", literals.size() + 1), fmt::format("'{}'", parameter));
  return absl::StrReplaceAll(get_query_sql(query), literals);
}

}  // namespace nyala::workload
