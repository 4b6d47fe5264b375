// The wire format of a ScanPlan.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "exec/scan_plan.h"

namespace nyala {

std::string encode_scan_plan(const ScanPlan& plan);

/// Accepts untrusted bytes and bounds the expression depth. It does not check types: see
/// plan_validation.h.
Result<ScanPlan> decode_scan_plan(std::string_view encoded);

/// Returns about the memory that the constants and keys of the plan take once it is decoded and
/// compiled, without keeping them. The errors are those of decode_scan_plan.
Result<size_t> estimate_plan_bytes(std::string_view encoded);

}  // namespace nyala
