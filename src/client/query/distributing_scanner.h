// Repeats a scan as a distributed query if its partial results turn out to be large. Otherwise each
// server would send all its groups, distinct values or sorted rows to this one client. See
// journal/design/large-partial-results.md.
#pragma once

#include <functional>
#include <memory>

#include "client/scan/pollable_scanner.h"

namespace nyala::client_internal {

struct Context;

/// True if the partial results of `plan` can be large, and a distributed query can compute it.
bool may_need_distribution(const Context& context, const ScanPlan& plan,
                           const ScanOptions& options);

/// Opens an ordinary scan of the table.
using ScannerFactory = std::function<std::unique_ptr<PollableScanner>(ScanPlan, ScanOptions)>;

/// Requires may_need_distribution. The query reads ScanOptions::snapshot, or else the latest one.
std::unique_ptr<PollableScanner> open_distributing_scanner(Context& context, TableHandle table,
                                                           ScanPlan plan, ScanOptions options,
                                                           ScannerFactory open_scanner);

/// Returns an operation that reads `scanner` to its end. `on_result` may destroy it.
std::shared_ptr<void> collect_batches(std::unique_ptr<Scanner> scanner,
                                      Callback<ScanResult> on_result);

}  // namespace nyala::client_internal
