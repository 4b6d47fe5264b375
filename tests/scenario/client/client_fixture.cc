#include "scenario/client/client_fixture.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/catalog_change_methods.h"

namespace nyala {

CreateTable make_count_table(uint32_t bucket_count) {
  return {.name = "counts",
          .schema = {.columns = {{kKeyColumn, "key", {TypeKind::kInt64}, false},
                                 {kCountColumn, "count", {TypeKind::kInt64}}},
                     .key_columns = {kKeyColumn}},
          .partition_schema = {bucket_count}};
}

WriteBatch make_increments(int64_t first_key, int64_t end_key) {
  WriteBatch batch{{.assignments = {{kCountColumn, UpdateAction::kIncrement}}},
                   {static_cast<size_t>(end_key - first_key), {Column(Type{}), Column(Type{})}}};
  for (int64_t key = first_key; key < end_key; ++key) {
    batch.rows.columns[0].append_int64(key);
    batch.rows.columns[1].append_int64(1);
  }
  return batch;
}

KeyRange make_range(int64_t lower, int64_t upper) {
  KeyRange range;
  append_key_column(range.lower, lower);
  append_key_column(range.upper, upper);
  return range;
}

pb::TableChange make_truncation() {
  pb::TableChange change;
  change.mutable_truncate_table();
  return change;
}

Counts make_counts(int64_t first_key, int64_t end_key, int64_t count) {
  Counts counts;
  for (int64_t key = first_key; key < end_key; ++key) counts[key] = count;
  return counts;
}

void add_rows(Counts& counts, const ColumnBatch& batch) {
  for (size_t row = 0; row < batch.row_count; ++row) {
    const int64_t key = batch.columns[0].get_int64(row);
    EXPECT_TRUE(counts.emplace(key, batch.columns[1].get_int64(row)).second) << "key=" << key;
  }
}

void ClientTest::start_cluster(CreateTable definition) {
  spdlog::set_level(spdlog::level::off);
  cluster_options_.tserver.storage.rows_per_block = 64;
  cluster_.emplace(cluster_options_);
  NYALA_CHECK(cluster_->wait_until_ready());
  client_options_.master_addresses = cluster_->get_master_addresses();
  environment_ = &cluster_->create_client_environment("client");
  restart_client();
  table_ = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(std::move(definition), on_result); }));
}

void ClientTest::restart_client() {
  session_.reset();
  client_.emplace(*environment_, client_options_);
  session_ = client_->create_session();
}

pb::ChangeCatalogRequest ClientTest::make_change_request(pb::TableChange change) {
  change.set_table_id(table_->id.value);
  pb::ChangeCatalogRequest request;
  request.set_request_id(environment_->get_random().draw_uint64());
  *request.add_changes() = std::move(change);
  return request;
}

void ClientTest::start_table_change(pb::TableChange change) {
  client_->get_master_client().send_call(kChangeCatalogMethod,
                                         make_change_request(std::move(change)), 1min,
                                         [](const auto& response) { check_ok(response); });
}

void ClientTest::change_table(pb::TableChange change) {
  check_ok(client_->get_master_client().run_call(kChangeCatalogMethod,
                                                 make_change_request(std::move(change)), 1min));
  get_simulation().run_for(2s);
}

void ClientTest::wait_until(const std::function<bool()>& is_done) {
  NYALA_CHECK(get_simulation().run_until(is_done, 10min));
}

SimulatedNode& ClientTest::find_node(const Address& address) {
  return *std::ranges::find(cluster_->get_tservers(), address, &SimulatedNode::get_address);
}

Snapshot ClientTest::get_latest_snapshot() {
  const SnapshotTarget target{table_};
  return check_ok(run_operation<Snapshot>(
      [&](auto on_result) { client_->get_latest_snapshot({&target, 1}, on_result); }));
}

SimulatedNode& ClientTest::find_leader(size_t tablet_index) {
  check_ok(collect_rows({.aggregates = {{}}, .is_aggregation = true}));
  return find_node(client_->get_current_routes(table_)->tablets[tablet_index].replicas[0]);
}

int64_t ClientTest::find_key(size_t tablet_index) const {
  const auto& partition = table_->tablets.at(tablet_index).partition;
  for (int64_t key = 0;; ++key) {
    std::string encoded;
    append_key_column(encoded, key);
    const HashPosition position =
        *find_hash_position(table_->partition_schema, table_->schema.get_key_types(), encoded);
    if (position.bucket == partition.bucket && partition.subbucket.contains_offset(position.offset))
      return key;
  }
}

WriteResult ClientTest::write_batches(const std::vector<WriteBatch>& batches,
                                      WriteOptions options) {
  return check_ok(run_operation<WriteResult>([&](auto on_result) {
    check_ok(session_->submit_write(table_, batches, options, on_result));
  }));
}

Timestamp ClientTest::increment_rows(int64_t first_key, int64_t end_key) {
  const WriteResult result = write_batches({make_increments(first_key, end_key)});
  EXPECT_TRUE(std::ranges::all_of(result.outcomes, is_applied))
      << format_as(result.error.value_or(Error{}));
  return result.max_commit_timestamp;
}

ScanPlan ClientTest::make_plan() const {
  return check_ok(make_projection_plan(table_->schema, {}));
}

Result<ScanResult> ClientTest::collect_rows(ScanPlan plan, ScanOptions options) {
  return run_operation<ScanResult>([&](auto on_result) {
    client_->collect_rows(table_, std::move(plan), std::move(options), on_result);
  });
}

Result<Counts> ClientTest::read_counts(ScanOptions options) {
  ASSIGN_OR_RETURN(const ScanResult result, collect_rows(make_plan(), std::move(options)));
  Counts counts;
  for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
  return counts;
}

Result<std::optional<ColumnBatch>> ClientTest::read_batch(Scanner& scanner) {
  return run_operation<std::optional<ColumnBatch>>(
      [&](auto on_result) { scanner.read_batch(on_result); });
}

}  // namespace nyala
