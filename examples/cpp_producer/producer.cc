// Streams truck positions into this table, exactly once even if the program is run again:
//
//   CREATE TABLE trucks (truck_id bigint PRIMARY KEY, speed_kmh double precision,
//                        event_seq bigint, report_count bigint);
//
// Usage: producer CLUSTER_DIRECTORY
#include "client/blocking_client.h"

namespace {

constexpr nyala::ClientId kProducerId{2001};
constexpr int64_t kTruckCount = 1000;
constexpr int64_t kBatchCount = 20;

nyala::WriteBatch make_position_batch(const nyala::Schema& schema, int64_t event_sequence) {
  const auto get_id = [&](std::string_view name) { return schema.find_column(name)->id; };
  nyala::WriteBatch batch;
  batch.spec.assignments = {
      {.column = get_id("speed_kmh")},
      // A late report cannot overwrite a newer one.
      {.column = get_id("event_seq"), .guard = nyala::VersionGuard::kGreater},
      {.column = get_id("report_count"), .update_action = nyala::UpdateAction::kIncrement}};
  // The key columns come first, then one column per assignment.
  std::vector<nyala::Column>& columns = batch.rows.columns;
  for (const char* name : {"truck_id", "speed_kmh", "event_seq", "report_count"}) {
    columns.emplace_back(schema.find_column(name)->type);
  }
  for (int64_t truck_id = 0; truck_id < kTruckCount; ++truck_id) {
    columns[0].append_int64(truck_id);
    columns[1].append_double(static_cast<double>((truck_id + event_sequence) % 100));
    columns[2].append_int64(event_sequence);
    columns[3].append_int64(1);
  }
  batch.rows.row_count = kTruckCount;
  return batch;
}

nyala::Result<void> produce_positions(const std::string& cluster_directory) {
  ASSIGN_OR_RETURN(auto options, nyala::read_cluster_directory(cluster_directory));
  ASSIGN_OR_RETURN(const auto client, nyala::BlockingClient::create_client(std::move(options)));
  ASSIGN_OR_RETURN(const nyala::TableHandle table, client->open_table("trucks"));
  const auto session = client->create_session(kProducerId);
  for (int64_t sequence = 1; sequence <= kBatchCount; ++sequence) {
    const nyala::WriteBatch batch = make_position_batch(table->schema, sequence);
    ASSIGN_OR_RETURN(const nyala::WriteResult result,
                     client->write_rows(*session, table, {&batch, 1}, {.sequence = sequence}));
    if (result.error) return std::unexpected(*result.error);
  }
  fmt::println("delivered {} batches", kBatchCount);
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::println(stderr, "usage: producer CLUSTER_DIRECTORY");
    return 2;
  }
  const nyala::Result<void> result = produce_positions(argv[1]);
  if (!result) fmt::println(stderr, "{}", result.error());
  return result ? 0 : 1;
}
