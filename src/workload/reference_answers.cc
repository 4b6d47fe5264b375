// compute_answer of reference_table.h: each query as a plain loop over the rows.
#include <absl/container/flat_hash_map.h>

#include <ranges>
#include <thread>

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
    const Value value = read_value(column_index);
    return is_null(value) ? std::nullopt : std::optional(std::get<int64_t>(value));
  }
  bool is_undelivered() const {
    const Value status = read_value(kStatus);
    return !is_null(status) && std::get<std::string>(status) != "delivered";
  }
};

struct Totals {
  int64_t count = 0;
  std::optional<int64_t> sum;
  std::optional<int64_t> maximum;
  std::vector<bool> has_truck;

  void add_totals(const Totals& other) {
    count += other.count;
    if (other.sum) sum = sum.value_or(0) + *other.sum;
    maximum = std::max(maximum, other.maximum);
    for (size_t truck_id = 0; truck_id < other.has_truck.size(); ++truck_id) {
      if (other.has_truck[truck_id]) add_truck(truck_id);
    }
  }
  void add_truck(size_t truck_id) {
    has_truck.resize(std::max(has_truck.size(), truck_id + 1));
    has_truck[truck_id] = true;
  }
};

struct RowHash {
  size_t operator()(const Row& row) const { return hash_row(row); }
};
using Groups = absl::flat_hash_map<Row, Totals, RowHash>;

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
  auto rows = std::ranges::to<std::vector<Row>>(groups | std::views::keys);
  keep_first_open_shipments(rows);
  groups.clear();
  for (Row& row : rows) groups.try_emplace(std::move(row));
}

void accumulate_row(const Query& query, const RowReader& row, Groups& groups) {
  switch (query.kind) {
    case QueryKind::kStatusBoard:
    case QueryKind::kAllTime:
      if (std::ranges::contains(query.regions, std::get<std::string>(row.read_value(kRegion)))) {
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
    case QueryKind::kTrack:
    case QueryKind::kFindByCode:
      std::unreachable();
  }
}

/// Every query filters on a static column, so it sees only the rows that an insert created.
Groups accumulate_rows(const ReferenceTable& table, const Query& query) {
  std::vector<Groups> parts(std::thread::hardware_concurrency());
  const uint64_t first_id = std::min(query.first_recent_id, table.get_end_id());
  const uint64_t id_count = table.get_end_id() - first_id;
  run_in_parallel(parts.size(), [&](size_t part) {
    for (uint64_t id = first_id + id_count * part / parts.size();
         id < first_id + id_count * (part + 1) / parts.size(); ++id) {
      const RowReader row{table, id, table.get_versions(id)};
      if (row.versions.get_version(ColumnGroup::kStatic) != RowVersions::kUnset)
        accumulate_row(query, row, parts[part]);
    }
  });
  Groups groups;
  for (const Groups& part : parts) {
    for (const auto& [key, totals] : part) groups[key].add_totals(totals);
  }
  return groups;
}

Row make_output_row(QueryKind kind, Row row, const Totals& totals) {
  if (kind == QueryKind::kStatusBoard || kind == QueryKind::kAllTime) {
    row.insert(row.end(), {totals.count, make_value(totals.sum), make_value(totals.maximum)});
  } else if (kind == QueryKind::kLateByHour) {
    row.insert(row.end(), {totals.count, (*totals.sum + totals.count / 2) / totals.count});
  } else if (kind == QueryKind::kTopCustomers) {
    row.push_back(make_value(totals.sum));
  } else if (kind == QueryKind::kCustomerSummary) {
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
  Groups groups = accumulate_rows(table, query);
  if (query.kind == QueryKind::kLongScan) {
    const Totals high = groups[{int64_t{1}}];
    const uint64_t checksum =
        (static_cast<uint64_t>(high.sum.value_or(0)) << 32) + groups[{int64_t{0}}].sum.value_or(0);
    return {{high.count, static_cast<int64_t>(checksum)}};
  }
  for (const auto& [key, totals] : groups) rows.push_back(make_output_row(query.kind, key, totals));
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
