#include "gateway/read/independent_scan.h"

#include <algorithm>
#include <vector>

#include "gateway/builtin_expression.h"
#include "gateway/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

namespace nyala {
namespace {

constexpr double kMaxGroupCount = 10'000;
constexpr int kMaxConcurrentCount = 4;

std::vector<IndependentScan*> unstarted_scans;

}  // namespace

bool is_independent_aggregation(const CustomScan& plan, const ScanDescription& description) {
  return plan.scan.plan.allParam == nullptr && plan.scan.plan.plan_rows <= kMaxGroupCount &&
         description.relation_index != 0 && description.join_types == NIL &&
         !has_percentile(description) &&
         pg_call([&] { return is_builtin_expression(reinterpret_cast<Node*>(plan.custom_exprs)); });
}

IndependentScan::IndependentScan(const EState* statement, std::function<void()> start_scan)
    : statement_(statement), start_scan_(std::move(start_scan)) {
  unstarted_scans.push_back(this);
}

IndependentScan::~IndependentScan() { std::erase(unstarted_scans, this); }

void IndependentScan::start_other_scans() {
  // Reading a transaction's own writes is work of the gateway.
  if (std::erase(unstarted_scans, this) == 0 || !get_transaction().get_writes().is_empty()) return;
  for (int count = 1; count < kMaxConcurrentCount; ++count) {
    const auto other = std::ranges::find(unstarted_scans, statement_, &IndependentScan::statement_);
    if (other == unstarted_scans.end()) return;
    const IndependentScan* scan = *other;
    unstarted_scans.erase(other);
    scan->start_scan_();
  }
}

}  // namespace nyala
