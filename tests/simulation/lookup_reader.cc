#include "simulation/lookup_reader.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxBurstLookupCount = 5;
constexpr size_t kMaxRunningLookupCount = 16;

}  // namespace

LookupReader::LookupReader(ClientProcess& process) : process_(process) { start_burst(); }

void LookupReader::start_burst() {
  const Workload& workload = process_.workload;
  std::erase_if(lookups_, [](const Lookup& lookup) { return lookup.is_finished; });
  if (workload.is_stopped) return;
  process_.schedule_task(8 * workload.scenario.read_interval, [this] { start_burst(); });
  Random& random = process_.get_random();
  // The other lookups of its batch must not notice a cancellation.
  if (!lookups_.empty() && random.draw_bool(0.2)) lookups_.pop_back();
  if (lookups_.size() >= kMaxRunningLookupCount) return;
  for (size_t count = 1 + random.draw_below(kMaxBurstLookupCount); count > 0; --count) {
    if (random.draw_bool(0.5)) {
      start_lookup();
    } else {
      process_.schedule_task(2ms, [this] { start_lookup(); });
    }
  }
}

void LookupReader::start_lookup() {
  Workload& workload = process_.workload;
  RecordedScan::Request request = make_full_scan(process_);
  request.record.counters = draw_recent_counters(process_.get_random(), workload.history);
  if (request.record.counters.empty() || workload.is_stopped) return;
  Random& random = process_.get_random();
  // Lookups of one value each are combined into one plan.
  if (std::vector<Value>& counters = request.record.counters; random.draw_bool(0.7))
    counters = {counters[random.draw_below(counters.size())]};
  if (random.draw_bool(0.3)) {
    request.record.aggregate.emplace();
  } else if (random.draw_bool(0.3)) {
    request.limit = 1;
  }
  Lookup& lookup = lookups_.emplace_back();
  lookup.scan.emplace(
      process_, std::move(request),
      [&, this, min_snapshot = workload.max_read_timestamp](const Result<void>& result) {
        if (!result)
          workload.check_read_error("read", result.error(), *process_.table, min_snapshot);
        workload.statistics["read.concurrent_lookup"] += result.has_value();
        lookup.is_finished = true;
      });
}

}  // namespace nyala::simulation
