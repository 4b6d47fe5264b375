// Composes the steps of a hook at compile time.
#pragma once

#include <absl/functional/function_ref.h>

#include <type_traits>

namespace nyala {

/// Runs the steps in the listed order. Each has one of three forms:
///   - `void step(const Call&)` runs before the remaining steps.
///   - `void step(absl::FunctionRef<void()>)` encloses them, whatever the call.
///   - `Return step(const Call&, NextStep<Call, Return>)` decides whether and how they run.
/// The last has the form `Return step(const Call&)`.
template <auto kStep, auto... kRemainingSteps, class Call>
auto run_steps(const Call& call) {
  using Step = decltype(kStep);
  if constexpr (sizeof...(kRemainingSteps) == 0) {
    return kStep(call);
  } else if constexpr (std::is_invocable_v<Step, const Call&>) {
    kStep(call);
    return run_steps<kRemainingSteps...>(call);
  } else if constexpr (std::is_invocable_v<Step, absl::FunctionRef<void()>>) {
    kStep([&] { run_steps<kRemainingSteps...>(call); });
  } else {
    return kStep(call, [](const Call& next) { return run_steps<kRemainingSteps...>(next); });
  }
}

}  // namespace nyala
