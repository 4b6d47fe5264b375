// Lookups and filters of the SQL types that are stored as text.
#include "client/write/sql_values.h"
#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr Type kTextType{TypeKind::kText};

class SqlValueTest : public ClientTest {
 protected:
  /// The key and the other column both have the SQL type, which only the handle records.
  void create_text_table(const std::string& type_name,
                         const std::vector<SqlRules::EnumValue>& enum_values = {}) {
    CreateTable definition = make_count_table(2);
    for (ColumnSchema& column : definition.schema.columns) {
      column.type = kTextType;
      column.default_value = {};
    }
    start_cluster(std::move(definition));
    auto table = std::make_shared<Table>(*table_);
    for (const ColumnId id : {kKeyColumn, kCountColumn})
      table->sql_rules.column_types.push_back({id, type_name, enum_values});
    table_ = std::move(table);
  }

  static ColumnBatch make_rows(const std::string& text, size_t column_count) {
    Column column(kTextType);
    column.append_bytes(text);
    return {.row_count = 1, .columns = std::vector(column_count, column)};
  }

  void insert_stored_text(const std::string& text) {
    const WriteSpec spec{.kind = OperationKind::kInsert, .assignments = {{kCountColumn}}};
    ASSERT_EQ(write_batches({{spec, make_rows(text, 2)}}).outcomes.at(0), RowOutcome::kInserted);
  }

  static size_t count_rows(const Result<ScanResult>& result) {
    size_t row_count = 0;
    for (const ColumnBatch& batch : result.value().batches) row_count += batch.row_count;
    return row_count;
  }

  Result<ScanResult> get_row(const std::string& key) {
    return run_operation<ScanResult>([&](auto on_result) {
      client_->get_rows(table_, make_rows(key, 1), {&kCountColumn, 1}, {}, on_result);
    });
  }

  Result<ScanResult> filter_rows(ColumnId id, ExpressionKind kind, const std::string& text) {
    const Expression column = make_column_reference(*table_->schema.find_column(id));
    return collect_rows({.filter = kind == kIn ? make_predicate(kIn, {column}, {text})
                                               : make_comparison(kind, column, text),
                         .projections = {column}});
  }

  void expect_match_count(const std::string& text, size_t expected_count) {
    EXPECT_EQ(count_rows(get_row(text)), expected_count) << text;
    for (const ColumnId id : {kKeyColumn, kCountColumn}) {
      for (const ExpressionKind kind : {kEqual, kIn})
        EXPECT_EQ(count_rows(filter_rows(id, kind, text)), expected_count) << text;
    }
  }
};

TEST_F(SqlValueTest, a_char_is_found_with_any_padding) {
  create_text_table("character(5)");
  insert_stored_text("OSL  ");
  for (const std::string text : {"OSL", "OSL ", "OSL      "}) expect_match_count(text, 1);
  expect_match_count("OS", 0);
  EXPECT_EQ(count_rows(filter_rows(kKeyColumn, kEqual, "OSL  X")), 0);
  EXPECT_EQ(count_rows(filter_rows(kKeyColumn, kGreater, "OSL")), 0);
}

TEST_F(SqlValueTest, a_char_guard_that_sets_nothing_ignores_the_padding) {
  create_text_table("character(5)");
  const auto delete_row = [&](const std::string& stored_text) {
    WriteBatch insertion{{.assignments = {{kCountColumn}}}, make_rows("OSL  ", 2)};
    insertion.rows.columns[1] = make_rows(stored_text, 1).columns[0];
    EXPECT_TRUE(is_applied(write_batches({insertion}).outcomes.at(0)));
    const Assignment guard{kCountColumn, UpdateAction::kKeep, /*sets_on_insert=*/false,
                           VersionGuard::kGreaterOrEqual};
    const WriteBatch deletion{{OperationKind::kDelete, {guard}}, make_rows("OSL", 2)};
    std::vector<WriteBatch> batches =
        normalize_sql_values(table_->sql_rules, table_->schema, {&deletion, 1}).value();
    add_char_guard_program(table_->sql_rules, table_->schema, batches.at(0));
    return write_batches(batches).outcomes.at(0);
  };
  EXPECT_EQ(delete_row("OS\tL "), RowOutcome::kDeleted);
  EXPECT_EQ(delete_row("OSL  "), RowOutcome::kDeleted);
  EXPECT_EQ(delete_row("OSL\t "), RowOutcome::kSkipped);
}

TEST_F(SqlValueTest, the_program_of_a_char_guard_does_not_change_the_parts_of_a_sequence) {
  client_options_.max_tablet_write_bytes = 200;
  create_text_table("character(5)");
  const Assignment guard{kCountColumn, UpdateAction::kSet, true, VersionGuard::kGreater};
  const std::vector batches(40,
                            WriteBatch{{OperationKind::kUpsert, {guard}}, make_rows("OSL  ", 2)});
  // This client's routes lack the SQL types, so it adds no program, like release 0.5.0.
  session_ = client_->create_session({7});
  const WriteResult result = write_batches(batches, {.sequence = 1});
  ASSERT_EQ(result.outcomes.at(0), RowOutcome::kInserted);

  Client new_client(cluster_->create_client_environment("new_client"), client_options_);
  const auto session = new_client.create_session({7});
  const WriteResult resend = check_ok(run_operation<WriteResult>([&](auto on_result) {
    check_ok(session->submit_write(table_, batches, {.sequence = 1}, on_result));
  }));
  EXPECT_EQ(resend.outcomes, result.outcomes) << format_as(resend.error.value_or(Error{}));
}

TEST_F(SqlValueTest, an_enum_value_is_found_by_its_current_label) {
  create_text_table("enum", {{"moving", "driving"}, {"driving", "idle"}});
  insert_stored_text("driving");
  expect_match_count("moving", 1);
  expect_match_count("driving", 0);
  EXPECT_EQ(count_rows(filter_rows(kCountColumn, kLess, "driving")), 1);
  EXPECT_EQ(get_error_code(get_row("idle")), ErrorCode::kInvalidArgument);
}

TEST_F(SqlValueTest, a_numeric_is_compared_by_value) {
  create_text_table("numeric");
  insert_stored_text("10.0");
  EXPECT_EQ(count_rows(filter_rows(kCountColumn, kEqual, "1e1")), 1);
  EXPECT_EQ(count_rows(filter_rows(kCountColumn, kGreater, "9")), 1);
}

TEST_F(SqlValueTest, an_inet_matches_the_stored_text_of_a_cidr_and_has_no_order) {
  create_text_table("inet");
  insert_stored_text("192.0.2.1/32");
  EXPECT_EQ(count_rows(filter_rows(kCountColumn, kEqual, "192.0.2.1")), 1);
  EXPECT_EQ(count_rows(filter_rows(kCountColumn, kNotEqual, "192.0.2.1")), 0);
  EXPECT_EQ(get_error_code(filter_rows(kCountColumn, kLess, "192.0.2.10")),
            ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace nyala
