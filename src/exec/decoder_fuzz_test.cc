// Mutated plans and partial results must give an error or a result, never a crash.
#include <gtest/gtest.h>

#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"
#include "exec/scan_merger.h"
#include "exec/testing/byte_mutation.h"
#include "exec/testing/plan_generator.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

ScanPlan draw_any_plan(PlanGenerator generator, bool has_typed_text) {
  return has_typed_text ? generator.draw_typed_text_plan() : generator.draw_plan();
}

TEST(DecoderFuzzTest, mutated_plans_are_rejected_or_run) {
  Random random(1);
  const Table table = make_random_table(80, random);
  PlanGenerator generator(table, random);
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  for (int plan_index = 0; plan_index < 1300; ++plan_index) {
    const std::string encoded = encode_scan_plan(draw_any_plan(generator, plan_index >= 1000));
    ASSERT_EQ(encode_scan_plan(decode_scan_plan(encoded).value()), encoded);
    for (int mutation = 0; mutation < 50; ++mutation) {
      const Result<ScanPlan> plan = decode_scan_plan(mutate_bytes(encoded, random));
      if (!plan || !validate_scan_plan(*plan, table.schema)) {
        ++rejected_count;
        continue;
      }
      const auto rows = run_scan(*plan, table, {random()});
      ASSERT_TRUE(rows || rows.error().code != ErrorCode::kCorruption);
      ++accepted_count;
    }
  }
  EXPECT_GT(accepted_count, 1000);
  EXPECT_GT(rejected_count, 1000);
}

TEST(DecoderFuzzTest, mutated_partial_results_are_rejected_or_merged) {
  Random random(2);
  size_t accepted_count = 0;
  size_t rejected_count = 0;
  for (int plan_index = 0; plan_index < 900; ++plan_index) {
    const Table table = make_random_table(random.draw_below(150), random);
    const ScanPlan plan = draw_any_plan(PlanGenerator(table, random), plan_index >= 600);
    const auto partial_results = compute_partial_results(plan, table, {random()});
    for (int mutation = 0; partial_results && mutation < 80; ++mutation) {
      const std::string& original = draw_element(*partial_results, random);
      ScanMerger merger(plan);
      const bool is_accepted = merger.add_partial_result(original) &&
                               merger.add_partial_result(mutate_bytes(original, random)) &&
                               merger.add_partial_result(original) &&
                               (merger.plan_next_round(plan) || merger.take_result());
      ++(is_accepted ? accepted_count : rejected_count);
    }
  }
  EXPECT_GT(accepted_count, 1000);
  EXPECT_GT(rejected_count, 1000);
}

TEST(DecoderFuzzTest, rejects_every_truncation_of_a_partial_result) {
  Random random(3);
  const Table table = make_random_table(20, random);
  PlanGenerator generator(table, random);
  for (int plan_index = 0; plan_index < 150; ++plan_index) {
    const ScanPlan plan = draw_any_plan(generator, plan_index >= 100);
    const auto partial_results = compute_partial_results(plan, table, {random()});
    if (!partial_results) continue;
    const std::string_view bytes = partial_results->back();
    for (size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_FALSE(ScanMerger(plan).add_partial_result(bytes.substr(0, size))) << "size=" << size;
    }
  }
}

}  // namespace
}  // namespace nyala::testing
