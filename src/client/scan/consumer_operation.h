// The operations of Client on change consumers. See journal/design/change-consumers.md.
#pragma once

#include <functional>
#include <memory>

#include "client/change_consumer.h"
#include "client/snapshot/latest_snapshot.h"
#include "client/snapshot/lease.h"
#include "protocol/consumer_methods.h"

namespace nyala::client_internal {

/// Runs one of its public methods. Each reads the consumer's record and replaces it only if it is
/// unchanged, so any number of clients may run them at once, and may fail at any step. A record
/// names a snapshot only after every tablet has leased it, and that lease is released only once no
/// later record can name it. The callbacks may destroy the object.
class ConsumerOperation {
 public:
  /// The arguments of BlockingClient::open_change_batch_at.
  struct ChosenEnd {
    Timestamp until;
    std::chrono::milliseconds retention;
  };

  ConsumerOperation(Context& context, TableHandle table, std::string name,
                    std::vector<TableHandle> related_tables);

  void list_consumers(Callback<std::vector<ChangeConsumer>> on_result);
  void create_consumer(std::chrono::milliseconds retention, Callback<void> on_result);
  void drop_consumer(Callback<void> on_result);
  void open_batch(std::optional<ChosenEnd> end, Callback<ChangeBatch> on_result);
  void acknowledge_batch(Timestamp until, Callback<void> on_result);

 private:
  /// Reads the record and runs `decide`, which runs again whenever another client's update has
  /// preceded one of this operation.
  void start_operation(Callback<void> on_done, std::function<void()> decide);
  void read_record();
  void retry_after_conflict();
  void accept_list(pb::ConsumerList list);
  /// Completes the operation with kNotFound and returns false if there is no record.
  bool require_record();
  void replace_record(std::optional<pb::ChangeConsumer> record, Task on_replaced);
  void choose_batch_end();
  /// Leases `timestamp` once the routes have every range of that snapshot.
  void refresh_ranges(Timestamp timestamp);
  void lease_batch_end(Timestamp timestamp);
  /// Ignores an ID of 0, and failures, because a lease expires anyway.
  void release_leases(std::vector<uint64_t> lease_ids, Task on_released);
  void finish_operation(Result<void> result);

  Context& context_;
  const TableHandle table_;
  const std::string name_;
  /// table_ and the related tables.
  std::vector<TableHandle> leased_tables_;
  pb::ConsumerList list_;
  /// The consumer's entry in list_. Its revision is 0 if there is none.
  pb::ChangeConsumer record_;
  /// A lease that this operation has requested, and that no record is known to name.
  uint64_t unrecorded_lease_id_ = 0;
  size_t conflict_count_ = 0;
  std::function<void()> decide_;
  Callback<void> on_done_;
  std::unique_ptr<LatestSnapshotOperation> snapshot_choice_;
  std::unique_ptr<LeaseRequest> lease_request_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

/// BlockingClient::open_change_batch_at.
OperationId open_chosen_batch(Context& context, TableHandle table, std::string name,
                              ConsumerOperation::ChosenEnd end, Callback<ChangeBatch> on_result);

}  // namespace nyala::client_internal
