// Moves 50 from account 1 to account 2, or changes nothing if one of them is missing:
//
//   CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
//
// Usage: transfer CLUSTER_DIRECTORY
#include "client/blocking_client.h"

namespace {

using namespace nyala;

WriteBatch make_transfer_batch(const Schema& schema, int64_t source_id, int64_t target_id,
                               int64_t amount) {
  const ColumnSchema& balance = *schema.find_column("balance");
  WriteBatch batch{
      .spec = {OperationKind::kUpdate, {{balance.id, UpdateAction::kIncrement}}},
      .rows = {.row_count = 2,
               .columns = {Column(schema.find_column("id")->type), Column(balance.type)}}};
  batch.rows.columns[0].append_int64(source_id);
  batch.rows.columns[1].append_int64(-amount);
  batch.rows.columns[0].append_int64(target_id);
  batch.rows.columns[1].append_int64(amount);
  return batch;
}

/// Returns false if an account is missing.
Result<bool> commit_transfer(const std::string& cluster_directory) {
  ASSIGN_OR_RETURN(ConnectOptions options, read_cluster_directory(cluster_directory));
  ASSIGN_OR_RETURN(const auto client, BlockingClient::create_client(std::move(options)));
  ASSIGN_OR_RETURN(const TableHandle accounts, client->open_table("accounts"));
  const WriteBatch batch = make_transfer_batch(accounts->schema, 1, 2, 50);

  const auto transaction = client->create_transaction();
  RETURN_IF_ERROR(client->add_writes(*transaction, accounts, batch, kAppliedOutcomes));
  ASSIGN_OR_RETURN(const CommitResult result, client->commit_writes(*transaction));
  if (!result.rejected_row) return true;
  if (result.rejected_row->outcome == RowOutcome::kNotFound) return false;
  return make_error(ErrorCode::kConflict, "rejected row: outcome={}", result.rejected_row->outcome);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::println(stderr, "usage: transfer CLUSTER_DIRECTORY");
    return 2;
  }
  const Result<bool> is_committed = commit_transfer(argv[1]);
  if (!is_committed) {
    fmt::println(stderr, "{}", is_committed.error());
    return 1;
  }
  fmt::println("{}", *is_committed ? "committed" : "an account is missing");
  return 0;
}
