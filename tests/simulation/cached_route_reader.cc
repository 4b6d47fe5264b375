#include "simulation/cached_route_reader.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxReadCount = 32;

}  // namespace

CachedRouteReader::CachedRouteReader(ClientProcess& process, ClientOptions options)
    : process_(process), options_(std::move(options)) {
  update_routes();
  start_read();
}

void CachedRouteReader::update_routes() {
  cached_table_ = process_.table;
  process_.schedule_task(3s * process_.workload.scenario.time_scale, [this] { update_routes(); });
}

void CachedRouteReader::start_read() {
  Workload& workload = process_.workload;
  std::erase_if(reads_, [](const Read& read) { return read.is_finished; });
  if (workload.is_stopped) return;
  process_.schedule_task(80ms * workload.scenario.time_scale, [this] { start_read(); });
  if (reads_.size() >= kMaxReadCount) return;

  Read& read = reads_.emplace_back();
  read.backend.emplace(workload, process_.environment, options_).table = cached_table_;
  const auto key = static_cast<RowKey>(process_.get_random().draw_below(kHotKeyCount));
  read.scan.emplace(*read.backend, make_point_read(*read.backend, key),
                    [&, min_snapshot = workload.max_read_timestamp](const Result<void>& result) {
                      if (!result)
                        workload.check_read_error("read", result.error(), *cached_table_,
                                                  min_snapshot);
                      read.is_finished = true;
                    });
}

}  // namespace nyala::simulation
