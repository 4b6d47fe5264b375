#include "simulation/loader.h"

#include "common/check.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumnId{1};
constexpr ColumnId kCountColumnId{2};
/// A key is its number in its load times this, plus the index of the load. So the rowsets of all
/// loads overlap.
constexpr int64_t kMaxLoadCount = 64;

ClientOptions make_options(ClientOptions options, Random& random) {
  options.shared_client.reset();
  options.max_tablet_write_bytes = draw_element<size_t>(random, {100, 400});
  return options;
}

void check_rows(Workload& workload, const ScanResult& result,
                const std::vector<size_t>& acknowledged_indexes) {
  const std::vector<LoadedTable::Load>& loads = workload.loaded_table.loads;
  std::map<int64_t, int64_t> counts;
  for (const ColumnBatch& batch : result.batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      const int64_t key = batch.columns[0].get_int64(row);
      const int64_t count = batch.columns[1].get_int64(row);
      if (!counts.emplace(key, count).second ||
          count > loads.at(key % kMaxLoadCount).rows.at(key / kMaxLoadCount).increment_count) {
        workload.report_violation(
            fmt::format("a loaded row has applied twice: key={} count={}", key, count));
      }
    }
  }
  for (const size_t index : acknowledged_indexes) {
    for (const auto& [number, row] : std::views::enumerate(loads[index].rows)) {
      const int64_t key = number * kMaxLoadCount + static_cast<int64_t>(index);
      if (counts[key] == row.final_count) continue;
      workload.report_violation(
          fmt::format("a row of an acknowledged load is wrong: key={} expected={} actual={}", key,
                      row.final_count, counts[key]));
    }
  }
  ++workload.statistics["load.read"];
}

}  // namespace

CreateTable make_loaded_table(const Scenario& scenario, Random& random) {
  CreateTable definition{
      .name = "loaded",
      .schema = {.columns = {{kKeyColumnId, "id", {}, false}, {kCountColumnId, "count", {}, false}},
                 .key_columns = {kKeyColumnId}},
      .partition_schema = {.bucket_count = 2, .hash_column_count = 1},
      .replication_factor = scenario.replication_factor};
  definition.schema.columns.back().is_indexed = random.draw_bool(0.5);
  return definition;
}

void read_loaded_rows(ClientProcess& process, ReplicaPreference preference,
                      Callback<void> on_done) {
  Workload& workload = process.workload;
  const LoadedTable& state = workload.loaded_table;
  process.client.collect_rows(
      state.table, check_ok(make_projection_plan(state.table->schema, {})),
      {.replica_preference = preference},
      [&workload, acknowledged_indexes = state.acknowledged_indexes,
       on_done = std::move(on_done)](const Result<ScanResult>& result) mutable {
        if (result) check_rows(workload, *result, acknowledged_indexes);
        on_done(result.transform([](const ScanResult&) {}));
      });
}

Loader::Loader(ClientProcess& process, ClientOptions options)
    : process_(process),
      state_(process.workload.loaded_table),
      context_(process.environment, make_options(std::move(options), process.get_random())) {
  process_.schedule_task(300ms * process_.workload.scenario.time_scale, [this] { start_load(); });
}

void Loader::start_load() {
  if (process_.workload.is_stopped || state_.loads.size() == kMaxLoadCount) return;
  Random& random = process_.get_random();
  if (random.draw_bool(0.03))
    process_.client.set_tablet_count(state_.table->name, 4, [](const Result<void>&) {});
  load_index_ = state_.loads.size();
  state_.loads.emplace_back();
  remaining_batch_count_ = 1 + random.draw_below(12);
  sender_.emplace(context_, state_.table, context_.writes.create_session({}),
                  draw_element<size_t>(random, {500, 1 << 20}));
  schedule_step();
}

void Loader::schedule_step() {
  process_.schedule_task(50ms * process_.workload.scenario.time_scale, [this] {
    const bool is_abandoned = process_.get_random().draw_bool(0.005);
    if (is_abandoned || sender_->get_failure() ||
        (remaining_batch_count_ == 0 && sender_->is_idle())) {
      return finish_load();
    }
    if (remaining_batch_count_ != 0 && sender_->has_capacity() && sender_->update_routes()) {
      add_rows();
      if (--remaining_batch_count_ == 0) sender_->flush_rows();
    }
    schedule_step();
  });
}

// Most batches have new keys. The others delete or increment earlier ones, which no file can do.
void Loader::add_rows() {
  Random& random = process_.get_random();
  std::vector<LoadedTable::Row>& rows = state_.loads[load_index_].rows;
  const bool has_new_keys = rows.empty() || random.draw_bool(0.9);
  const size_t first_number = has_new_keys ? rows.size() : 0;
  const size_t row_count = has_new_keys ? 1 + random.draw_below(50) : std::min(rows.size(), 30UZ);
  const bool is_deletion = !has_new_keys && random.draw_bool(0.5);
  WriteBatch batch{{is_deletion ? OperationKind::kDelete : OperationKind::kUpsert},
                   {row_count, {Column({})}}};
  if (!is_deletion) {
    batch.spec.assignments.push_back({kCountColumnId, UpdateAction::kIncrement});
    std::ranges::fill(batch.rows.columns.emplace_back(Type{}).extend_int64(row_count), 1);
  }
  rows.resize(std::max(rows.size(), first_number + row_count));
  for (size_t number = first_number; number < first_number + row_count; ++number) {
    batch.rows.columns[0].append_int64(static_cast<int64_t>(number * kMaxLoadCount + load_index_));
    rows[number].final_count = is_deletion ? 0 : rows[number].final_count + 1;
    rows[number].increment_count += is_deletion ? 0 : 1;
  }
  check_ok(sender_->add_rows(EncodedBatch(batch, batch.spec)));
}

void Loader::finish_load() {
  Workload& workload = process_.workload;
  if (const std::optional<Error>& failure = sender_->get_failure()) {
    workload.check_error("load", *failure);
  } else if (remaining_batch_count_ == 0 && sender_->is_idle()) {
    state_.acknowledged_indexes.push_back(load_index_);
    ++workload.statistics["load.acknowledged"];
  }
  sender_.reset();
  if (workload.is_stopped) return;
  read_loaded_rows(
      process_,
      process_.get_random().draw_bool(0.5) ? ReplicaPreference::kLeader
                                           : ReplicaPreference::kFollower,
      [this, &workload, min_snapshot = workload.max_read_timestamp](const Result<void>& result) {
        if (!result) workload.check_read_error("read", result.error(), *state_.table, min_snapshot);
        process_.schedule_task(300ms * workload.scenario.time_scale, [this] { start_load(); });
      });
}

}  // namespace nyala::simulation
