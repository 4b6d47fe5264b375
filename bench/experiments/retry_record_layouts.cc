// Compares RetryRecords with the usual layout, a map of results per client, for clients that send
// one row at a time. journal/design/retry-records.md has the results.
#include <benchmark/benchmark.h>

#include <map>
#include <unordered_map>

#include "common/random.h"
#include "tablet/deduplication/retry_records.h"

namespace nyala {
namespace {

constexpr Timestamp kStartTime = make_timestamp(std::chrono::seconds(1'800'000'000));
constexpr std::array kOutcomes{RowOutcome::kUpdated};

class NestedMapRecords {
 public:
  std::optional<TabletWriteResult> check_write(const WriteIdentity& identity, Timestamp) const {
    const auto client = clients_.find(identity.client_id.value);
    if (client == clients_.end()) return std::nullopt;
    const auto result = client->second.results.find(identity.sequence);
    if (result == client->second.results.end()) return std::nullopt;
    const auto& [commit_timestamp, outcomes] = result->second;
    return TabletWriteResult{WriteStatus::kApplied, commit_timestamp,
                             RowOutcomes(outcomes.begin(), outcomes.end())};
  }

  void record_write(const WriteIdentity& identity, Timestamp log_time,
                    std::span<const RowOutcome> outcomes) {
    Client& client = clients_[identity.client_id.value];
    client.results.erase(client.results.begin(),
                         client.results.lower_bound(identity.lowest_unfinished_sequence));
    client.results[identity.sequence] = {log_time, {outcomes.begin(), outcomes.end()}};
    client.lowest_unfinished_sequence = identity.lowest_unfinished_sequence;
    client.expiry = add_duration(log_time, kRetryWindow);
  }

  /// With one result per client, and without the allocator's overhead.
  size_t get_size_bytes() const {
    constexpr size_t kTreeNodeBytes = 4 * sizeof(void*);
    const size_t client_bytes = sizeof(void*) + sizeof(decltype(clients_)::value_type) +
                                kTreeNodeBytes + sizeof(decltype(Client::results)::value_type) +
                                sizeof(RowOutcome);
    return clients_.bucket_count() * sizeof(void*) + clients_.size() * client_bytes;
  }

 private:
  struct Client {
    uint64_t lowest_unfinished_sequence = 0;
    Timestamp expiry;
    std::map<uint64_t, std::pair<Timestamp, std::vector<RowOutcome>>> results;
  };

  std::unordered_map<uint64_t, Client> clients_;
};

template <class Records>
void apply_write(Records& records, uint64_t client_index, uint64_t sequence) {
  const WriteIdentity identity{ClientId{client_index + 1}, sequence, sequence, 0, kStartTime};
  if (!records.check_write(identity, kStartTime + sequence)) {
    records.record_write(identity, kStartTime + sequence, kOutcomes);
  }
}

template <class Records>
void measure_writes(benchmark::State& state) {
  const auto client_count = static_cast<uint64_t>(state.range(0));
  Records records;
  uint64_t sequence = 1;
  for (uint64_t index = 0; index < client_count; ++index) apply_write(records, index, sequence);
  state.counters["bytes_per_client"] =
      static_cast<double>(records.get_size_bytes()) / static_cast<double>(client_count);
  Random random(1);
  for (auto _ : state) apply_write(records, random.draw_below(client_count), ++sequence);
}

/// The part of a flush during which the tablet applies nothing.
void measure_capture(benchmark::State& state) {
  RetryRecords records;
  for (int64_t index = 0; index < state.range(0); ++index) apply_write(records, index, 1);
  for (auto _ : state) benchmark::DoNotOptimize(records.capture_records());
}

void measure_encoding(benchmark::State& state) {
  RetryRecords records;
  for (int64_t index = 0; index < state.range(0); ++index) apply_write(records, index, 1);
  for (auto _ : state) {
    std::string encoded;
    ByteWriter writer(encoded);
    records.capture_records().write_records(writer);
    state.counters["encoded_bytes"] = static_cast<double>(encoded.size());
  }
}

BENCHMARK(measure_writes<RetryRecords>)->Arg(100)->Arg(90'000);
BENCHMARK(measure_writes<NestedMapRecords>)->Arg(100)->Arg(90'000);
BENCHMARK(measure_capture)->Arg(90'000);
BENCHMARK(measure_encoding)->Arg(90'000);

}  // namespace
}  // namespace nyala
