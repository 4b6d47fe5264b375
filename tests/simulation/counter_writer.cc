#include "simulation/counter_writer.h"

#include "common/check.h"
#include "common/version_gate.h"
#include "protocol/transaction_protocol.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumnId{1};
constexpr ColumnId kBalanceColumnId{2};
constexpr ColumnId kTotalColumnId{3};
constexpr ColumnId kTicketColumnId{4};
constexpr Type kBalanceType{TypeKind::kInt16};
constexpr int64_t kKeyCount = 4;

}  // namespace

CreateTable make_counter_table(const Scenario& scenario) {
  return {.name = "counters",
          .schema = {.columns = {{kKeyColumnId, "id", {}, false},
                                 {kBalanceColumnId, "balance", kBalanceType, false},
                                 {kTotalColumnId, "total", {}, false},
                                 {kTicketColumnId, "ticket", {}, false}},
                     .key_columns = {kKeyColumnId}},
          .partition_schema = {.bucket_count = 3, .hash_column_count = 1},
          .replication_factor = scenario.replication_factor};
}

CounterWriter::CounterWriter(ClientProcess& process,
                             std::function<void(const Error&)> check_commit_error)
    : process_(process),
      state_(process.workload.counter_table),
      check_commit_error_(std::move(check_commit_error)),
      session_(process.client.create_session()),
      transaction_(process.client.create_transaction()) {
  schedule_step();
}

void CounterWriter::schedule_step() {
  process_.schedule_task(20ms * process_.workload.scenario.time_scale, [this] {
    if (process_.workload.is_stopped) return;
    Random& random = process_.get_random();
    if (random.draw_bool(0.001))
      process_.client.set_tablet_count(state_.table->name, 6, [](const Result<void>&) {});
    const auto key = static_cast<int64_t>(random.draw_below(kKeyCount));
    const double choice = random.draw_fraction();
    if (choice < 0.15) return read_rows();
    if (choice < 0.3) return deposit_natively(key);
    if (choice >= 0.5) return transfer_amount(key);
    const int64_t amount = draw_amount();
    check_ok(transaction_->add_writes(state_.table, make_increment(key, amount, amount)));
    CommitOptions options;
    if (process_.environment.get_version_gate().is_feature_enabled(kReturnedRowsFeature))
      options.returned_columns = {kTicketColumnId, kKeyColumnId};
    commit_increments({key}, std::move(options));
  });
}

int64_t CounterWriter::draw_amount() {
  Random& random = process_.get_random();
  const int64_t limit = draw_element<int64_t>(random, {10, 3000, 16'000});
  return static_cast<int64_t>(random.draw_below(2 * limit + 1)) - limit;
}

WriteBatch CounterWriter::make_increment(int64_t key, int64_t balance_amount,
                                         int64_t total_amount) {
  ++state_.rows[key].possible_count;
  WriteBatch batch{{.assignments = {{kBalanceColumnId, UpdateAction::kIncrement},
                                    {kTotalColumnId, UpdateAction::kIncrement},
                                    {kTicketColumnId, UpdateAction::kIncrement}}},
                   {1, {Column({}), Column(kBalanceType), Column({}), Column({})}}};
  for (size_t index = 0; const int64_t value : {key, balance_amount, total_amount, int64_t{1}})
    batch.rows.columns[index++].append_int64(value);
  return batch;
}

void CounterWriter::transfer_amount(int64_t source_key) {
  const int64_t target_key =
      (source_key + 1 + static_cast<int64_t>(process_.get_random().draw_below(kKeyCount - 1))) %
      kKeyCount;
  const int64_t amount = draw_amount();
  check_ok(transaction_->add_writes(state_.table, make_increment(source_key, -amount, 0)));
  check_ok(transaction_->add_writes(state_.table, make_increment(target_key, amount, 0)));
  commit_increments({source_key, target_key}, {.outcome_detail = OutcomeDetail::kIsApplied});
}

void CounterWriter::commit_increments(std::vector<int64_t> keys, CommitOptions options) {
  auto on_result = [this, keys, returns_row = !options.returned_columns.empty(),
                    acknowledged_count = state_.rows[keys[0]].acknowledged_count](
                       const Result<CommitResult>& result) {
    Workload& workload = process_.workload;
    schedule_step();
    if (!result) check_commit_error_(result.error());
    if (!result && result.error().code == ErrorCode::kOutcomeUnknown) return;
    if (!result || result->rejected_row) {
      if (result) ++workload.statistics["counter.overflow"];
      for (const int64_t key : keys) --state_.rows[key].possible_count;
      return;
    }
    ++workload.statistics["counter.commit"];
    for (const int64_t key : keys) ++state_.rows[key].acknowledged_count;
    if (result->outcome_counts.get_applied_count() != keys.size())
      workload.report_violation(fmt::format("a committed increment failed: key={}", keys[0]));
    if (!returns_row) return;
    const std::vector<Value>& values = result->returned_values;
    if (values.size() != 2 || values[1] != Value(keys[0]) ||
        !state_.rows[keys[0]].returned_tickets.insert(std::get<int64_t>(values[0])).second) {
      return workload.report_violation(
          fmt::format("a returned row is missing or repeated: key={}", keys[0]));
    }
    check_ticket(keys[0], std::get<int64_t>(values[0]), acknowledged_count + 1);
  };
  transaction_->commit_writes(std::move(options), std::move(on_result));
}

void CounterWriter::deposit_natively(int64_t key) {
  const int64_t amount = draw_amount();
  const WriteBatch batch = make_increment(key, amount, amount);
  check_ok(
      session_->submit_write(state_.table, {&batch, 1}, {}, [=, this](const WriteResult& result) {
        if (result.error) process_.workload.check_error("counter_write", *result.error);
        if (is_applied(result.outcomes[0])) {
          ++state_.rows[key].acknowledged_count;
        } else if (result.outcomes[0] != RowOutcome::kUnknown) {
          --state_.rows[key].possible_count;
        }
        schedule_step();
      }));
}

void CounterWriter::check_ticket(int64_t key, int64_t ticket, int64_t acknowledged_count) {
  if (ticket >= acknowledged_count && ticket <= state_.rows[key].possible_count) return;
  process_.workload.report_violation(
      fmt::format("an increment was lost or doubled: key={} ticket={} min={} max={}", key, ticket,
                  acknowledged_count, state_.rows[key].possible_count));
}

void CounterWriter::read_rows() {
  std::vector<int64_t> acknowledged_counts;
  for (int64_t key = 0; key < kKeyCount; ++key)
    acknowledged_counts.push_back(state_.rows[key].acknowledged_count);
  auto on_result = [this, min_snapshot = process_.workload.max_read_timestamp,
                    acknowledged_counts](const Result<ScanResult>& result) {
    Workload& workload = process_.workload;
    schedule_step();
    if (!result)
      return workload.check_read_error("read", result.error(), *state_.table, min_snapshot);
    std::vector<int64_t> tickets(kKeyCount);
    int64_t difference = 0;
    for (const ColumnBatch& batch : result->batches) {
      for (size_t row = 0; row < batch.row_count; ++row) {
        difference += batch.columns[1].get_int64(row) - batch.columns[2].get_int64(row);
        tickets[batch.columns[0].get_int64(row)] = batch.columns[3].get_int64(row);
      }
    }
    if (difference != 0)
      workload.report_violation(fmt::format("a transfer is partial: difference={}", difference));
    for (int64_t key = 0; key < kKeyCount; ++key)
      check_ticket(key, tickets[key], acknowledged_counts[key]);
    ++workload.statistics["counter.read"];
  };
  process_.client.collect_rows(state_.table,
                               check_ok(make_projection_plan(state_.table->schema, {})), {},
                               std::move(on_result));
}

}  // namespace nyala::simulation
