#include "server/monitoring/history_rows.h"

#include <algorithm>
#include <ranges>

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<WorkCounters> auto& value) {
  codec.code_fields(value.call_count, value.error_count, value.rejection_count, value.row_count,
                    value.transferred_bytes, value.total_time, value.gateway_cpu_time,
                    value.server_cpu_time, value.admission_wait, value.snapshot_wait,
                    value.queue_wait, value.max_time, value.slowest_call_time, value.last_sqlstate);
}
void visit_fields(auto& codec, MessageOf<HistoryPeriod::VersionedRow> auto& value) {
  auto& row = value.row;
  codec.code_fields(value.version, row.query_id, row.role, row.resource_group, row.gateway,
                    row.slowest_server, row.counters);
}
void visit_fields(auto& codec, MessageOf<PeriodId> auto& value) {
  codec.code_fields(value.duration_seconds, value.start_seconds);
  codec.require_condition(
      (value.duration_seconds == kMinuteSeconds || value.duration_seconds == kHourSeconds) &&
      value.start_seconds <= UINT32_MAX);
}
void visit_fields(auto& codec, MessageOf<HistoryPeriod> auto& value) {
  codec.code_fields(value.queries, value.rows);
}
void visit_fields(auto& codec, MessageOf<HistoryPeriods> auto& value) {
  codec.code_fields(value.periods);
}
void visit_fields(auto& codec, MessageOf<HistoryRange> auto& value) {
  codec.code_fields(value.duration_seconds, value.start_seconds, value.end_seconds);
}
void visit_fields(auto& codec, MessageOf<HistoryPage> auto& value) {
  codec.code_fields(value.parts, value.end_seconds);
}

NYALA_INSTANTIATE_MESSAGE(HistoryPeriods);
NYALA_INSTANTIATE_MESSAGE(HistoryRange);
NYALA_INSTANTIATE_MESSAGE(HistoryPage);

namespace {

constexpr uint64_t kMaxMinuteRangeSeconds = uint64_t{3} * kHourSeconds;

/// A server may report the failed reads of a statement for another period than its gateway does.
void complete_server_rows(std::map<PeriodId, std::vector<HistoryRow>>& periods) {
  auto rows = periods | std::views::values | std::views::join;
  std::map<uint64_t, const HistoryRow*> named_rows;
  for (const HistoryRow& row : rows) {
    if (!row.gateway.empty()) named_rows[row.key] = &row;
  }
  for (HistoryRow& row : rows) {
    const auto named = named_rows.find(row.key);
    if (!row.gateway.empty() || named == named_rows.end()) continue;
    HistoryRow texts = *named->second;
    texts.counters = {};
    row.add_row(texts);
  }
}

}  // namespace

bool WorkCounters::add_counters(const WorkCounters& other) {
  call_count += other.call_count;
  error_count += other.error_count;
  rejection_count += other.rejection_count;
  row_count += other.row_count;
  transferred_bytes += other.transferred_bytes;
  total_time += other.total_time;
  gateway_cpu_time += other.gateway_cpu_time;
  server_cpu_time += other.server_cpu_time;
  admission_wait += other.admission_wait;
  snapshot_wait += other.snapshot_wait;
  queue_wait += other.queue_wait;
  max_time = std::max(max_time, other.max_time);
  if (other.last_sqlstate != 0) last_sqlstate = other.last_sqlstate;
  if (other.slowest_call_time <= slowest_call_time) return false;
  slowest_call_time = other.slowest_call_time;
  return true;
}

void HistoryRow::add_row(const HistoryRow& other) {
  key = other.key;
  query_id = other.query_id;
  for (const auto text :
       {&HistoryRow::query, &HistoryRow::role, &HistoryRow::resource_group, &HistoryRow::gateway}) {
    if ((this->*text).empty()) this->*text = other.*text;
  }
  if (counters.add_counters(other.counters)) slowest_server = other.slowest_server;
}

HistoryRow make_other_row(const WorkCounters& counters) {
  return {.key = kOtherStatementsKey,
          .query_id = kOtherStatementsKey,
          .query = "(other statements)",
          .counters = counters};
}

uint64_t compute_query_id(std::string_view query) { return hash_bytes(query) >> 1 | 2; }

void HistoryPeriod::merge_period(const HistoryPeriod& other) {
  queries.insert(other.queries.begin(), other.queries.end());
  for (const auto& [key, row] : other.rows) {
    if (VersionedRow& own_row = rows[key]; own_row.version <= row.version) own_row = row;
  }
}

std::vector<HistoryRow> HistoryPeriod::sum_rows() const {
  std::map<uint64_t, HistoryRow> sums;
  for (const auto& [source_and_key, versioned] : rows)
    sums[source_and_key.second].add_row(versioned.row);
  std::vector<HistoryRow> result;
  for (auto& [key, row] : sums) {
    row.key = key;
    if (const auto query = queries.find(row.query_id); query != queries.end())
      row.query = query->second;
    result.push_back(std::move(row));
  }
  return result;
}

HistoryRange HistoryRange::cover_interval(uint64_t since_seconds, uint64_t until_seconds) {
  if (since_seconds >= until_seconds) return {};
  const uint32_t duration =
      until_seconds - since_seconds <= kMaxMinuteRangeSeconds ? kMinuteSeconds : kHourSeconds;
  return {duration, since_seconds - since_seconds % duration, until_seconds};
}

Result<std::map<PeriodId, std::vector<HistoryRow>>> merge_history_pages(
    std::span<const Result<SharedBytes>> responses, HistoryRange& range) {
  HistoryRange covered = range;
  std::map<PeriodId, HistoryPeriod> periods;
  bool has_page = false;
  Error error{ErrorCode::kUnavailable, "no master is known"};
  for (const Result<SharedBytes>& response : responses) {
    const Result<HistoryPage> page = response.and_then(decode_message<HistoryPage>);
    if (!page) {
      error = page.error();
      continue;
    }
    has_page = true;
    covered.end_seconds =
        std::min(covered.end_seconds, std::max(page->end_seconds, range.start_seconds + 1));
    for (const SharedBytes& part : page->parts) {
      const Result<HistoryPeriods> decoded = decode_message<HistoryPeriods>(part);
      if (!decoded) continue;
      for (const auto& [id, period] : decoded->periods) periods[id].merge_period(period);
    }
  }
  if (!has_page) return add_context(error, "no master has returned the query history");
  std::map<PeriodId, std::vector<HistoryRow>> rows;
  for (const auto& [id, period] : periods) {
    if (covered.contains_period(id)) rows[id] = period.sum_rows();
  }
  complete_server_rows(rows);
  range.start_seconds = covered.end_seconds;
  return rows;
}

}  // namespace nyala
