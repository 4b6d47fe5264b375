#include "simulation/ledger.h"

#include "common/check.h"
#include "common/data/key_encoding.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

ScanPlan make_plan(const Ledger& ledger, const LedgerRead& read, size_t table_index) {
  ScanPlan plan = check_ok(make_projection_plan(ledger.tables[table_index]->schema, {}));
  if (std::ranges::contains(read.table_indexes, table_index)) return plan;
  plan.keys.emplace();
  for (const LedgerKey& key : read.keys) {
    if (key.table_index == table_index) append_key_column(plan.keys->emplace_back(), key.key);
  }
  std::ranges::sort(*plan.keys);
  plan.keys->erase(std::ranges::unique(*plan.keys).begin(), plan.keys->end());
  return plan;
}

/// Reads the tables of `plans`, from the last to the first.
void read_tables(Client& client, const Ledger& ledger,
                 std::vector<std::pair<size_t, ScanPlan>> plans, ScanOptions options,
                 LedgerRead read, Callback<LedgerRead> on_done) {
  if (plans.empty()) return on_done(std::move(read));
  auto [table_index, plan] = std::move(plans.back());
  plans.pop_back();
  client.collect_rows(
      ledger.tables[table_index], std::move(plan), options,
      [&client, &ledger, table_index, options, plans = std::move(plans), read = std::move(read),
       on_done = std::move(on_done)](const Result<ScanResult>& result) mutable {
        if (!result) return on_done(std::unexpected(result.error()));
        read.timestamp = result->timestamp;
        read.announced_key_bits |= result->announced_key_bits;
        for (const ColumnBatch& batch : result->batches) {
          for (size_t row = 0; row < batch.row_count; ++row) {
            const auto get_cell = [&](size_t column) {
              return batch.columns[column].get_int64(row);
            };
            read.rows[{table_index, get_cell(0)}] = {get_cell(1), get_cell(2), get_cell(3)};
          }
        }
        read_tables(client, ledger, std::move(plans), options, std::move(read), std::move(on_done));
      });
}

/// Finds the timestamp of a marker's only write by bisection, with updates that change nothing and
/// fail if the row is newer than a given timestamp.
struct TimestampSearch {
  LedgerTransaction* transaction;
  /// The timestamp is in (lower, upper].
  Timestamp lower;
  Timestamp upper;

  Timestamp get_middle() const { return lower + (upper - lower) / 2; }
};

void run_searches(std::unique_ptr<WriteSession> session, const Ledger& ledger,
                  std::vector<TimestampSearch> searches, Callback<void> on_done) {
  while (!searches.empty() && searches.back().upper - searches.back().lower == 1) {
    searches.back().transaction->commit_timestamp = searches.back().upper;
    searches.pop_back();
  }
  if (searches.empty()) return on_done({});
  const size_t table_index = searches.back().transaction->writes.back().key.table_index;
  std::vector<WriteBatch> batches;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < searches.size(); ++index) {
    const TimestampSearch& search = searches[index];
    const LedgerKey& marker = search.transaction->writes.back().key;
    if (marker.table_index != table_index || search.upper - search.lower == 1) continue;
    indexes.push_back(index);
    batches.push_back(make_ledger_batch(
        {.kind = OperationKind::kUpdate, .unchanged_since = search.get_middle()}, marker.key));
  }
  WriteSession& borrowed_session = *session;
  check_ok(borrowed_session.submit_write(
      ledger.tables[table_index], batches, {},
      [&ledger, indexes, session = std::move(session), searches = std::move(searches),
       on_done = std::move(on_done)](const WriteResult& result) mutable {
        if (result.error) return on_done(std::unexpected(*result.error));
        for (size_t row = 0; row < indexes.size(); ++row) {
          TimestampSearch& search = searches[indexes[row]];
          const Timestamp middle = search.get_middle();
          (result.outcomes[row] == RowOutcome::kConflict ? search.lower : search.upper) = middle;
        }
        run_searches(std::move(session), ledger, std::move(searches), std::move(on_done));
      }));
}

}  // namespace

Ledger::Ledger(uint64_t seed) {
  Random random(hash_bytes("ledger", seed));
  is_enabled = random.draw_bool(0.7);
  for (size_t index = 0; index <= kLedgerTableCount; ++index) {
    bucket_counts.push_back(draw_element<uint32_t>(random, {1, 1, 2, 3}));
  }
  key_count = draw_element<int64_t>(random, {2, 8, 60});
  mean_interval = draw_element<Duration>(random, {20ms, 100ms, 300ms});
  max_write_count = draw_element<size_t>(random, {1, 3, 3, 12});
  unchecked_share = draw_element(random, {0.1, 0.5, 0.9});
  changes_catalog = random.draw_bool(0.4);
  max_buffer_bytes = draw_element<size_t>(random, {100, 1 << 20, 1 << 20});
}

std::vector<CreateTable> Ledger::make_definitions() const {
  const auto make_column = [](ColumnId id, std::string name) {
    return ColumnSchema{id, std::move(name), {TypeKind::kInt64}, false, int64_t{0}};
  };
  const Schema schema{.columns = {{ColumnId{1}, "key", {TypeKind::kInt64}, false},
                                  make_column(kBalanceColumn, "balance"),
                                  make_column(kLedgerVersionColumn, "version"),
                                  make_column(kLabelColumn, "label")},
                      .key_columns = {ColumnId{1}}};
  std::vector<CreateTable> definitions;
  for (const uint32_t bucket_count : bucket_counts) {
    definitions.push_back({.name = fmt::format("ledger_{}", definitions.size()),
                           .schema = schema,
                           .partition_schema = {bucket_count}});
  }
  return definitions;
}

HashPosition Ledger::find_tablet(const LedgerKey& key) const {
  const Table& table = *tables[key.table_index];
  std::string encoded;
  append_key_column(encoded, key.key);
  const HashPosition hash =
      *find_hash_position(table.partition_schema, table.schema.get_key_types(), encoded);
  return {hash.bucket, hash.offset >> (32 - kMaxSplitDepth)};
}

WriteBatch make_ledger_batch(WriteSpec spec, int64_t key) {
  WriteBatch batch{std::move(spec), {1, {Column(Type{})}}};
  batch.rows.columns[0].append_int64(key);
  return batch;
}

void read_ledger(Client& client, const Ledger& ledger, LedgerRead read, bool shares_snapshot,
                 ReplicaPreference preference, Callback<LedgerRead> on_done) {
  std::vector<std::pair<size_t, ScanPlan>> plans;
  for (size_t index = 0; index < kLedgerTableCount; ++index) {
    ScanPlan plan = make_plan(ledger, read, index);
    if (!plan.keys || !plan.keys->empty()) plans.emplace_back(index, std::move(plan));
  }
  ScanOptions options{.replica_preference = preference};
  if (!shares_snapshot && plans.size() == 1) {
    return read_tables(client, ledger, std::move(plans), options, std::move(read),
                       std::move(on_done));
  }
  std::vector<SnapshotTarget> targets;
  for (const auto& [index, plan] : plans) targets.push_back({ledger.tables[index], &plan});
  client.get_latest_snapshot(
      targets, [&client, &ledger, plans, options, read = std::move(read),
                on_done = std::move(on_done)](Result<Snapshot> snapshot) mutable {
        if (!snapshot) return on_done(std::unexpected(snapshot.error()));
        options.snapshot = *std::move(snapshot);
        read_tables(client, ledger, std::move(plans), options, std::move(read), std::move(on_done));
      });
}

void find_commit_timestamps(Client& client, Ledger& ledger, const LedgerRead& final_read,
                            Callback<void> on_done) {
  std::vector<TimestampSearch> searches;
  for (LedgerTransaction& transaction : ledger.history.transactions) {
    if (transaction.outcome == LedgerTransaction::Outcome::kUnknown &&
        final_read.rows.contains(transaction.writes.back().key)) {
      searches.push_back({&transaction, {}, final_read.timestamp});
    }
  }
  run_searches(client.create_session(), ledger, std::move(searches), std::move(on_done));
}

}  // namespace nyala::simulation
