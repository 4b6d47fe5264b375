#include "simulation/writer.h"

#include <algorithm>

#include "common/check.h"
#include "simulation/row_model.h"
#include "simulation/test_table.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

Writer::Writer(ClientProcess& process, ProducerLog* producer_log)
    : process_(process),
      workload_(process.workload),
      random_(process.get_random()),
      producer_log_(producer_log),
      session_(process.client.create_session(producer_log ? producer_log->client_id : ClientId{})),
      max_unfinished_count_(draw_element<size_t>(random_, {1, 3, 8})) {
  if (producer_log_) resend_submissions();
  process_.schedule_task(workload_.scenario.write_interval, [this] { run_step(); });
}

// The producer's checkpoint lags, so it also resends some submissions whose results it saw.
void Writer::resend_submissions() {
  auto& submissions = producer_log_->submissions;
  size_t index = std::ranges::find(submissions, false, &RecordedSubmission::has_reported) -
                 submissions.begin();
  for (index -= std::min<size_t>(index, random_.draw_below(4)); index < submissions.size();
       ++index) {
    RecordedSubmission& submission = submissions[index];
    for (size_t row = 0; row < submission.has_uncertain_attempt.size(); ++row) {
      WriteRecord& record = workload_.history.writes[submission.first_record + row];
      submission.has_uncertain_attempt[row] = record.outcome == RowOutcome::kUnknown;
      if (!record.commit_timestamp) record.outcome = RowOutcome::kUnknown;
    }
    ++workload_.statistics["write.resent"];
    submit_batches(submission, index + 1, nullptr);
  }
}

void Writer::run_step() {
  if (workload_.is_stopped) return;
  // Bursts fill the pipeline even where the mean interval exceeds the latency.
  const Duration delay = random_.draw_bool(0.4) ? 200us : workload_.scenario.write_interval;
  process_.schedule_task(delay, [this] { run_step(); });
  if (session_->get_unfinished_count() >= max_unfinished_count_) return;

  RecordedSubmission submission{.first_record = workload_.history.writes.size()};
  for (size_t count = draw_element<size_t>(random_, {1, 1, 3}); count > 0; --count) {
    add_batch(submission);
  }
  submission.has_uncertain_attempt.resize(workload_.history.writes.size() -
                                          submission.first_record);
  if (producer_log_) {
    auto& submissions = producer_log_->submissions;
    submissions.push_back(std::move(submission));
    return submit_batches(submissions.back(), submissions.size(), nullptr);
  }
  const auto owner = std::make_shared<RecordedSubmission>(std::move(submission));
  submit_batches(*owner, std::nullopt, owner);
}

const ReadRecord* Writer::draw_read() {
  const auto& reads = workload_.history.reads;
  if (reads.empty()) return nullptr;
  const ReadRecord& read =
      reads[reads.size() - 1 - random_.draw_below(std::min<size_t>(reads.size(), 5))];
  return read.is_complete && !read.keys.empty() && read.timestamp ? &read : nullptr;
}

std::vector<RowKey> Writer::draw_keys(const ReadRecord* source_read) {
  const Scenario& scenario = workload_.scenario;
  // A restarted producer knows only the initial version of the table.
  const Table& table = producer_log_ ? *workload_.initial_table : *process_.table;
  std::vector<RowKey> keys;
  for (size_t count = 1 + random_.draw_below(scenario.max_batch_row_count); count > 0; --count) {
    const uint64_t bound = random_.draw_bool(0.3) ? kHotKeyCount : scenario.key_count;
    const RowKey key = source_read ? draw_element(random_, source_read->keys)
                                   : static_cast<RowKey>(random_.draw_below(bound));
    if (covers_key(table, key) && workload_.reserve_write(key)) keys.push_back(key);
  }
  return keys;
}

WriteSpec Writer::draw_spec() {
  using enum OperationKind;
  if (random_.draw_bool(workload_.scenario.delete_probability)) return {kDelete};
  WriteSpec spec{draw_element(random_, {kInsert, kUpsert, kUpsert, kUpsert, kUpdate})};
  const bool can_update = spec.kind != kInsert;
  const bool increments = can_update && random_.draw_bool(0.7);
  spec.assignments.push_back(
      {kCounterColumn, increments ? UpdateAction::kIncrement : UpdateAction::kSet});
  if (can_update && random_.draw_bool(0.3)) {
    spec.assignments.push_back(
        {.column = kVersionColumn,
         .guard = draw_element(random_, {VersionGuard::kGreater, VersionGuard::kGreaterOrEqual})});
  }
  for (const ColumnSchema& column : process_.table->schema.columns) {
    if (column.id <= kVersionColumn || (producer_log_ && column.id > kLastPermanentColumn))
      continue;
    if (!random_.draw_bool(0.4)) continue;
    const bool keeps_value = spec.kind == kUpsert && random_.draw_bool(0.1);
    spec.assignments.push_back({column.id, keeps_value ? UpdateAction::kKeep : UpdateAction::kSet});
  }
  return spec;
}

void Writer::add_batch(RecordedSubmission& submission) {
  auto spec = std::make_shared<WriteSpec>(draw_spec());
  const bool has_guard =
      std::ranges::contains(spec->assignments, kVersionColumn, &Assignment::column);
  const bool compares_and_sets =
      spec->kind != OperationKind::kInsert && !has_guard && random_.draw_bool(0.15);
  const ReadRecord* source_read = compares_and_sets ? draw_read() : nullptr;
  if (source_read) spec->unchanged_since = source_read->timestamp;
  const std::vector<RowKey> keys = draw_keys(source_read);

  const Schema& schema = process_.table->schema;
  WriteBatch& batch = submission.batches.emplace_back(*spec, make_key_batch(schema, keys));
  const size_t first_record = workload_.history.writes.size();
  for (const RowKey key : keys) {
    workload_.history.writes.push_back({.key = key,
                                        .spec = spec,
                                        .session = session_->get_client_id(),
                                        .start_time = workload_.simulation.get_time()});
  }
  for (const Assignment& assignment : spec->assignments) {
    const ColumnSchema& column_schema = *schema.find_column(assignment.column);
    Column& column = batch.rows.columns.emplace_back(column_schema.type);
    for (size_t row = 0; row < keys.size(); ++row) {
      // A version grows with time, but is often below or equal to the stored one.
      const Value value =
          assignment.column == kVersionColumn
              ? Value(static_cast<int64_t>(first_record / 64 + random_.draw_below(3)))
              : draw_value(random_, column_schema, workload_.scenario.max_text_bytes);
      column.append_value(view_value(value));
      workload_.history.writes[first_record + row].values.push_back(value);
    }
  }
}

void Writer::submit_batches(RecordedSubmission& submission, std::optional<uint64_t> sequence,
                            std::shared_ptr<RecordedSubmission> owner) {
  const Result<OperationId> id =
      session_->submit_write(process_.table, submission.batches, {.sequence = sequence},
                             [this, &submission, owner = std::move(owner)](
                                 const WriteResult& result) { record_result(submission, result); });
  if (!id) {
    // The client knows of a dropped column that this process's table still has.
    const size_t row_count = submission.has_uncertain_attempt.size();
    return record_result(submission, {.outcomes = std::vector(row_count, RowOutcome::kNotApplied),
                                      .commit_timestamps = std::vector<Timestamp>(row_count),
                                      .error = id.error()});
  }
  if (random_.draw_bool(0.02)) {
    process_.schedule_task(draw_element<Duration>(random_, {20us, 2ms, 200ms}),
                           [this, id = *id] { process_.client.cancel_operation(id); });
  }
}

void Writer::record_result(RecordedSubmission& submission, const WriteResult& result) {
  submission.has_reported = true;
  if (result.error) {
    workload_.check_error(producer_log_ ? "producer_write" : "write", *result.error);
  }
  for (size_t row = 0; row < result.outcomes.size(); ++row) {
    WriteRecord& record = workload_.history.writes[submission.first_record + row];
    const RowOutcome outcome = result.outcomes[row];
    const Timestamp timestamp = result.commit_timestamps[row];
    ++workload_.statistics[fmt::format("write.{}", outcome)];
    if (record.commit_timestamp) {
      if (timestamp && (timestamp != record.commit_timestamp || outcome != record.outcome)) {
        workload_.report_violation("P1: a resent write applied again: " + describe_write(record));
      }
      continue;
    }
    if (outcome == RowOutcome::kSkipped && !timestamp && !submission.has_uncertain_attempt[row]) {
      workload_.report_violation("P1: a write that never applied was reported as delivered: " +
                                 describe_write(record));
    }
    if (timestamp) {
      record.outcome = outcome;
      record.commit_timestamp = timestamp;
      record.end_time = workload_.simulation.get_time();
    } else if (outcome != RowOutcome::kUnknown && !submission.has_uncertain_attempt[row]) {
      record.outcome = RowOutcome::kNotApplied;
    }
    // A producer may resend a write that was not applied.
    if (timestamp || (record.outcome == RowOutcome::kNotApplied && !producer_log_)) {
      --workload_.unresolved_write_counts[record.key];
    }
  }
}

void increment_rows(ClientProcess& process, const std::vector<RowKey>& keys,
                    Callback<void> on_done) {
  Workload& workload = process.workload;
  const auto session = process.client.create_session();
  const auto spec = std::make_shared<const WriteSpec>(
      OperationKind::kUpsert, std::vector<Assignment>{{kCounterColumn, UpdateAction::kIncrement}});
  WriteBatch batch{*spec, make_key_batch(process.table->schema, keys)};
  std::ranges::fill(batch.rows.columns.emplace_back(Type{}).extend_int64(keys.size()), 1);
  const auto shared_on_done = std::make_shared<Callback<void>>(std::move(on_done));
  auto on_result = [&workload, shared_on_done,
                    first_record = workload.history.writes.size()](const WriteResult& result) {
    for (size_t row = 0; row < result.outcomes.size(); ++row) {
      WriteRecord& record = workload.history.writes[first_record + row];
      record.outcome = result.outcomes[row];
      record.commit_timestamp = result.commit_timestamps[row];
      record.end_time = workload.simulation.get_time();
    }
    (*shared_on_done)(result.error ? std::unexpected(*result.error) : Result<void>());
  };
  const Result<OperationId> id =
      session->submit_write(process.table, {&batch, 1}, {}, std::move(on_result));
  if (!id) return (*shared_on_done)(std::unexpected(id.error()));
  for (const RowKey key : keys) {
    workload.history.writes.push_back(
        {key, spec, {int64_t{1}}, session->get_client_id(), workload.simulation.get_time()});
  }
}

void increment_all_rows(ClientProcess& process, Callback<void> on_done) {
  std::vector<RowKey> keys;
  for (RowKey key = 0; key < process.workload.scenario.key_count; ++key) {
    if (covers_key(*process.table, key)) keys.push_back(key);
  }
  increment_rows(process, keys, std::move(on_done));
}

}  // namespace nyala::simulation
