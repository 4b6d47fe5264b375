#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using ForeignTableTest = ClientTest;

TEST_F(ForeignTableTest, rejects_a_handle_of_another_cluster) {
  start_cluster();
  Table copy = *table_;
  ++copy.cluster_id.value;
  ++copy.schema.version;
  const TableHandle foreign_table = check_ok(decode_table(encode_table(copy)));
  const WriteBatch batch = make_increments(0, 10);
  EXPECT_EQ(get_error_code(
                session_->submit_write(foreign_table, {&batch, 1}, {}, [](const WriteResult&) {})),
            ErrorCode::kInvalidArgument);
  const SnapshotTarget target{foreign_table};
  const auto snapshot = run_operation<Snapshot>(
      [&](auto on_result) { return client_->get_latest_snapshot({&target, 1}, on_result); });
  EXPECT_EQ(get_error_code(snapshot), ErrorCode::kInvalidArgument);
  const Timestamp timestamp = get_latest_snapshot().timestamp;
  const auto lease = run_operation<std::unique_ptr<SnapshotLease>>([&](auto on_result) {
    return client_->acquire_lease({foreign_table}, timestamp, on_result);
  });
  EXPECT_EQ(get_error_code(lease), ErrorCode::kInvalidArgument);

  EXPECT_EQ(client_->get_newest_table(foreign_table)->cluster_id, copy.cluster_id);
  EXPECT_EQ(client_->get_newest_table(table_)->cluster_id, table_->cluster_id);
  EXPECT_EQ(read_counts(), Counts{});
}

}  // namespace
}  // namespace nyala
