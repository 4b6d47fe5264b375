#include "simulation/order_prober.h"

#include "simulation/test_table.h"
#include "simulation/writer.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kProbeCount = 4;
constexpr int kChainLength = 4;
constexpr Duration kChainInterval = 400ms;
/// The leads add up, until they exceed ReplicaHostOptions::max_client_clock_lead.
constexpr Duration kMeanFutureLead = 200ms;

}  // namespace

OrderProber::OrderProber(ClientProcess& process, ClientOptions options)
    : process_(process),
      workload_(process.workload),
      random_(process.get_random()),
      options_(std::move(options)),
      probes_(kProbeCount) {
  start_chain();
}

void OrderProber::start_chain() {
  if (workload_.is_stopped) return;
  process_.schedule_task(kChainInterval * workload_.scenario.time_scale, [this] { start_chain(); });
  continue_chain(kChainLength);
}

void OrderProber::continue_chain(int remaining_count) {
  if (remaining_count == 0 || workload_.is_stopped) return;
  Probe& probe = probes_[next_probe_index_++ % probes_.size()];
  if (probe.is_busy) return continue_chain(remaining_count - 1);
  probe.scan.reset();
  if (!probe.process || random_.draw_bool(0.1)) {
    probe.key = random_.draw_below(workload_.scenario.key_count);
    probe.process.emplace(workload_, process_.environment, options_);
    // Otherwise it has the routes from the start of the run.
    if (random_.draw_bool(0.5)) probe.process->table = process_.table;
  }
  probe.is_busy = true;
  const auto make_callback = [&](std::string_view operation) {
    return [=, this, &probe, min_snapshot = workload_.max_read_timestamp](const auto& result) {
      if (!result && operation == "read") {
        workload_.check_read_error(operation, result.error(), *process_.table, min_snapshot);
      } else if (!result) {
        workload_.check_error(operation, result.error());
      }
      process_.environment.get_loop().post_task([=, this, &probe] {
        probe.is_busy = false;
        continue_chain(remaining_count - 1);
      });
    };
  };
  if (workload_.scenario.has_future_reads && remaining_count == kChainLength &&
      random_.draw_bool(0.7)) {
    return read_future_timestamp(probe, make_callback("read"));
  }
  const double choice = random_.draw_fraction();
  if (choice < 0.7) return write_key(probe, make_callback("write"));
  if (choice < 0.9) return read_key(probe, make_callback("read"));
  take_snapshot(*probe.process, make_callback("snapshot"));
}

void OrderProber::write_key(Probe& probe, Callback<void> on_done) {
  if (!covers_key(*probe.process->table, probe.key) || !workload_.reserve_write(probe.key)) {
    return on_done({});
  }
  increment_rows(
      *probe.process, {probe.key},
      [this, key = probe.key, on_done = std::move(on_done)](Result<void> result) mutable {
        if (result) --workload_.unresolved_write_counts[key];
        on_done(std::move(result));
      });
}

void OrderProber::read_key(Probe& probe, Callback<void> on_done) {
  probe.scan.emplace(*probe.process, make_point_read(*probe.process, probe.key),
                     std::move(on_done));
}

void OrderProber::read_future_timestamp(Probe& probe, Callback<void> on_done) {
  if (!covers_key(*probe.process->table, probe.key)) return on_done({});
  RecordedScan::Request request = make_point_read(*probe.process, probe.key);
  request.record.is_latest = false;
  const Timestamp base = workload_.max_read_timestamp;
  const Duration age = std::max<Duration>(workload_.get_age(base), 0s);
  request.options.snapshot = {add_duration(base, age + draw_duration(random_, kMeanFutureLead))};
  probe.scan.emplace(*probe.process, std::move(request),
                     [this, on_done = std::move(on_done)](const Result<void>& result) mutable {
                       const bool is_too_far =
                           !result && result.error().code == ErrorCode::kInvalidArgument;
                       ++workload_.statistics[is_too_far ? "read.future_rejected" : "read.future"];
                       on_done(is_too_far ? Result<void>() : result);
                     });
}

}  // namespace nyala::simulation
