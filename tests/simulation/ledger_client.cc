#include "simulation/ledger_client.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/master_client.h"
#include "protocol/master_conversion.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;
using Kind = LedgerWrite::Kind;
using Outcome = LedgerTransaction::Outcome;

constexpr int64_t kClaimKeyCount = 30;
/// Without faults, contention alone must not make an operation take this long.
constexpr Duration kFaultFreeTimeout = 30s;

ClientOptions adjust_options(ClientOptions options, const Workload& workload) {
  options.max_transaction_buffer_bytes = workload.ledger.max_buffer_bytes;
  if (!workload.has_faults()) options.default_timeout = kFaultFreeTimeout;
  return options;
}

WriteBatch make_batch(const LedgerWrite& write) {
  WriteSpec spec{write.kind == Kind::kClaim ? OperationKind::kInsert : OperationKind::kUpsert};
  if (write.kind == Kind::kAdd) {
    spec.assignments = {{kBalanceColumn, UpdateAction::kIncrement}};
  } else if (write.kind == Kind::kRaiseVersion) {
    spec.assignments = {{.column = kLedgerVersionColumn, .guard = VersionGuard::kGreater}};
  } else {
    spec.assignments = {{kLabelColumn}};
  }
  WriteBatch batch = make_ledger_batch(std::move(spec), write.key.key);
  batch.rows.columns.emplace_back(Type{}).append_int64(write.value);
  return batch;
}

}  // namespace

LedgerClient::LedgerClient(ClientProcess& process, ClientOptions options)
    : process_(process),
      workload_(process.workload),
      ledger_(workload_.ledger),
      random_(process.get_random()),
      client_(process.environment, adjust_options(options, workload_)),
      follow_up_client_(process.environment, adjust_options(std::move(options), workload_)),
      follow_up_session_(follow_up_client_.create_session()),
      session_(client_.create_session()),
      transaction_(client_.create_transaction()) {
  if (workload_.counter_table.table)
    counter_writer_.emplace(process, [this](const Error& error) { check_error("commit", error); });
  schedule_operation();
}

void LedgerClient::schedule_operation() {
  process_.schedule_task(ledger_.mean_interval * workload_.scenario.time_scale,
                         [this] { run_operation(); });
}

void LedgerClient::run_operation() {
  if (workload_.is_stopped) return;
  const double choice = random_.draw_fraction();
  if (choice < 0.25) return read_randomly();
  if (choice < 0.35) return mark_and_read();
  if (choice < 0.45) return compare_and_set(draw_key(), 3);
  if (choice < 0.55) return write_natively(*session_, draw_key(), [this] { schedule_operation(); });
  if (choice < 0.58 && ledger_.changes_catalog) return commit_with_catalog_change();
  if (choice < 0.60 && ledger_.changes_catalog) return change_scratch_table();
  LedgerTransaction& record = begin_transaction();
  add_random_writes(record, 1 + random_.draw_below(ledger_.max_write_count));
  if (ledger_.changes_catalog && random_.draw_bool(0.3)) {
    // The home of a transaction is its first tablet, which may thus be dropped.
    batches_.insert(random_.draw_bool(0.5) ? batches_.begin() : batches_.end(),
                    {ledger_.get_scratch_table(), make_batch({Kind::kSetLabel, draw_key(), 1})});
  }
  if (random_.draw_bool(0.4) && !ledger_.history.reads.empty()) {
    record.mark_check = {.action = MarkAction::kCheck,
                         .owner_id = random_.draw_uint64(),
                         .write_time = ledger_.history.reads.back().timestamp};
    for (Batch& batch : batches_) batch.rows.spec.mark = record.mark_check;
    if (random_.draw_bool(0.4)) return announce_and_commit(record);
    // The transaction is open meanwhile, as a block of a SQL client is.
    return process_.schedule_task(ledger_.mean_interval,
                                  [this, &record] { commit_batches(record, {}); });
  }
  commit_batches(record, {.reports_row_outcomes = random_.draw_bool(0.5)});
}

void LedgerClient::announce_and_commit(LedgerTransaction& record) {
  const LedgerKey key = record.writes.front().key;
  const auto make_marks = [&](MarkAction action, MarkIntent intent) {
    const MarkRequest mark{
        .action = action, .intent = intent, .owner_id = record.mark_check.owner_id};
    return make_ledger_batch({.kind = OperationKind::kUpdate, .mark = mark}, key.key);
  };
  const TableHandle& table = ledger_.tables[key.table_index];
  batches_.push_front({table, make_marks(MarkAction::kRemove, MarkIntent::kNone)});
  check_ok(
      transaction_->add_writes(table, make_marks(MarkAction::kMarkExistence, MarkIntent::kDelete)));
  transaction_->commit_writes({}, [this, &record](const Result<CommitResult>& result) {
    if (!result) check_error("commit", result.error());
    if (!result || result->rejected_row) {
      record.outcome = Outcome::kNotApplied;
      return schedule_operation();
    }
    ++workload_.statistics["ledger.announced"];
    record.announcement_time = workload_.simulation.get_time();
    process_.schedule_task(ledger_.mean_interval, [this, &record] { commit_batches(record, {}); });
  });
}

void LedgerClient::mark_and_read() {
  const auto& transactions = ledger_.history.transactions;
  const LedgerKey key =
      transactions.empty() ? draw_key() : draw_element(random_, transactions.back().writes).key;
  const MarkRequest mark{.action = MarkAction::kMarkValues,
                         .can_wait = random_.draw_bool(0.5),
                         .owner_id = random_.draw_uint64()};
  check_ok(transaction_->add_writes(
      ledger_.tables[key.table_index],
      make_ledger_batch({.kind = OperationKind::kUpdate, .mark = mark}, key.key)));
  transaction_->commit_writes({}, [this, key, mark_time = workload_.simulation.get_time()](
                                      const Result<CommitResult>& result) {
    if (!result) check_error("commit", result.error());
    if (!result || result->rejected_row) return schedule_operation();
    ++workload_.statistics["ledger.marked"];
    read_rows({.keys = {key}, .mark_time = mark_time},
              [this](const LedgerRead&) { schedule_operation(); });
  });
}

void LedgerClient::check_error(std::string_view operation, const Error& error) {
  const ErrorCode code = error.code;
  const bool follows_catalog_change =
      ledger_.changes_catalog &&
      (code == ErrorCode::kSchemaMismatch || code == ErrorCode::kConflict ||
       code == ErrorCode::kOutcomeUnknown);
  // journal/bugs/open/hot-rows-time-out-with-many-sessions.md. Fault injection sites and
  // SingleVoterMover delay the steps of commits.
  const bool has_waited_for_delayed_commits =
      code == ErrorCode::kTimedOut && error.message.contains("uses the same rows") &&
      workload_.scenario.client.default_timeout <= 2s && workload_.has_faults() &&
      (workload_.scenario.simulation.injects_faults || workload_.scenario.replication_factor == 1);
  if (follows_catalog_change || has_waited_for_delayed_commits ||
      (code == ErrorCode::kOutcomeUnknown && workload_.has_faults())) {
    ++workload_.statistics[fmt::format("error.{}.{}", operation, get_error_name(code))];
  } else {
    workload_.check_error(operation, error);
  }
}

LedgerKey LedgerClient::draw_key() {
  return {random_.draw_below(kLedgerTableCount),
          static_cast<int64_t>(random_.draw_below(ledger_.key_count))};
}

void LedgerClient::read_rows(LedgerRead read,
                             std::move_only_function<void(const LedgerRead&)> on_rows) {
  read.start_time = workload_.simulation.get_time();
  read_ledger(client_, ledger_, std::move(read), random_.draw_bool(0.3),
              draw_element(random_, {ReplicaPreference::kLeader, ReplicaPreference::kFollower}),
              [this, min_snapshot = workload_.max_read_timestamp,
               on_rows = std::move(on_rows)](Result<LedgerRead> result) mutable {
                if (!result) {
                  workload_.check_read_error("ledger_read", result.error(), *ledger_.tables[0],
                                             min_snapshot);
                  return schedule_operation();
                }
                ++workload_.statistics["ledger.read"];
                result->end_time = workload_.simulation.get_time();
                on_rows(ledger_.history.reads.emplace_back(*std::move(result)));
              });
}

void LedgerClient::read_randomly() {
  LedgerRead read;
  if (random_.draw_bool(0.3)) {
    read.table_indexes = draw_element<std::vector<size_t>>(random_, {{0}, {1}, {0, 1}});
    return read_rows(std::move(read), [this](const LedgerRead&) { schedule_operation(); });
  }
  // Two rows of a recent transaction, one after the other, as an order and its lines are read.
  const auto& transactions = ledger_.history.transactions;
  const std::vector<LedgerWrite> writes = transactions.empty()
                                              ? std::vector<LedgerWrite>{{.key = draw_key()}}
                                              : transactions.back().writes;
  read.keys = {draw_element(random_, writes).key};
  if (random_.draw_bool(0.3)) read.keys.push_back(draw_key());
  read_rows(std::move(read), [this, key = draw_element(random_, writes).key](const LedgerRead&) {
    read_rows({.keys = {key}}, [this](const LedgerRead&) { schedule_operation(); });
  });
}

void LedgerClient::compare_and_set(LedgerKey key, int remaining_retry_count) {
  read_rows({.keys = {key}}, [this, key, remaining_retry_count](const LedgerRead& read) {
    if (workload_.is_stopped) return;
    LedgerTransaction& record = begin_transaction();
    const auto amount = static_cast<int64_t>(random_.draw_below(1 << 30));
    const auto row = read.rows.find(key);
    const bool exists = row != read.rows.end();
    record.writes.push_back({Kind::kAdd, key, amount});
    WriteBatch batch = make_batch({Kind::kAdd, key, amount + (exists ? row->second.balance : 0)});
    batch.spec.assignments[0].update_action = UpdateAction::kSet;
    batch.spec.unchanged_since = read.timestamp;
    batches_.push_back({ledger_.tables[key.table_index],
                        std::move(batch),
                        {exists ? RowOutcome::kUpdated : RowOutcome::kInserted}});
    add_random_writes(record, random_.draw_below(2));
    if (remaining_retry_count == 0) return commit_batches(record, {});
    commit_batches(record, {.reserves_rejected_keys = true},
                   [=, this] { compare_and_set(key, remaining_retry_count - 1); });
  });
}

LedgerTransaction& LedgerClient::begin_transaction() {
  batches_.clear();
  return ledger_.history.transactions.emplace_back(
      LedgerTransaction{.start_time = workload_.simulation.get_time()});
}

void LedgerClient::add_write(LedgerTransaction& record, const LedgerWrite& write) {
  record.writes.push_back(write);
  batches_.push_back({ledger_.tables[write.key.table_index], make_batch(write)});
}

void LedgerClient::add_random_writes(LedgerTransaction& record, size_t count) {
  const bool is_unchecked = random_.draw_bool(ledger_.unchecked_share);
  const auto label = static_cast<int64_t>(ledger_.history.transactions.size());
  for (; count > 0; --count) {
    const Kind kind = is_unchecked
                          ? draw_element(random_, {Kind::kRaiseVersion, Kind::kSetLabel})
                          : draw_element(random_, {Kind::kAdd, Kind::kAdd, Kind::kSetLabel});
    const auto value = static_cast<int64_t>(random_.draw_below(1 << 30));
    add_write(record, {kind, draw_key(), kind == Kind::kSetLabel ? label : value});
  }
  if (!is_unchecked && random_.draw_bool(0.2)) {
    const int64_t key = kFirstClaimKey + static_cast<int64_t>(random_.draw_below(kClaimKeyCount));
    add_write(record, {Kind::kClaim, {draw_key().table_index, key}, label});
  }
  add_marker(record);
}

void LedgerClient::add_marker(LedgerTransaction& record) {
  const LedgerKey first_key = record.writes.front().key;
  const auto label = static_cast<int64_t>(ledger_.history.transactions.size());
  LedgerKey marker{first_key.table_index, kFirstMarkerKey + 10'000 * label};
  while (ledger_.find_tablet(marker) != ledger_.find_tablet(first_key)) ++marker.key;
  add_write(record, {Kind::kSetLabel, marker, label});
}

// Two rows of one tablet are one log entry, and so commit together.
void LedgerClient::write_natively(WriteSession& session, LedgerKey key, Task on_done) {
  // A transaction may be adding these.
  auto transaction_batches = std::exchange(batches_, {});
  LedgerTransaction& record = begin_transaction();
  add_write(record, {draw_element(random_, {Kind::kAdd, Kind::kRaiseVersion}), key,
                     static_cast<int64_t>(random_.draw_below(1 << 30))});
  add_marker(record);
  const std::vector<WriteBatch> batches{batches_[0].rows, batches_[1].rows};
  check_ok(session.submit_write(
      batches_[0].table, batches, {},
      [this, &record, on_done = std::move(on_done)](const WriteResult& result) mutable {
        if (result.error) {
          workload_.check_error("ledger_write", *result.error);
          if (result.outcomes[0] == RowOutcome::kNotApplied) record.outcome = Outcome::kNotApplied;
        } else {
          record.outcome = Outcome::kCommitted;
          record.commit_timestamp = result.max_commit_timestamp;
          record.acknowledgement_time = workload_.simulation.get_time();
        }
        on_done();
      }));
  batches_ = std::move(transaction_batches);
}

// The read tends to wait for the decision. The writer is another client, which does not know its
// timestamp.
void LedgerClient::follow_commit(LedgerKey read_key, LedgerKey written_key) {
  auto on_rows = [this, written_key,
                  min_snapshot = workload_.max_read_timestamp](Result<LedgerRead> read) {
    if (!read)
      return workload_.check_read_error("ledger_read", read.error(), *ledger_.tables[0],
                                        min_snapshot);
    read->end_time = workload_.simulation.get_time();
    ledger_.history.reads.push_back(*std::move(read));
    if (!workload_.is_stopped) write_natively(*follow_up_session_, written_key, [] {});
  };
  process_.schedule_task(
      workload_.scenario.simulation.max_network_delay, [this, read_key, on_rows] {
        read_ledger(client_, ledger_,
                    {.keys = {read_key}, .start_time = workload_.simulation.get_time()}, false,
                    ReplicaPreference::kLeader, on_rows);
      });
}

void LedgerClient::change_scratch_table() {
  pb::ChangeCatalogRequest request;
  request.set_request_id(random_.draw_uint64() | 1);
  pb::TableChange& change = *request.add_changes();
  if (random_.draw_bool(0.5)) {
    change.set_table_id(ledger_.get_scratch_table()->id.value);
    change.mutable_truncate_table();
  } else {
    change.set_table_id(draw_element(random_, ledger_.tables)->id.value);
    change.set_set_history_window_ms(60'000 + random_.draw_below(1000));
  }
  client_.get_master_client().send_call(kChangeCatalogMethod, request, 3s,
                                        [this](const auto&) { schedule_operation(); });
}

void LedgerClient::commit_with_catalog_change() {
  MasterClient& master = client_.get_master_client();
  master.send_call(
      kListTablesMethod, {}, 3s, [this, &master](const Result<pb::ListTablesResponse>& list) {
        if (!list || workload_.is_stopped) return schedule_operation();
        LedgerTransaction& record = begin_transaction();
        add_random_writes(record, 2);
        auto decide = [this, &master, position = list->catalog_version()](
                          TransactionId id, Timestamp min_timestamp,
                          Callback<Timestamp> on_decision) {
          pb::ChangeCatalogRequest request;
          request.set_request_id(random_.draw_uint64() | 1);
          request.set_sql_payload("statement");
          request.set_expected_position(position);
          *request.mutable_transaction_id() = convert_to_message(id);
          request.set_min_timestamp(min_timestamp.value);
          master.send_call(kChangeCatalogMethod, request, 3s,
                           [on_decision = std::move(on_decision)](
                               Result<pb::ChangeCatalogResponse> response) mutable {
                             if (response)
                               return on_decision(Timestamp{response->entry().commit_timestamp()});
                             if (response.error().code == ErrorCode::kTimedOut)
                               response.error().code = ErrorCode::kOutcomeUnknown;
                             on_decision(std::unexpected(response.error()));
                           });
        };
        commit_batches(record, {.decide_in_catalog = std::move(decide)});
      });
}

void LedgerClient::commit_batches(LedgerTransaction& record, CommitOptions options,
                                  Task on_rejected) {
  while (!batches_.empty()) {
    const Batch batch = std::move(batches_.front());
    batches_.pop_front();
    check_ok(transaction_->add_writes(batch.table, batch.rows, batch.allowed_outcomes));
    if (!transaction_->needs_staging()) continue;
    ++workload_.statistics["ledger.staging"];
    transaction_->stage_writes(
        [this, &record, options = std::move(options),
         on_rejected = std::move(on_rejected)](const Result<void>& staged) mutable {
          if (staged) return commit_batches(record, std::move(options), std::move(on_rejected));
          check_error("stage", staged.error());
          record.outcome = Outcome::kNotApplied;
          transaction_->clear_writes();
          schedule_operation();
        });
    return;
  }
  if (workload_.is_stopped) {
    record.outcome = Outcome::kNotApplied;
    return transaction_->clear_writes();
  }
  start_commit(record, std::move(options), std::move(on_rejected));
}

void LedgerClient::start_commit(LedgerTransaction& record, CommitOptions options,
                                Task on_rejected) {
  const int64_t marker = record.writes.back().key.key;
  options.outcome_detail = draw_element(random_, {OutcomeDetail::kExact, OutcomeDetail::kIsApplied,
                                                  OutcomeDetail::kNone, OutcomeDetail::kNone});
  spdlog::debug("commit begins: marker={}", marker);
  if (workload_.scenario.max_clock_skew > 0s && record.writes[1].key.key < kFirstClaimKey) {
    follow_commit(record.writes[0].key, record.writes[1].key);
  }
  auto on_result =
      [this, &record, marker, one_round_count = client_.get_statistics().one_round_commit_count,
       on_rejected = std::move(on_rejected)](const Result<CommitResult>& result) mutable {
        ++finished_commit_count_;
        spdlog::debug(
            "commit ends: marker={} {}", marker,
            result ? fmt::format("C={}", result->commit_timestamp) : format_as(result.error()));
        if (!result) {
          check_error("commit", result.error());
          if (result.error().code != ErrorCode::kOutcomeUnknown)
            record.outcome = Outcome::kNotApplied;
        } else if (const std::optional<RejectedRow>& rejected = result->rejected_row) {
          ++workload_.statistics[fmt::format("ledger.rejected.{}", rejected->outcome)];
          record.outcome = Outcome::kNotApplied;
          if (rejected->outcome == RowOutcome::kDuplicateKey) {
            record.rejected_claim =
                std::ranges::find(record.writes, Kind::kClaim, &LedgerWrite::kind)->key;
          }
          if (on_rejected) return on_rejected();
        } else {
          ++workload_.statistics["ledger.committed"];
          if (client_.get_statistics().one_round_commit_count != one_round_count)
            ++workload_.statistics["ledger.committed_in_one_round"];
          record.outcome = Outcome::kCommitted;
          record.commit_timestamp = result->commit_timestamp;
          record.acknowledgement_time = workload_.simulation.get_time();
        }
        schedule_operation();
      };
  const OperationId operation =
      transaction_->commit_writes(std::move(options), std::move(on_result));
  if (workload_.has_faults() && random_.draw_bool(0.06)) disturb_commit(operation);
}

void LedgerClient::disturb_commit(OperationId operation) {
  const SimulationOptions& delays = workload_.scenario.simulation;
  process_.schedule_task(2 * delays.max_network_delay + delays.max_disk_delay,
                         [this, operation, commit_count = finished_commit_count_] {
                           if (commit_count != finished_commit_count_) return;
                           if (random_.draw_bool(0.5)) return client_.cancel_operation(operation);
                           ++workload_.statistics["ledger.abandoned"];
                           transaction_ = client_.create_transaction();
                           schedule_operation();
                         });
}

}  // namespace nyala::simulation
