#include "client/master_call.h"
#include "protocol/consumer_methods.h"

#include "gateway/changes/policy_snapshots.h"

#include <algorithm>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/changes/policy_ddl.h"
#include "gateway/changes/policy_tables.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

constexpr Duration kMasterTimeout = std::chrono::seconds(30);

Timestamp fetch_latest_timestamp(std::span<const TableHandle> tables) {
  std::vector<SnapshotTarget> targets;
  for (const TableHandle& table : tables) targets.push_back({table});
  return get_or_throw(get_backend_client().get_latest_snapshot(targets)).timestamp;
}

/// True if `timestamp` is the end of a consumer's batch that release 0.5.0 has opened.
bool is_unretained_batch_end(Relation relation, Timestamp timestamp) {
  pb::ListConsumersRequest request;
  request.set_table_id(get_table_id(RelationGetRelid(relation)).value);
  const pb::ConsumerList list = get_or_throw(
      call_master(get_backend_client(), kListConsumersMethod, request, kMasterTimeout));
  const auto is_match = [&](const pb::ChangeConsumer::LeasedSnapshot& snapshot) {
    return snapshot.timestamp() == timestamp.value && !snapshot.supports_related_tables();
  };
  return std::ranges::any_of(list.consumers(), [&](const pb::ChangeConsumer& consumer) {
    return is_match(consumer.position()) || is_match(consumer.batch_end());
  });
}

}  // namespace

PolicySnapshots::PolicySnapshots(Relation relation, Timestamp since, Timestamp until)
    : owner_id_(relation->rd_rel->relowner), since_(since ? since : until), until_(until) {
  // It may list tables that are never read, so none of them causes an error here.
  const PolicyTables policy = find_policy_tables(relation);
  // Such a consumer continues as it did under that release: with the next state that is known.
  const auto needs_later_state = [&](Timestamp timestamp) {
    const auto is_lost = [&](const TableHandle& table) {
      return get_history(table, timestamp) == TableHistory::kLost;
    };
    return std::ranges::any_of(policy.tables, is_lost) &&
           is_unretained_batch_end(relation, timestamp);
  };
  if (needs_later_state(until_)) until_ = fetch_latest_timestamp(policy.tables);
  if (!since || needs_later_state(since_)) since_ = until_;
  const auto is_unchanged = [&](const TableHandle& table) {
    return compare_snapshots(table, since_, until_) == TableHistory::kUnchanged;
  };
  // What DDL has changed for a body that is a string shows only when it runs for the rows.
  const bool may_differ =
      policy.has_dynamic_sql || policy.uses_clock || may_ddl_affect_bodies(policy, since_);
  if (!may_differ && std::ranges::all_of(policy.tables, is_unchanged)) since_ = until_;
  for (const TableHandle& table : policy.tables) {
    leases_.push_back(get_backend_client().schedule_lease({table}, until_));
    if (since_ != until_) leases_.push_back(get_backend_client().schedule_lease({table}, since_));
  }
}

Oid PolicySnapshots::find_chooser(const TableHandle& table, Timestamp timestamp) {
  const TableHistory history = get_history(table, timestamp);
  if (history != TableHistory::kLost)
    return history == TableHistory::kChanged ? owner_id_ : InvalidOid;
  throw SqlError{
      .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
      .message = fmt::format("a policy reads table \"{}\", which was truncated or rewritten after "
                             "the snapshot, or has not retained it: snapshot={}",
                             table->name, timestamp),
      .hint = "Open the batches of a consumer in SQL, or raise the history_window of that table."};
}

PolicySnapshots::TableHistory PolicySnapshots::compare_snapshots(const TableHandle& table,
                                                                 Timestamp since, Timestamp until) {
  if (since >= until) return TableHistory::kUnchanged;
  BlockingClient& client = get_backend_client();
  const std::unique_ptr<Scanner> scanner = client.open_scanner(
      table, {}, {.snapshot = Snapshot{until}, .changes = ChangeSelection{since}});
  while (true) {
    Result<std::optional<ColumnBatch>> batch = client.read_batch(*scanner);
    if (!batch && batch.error().code == ErrorCode::kSnapshotTooOld) return TableHistory::kLost;
    const std::optional<ColumnBatch> rows = get_or_throw(std::move(batch));
    if (!rows) return TableHistory::kUnchanged;
    if (rows->row_count > 0) return TableHistory::kChanged;
  }
}

PolicySnapshots::TableHistory PolicySnapshots::get_history(const TableHandle& table,
                                                           Timestamp timestamp) {
  const std::pair key(table->id, timestamp);
  if (!histories_.contains(key))
    histories_[key] = compare_snapshots(table, timestamp, fetch_latest_timestamp({&table, 1}));
  return histories_.at(key);
}

}  // namespace nyala
