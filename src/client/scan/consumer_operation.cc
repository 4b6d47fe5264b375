#include "client/scan/consumer_operation.h"

#include <algorithm>

#include "client/context.h"
#include "common/lease_limits.h"

namespace nyala::client_internal {
namespace {

constexpr size_t kMaxConflictCount = 10;
/// Doubles with each conflict. Without a delay, clients that open a batch keep preempting each
/// other.
constexpr Duration kInitialConflictDelay = std::chrono::milliseconds(20);
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);

std::vector<uint64_t> list_lease_ids(const pb::ChangeConsumer& record) {
  return {record.position().lease_id(), record.batch_end().lease_id(), record.pending_lease_id()};
}

}  // namespace

ConsumerOperation::ConsumerOperation(Context& context, TableHandle table, std::string name,
                                     std::vector<TableHandle> related_tables)
    : context_(context),
      table_(std::move(table)),
      name_(std::move(name)),
      leased_tables_(std::move(related_tables)),
      retry_timer_(context.scheduler) {
  std::erase_if(leased_tables_,
                [&](const TableHandle& related) { return related->id == table_->id; });
  leased_tables_.push_back(table_);
}

void ConsumerOperation::list_consumers(Callback<std::vector<ChangeConsumer>> on_result) {
  const auto convert_list = [this] {
    std::vector<ChangeConsumer> consumers;
    for (const pb::ChangeConsumer& record : list_.consumers()) {
      consumers.push_back({record.name(),
                           {record.position().timestamp()},
                           std::chrono::milliseconds(record.retention_ms())});
    }
    return consumers;
  };
  start_operation(
      [=, on_result = std::move(on_result)](const Result<void>& result) mutable {
        on_result(result.transform(convert_list));
      },
      [this] { finish_operation({}); });
}

void ConsumerOperation::create_consumer(std::chrono::milliseconds retention,
                                        Callback<void> on_result) {
  start_operation(std::move(on_result), [this, retention] {
    if (record_.revision() != 0) {
      return finish_operation(make_error(ErrorCode::kAlreadyExists, "it already exists"));
    }
    if (!validate_value({TypeKind::kText}, std::string_view(name_))) {
      return finish_operation(
          make_error(ErrorCode::kInvalidArgument, "its name is not valid text"));
    }
    pb::ChangeConsumer record;
    record.set_retention_ms(retention.count());
    replace_record(std::move(record), [this] { finish_operation({}); });
  });
}

void ConsumerOperation::drop_consumer(Callback<void> on_result) {
  start_operation(std::move(on_result), [this] {
    if (!require_record()) return;
    replace_record(std::nullopt, [this, lease_ids = list_lease_ids(record_)] {
      release_leases(lease_ids, [this] { finish_operation({}); });
    });
  });
}

void ConsumerOperation::open_batch(std::optional<ChosenEnd> end, Callback<ChangeBatch> on_result) {
  auto on_done = [this, on_result = std::move(on_result)](const Result<void>& result) mutable {
    on_result(result.transform([this] {
      return ChangeBatch{{record_.position().timestamp()}, {record_.batch_end().timestamp()}};
    }));
  };
  start_operation(std::move(on_done), [this, end] {
    if (!require_record()) return;
    if (record_.is_invalidated()) return finish_operation(make_invalidated_consumer_error());
    if (end && end->until.value <= record_.position().timestamp()) {
      return finish_operation(make_error(
          ErrorCode::kSnapshotTooOld, "the batch must end after the position: until={} position={}",
          end->until, record_.position().timestamp()));
    }
    // A later end would hide the deletion of a row that a failed reader of this batch has applied.
    if (record_.has_batch_end() && (!end || end->until.value == record_.batch_end().timestamp()))
      return finish_operation({});
    pb::ChangeConsumer record = record_;
    record.clear_batch_end();
    if (end) record.set_retention_ms(end->retention.count());
    record.set_pending_lease_id((context_.environment.get_random().draw_uint64() | 2) &
                                ~kScheduledLeaseBit);
    const std::vector abandoned_ids = {record_.pending_lease_id(), record_.batch_end().lease_id()};
    replace_record(std::move(record), [this, end, abandoned_ids] {
      release_leases(abandoned_ids,
                     [this, end] { end ? refresh_ranges(end->until) : choose_batch_end(); });
    });
  });
}

void ConsumerOperation::choose_batch_end() {
  const auto on_snapshot = [this](const Result<Snapshot>& snapshot) {
    if (!snapshot) return finish_operation(std::unexpected(snapshot.error()));
    refresh_ranges(snapshot->timestamp);
  };
  std::vector<SnapshotTarget> targets;
  for (const TableHandle& table : leased_tables_) targets.push_back({table});
  snapshot_choice_ = std::make_unique<LatestSnapshotOperation>(context_, targets, on_snapshot);
}

void ConsumerOperation::refresh_ranges(Timestamp timestamp) {
  const auto has_ranges = [](const TableHandle& table) {
    return table->partition_schema.range_key_index.has_value();
  };
  if (std::ranges::none_of(leased_tables_, has_ranges)) return lease_batch_end(timestamp);
  // Nothing renews the lease, so its one request must know every range of the snapshot.
  context_.router.fetch_tables(leased_tables_, context_.options.default_timeout,
                               lifetime_.guard_callback([this, timestamp](Result<void> fetched) {
                                 fetched ? lease_batch_end(timestamp) : finish_operation(fetched);
                               }));
}

void ConsumerOperation::lease_batch_end(Timestamp timestamp) {
  unrecorded_lease_id_ = record_.pending_lease_id();
  lease_request_ = std::make_unique<LeaseRequest>(
      context_,
      LeaseDescription{
          .tables = leased_tables_, .timestamp = timestamp, .lease_id = unrecorded_lease_id_},
      std::chrono::milliseconds(record_.retention_ms()), context_.options.default_timeout,
      /*is_background=*/false);
  lease_request_->start_calls([this, timestamp](const Result<void>& result) {
    if (!result) return finish_operation(result);
    if (std::optional<Error> rejection = lease_request_->get_rejection()) {
      // The request has outlasted the history window. The consumer has lost nothing.
      if (rejection->code == ErrorCode::kSnapshotTooOld) rejection->code = ErrorCode::kUnavailable;
      return finish_operation(std::unexpected(*rejection));
    }
    pb::ChangeConsumer record = record_;
    record.mutable_batch_end()->set_timestamp(timestamp.value);
    record.mutable_batch_end()->set_lease_id(record.pending_lease_id());
    record.mutable_batch_end()->set_supports_related_tables(true);
    record.clear_pending_lease_id();
    replace_record(std::move(record), [this] { finish_operation({}); });
  });
}

void ConsumerOperation::acknowledge_batch(Timestamp until, Callback<void> on_result) {
  start_operation(std::move(on_result), [this, until] {
    if (!require_record()) return;
    if (until && until.value == record_.position().timestamp()) return finish_operation({});
    if (!record_.has_batch_end() || until.value != record_.batch_end().timestamp()) {
      return finish_operation(make_error(ErrorCode::kInvalidArgument,
                                         "it has no open batch with this end: until={} position={}",
                                         until, record_.position().timestamp()));
    }
    pb::ChangeConsumer record = record_;
    *record.mutable_position() = record_.batch_end();
    record.clear_batch_end();
    replace_record(std::move(record), [this, previous_id = record_.position().lease_id()] {
      release_leases({previous_id}, [this] { finish_operation({}); });
    });
  });
}

void ConsumerOperation::start_operation(Callback<void> on_done, std::function<void()> decide) {
  on_done_ = std::move(on_done);
  decide_ = std::move(decide);
  read_record();
}

void ConsumerOperation::read_record() {
  pb::ListConsumersRequest request;
  request.set_table_id(table_->id.value);
  context_.master.send_call(kListConsumersMethod, request, context_.options.default_timeout,
                            lifetime_.guard_callback([this](Result<pb::ConsumerList> list) {
                              const Result<void> checked = context_.router.check_cluster(*table_);
                              if (!checked) return finish_operation(checked);
                              if (!list) return finish_operation(std::unexpected(list.error()));
                              accept_list(*std::move(list));
                              const auto decide = decide_;  // The call may destroy the object.
                              decide();
                            }));
}

void ConsumerOperation::retry_after_conflict() {
  const Duration min_delay = kInitialConflictDelay * (1 << conflict_count_);
  if (++conflict_count_ == kMaxConflictCount) {
    return finish_operation(make_error(
        ErrorCode::kConflict, "other clients keep changing it: attempt_count={}", conflict_count_));
  }
  const Duration jitter(context_.environment.get_random().draw_below(min_delay.count()));
  retry_timer_.start_timer(min_delay + jitter, [this] { read_record(); });
}

void ConsumerOperation::accept_list(pb::ConsumerList list) {
  list_ = std::move(list);
  const auto record = std::ranges::find(list_.consumers(), name_, &pb::ChangeConsumer::name);
  record_ = record != list_.consumers().end() ? *record : pb::ChangeConsumer();
}

bool ConsumerOperation::require_record() {
  if (record_.revision() != 0) return true;
  finish_operation(make_error(ErrorCode::kNotFound, "it does not exist"));
  return false;
}

void ConsumerOperation::replace_record(std::optional<pb::ChangeConsumer> record, Task on_replaced) {
  const uint64_t revision = record ? context_.environment.get_random().draw_uint64() | 1 : 0;
  pb::UpdateConsumerRequest request;
  request.set_table_id(table_->id.value);
  request.set_expected_revision(record_.revision());
  if (record) *request.mutable_consumer() = *std::move(record);
  request.mutable_consumer()->set_name(name_);
  request.mutable_consumer()->set_revision(revision);
  auto on_response = [this, revision,
                      on_replaced = std::move(on_replaced)](Result<pb::ConsumerList> list) mutable {
    if (!list) return finish_operation(std::unexpected(list.error()));
    accept_list(*std::move(list));
    if (record_.revision() == revision) return on_replaced();
    // No revision recurs, so a delayed copy of the request changes nothing either.
    const uint64_t lease_id = std::exchange(unrecorded_lease_id_, 0);
    const bool is_named = std::ranges::contains(list_lease_ids(record_), lease_id);
    release_leases({is_named ? 0 : lease_id}, [this] { retry_after_conflict(); });
  };
  context_.master.send_call(kUpdateConsumerMethod, request, context_.options.default_timeout,
                            lifetime_.guard_callback(std::move(on_response)));
}

void ConsumerOperation::release_leases(std::vector<uint64_t> lease_ids, Task on_released) {
  std::erase(lease_ids, 0);
  if (lease_ids.empty()) return on_released();
  // No tablet is skipped as empty at this timestamp.
  lease_request_ = std::make_unique<LeaseRequest>(
      context_,
      LeaseDescription{
          .tables = leased_tables_, .timestamp = kMaxTimestamp, .lease_id = lease_ids.back()},
      Duration::zero(), kReleaseTimeout, /*is_background=*/false);
  lease_ids.pop_back();
  lease_request_->start_calls([this, lease_ids = std::move(lease_ids),
                               on_released = std::move(on_released)](const Result<void>&) mutable {
    release_leases(std::move(lease_ids), std::move(on_released));
  });
}

void ConsumerOperation::finish_operation(Result<void> result) {
  if (!result && !name_.empty()) {
    result =
        add_context(result.error(), fmt::format("consumer {:?} of table {}", name_, table_->name));
  }
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
