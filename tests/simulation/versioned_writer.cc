#include "simulation/versioned_writer.h"

#include "common/check.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumnId{1};
constexpr ColumnId kVersionColumnId{2};
constexpr uint64_t kKeyCount = 200;
/// An event is up to this many versions older than the newest.
constexpr uint64_t kMaxLateness = 3000;
/// Longer than any run, and shorter than a step of cluster time, which must not count.
constexpr std::chrono::hours kLongRetention{2};

bool is_deletion(int64_t version) { return version % 3 == 0; }

}  // namespace

CreateTable make_versioned_table(const Scenario& scenario, Random& random) {
  return {.name = "versioned",
          .schema = {.columns = {{kKeyColumnId, "id", {}, false},
                                 {kVersionColumnId, "version", {}, false}},
                     .key_columns = {kKeyColumnId},
                     .version_column = kVersionColumnId,
                     .tombstone_retention = random.draw_bool(0.5) ? 1s : kLongRetention},
          .partition_schema = {.bucket_count = 2, .hash_column_count = 1},
          .replication_factor = scenario.replication_factor};
}

VersionedWriter::VersionedWriter(ClientProcess& process)
    : process_(process),
      state_(process.workload.versioned_table),
      session_(process.client.create_session()),
      transaction_(process.client.create_transaction()) {
  schedule_step();
}

void VersionedWriter::schedule_step() {
  process_.schedule_task(50ms * process_.workload.scenario.time_scale, [this] {
    if (process_.workload.is_stopped) return;
    Random& random = process_.get_random();
    if (random.draw_bool(0.005))
      process_.client.set_tablet_count(state_.table->name, 4, [](const Result<void>&) {});
    random.draw_bool(0.7) ? write_events() : read_rows();
  });
}

WriteBatch VersionedWriter::draw_batch(OperationKind kind) {
  Random& random = process_.get_random();
  WriteBatch batch{{kind, {{kVersionColumnId}}},
                   {1 + random.draw_below(20), {Column({}), Column({})}}};
  for (size_t row = 0; row < batch.rows.row_count; ++row) {
    const auto key = static_cast<int64_t>(random.draw_below(kKeyCount));
    int64_t version =
        3 * static_cast<int64_t>(++state_.event_count + random.draw_below(kMaxLateness / 3));
    if (kind != OperationKind::kDelete) ++version;
    if (is_deletion(version))
      state_.sent_deletions[key] = std::max(state_.sent_deletions[key], version);
    batch.rows.columns[0].append_int64(key);
    batch.rows.columns[1].append_int64(version);
  }
  return batch;
}

void VersionedWriter::write_events() {
  batches_ = {draw_batch(OperationKind::kDelete), draw_batch(OperationKind::kUpsert)};
  const auto finish_write = [this](const std::optional<Error>& error) {
    error ? process_.workload.check_error("versioned_event", *error) : record_acknowledgment();
    schedule_step();
  };
  if (process_.get_random().draw_bool(0.7)) {
    check_ok(session_->submit_write(state_.table, batches_, {}, [=](const WriteResult& result) {
      finish_write(result.error);
    }));
    return;
  }
  for (const WriteBatch& batch : batches_) check_ok(transaction_->add_writes(state_.table, batch));
  transaction_->commit_writes({.outcome_detail = OutcomeDetail::kNone},
                              [=, this](const Result<CommitResult>& result) {
                                NYALA_CHECK(!result || !result->rejected_row);
                                // The checks allow an event that was sent but not acknowledged.
                                if (!result && result.error().code == ErrorCode::kOutcomeUnknown &&
                                    process_.workload.has_faults())
                                  return schedule_step();
                                finish_write(result ? std::nullopt : std::optional(result.error()));
                              });
}

void VersionedWriter::record_acknowledgment() {
  for (const WriteBatch& batch : batches_) {
    for (size_t row = 0; row < batch.rows.row_count; ++row) {
      int64_t& version = state_.acknowledged_versions[batch.rows.columns[0].get_int64(row)];
      version = std::max(version, batch.rows.columns[1].get_int64(row));
    }
  }
  ++process_.workload.statistics["versioned.write"];
}

void VersionedWriter::read_rows() {
  process_.client.collect_rows(
      state_.table, check_ok(make_projection_plan(state_.table->schema, {})), {},
      [this, min_snapshot = process_.workload.max_read_timestamp,
       acknowledged_versions = state_.acknowledged_versions](const Result<ScanResult>& result) {
        result ? check_rows(*result, acknowledged_versions)
               : process_.workload.check_read_error("read", result.error(), *state_.table,
                                                    min_snapshot);
        schedule_step();
      });
}

void VersionedWriter::check_rows(const ScanResult& result,
                                 const std::map<int64_t, int64_t>& acknowledged_versions) {
  std::map<int64_t, int64_t> live_versions;
  for (const ColumnBatch& batch : result.batches) {
    for (size_t row = 0; row < batch.row_count; ++row)
      live_versions[batch.columns[0].get_int64(row)] = batch.columns[1].get_int64(row);
  }
  for (const auto& [key, min_version] : acknowledged_versions) {
    // After the expiry of its tombstone, a key may have any version.
    if (state_.table->schema.tombstone_retention != kLongRetention &&
        state_.sent_deletions[key] >= min_version) {
      continue;
    }
    const bool is_live = live_versions.contains(key);
    const int64_t version = is_live ? live_versions[key] : state_.sent_deletions[key];
    if (version >= min_version && is_live != is_deletion(version)) continue;
    process_.workload.report_violation(
        fmt::format("an outdated version has won: key={} is_live={} version={} acknowledged={}",
                    key, is_live, version, min_version));
  }
  ++process_.workload.statistics["versioned.read"];
}

}  // namespace nyala::simulation
