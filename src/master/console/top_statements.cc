#include "master/console/top_statements.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/version_gate.h"

namespace nyala {
namespace {

constexpr Duration kMasterTimeout = std::chrono::seconds(2);
constexpr size_t kListedCount = 20;

float convert_to_seconds(Duration time) { return std::chrono::duration<float>(time).count(); }

void describe_row(const HistoryRow& row, pb::TopStatements::Statement& statement) {
  const WorkCounters& counters = row.counters;
  statement.set_query(row.query);
  statement.set_user_name(row.role);
  statement.set_resource_group(row.resource_group);
  statement.set_slowest_server(row.slowest_server);
  statement.set_call_count(counters.call_count);
  statement.set_error_count(counters.error_count);
  statement.set_total_seconds(convert_to_seconds(counters.total_time));
  statement.set_max_seconds(convert_to_seconds(counters.max_time));
  statement.set_cpu_seconds(
      convert_to_seconds(counters.gateway_cpu_time + counters.server_cpu_time));
  statement.set_wait_seconds(
      convert_to_seconds(counters.admission_wait + counters.snapshot_wait + counters.queue_wait));
}

class TopStatementsRead : public std::enable_shared_from_this<TopStatementsRead> {
 public:
  TopStatementsRead(Environment& environment, MasterClient& masters, HistoryRange range,
                    MasterClient::Callback<pb::TopStatements> on_result)
      : environment_(environment),
        masters_(masters),
        range_(range),
        on_result_(std::move(on_result)) {
    result_.set_since_seconds(range.start_seconds);
    const uint64_t end_seconds = range.end_seconds + range.duration_seconds - 1;
    result_.set_until_seconds(end_seconds - end_seconds % range.duration_seconds);
  }

  void read_page() {
    if (range_.is_empty()) return on_result_(std::move(result_));
    masters_.broadcast_call(
        kReadHistoryMethod, encode_message(range_), kMasterTimeout,
        [self = shared_from_this()](std::vector<Result<SharedBytes>> responses) {
          self->environment_.get_executor().submit_task(
              TaskPriority::kLongScan, [self, responses = std::move(responses)] {
                self->environment_.get_loop().post_task([self, added = self->add_page(responses)] {
                  added ? self->read_page() : self->on_result_(std::unexpected(added.error()));
                });
              });
        });
  }

 private:
  Result<void> add_page(std::span<const Result<SharedBytes>> responses) {
    ASSIGN_OR_RETURN(const auto periods, merge_history_pages(responses, range_));
    for (const HistoryRow& row : periods | std::views::values | std::views::join)
      sums_[{row.query_id, row.role, row.resource_group}].add_row(row);
    if (range_.is_empty()) select_statements();
    return {};
  }

  void select_statements() {
    using Statement = pb::TopStatements::Statement;
    std::vector<Statement> statements;
    for (const HistoryRow& row : sums_ | std::views::values)
      describe_row(row, statements.emplace_back());
    sums_.clear();
    std::set<const Statement*> selected;
    std::vector<const Statement*> order;
    for (const Statement& statement : statements) order.push_back(&statement);
    const auto select_first = [&](auto get_value) {
      std::ranges::stable_sort(order, std::greater(), get_value);
      selected.insert_range(order | std::views::take(kListedCount));
    };
    select_first(&Statement::cpu_seconds);
    select_first(&Statement::total_seconds);
    select_first(&Statement::max_seconds);
    select_first(&Statement::error_count);
    for (const Statement* statement : selected) *result_.add_statements() = *statement;
  }

  Environment& environment_;
  MasterClient& masters_;
  HistoryRange range_;
  MasterClient::Callback<pb::TopStatements> on_result_;
  std::map<std::tuple<uint64_t, std::string, std::string>, HistoryRow> sums_;
  pb::TopStatements result_;
};

}  // namespace

void fetch_top_statements(Environment& environment, MasterClient& masters, HistoryRange range,
                          MasterClient::Callback<pb::TopStatements> on_result) {
  if (const Result<void> enabled = masters.get_version_gate().check_feature(kQueryHistoryFeature);
      !enabled)
    return on_result(std::unexpected(enabled.error()));
  std::make_shared<TopStatementsRead>(environment, masters, range, std::move(on_result))
      ->read_page();
}

}  // namespace nyala
