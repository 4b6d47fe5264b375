#include "tserver/table_activity.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

constexpr size_t kMaxFailedStatementCount = 1024;
constexpr char kOtherLabel[] = "(other)";

/// By TableActivity::Kind.
constexpr std::array kRowTexts = {"native reads of", "view maintenance for", "native writes to"};

constexpr std::pair<const char*, const char*> kMetrics[] = {
    {"nyala_table_reads_total", "Read requests"},
    {"nyala_table_read_cpu_seconds_total", "CPU time of read requests"},
    {"nyala_table_written_rows_total", "Rows that this server has changed as leader"}};

}  // namespace

TableActivity::TableActivity(MetricRegistry& registry) {
  for (const auto& [name, help] : kMetrics)
    families_.push_back(&prometheus::BuildCounter().Name(name).Help(help).Register(registry));
}

void TableActivity::record_request(const Request& request) {
  const WorkCounters counters{.call_count = 1,
                              .error_count = request.has_failed,
                              .row_count = request.written_row_count,
                              .transferred_bytes = request.size_bytes,
                              .total_time = request.latency,
                              .server_cpu_time = request.cpu_time,
                              .max_time = request.latency,
                              .slowest_call_time = request.latency};
  if (request.table_id) {
    TableSums& sums = sums_[request.table_id];
    sums.all_requests[std::to_underlying(request.kind)].add_counters(counters);
    if (!request.origin) sums.own_rows[{request.group_id, request.kind}].add_counters(counters);
  }
  if (!request.origin || !request.has_failed || request.cpu_time == Duration()) return;
  const WorkCounters lost_work{.server_cpu_time = request.cpu_time,
                               .slowest_call_time = request.latency};
  const auto [query_id, key, group_id] = *request.origin;
  const HistoryRow row = failed_reads_.size() < kMaxFailedStatementCount
                             ? HistoryRow{.key = key, .query_id = query_id, .counters = lost_work}
                             : make_other_row(lost_work);
  failed_reads_[row.key].add_row(row);
}

std::string TableActivity::get_table_name(TableId table_id) const {
  const auto name = names_.find(table_id);
  return name != names_.end() ? name->second : fmt::format("#{}", table_id);
}

std::string TableActivity::describe_request(const Request& request) const {
  std::string fields;
  if (request.table_id) fields = fmt::format(" table={:?}", get_table_name(request.table_id));
  if (request.origin) fields += fmt::format(" query_id={}", request.origin->query_id);
  return fields;
}

std::vector<HistoryRow> TableActivity::take_rows(const Address& address,
                                                 const GroupLimits& groups) {
  auto rows =
      std::exchange(failed_reads_, {}) | std::views::values | std::ranges::to<std::vector>();
  for (const auto& [table_id, sums] : std::exchange(sums_, {})) {
    const std::string name = get_table_name(table_id);
    update_metrics(name, sums);
    for (const auto& [group_and_kind, counters] : sums.own_rows) {
      const auto [group_id, kind] = group_and_kind;
      std::string query = fmt::format("({} table {})", kRowTexts[std::to_underlying(kind)], name);
      const uint64_t id = compute_query_id(query);
      rows.push_back({.key = id + group_id,
                      .query_id = id,
                      .query = std::move(query),
                      .resource_group = groups.find_name(group_id),
                      .counters = counters});
    }
  }
  for (HistoryRow& row : rows) row.slowest_server = address;
  return rows;
}

void TableActivity::update_metrics(const std::string& table_name, const TableSums& sums) {
  const bool has_label =
      counters_by_label_.contains(table_name) || counters_by_label_.size() < kMaxLabelCount;
  const std::string label = has_label ? table_name : kOtherLabel;
  std::vector<prometheus::Counter*>& counters = counters_by_label_[label];
  if (counters.empty()) {
    for (auto* family : families_) counters.push_back(&family->Add({{"table", label}}));
  }
  WorkCounters reads = sums.all_requests[std::to_underlying(Kind::kRead)];
  reads.add_counters(sums.all_requests[std::to_underlying(Kind::kViewUpdate)]);
  const std::array increments = {
      static_cast<double>(reads.call_count),
      std::chrono::duration<double>(reads.server_cpu_time).count(),
      static_cast<double>(sums.all_requests[std::to_underlying(Kind::kWrite)].row_count)};
  for (const auto [counter, increment] : std::views::zip(counters, increments))
    counter->Increment(increment);
}

void TableActivity::retain_tables(const std::vector<TableId>& sorted_table_ids) {
  absl::erase_if(names_, [&](const auto& entry) {
    return !std::ranges::binary_search(sorted_table_ids, entry.first);
  });
  remove_unused_labels();
}

void TableActivity::remove_unused_labels() {
  std::vector<std::string_view> names(std::from_range, names_ | std::views::values);
  names.emplace_back(kOtherLabel);
  std::ranges::sort(names);
  std::erase_if(counters_by_label_, [&](const auto& entry) {
    if (std::ranges::binary_search(names, std::string_view(entry.first))) return false;
    for (const auto [family, counter] : std::views::zip(families_, entry.second))
      family->Remove(counter);
    return true;
  });
}

}  // namespace nyala
