#include "master/catalog/catalog.h"

#include <absl/log/globals.h>
#include <gtest/gtest.h>

#include "common/check.h"
#include "common/data/key_encoding.h"
#include "common/data/schema.h"
#include "common/limits.h"
#include "common/random.h"
#include "master/catalog/table_change.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

pb::TableChange make_change(const std::string& table_name) {
  pb::TableChange change;
  change.set_table_name(table_name);
  return change;
}

pb::TableChange make_creation(const std::string& table_name, uint32_t bucket_count = 2) {
  pb::TableChange change = make_change(table_name);
  pb::CreateTable& request = *change.mutable_create_table();
  request.set_schema(encode_schema(
      {.columns = {{ColumnId{1}, "key", {}, false}, {ColumnId{2}, "value", {}, false}},
       .key_columns = {ColumnId{1}}}));
  request.mutable_partition_schema()->set_bucket_count(bucket_count);
  request.set_replication_factor(3);
  return change;
}

pb::TableChange make_drop(const std::string& table_name) {
  pb::TableChange change = make_change(table_name);
  change.mutable_drop_table();
  return change;
}

pb::TableChange make_rename(const std::string& table_name, const std::string& new_name) {
  pb::TableChange change = make_change(table_name);
  change.set_rename_table(new_name);
  return change;
}

pb::TableChange make_column_addition(const std::string& column_name, bool is_nullable = true) {
  pb::TableChange change = make_change("events");
  pb::AddColumn& request = *change.mutable_add_column();
  request.set_name(column_name);
  request.set_is_nullable(is_nullable);
  ByteWriter writer(*request.mutable_type());
  write_type(writer, {TypeKind::kText});
  return change;
}

pb::TableChange make_column_drop(const std::string& column_name) {
  pb::TableChange change = make_change("events");
  change.set_drop_column(column_name);
  return change;
}

pb::TableChange make_range_addition(std::optional<int64_t> lower, std::optional<int64_t> upper) {
  pb::TableChange change = make_change("events");
  pb::RangeBounds& bounds = *change.mutable_add_range();
  if (lower) append_key_column(*bounds.mutable_lower(), *lower);
  if (upper) append_key_column(*bounds.mutable_upper(), *upper);
  return change;
}

class CatalogTest : public testing::Test {
 protected:
  pb::CatalogEntry make_entry(std::initializer_list<pb::TableChange> changes) {
    pb::CatalogEntry entry;
    pb::ChangeCatalogRequest& request = *entry.mutable_change_tables()->mutable_request();
    request.set_request_id(++last_request_id_);
    request.mutable_changes()->Add(changes.begin(), changes.end());
    return entry;
  }

  /// Returns the error code, or nothing on success. Checks that an error changes nothing.
  std::optional<ErrorCode> apply_entry(const pb::CatalogEntry& entry) {
    const std::string before = catalog_.make_state().SerializeAsString();
    const Result<void> result = catalog_.apply_entry(entry);
    if (result) return std::nullopt;
    EXPECT_EQ(catalog_.make_state().SerializeAsString(), before);
    return result.error().code;
  }

  std::optional<ErrorCode> apply_changes(std::initializer_list<pb::TableChange> changes) {
    return apply_entry(make_entry(changes));
  }

  std::optional<ErrorCode> register_server(uint64_t server_id, uint64_t incarnation, uint64_t token,
                                           uint64_t wal_position, const std::string& address) {
    pb::CatalogEntry entry;
    entry.mutable_register_server()->set_address(address);
    pb::DiskStateReport& claim = *entry.mutable_register_server()->mutable_claim();
    claim.set_server_id(server_id);
    claim.set_incarnation(incarnation);
    claim.set_token(token);
    claim.set_wal_position(wal_position);
    return apply_entry(entry);
  }

  const pb::TableRecord& get_table(const std::string& name) {
    return *check_ok(catalog_.find_table({}, name));
  }

  Catalog catalog_{Catalog::make_initial_state(ClusterId{1})};
  uint64_t last_request_id_ = 0;
};

TEST_F(CatalogTest, applies_a_repeated_request_once_even_after_a_checkpoint) {
  const pb::CatalogEntry creation = make_entry({make_creation("events")});
  ASSERT_FALSE(apply_entry(creation));
  ASSERT_FALSE(apply_changes({make_drop("events")}));
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_FALSE(apply_entry(creation));
  EXPECT_EQ(catalog_.get_version(), 2);
  EXPECT_TRUE(catalog_.get_tables().empty());
}

class GatewayCheckpointTest : public CatalogTest {
 protected:
  void SetUp() override {
    ASSERT_FALSE(apply_changes({make_creation("events")}));
    ASSERT_FALSE(apply_changes({make_drop("events")}));
  }

  std::optional<ErrorCode> save_checkpoint(uint64_t baseline_id, uint64_t position,
                                           uint64_t request_id = 1) {
    pb::CatalogEntry entry;
    entry.mutable_save_checkpoint()->set_baseline_id(baseline_id);
    entry.mutable_save_checkpoint()->set_position(position);
    entry.mutable_save_checkpoint()->set_applied_request_id(request_id);
    return apply_entry(entry);
  }

  /// Returns 0 if the baseline has no checkpoint.
  uint64_t get_position(uint64_t baseline_id) {
    const auto* checkpoint = catalog_.get_checkpoints().find_checkpoint(baseline_id);
    return checkpoint == nullptr ? 0 : checkpoint->position();
  }
};

TEST_F(GatewayCheckpointTest, rejects_a_checkpoint_of_another_log) {
  EXPECT_EQ(save_checkpoint(7, 3), ErrorCode::kStaleCatalog);
  EXPECT_EQ(save_checkpoint(7, 2, /*request_id=*/99), ErrorCode::kStaleCatalog);
}

TEST_F(GatewayCheckpointTest, ignores_the_checkpoint_of_a_lagging_gateway) {
  ASSERT_FALSE(save_checkpoint(7, 2));
  ASSERT_FALSE(save_checkpoint(7, 1));
  EXPECT_EQ(get_position(7), 2);
}

TEST_F(GatewayCheckpointTest, evicts_the_least_recently_saved_baseline_also_after_a_restart) {
  for (const uint64_t baseline_id : {7, 8, 9}) ASSERT_FALSE(save_checkpoint(baseline_id, 1));
  ASSERT_FALSE(save_checkpoint(7, 2));
  catalog_ = Catalog(catalog_.make_state());
  ASSERT_FALSE(save_checkpoint(10, 2));
  EXPECT_EQ(get_position(7), 2);
  EXPECT_EQ(get_position(8), 0);
  EXPECT_EQ(get_position(9), 1);
  EXPECT_EQ(get_position(10), 2);
}

class DecisionTest : public CatalogTest {
 protected:
  pb::CatalogEntry make_decision(const TransactionId& id, const pb::TableChange& change) {
    pb::CatalogEntry entry = make_entry({change});
    pb::ChangeCatalogRequest& request = *entry.mutable_change_tables()->mutable_request();
    request.set_expected_position(catalog_.get_version());
    *request.mutable_transaction_id() = convert_to_message(id);
    request.set_min_timestamp(700);
    return entry;
  }

  Timestamp resolve_transaction(const TransactionId& id) {
    pb::CatalogEntry entry;
    *entry.mutable_abort_transaction() = convert_to_message(id);
    EXPECT_FALSE(apply_entry(entry));
    return catalog_.find_commit_timestamp(id);
  }

  /// Returns the staged table for the first change.
  TableId stage_table(std::initializer_list<pb::TableChange> changes) {
    pb::CatalogEntry entry = make_entry(changes);
    entry.mutable_change_tables()->mutable_request()->add_staged_change_indexes(0);
    EXPECT_FALSE(apply_entry(entry));
    return {catalog_.get_ddl_log().back().changes(0).table().table_id()};
  }
};

TEST_F(DecisionTest, keeps_a_commit_and_an_abort_in_checkpoints) {
  ASSERT_FALSE(apply_entry(make_decision({{5}, 1}, make_creation("events"))));
  EXPECT_EQ(resolve_transaction({{5}, 2}), Timestamp{});
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_EQ(resolve_transaction({{5}, 1}), Timestamp{700});
  EXPECT_EQ(apply_entry(make_decision({{5}, 2}, make_drop("events"))),
            ErrorCode::kTransactionFenced);
  EXPECT_FALSE(apply_entry(make_decision({{5}, 3}, make_drop("events"))));
  EXPECT_EQ(resolve_transaction({{5}, 1}), Timestamp{700});
}

TEST_F(DecisionTest, rejects_an_aborted_transaction_after_its_record_is_discarded) {
  const pb::CatalogEntry delayed = make_decision({{5}, 1}, make_creation("events"));
  for (uint64_t sequence = 1; sequence < 3 * Catalog::kMaxAbortedTransactionCount; ++sequence) {
    resolve_transaction({{5}, sequence});
  }
  EXPECT_LE(catalog_.make_state().aborted_transactions_size(),
            Catalog::kMaxAbortedTransactionCount);
  EXPECT_EQ(apply_entry(delayed), ErrorCode::kConflict);
}

TEST_F(DecisionTest, attaches_the_tablets_of_a_staged_table) {
  pb::TableChange creation = make_creation("events");
  const TableId staged_id = stage_table({creation, make_column_addition("note")});
  EXPECT_TRUE(catalog_.get_table_ids().empty());
  const uint64_t tablet_id = catalog_.get_tables().at(staged_id).ranges(0).first_tablet_id();
  catalog_ = Catalog(catalog_.make_state());
  creation.set_staged_table_id(staged_id.value);
  EXPECT_EQ(apply_changes({creation}), ErrorCode::kInvalidArgument);
  pb::CatalogEntry commit = make_entry({creation, make_column_addition("note")});
  commit.mutable_change_tables()->mutable_request()->set_expected_position(0);
  ASSERT_FALSE(apply_entry(commit));
  EXPECT_EQ(get_table("events").definition().table_id(), staged_id.value);
  EXPECT_EQ(get_table("events").ranges(0).first_tablet_id(), tablet_id);
  EXPECT_FALSE(catalog_.has_unfenced_tablets(staged_id));

  pb::TableChange truncation = make_change("events");
  truncation.mutable_truncate_table();
  const TableId reload_id = stage_table({truncation});
  const uint64_t new_tablet_id = catalog_.get_tables().at(reload_id).ranges(0).first_tablet_id();
  EXPECT_EQ(get_table("events").ranges(0).first_tablet_id(), tablet_id);
  truncation.set_staged_table_id(reload_id.value);
  ASSERT_FALSE(apply_entry(make_decision({{5}, 1}, truncation)));
  EXPECT_EQ(get_table("events").ranges(0).first_tablet_id(), new_tablet_id);
  EXPECT_EQ(catalog_.get_tablets().at({new_tablet_id}).table_id(), staged_id.value);
  EXPECT_TRUE(catalog_.get_tablets().at({tablet_id}).is_dropped());
  EXPECT_GE(get_table("events").definition().earliest_snapshot(), 700);
  EXPECT_EQ(catalog_.get_tables().size(), 1);
}

TEST_F(DecisionTest, drops_staged_tables_at_the_next_change) {
  pb::TableChange creation = make_creation("events");
  const TableId staged_id = stage_table({creation});
  ASSERT_FALSE(apply_changes({make_creation("other")}));
  EXPECT_TRUE(catalog_.has_unfenced_tablets(staged_id));
  creation.set_staged_table_id(staged_id.value);
  EXPECT_EQ(apply_changes({creation}), ErrorCode::kConflict);
}

TEST_F(CatalogTest, keeps_one_schema_for_many_changes_also_from_an_old_checkpoint) {
  ASSERT_FALSE(apply_changes({make_creation("events"), make_column_addition("first"),
                              make_column_addition("second"), make_column_addition("third")}));
  const std::string schema = get_table("events").definition().schema();
  const auto check_entry = [&] {
    const pb::DdlEntry& entry = catalog_.get_ddl_log().back();
    EXPECT_NE(entry.changes(0).table().schema(), "");
    EXPECT_EQ(entry.changes(1).table().schema(), "");
    EXPECT_EQ(entry.changes(2).table().schema(), "");
    EXPECT_EQ(entry.changes(2).table().name(), "events");
    EXPECT_EQ(entry.changes(3).table().schema(), schema);
  };
  check_entry();
  pb::CatalogState state = catalog_.make_state();
  for (auto& applied : *state.mutable_ddl_log(0)->mutable_changes()) {
    applied.mutable_table()->set_schema(schema);
  }
  catalog_ = Catalog(state);
  check_entry();
}

TEST_F(CatalogTest, compacts_old_range_changes_and_still_applies_them_once) {
  pb::TableChange creation = make_creation("events");
  creation.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  ASSERT_FALSE(apply_changes({creation}));
  const pb::CatalogEntry addition = make_entry({make_range_addition(0, 1)});
  ASSERT_FALSE(apply_entry(addition));
  for (size_t count = 0; count < Catalog::kUncompactedEntryCount; ++count) {
    EXPECT_EQ(catalog_.get_ddl_log()[1].changes_size(), 1);
    check_ok(catalog_.apply_entry(make_entry({})));
  }
  EXPECT_EQ(catalog_.get_ddl_log()[0].changes_size(), 1);
  EXPECT_EQ(catalog_.get_ddl_log()[1].changes_size(), 0);
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_FALSE(apply_entry(addition));
  EXPECT_EQ(catalog_.get_version(), Catalog::kUncompactedEntryCount + 2);
}

TEST_F(CatalogTest, updates_a_sequence_only_from_its_current_value) {
  const auto update_sequence = [&](std::optional<int64_t> expected, int64_t new_value) {
    pb::CatalogEntry entry;
    pb::UpdateSequenceRequest& request = *entry.mutable_update_sequence();
    request.mutable_expected()->set_sequence_id(7);
    if (expected) request.mutable_expected()->set_value(*expected);
    request.set_new_value(new_value);
    return apply_entry(entry);
  };
  EXPECT_EQ(update_sequence(0, 1), ErrorCode::kConflict);
  ASSERT_FALSE(update_sequence(std::nullopt, 0));
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_EQ(update_sequence(std::nullopt, 1), ErrorCode::kConflict);
  ASSERT_FALSE(update_sequence(0, -5));
  EXPECT_EQ(update_sequence(0, 1), ErrorCode::kConflict);
  EXPECT_EQ(catalog_.find_sequence(7).value(), -5);
}

TEST_F(CatalogTest, confirms_a_retry_of_only_the_last_update_of_a_sequence) {
  const auto reserve_block = [&](uint64_t request_id, std::optional<int64_t> expected) {
    pb::CatalogEntry entry;
    pb::UpdateSequenceRequest& request = *entry.mutable_update_sequence();
    request.set_request_id(request_id);
    request.mutable_expected()->set_sequence_id(7);
    if (expected) request.mutable_expected()->set_value(*expected);
    request.set_new_value(expected.value_or(0) + 1000);
    return apply_entry(entry);
  };
  ASSERT_FALSE(reserve_block(1, std::nullopt));
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_FALSE(reserve_block(1, std::nullopt));
  EXPECT_EQ(reserve_block(2, std::nullopt), ErrorCode::kConflict);
  ASSERT_FALSE(reserve_block(3, 1000));
  EXPECT_EQ(reserve_block(1, std::nullopt), ErrorCode::kConflict);
  EXPECT_EQ(catalog_.find_sequence(7).value(), 2000);
}

TEST_F(CatalogTest, updates_a_locked_sequence_only_while_the_lock_lasts) {
  pb::CatalogState state = catalog_.make_state();
  pb::SequenceLock& lock = *state.add_sequence_locks();
  lock.set_sequence_id(7);
  lock.set_position(5);
  catalog_ = Catalog(state);
  pb::CatalogEntry release;
  release.mutable_update_sequence()->mutable_expected()->set_sequence_id(7);
  auto update_sequence = [this, entry = release](uint64_t lock_position) mutable {
    pb::UpdateSequenceRequest& request = *entry.mutable_update_sequence();
    request.set_required_lock_position(lock_position);
    request.set_new_value(50);
    request.set_is_new_value_unused(true);
    return apply_entry(entry);
  };
  EXPECT_EQ(update_sequence(4), ErrorCode::kConflict);
  ASSERT_FALSE(update_sequence(5));
  catalog_ = Catalog(catalog_.make_state());
  EXPECT_EQ(catalog_.find_sequence(7).value(), 50);
  EXPECT_TRUE(catalog_.find_sequence(7).is_unused());
  release.mutable_update_sequence()->set_released_lock_position(5);
  ASSERT_FALSE(apply_entry(release));
  EXPECT_EQ(update_sequence(5), ErrorCode::kConflict);
}

TEST_F(CatalogTest, applies_all_changes_of_a_request_or_none) {
  ASSERT_FALSE(apply_changes({make_creation("events")}));
  EXPECT_EQ(apply_changes({make_creation("other"), make_drop("events"), make_drop("events")}),
            ErrorCode::kNotFound);
  EXPECT_EQ(apply_changes({make_creation("other"), make_rename("other", "events")}),
            ErrorCode::kAlreadyExists);
}

TEST_F(CatalogTest, exchanges_two_names_in_one_request) {
  ASSERT_FALSE(apply_changes({make_creation("left"), make_creation("right")}));
  const uint64_t left_id = get_table("left").definition().table_id();
  ASSERT_FALSE(apply_changes(
      {make_rename("left", "spare"), make_rename("right", "left"), make_rename("spare", "right")}));
  EXPECT_EQ(get_table("right").definition().table_id(), left_id);
  EXPECT_EQ(catalog_.get_table_ids().size(), 2);
}

TEST_F(CatalogTest, appends_only_at_the_expected_position) {
  pb::CatalogEntry entry = make_entry({make_creation("events")});
  entry.mutable_change_tables()->mutable_request()->set_expected_position(1);
  EXPECT_EQ(apply_entry(entry), ErrorCode::kConflict);
  ASSERT_FALSE(apply_changes({}));
  EXPECT_FALSE(apply_entry(entry));
}

TEST_F(CatalogTest, never_reuses_table_tablet_or_column_ids) {
  ASSERT_FALSE(apply_changes({make_creation("events")}));
  const uint64_t first_tablet_id = get_table("events").ranges(0).first_tablet_id();
  ASSERT_FALSE(apply_changes({make_drop("events"), make_creation("events")}));
  EXPECT_GT(get_table("events").definition().table_id(), first_tablet_id + 1);

  ASSERT_FALSE(apply_changes({make_column_drop("value"), make_column_addition("value")}));
  const Schema schema = check_ok(decode_schema(get_table("events").definition().schema()));
  EXPECT_EQ(schema.find_column("value")->id, ColumnId{3});
  EXPECT_EQ(schema.version, 3);
}

TEST_F(CatalogTest, retires_the_ids_of_a_dropped_table_once_its_tablets_are_gone) {
  const auto format_retired_ids = [&] {
    std::string text;
    for (const pb::IdRange& range : catalog_.list_retired_ids()) {
      text += fmt::format("[{},{})", range.first(), range.end());
    }
    return text;
  };
  ASSERT_FALSE(apply_changes({make_creation("events"), make_creation("other")}));
  EXPECT_EQ(format_retired_ids(), "[2,3)[5,6)");
  ASSERT_FALSE(apply_changes({make_drop("events")}));
  pb::CatalogEntry entry;
  entry.mutable_update_cluster()->add_fenced_tablet_ids(3);
  entry.mutable_update_cluster()->add_fenced_tablet_ids(4);
  check_ok(catalog_.apply_entry(entry));
  EXPECT_EQ(format_retired_ids(), "[2,6)");
  EXPECT_EQ(catalog_.count_retired_ids(), 4);
}

TEST_F(CatalogTest, rejects_invalid_changes) {
  ASSERT_FALSE(apply_changes({make_creation("events")}));
  EXPECT_EQ(apply_changes({make_creation("")}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply_changes({make_creation("large", kMaxTabletsPerTable + 1)}),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(apply_changes({make_column_drop("key")}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply_changes({make_column_drop("absent")}), ErrorCode::kNotFound);
  EXPECT_EQ(apply_changes({make_column_addition("value")}), ErrorCode::kAlreadyExists);
  EXPECT_EQ(apply_changes({make_column_addition("required", false)}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply_changes({make_range_addition(0, 10)}), ErrorCode::kInvalidArgument);
}

TEST_F(CatalogTest, limits_the_tablets_of_one_request) {
  pb::CatalogEntry entry = make_entry({});
  for (size_t count = 0; count < kMaxTabletsPerCluster; count += kMaxTabletsPerTable) {
    *entry.mutable_change_tables()->mutable_request()->add_changes() =
        make_creation(std::to_string(count), kMaxTabletsPerTable);
  }
  EXPECT_EQ(apply_entry(entry), ErrorCode::kLimitExceeded);
}

TEST_F(CatalogTest, keeps_ranges_ordered_and_disjoint) {
  pb::TableChange creation = make_creation("events");
  creation.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  ASSERT_FALSE(apply_changes({creation, make_range_addition(20, {}), make_range_addition({}, 0),
                              make_range_addition(10, 20)}));
  EXPECT_EQ(get_table("events").ranges(1).bounds().lower(),
            make_range_addition(10, 20).add_range().lower());
  for (const auto& [lower, upper] : {std::pair{-1, 5}, {5, 11}, {12, 13}, {5, 30}, {90, 99}}) {
    EXPECT_EQ(apply_changes({make_range_addition(lower, upper)}), ErrorCode::kAlreadyExists);
  }
  EXPECT_EQ(apply_changes({make_range_addition(5, 5)}), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(apply_changes({make_range_addition(0, 10)}));
  EXPECT_EQ(catalog_.get_tablets().size(), 8);
}

TEST_F(CatalogTest, rejects_a_stale_claim) {
  ASSERT_FALSE(register_server(5, 2, 77, 100, "a:1"));
  EXPECT_FALSE(register_server(5, 2, 77, 100, "a:1"));
  EXPECT_EQ(register_server(5, 2, 78, 100, "a:1"), ErrorCode::kConflict);
  EXPECT_EQ(register_server(5, 1, 77, 100, "a:1"), ErrorCode::kConflict);
  EXPECT_EQ(register_server(5, 3, 79, 99, "a:1"), ErrorCode::kConflict);
  EXPECT_FALSE(register_server(5, 3, 79, 100, "a:1"));
}

TEST_F(CatalogTest, only_a_new_identity_replaces_the_server_at_its_address) {
  ASSERT_FALSE(register_server(5, 1, 1, 0, "a:1"));
  ASSERT_FALSE(register_server(6, 1, 1, 0, "b:1"));
  ASSERT_FALSE(register_server(6, 2, 1, 0, "a:1"));
  EXPECT_FALSE(catalog_.get_servers().at(ServerId{5}).is_replaced());
  ASSERT_FALSE(register_server(7, 1, 1, 0, "a:1"));
  EXPECT_TRUE(catalog_.get_servers().at(ServerId{6}).is_replaced());
}

TEST_F(CatalogTest, keeps_its_invariants_under_mutated_requests) {
  pb::TableChange ranged = make_creation("events");
  ranged.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
  const pb::TableChange templates[] = {ranged,
                                       make_drop("events"),
                                       make_rename("events", "other"),
                                       make_column_addition("added"),
                                       make_column_drop("added"),
                                       make_range_addition(0, 10)};
  absl::SetMinLogLevel(absl::LogSeverityAtLeast::kFatal);  // Protobuf logs invalid UTF-8.
  Random random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string bytes = templates[random.draw_below(std::size(templates))].SerializeAsString();
    if (random.draw_bool(0.7)) bytes[random.draw_below(bytes.size())] ^= 1 << random.draw_below(7);
    pb::TableChange change;
    if (!change.ParseFromString(bytes)) continue;
    std::ignore = catalog_.apply_entry(make_entry({change}));
  }
  EXPECT_GT(catalog_.get_version(), 1000);
  EXPECT_EQ(catalog_.get_table_ids().size(), catalog_.get_tables().size());
  for (const auto& [table_id, table] : catalog_.get_tables()) {
    EXPECT_TRUE(decode_schema(table.definition().schema()));
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const TabletId tablet_id : list_tablet_ids(range)) {
        EXPECT_FALSE(catalog_.get_tablets().at(tablet_id).is_dropped());
      }
    }
  }
}

TEST_F(CatalogTest, recoveries_store_nothing_new_below_cluster_version_6) {
  for (const ClusterVersion version : {ClusterVersion{5}, ClusterVersion{6}}) {
    catalog_ = Catalog(Catalog::make_initial_state(ClusterId{1}, version));
    ASSERT_FALSE(apply_changes({make_creation("events")}));
    const uint64_t tablet_id = get_table("events").ranges(0).first_tablet_id();
    pb::TableChange truncation = make_change("events");
    truncation.mutable_truncate_table();
    ASSERT_FALSE(apply_changes({truncation}));
    std::vector<pb::CatalogEntry> entries(4);
    entries[0].mutable_update_cluster()->set_preceding_timestamp_tablet_id(0);
    pb::UpdateConsumerRequest& update = *entries[1].mutable_update_consumer();
    update.set_table_id(get_table("events").definition().table_id());
    update.mutable_consumer()->set_name("warehouse");
    update.mutable_consumer()->set_revision(1);
    update.mutable_consumer()->set_retention_ms(1000);
    entries[2].set_record_recovery(true);
    entries[3].mutable_abandon_servers()->add_undrained_tablet_ids(tablet_id);
    for (const pb::CatalogEntry& entry : entries) ASSERT_FALSE(apply_entry(entry));
    EXPECT_EQ(get_table("events").consumers().consumers(0).is_invalidated(), version == 6);
    EXPECT_EQ(get_table("events").has_removed_producers(), version == 6);
    EXPECT_EQ(catalog_.get_tablets().at({tablet_id}).has_dropped_range(), version == 6);
    EXPECT_EQ(catalog_.get_fence().min_registration_epoch() != 0, version == 6);
  }
}

}  // namespace
}  // namespace nyala
