#include "protocol/master_client.h"

#include "gateway/retention/retention_policy.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "common/data/hidden_key.h"
#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/postgres/sql_execution.h"
#include "protocol/majority_time_methods.h"

extern "C" {
#include <commands/defrem.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

namespace chrono = std::chrono;
using namespace std::chrono_literals;
using Time = RetentionPolicy::Time;

/// The ranges after the current one. They bridge an outage of all gateways.
constexpr int kFutureRangeCount = 2;
/// The most ranges that are added at once for the time of a longer outage.
constexpr int kMaxPastRangeCount = 100;
/// Intervals of weeks then start on Mondays.
constexpr Time kOrigin = chrono::sys_days(2000y / 1 / 3).time_since_epoch();
constexpr Time kPostgresEpoch = chrono::days(POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE);
constexpr int kMaxYearCount = 100;

[[noreturn]] void throw_invalid_policy(std::string message, std::string hint = {}) {
  throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                 .message = std::move(message),
                 .hint = std::move(hint)};
}

Interval parse_interval(DefElem* option, Time min_duration, std::string_view min_text) {
  const std::string text = pg_call([&] { return defGetString(option); });
  const Interval interval = *pg_call([&] {
    return DatumGetIntervalP(DirectFunctionCall3(interval_in, CStringGetDatum(text.c_str()),
                                                 ObjectIdGetDatum(InvalidOid), Int32GetDatum(-1)));
  });
  const chrono::duration<double> duration =
      chrono::duration<double>(chrono::months(1)) * interval.month +
      chrono::duration<double>(chrono::days(1)) * interval.day + Time(interval.time);
  // PostgreSQL takes a number without a unit for seconds.
  if (interval.month < 0 || interval.day < 0 || interval.time < 0 || duration < min_duration ||
      duration > chrono::years(kMaxYearCount) || std::ranges::none_of(text, absl::ascii_isalpha)) {
    throw_invalid_policy(
        fmt::format("table option \"{}\" must be an interval with a unit, from {} to {} years",
                    option->defname, min_text, kMaxYearCount));
  }
  return interval;
}

ColumnSchema require_time_column(const ColumnSchema& column) {
  constexpr std::array kKinds = {TypeKind::kDate, TypeKind::kTimestamp, TypeKind::kTimestampTz};
  if (std::ranges::contains(kKinds, column.type.kind)) return column;
  throw_invalid_policy(fmt::format(
      "column \"{}\" must be a date or a timestamp to have a range_interval or a retention",
      column.name));
}

void check_range_interval(const Interval& interval, Type type) {
  if (interval.month != 0 && (interval.day != 0 || interval.time != 0))
    throw_invalid_policy("table option \"range_interval\" cannot mix months with shorter units");
  if (type.kind == TypeKind::kDate && interval.time % USECS_PER_DAY != 0)
    throw_invalid_policy("table option \"range_interval\" must be whole days for a date");
}

int64_t divide_down(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// Returns the start of the interval that is `offset` intervals after the one with `time`.
Time find_interval_start(const Interval& interval, Time time, int offset) {
  if (interval.month == 0) {
    const Time length = chrono::days(interval.day) + Time(interval.time);
    return kOrigin + length * (divide_down((time - kOrigin).count(), length.count()) + offset);
  }
  const chrono::year_month_day date{chrono::sys_days(chrono::floor<chrono::days>(time))};
  const chrono::months month_count = date.year() / date.month() - 2000y / 1;
  const chrono::months start((divide_down(month_count.count(), interval.month) + offset) *
                             interval.month);
  return chrono::sys_days((2000y / 1 + start) / 1).time_since_epoch();
}

std::string encode_time(Time time, Type type) {
  std::string bound;
  append_key_column(bound, ValueView(convert_time(time, type)));
  return bound;
}

/// Appends the parts of the bounded `range` that none of the ascending `ranges` covers.
void append_gaps(KeyRange range, std::span<const KeyRange> ranges, std::vector<KeyRange>& gaps) {
  for (const KeyRange& other : ranges) {
    if (other.lower >= range.upper) break;
    if (!other.upper.empty() && other.upper <= range.lower) continue;
    if (other.lower > range.lower) gaps.push_back({range.lower, other.lower});
    if (other.upper.empty() || other.upper >= range.upper) return;
    range.lower = other.upper;
  }
  gaps.push_back(std::move(range));
}

}  // namespace

int64_t convert_time(Time time, Type type) {
  return type.kind == TypeKind::kDate ? chrono::floor<chrono::days>(time).count() : time.count();
}

Time get_local_time() {
  return chrono::floor<Time>(chrono::system_clock::now().time_since_epoch());
}

Time RetentionPolicy::get_cutoff(Time now) const {
  return kPostgresEpoch + Time(pg_call([&] {
           return DatumGetTimestamp(DirectFunctionCall2(
               timestamp_mi_interval, TimestampGetDatum((now - kPostgresEpoch).count()),
               IntervalPGetDatum(&retention.value())));
         }));
}

std::vector<KeyRange> RetentionPolicy::list_missing_ranges(std::span<const KeyRange> ranges,
                                                           Time now) const {
  if (!range_interval) return {};
  const auto get_bound = [&](int offset) {
    return encode_time(find_interval_start(*range_interval, now, offset), range_column->type);
  };
  // A new table also takes the rows of the previous interval.
  int first_offset = ranges.empty() ? -1 : 0;
  while (!ranges.empty() && !ranges.back().upper.empty() &&
         ranges.back().upper < get_bound(first_offset) && first_offset > -kMaxPastRangeCount) {
    --first_offset;
  }
  std::vector<KeyRange> missing;
  for (int offset = first_offset; offset <= kFutureRangeCount; ++offset)
    append_gaps({get_bound(offset), get_bound(offset + 1)}, ranges, missing);
  // Ranges expire in the order of their bounds.
  missing.erase(missing.begin(), missing.begin() + std::ssize(list_expired_ranges(missing, now)));
  return missing;
}

std::vector<KeyRange> RetentionPolicy::list_expired_ranges(std::span<const KeyRange> ranges,
                                                           Time now) const {
  if (!retention || retention_column) return {};
  const std::string cutoff = encode_time(get_cutoff(now), range_column->type);
  std::vector<KeyRange> expired;
  for (const KeyRange& range : ranges) {
    if (!range.upper.empty() && range.upper <= cutoff) expired.push_back(range);
  }
  return expired;
}

bool is_retention_option(const DefElem* option) {
  const std::string_view name = option->defnamespace == nullptr ? option->defname : "";
  return name == "range_interval" || name == "retention" || name == "retention_column";
}

void check_retention_feature(List* options) {
  foreach_node(DefElem, option, is_catalog_worker() ? NIL : options) {
    if (!is_retention_option(option)) continue;
    MasterClient& masters = get_backend_client().get_async_client().get_master_client();
    get_or_throw(masters.get_version_gate().check_feature(kRetentionFeature));
  }
}

std::string format_retention_options(Oid relation_id) {
  std::vector<std::string> assignments;
  foreach_node(DefElem, option, list_stored_options(relation_id)) {
    if (!is_retention_option(option)) continue;
    const std::string value = pg_call([&] { return defGetString(option); });
    assignments.push_back(fmt::format("{} = {}", option->defname, quote_sql_literal(value)));
  }
  return fmt::format("{}", fmt::join(assignments, ", "));
}

RetentionPolicy read_retention_policy(Relation relation) {
  RetentionPolicy policy;
  const char* column_name = nullptr;
  foreach_node(DefElem, option, list_stored_options(RelationGetRelid(relation))) {
    const std::string_view name = option->defname;
    if (name == "range_interval") policy.range_interval = parse_interval(option, 1h, "1 hour");
    if (name == "retention") policy.retention = parse_interval(option, 1s, "1 second");
    if (name == "retention_column") column_name = pg_call([&] { return defGetString(option); });
  }
  if (!policy.range_interval && !policy.retention && column_name == nullptr) return policy;
  if (relation->rd_rel->relkind != RELKIND_RELATION)
    throw_unsupported("only a table can have a range_interval or a retention");
  const auto table = get_relation_table(relation);
  if (column_name != nullptr) {
    const ColumnSchema* column = table->schema.find_column(column_name);
    if (column == nullptr || is_hidden_column(column->id)) {
      throw_invalid_policy(fmt::format("table \"{}\" needs its retention column \"{}\"",
                                       RelationGetRelationName(relation), column_name),
                           "Reset retention and retention_column before you drop or rename it.");
    }
    policy.retention_column = require_time_column(*column);
  }
  if (!policy.range_interval && column_name != nullptr) return policy;
  const AttrNumber attribute = get_range_attribute(RelationGetRelid(relation));
  if (attribute == InvalidAttrNumber) {
    throw_invalid_policy(policy.range_interval
                             ? "table option \"range_interval\" requires PARTITION BY RANGE"
                             : "table option \"retention\" requires PARTITION BY RANGE or "
                               "retention_column");
  }
  policy.range_column = require_time_column(*table->schema.find_column(get_column_id(attribute)));
  if (policy.range_interval)
    check_range_interval(*policy.range_interval, policy.range_column->type);
  return policy;
}

}  // namespace nyala
