// compute_answer of reference_table.h: each query as a plain loop over the rows.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <ranges>
#include <thread>

#include "workload/panels.h"
#include "workload/query_load.h"
#include "workload/reference_table.h"

namespace nyala::workload {
namespace {

const size_t kStatus = find_column_index("status");
const size_t kRegion = find_column_index("region");
const size_t kCarrier = find_column_index("carrier");
const size_t kTrackingCode = find_column_index("tracking_code");
const size_t kDestinationCity = find_column_index("destination_city");
const size_t kPromisedAt = find_column_index("promised_at");
const size_t kEta = find_column_index("eta");
const size_t kTruckId = find_column_index("truck_id");
const size_t kCustomerId = find_column_index("customer_id");
const size_t kDepotId = find_column_index("depot_id");
const size_t kRouteId = find_column_index("route_id");
const size_t kWeight = find_column_index("weight_kg");
const size_t kEventSequence = find_column_index("event_seq");
const size_t kCharge = find_column_index("charge");

struct RowReader {
  const ReferenceTable& table;
  uint64_t shipment_id;
  RowVersions versions;

  Value read_value(size_t column_index) const {
    TextBuffer buffer;
    return copy_value(table.get_value(shipment_id, versions, column_index, buffer));
  }
  std::optional<int64_t> read_integer(size_t column_index) const {
    TextBuffer buffer;
    const ValueView value = table.get_value(shipment_id, versions, column_index, buffer);
    const auto* integer = std::get_if<int64_t>(&value);
    return integer ? std::optional(*integer) : std::nullopt;
  }
  /// Returns false for NULL.
  bool test_text(size_t column_index, const auto& predicate) const {
    TextBuffer buffer;
    const ValueView value = table.get_value(shipment_id, versions, column_index, buffer);
    const auto* text = std::get_if<std::string_view>(&value);
    return text && predicate(*text);
  }
  bool is_undelivered() const {
    return test_text(kStatus, [](std::string_view status) { return status != "delivered"; });
  }
  /// Every query filters on a static column, so it sees only the rows that an insert created.
  bool is_inserted() const {
    return versions.get_version(ColumnGroup::kStatic) != RowVersions::kUnset;
  }
};

struct Totals {
  int64_t count = 0;
  std::optional<int64_t> sum;
  std::optional<int64_t> maximum;
  std::optional<int64_t> minimum;
  std::vector<bool> has_truck;

  void add_totals(const Totals& other) {
    count += other.count;
    if (other.sum) sum = sum.value_or(0) + *other.sum;
    maximum = std::max(maximum, other.maximum);
    if (other.minimum) minimum = std::min(minimum.value_or(INT64_MAX), *other.minimum);
    for (size_t truck_id = 0; truck_id < other.has_truck.size(); ++truck_id) {
      if (other.has_truck[truck_id]) add_truck(truck_id);
    }
  }
  void add_truck(size_t truck_id) {
    has_truck.resize(std::max(has_truck.size(), truck_id + 1));
    has_truck[truck_id] = true;
  }
};

/// A Row that needs no allocation for up to two values.
using GroupKey = absl::InlinedVector<Value, 2>;
using Groups = absl::flat_hash_map<GroupKey, Totals>;

Row make_row(const GroupKey& key) { return {key.begin(), key.end()}; }

Value make_value(std::optional<int64_t> integer) { return integer ? Value(*integer) : Value(); }

void keep_first_rows(std::vector<Row>& rows, size_t limit, const auto& get_sort_key) {
  std::ranges::sort(rows, {}, get_sort_key);
  rows.resize(std::min(rows.size(), limit));
}

void keep_first_open_shipments(std::vector<Row>& rows) {
  keep_first_rows(rows, 50,
                  [](const Row& row) { return std::tuple(is_null(row[4]), row[4], row[0]); });
}

/// Bounds the memory: in a large table, one customer has tens of millions of open shipments.
void prune_open_shipments(Groups& groups) {
  constexpr size_t kMaxCandidateCount = 200;
  if (groups.size() < kMaxCandidateCount) return;
  auto rows = std::ranges::to<std::vector<Row>>(groups | std::views::keys |
                                                std::views::transform(make_row));
  keep_first_open_shipments(rows);
  groups.clear();
  for (const Row& row : rows) groups.try_emplace(GroupKey(row.begin(), row.end()));
}

void accumulate_row(const Query& query, std::span<const std::string> parameters,
                    const RowReader& row, Groups& groups) {
  const auto is_text_parameter = [&](std::string_view text) {
    return std::ranges::contains(parameters, text);
  };
  switch (query.kind) {
    case QueryKind::kStatusBoard:
    case QueryKind::kAllTime:
      if (row.test_text(kRegion, is_text_parameter)) {
        groups[{row.read_value(kStatus)}].add_totals(
            {1, row.read_integer(kWeight), row.read_integer(kEta)});
      }
      break;
    case QueryKind::kLateByHour:
      if (const auto eta = row.read_integer(kEta), promised_at = row.read_integer(kPromisedAt);
          eta > promised_at) {
        const int64_t hour = *promised_at - *promised_at % kMicrosecondsPerHour;
        groups[{row.read_value(kCarrier), hour}].add_totals({1, *eta - *promised_at});
      }
      break;
    case QueryKind::kTopCustomers:
      if (row.is_undelivered())
        groups[{row.read_value(kCustomerId)}].add_totals({1, row.read_integer(kCharge)});
      break;
    case QueryKind::kCustomerOpen:
      if (row.read_integer(kCustomerId) == query.customer_id && row.is_undelivered()) {
        groups[{row.read_value(0), row.read_value(kTrackingCode), row.read_value(kStatus),
                row.read_value(kDestinationCity), row.read_value(kEta)}];
        prune_open_shipments(groups);
      }
      break;
    case QueryKind::kCustomerSummary:
      if (row.read_integer(kCustomerId) == query.customer_id)
        groups[{row.read_value(kStatus)}].add_totals({1, row.read_integer(kCharge)});
      break;
    case QueryKind::kDepotJoin: {
      Totals& totals = groups[{std::string(get_depot_country(*row.read_integer(kDepotId)))}];
      ++totals.count;
      if (const auto truck_id = row.read_integer(kTruckId)) totals.add_truck(*truck_id);
      break;
    }
    case QueryKind::kLongScan: {
      // The checksum wraps, so it is kept in two halves whose sums cannot overflow.
      const uint64_t hash = hash_row({row.read_value(0), row.read_value(kStatus),
                                      row.read_value(kEventSequence), row.read_value(kCharge)});
      groups[{int64_t{0}}].add_totals({1, static_cast<int64_t>(hash & 0xffffffff)});
      groups[{int64_t{1}}].add_totals({1, static_cast<int64_t>(hash >> 32)});
      break;
    }
    case QueryKind::kPanel:
      if (const Panel& panel = get_panel(query.panel_index);
          row.test_text(panel.filter_index, is_text_parameter)) {
        const auto measure = row.read_integer(panel.measure_index);
        // A sum of timestamps would overflow.
        const auto term = panel.function == PanelFunction::kSum ? measure : std::nullopt;
        groups[{row.read_value(panel.group_index)}].add_totals({1, term, measure, measure});
      }
      break;
    case QueryKind::kDistinctCount:
      // A tracking code contains its shipment's ID, so all are distinct.
      ++groups[{row.read_value(kRegion)}].count;
      break;
    case QueryKind::kLargeJoin:
      if (const uint64_t distance = *row.read_integer(kDepotId);
          row.shipment_id >= query.first_recent_id + distance) {
        const uint64_t id = row.shipment_id - distance;
        if (const RowReader other{row.table, id, row.table.get_versions(id)}; other.is_inserted())
          groups[{row.read_value(kRegion)}].add_totals({1, other.read_integer(kCharge)});
      }
      break;
    case QueryKind::kLargeSort: {
      const auto weight = row.read_integer(kWeight);
      groups[{row.read_value(kRouteId)}].add_totals({1, std::nullopt, weight, weight});
      break;
    }
    case QueryKind::kDeepPage:
      ++groups[{row.read_value(kWeight)}].count;
      break;
    case QueryKind::kTrack:
    case QueryKind::kFindByCode:
      std::unreachable();
  }
}

Groups accumulate_rows(const ReferenceTable& table, const Query& query, const auto& add_row) {
  std::vector<Groups> parts(std::thread::hardware_concurrency());
  const uint64_t first_id = std::min(query.first_recent_id, table.get_end_id());
  const uint64_t id_count = table.get_end_id() - first_id;
  run_in_parallel(parts.size(), [&](size_t part) {
    for (uint64_t id = first_id + id_count * part / parts.size();
         id < first_id + id_count * (part + 1) / parts.size(); ++id) {
      const RowReader row{table, id, table.get_versions(id)};
      if (row.is_inserted()) add_row(row, parts[part]);
    }
  });
  Groups groups;
  for (const Groups& part : parts) {
    for (const auto& [key, totals] : part) groups[key].add_totals(totals);
  }
  return groups;
}

/// The steps between sorted weights add up to their range.
Row sum_weight_steps(const Groups& groups_by_route) {
  Totals totals;
  for (const Totals& route : groups_by_route | std::views::values) {
    totals.add_totals({route.count, route.count > 1 ? std::optional(*route.maximum - *route.minimum)
                                                    : std::nullopt});
  }
  return {totals.count, make_value(totals.sum)};
}

/// Finds the weights on the page from their counts, and sorts only the rows that have those.
std::vector<Row> read_page(const ReferenceTable& table, const Query& query,
                           const Groups& groups_by_weight) {
  std::map<int64_t, uint64_t> counts;
  for (const auto& [key, totals] : groups_by_weight)
    counts[std::get<int64_t>(key[0])] = totals.count;
  uint64_t offset = get_page_offset(table.get_dataset());
  auto first = counts.begin();
  for (; first != counts.end() && first->second <= offset; ++first) offset -= first->second;
  if (first == counts.end()) return {};
  int64_t last_weight = 0;
  uint64_t row_count = 0;
  for (auto entry = first; entry != counts.end() && row_count < offset + kPageRowCount; ++entry) {
    last_weight = entry->first;
    row_count += entry->second;
  }
  const Groups candidates =
      accumulate_rows(table, query, [&](const RowReader& row, Groups& groups) {
        if (const auto weight = row.read_integer(kWeight);
            weight >= first->first && weight <= last_weight)
          groups[{row.read_value(0), row.read_value(kTrackingCode), *weight}];
      });
  auto rows =
      std::ranges::to<std::vector>(candidates | std::views::keys | std::views::transform(make_row));
  keep_first_rows(rows, offset + kPageRowCount,
                  [](const Row& row) { return std::tie(row[2], row[0]); });
  rows.erase(rows.begin(), rows.begin() + offset);
  return rows;
}

Row make_output_row(const Query& query, Row row, const Totals& totals) {
  const QueryKind kind = query.kind;
  if (kind == QueryKind::kStatusBoard || kind == QueryKind::kAllTime) {
    row.insert(row.end(), {totals.count, make_value(totals.sum), make_value(totals.maximum)});
  } else if (kind == QueryKind::kLateByHour) {
    row.insert(row.end(), {totals.count, (*totals.sum + totals.count / 2) / totals.count});
  } else if (kind == QueryKind::kTopCustomers) {
    row.push_back(make_value(totals.sum));
  } else if (kind == QueryKind::kPanel) {
    const std::array results = {totals.sum, totals.minimum, totals.maximum};
    const PanelFunction function = get_panel(query.panel_index).function;
    row.insert(row.end(), {totals.count, make_value(results[std::to_underlying(function)])});
  } else if (kind == QueryKind::kDistinctCount) {
    row.emplace_back(totals.count);
  } else if (kind == QueryKind::kCustomerSummary || kind == QueryKind::kLargeJoin) {
    row.insert(row.end(), {totals.count, make_value(totals.sum)});
  } else if (kind == QueryKind::kDepotJoin) {
    row.insert(row.end(), {totals.count, int64_t{std::ranges::count(totals.has_truck, true)}});
  }
  return row;
}

}  // namespace

std::vector<Row> compute_answer(const ReferenceTable& table, const Query& query) {
  std::vector<Row> rows;
  if (query.kind == QueryKind::kTrack || query.kind == QueryKind::kFindByCode) {
    const RowReader reader{table, query.shipment_id, table.get_versions(query.shipment_id)};
    if (!reader.versions.is_present()) return rows;
    // A code contains its shipment's ID, so no other row can have it.
    if (query.kind == QueryKind::kFindByCode &&
        reader.read_value(kTrackingCode) !=
            Value(get_query_parameters(query, table.get_dataset())[0]))
      return rows;
    Row& row = rows.emplace_back();
    while (row.size() < get_shipment_columns().size()) row.push_back(reader.read_value(row.size()));
    return rows;
  }
  const std::vector<std::string> parameters = get_query_parameters(query, table.get_dataset());
  Groups groups = accumulate_rows(table, query, [&](const RowReader& row, Groups& part) {
    accumulate_row(query, parameters, row, part);
  });
  if (query.kind == QueryKind::kLargeSort) return {sum_weight_steps(groups)};
  if (query.kind == QueryKind::kDeepPage) return read_page(table, query, groups);
  if (query.kind == QueryKind::kLongScan) {
    const Totals high = groups[{int64_t{1}}];
    const uint64_t checksum =
        (static_cast<uint64_t>(high.sum.value_or(0)) << 32) + groups[{int64_t{0}}].sum.value_or(0);
    return {{high.count, static_cast<int64_t>(checksum)}};
  }
  for (const auto& [key, totals] : groups)
    rows.push_back(make_output_row(query, make_row(key), totals));
  if (query.kind == QueryKind::kTopCustomers) {
    keep_first_rows(rows, 20, [](const Row& row) {
      return std::pair(-std::get<int64_t>(row[1]), std::get<int64_t>(row[0]));
    });
  } else if (query.kind == QueryKind::kCustomerOpen) {
    keep_first_open_shipments(rows);
  }
  return rows;
}

}  // namespace nyala::workload
