#include "simulation/query_runner.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

QueryRunner::QueryRunner(ClientProcess& process) : process_(process) { schedule_query(); }

void QueryRunner::schedule_query() {
  Workload& workload = process_.workload;
  if (workload.is_stopped) return;
  process_.schedule_task(200ms * workload.scenario.time_scale, [this, &workload] {
    std::vector<SnapshotTarget> targets;
    for (const TableHandle& table : workload.query_handles) targets.push_back({table});
    process_.client.get_latest_snapshot(targets,
                                        [this, &workload](const Result<Snapshot>& snapshot) {
                                          if (snapshot) return start_query(*snapshot);
                                          workload.check_error("query", snapshot.error());
                                          schedule_query();
                                        });
  });
}

void QueryRunner::start_query(const Snapshot& snapshot) {
  Workload& workload = process_.workload;
  const RandomQuery query = draw_query(workload.query_tables, process_.get_random());
  const OperationId id = process_.client.run_query(
      workload.query_handles, query.plan, {.snapshot = snapshot, .thresholds = query.thresholds},
      [this, &workload, query, timestamp = snapshot.timestamp](const Result<QueryResult>& result) {
        schedule_query();
        // Only a fault injection site makes a query spill, and only a full disk rejects that.
        if (!result && result.error().code == ErrorCode::kLimitExceeded &&
            workload.scenario.simulation.injects_faults && workload.has_had_full_disk &&
            result.error().message.contains("spill files")) {
          ++workload.statistics["error.query.LIMIT_EXCEEDED"];
          return;
        }
        if (!result)
          return workload.check_read_error("query", result.error(), *workload.query_handles[0],
                                           timestamp);
        ++workload.statistics[result->attempt_count > 1 ? "queries.repeated" : "queries"];
        if (const Result<void> checked = check_query_result(query, *result); !checked) {
          workload.report_violation(checked.error().message);
        }
      });
  if (process_.get_random().draw_bool(0.01)) {
    const TableHandle& table =
        workload.query_handles[process_.get_random().draw_below(workload.query_handles.size())];
    process_.client.set_tablet_count(table->name, 5, [](const Result<void>&) {});
  }
  if (process_.get_random().draw_bool(0.1)) {
    process_.schedule_task(3ms, [this, id] { process_.client.cancel_operation(id); });
  }
}

}  // namespace nyala::simulation
