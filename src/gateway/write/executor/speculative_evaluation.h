// A blind write evaluates SET and its guards before it knows whether the row will change, whereas
// PostgreSQL evaluates them only for rows that do. That must not be observable. Requires PostgreSQL
// mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// True if the planned expression has no side effect, and holds no resource when it raises an
/// error. It then calls only built-in functions, and no subquery.
bool is_safe_to_speculate(Node* expression);

/// Returns the result of `evaluate`, or false if it raises an error that depends on its input.
/// Requires that it evaluates only expressions that are safe to speculate.
bool try_evaluation(absl::FunctionRef<bool()> evaluate);

}  // namespace nyala
