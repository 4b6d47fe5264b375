// The wire format of a TaskPlan.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "exec/query/query_plan.h"

namespace nyala {

std::string encode_task_plan(const TaskPlan& plan);

/// Accepts untrusted bytes. It does not check types: see query_validation.h.
Result<TaskPlan> decode_task_plan(std::string_view encoded);

}  // namespace nyala
