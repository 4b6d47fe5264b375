#include "tserver/exchange/task_output.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

TEST(TaskOutputTest, fetch_of_a_spilled_run_has_only_the_requested_partitions) {
  const std::unique_ptr<Simulation> simulation = Simulation::create_simulation({});
  Environment& environment = simulation->get_machine("server").start_process([] {});
  check_ok(environment.get_file_system().create_directories("/data"));
  WorkScheduler scheduler(environment, /*memory_limit_bytes=*/64 << 20, [] {});
  SpillDirectory directory(environment.get_file_system(), "/data");
  TaskOutput output(scheduler, {}, std::make_shared<std::atomic<size_t>>(), directory);
  ColumnBatch batch{.row_count = 10'000};
  Column& column = batch.columns.emplace_back(Type{TypeKind::kInt64});
  for (int64_t value = 0; std::cmp_less(value, batch.row_count); ++value)
    column.append_int64(value);
  const RunPointer run = make_runs(batch, std::array{0U}).at(0);
  check_ok(output.add_run(run, /*must_spill=*/true));

  for (const PartitionRange partitions : {PartitionRange{0, 256}, {3, 4}, {6, 11}, {7, 25}}) {
    size_t row_count = 0;
    for (const SharedBytes& encoded : check_ok(output.read_runs(partitions, 0, false)).runs) {
      const RunPointer fetched = check_ok(decode_run(encoded.get_view()));
      EXPECT_EQ(fetched->get_row_count(), fetched->get_row_count(partitions.first, partitions.end));
      row_count += fetched->get_row_count();
    }
    EXPECT_EQ(row_count, run->get_row_count(partitions.first, partitions.end));
  }
}

}  // namespace
}  // namespace nyala
