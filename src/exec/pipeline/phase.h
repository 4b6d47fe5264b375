// The unit of scheduling within a task.
#pragma once

#include <atomic>
#include <functional>
#include <generator>
#include <memory>

#include "common/result.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Does one step, and returns true once it has finished what it has claimed and can claim no more.
/// One thread calls it at a time.
using PhaseWorker = std::move_only_function<Result<bool>()>;

/// Work that any number of workers, at least one, share. It ends when all of them have finished.
struct Phase {
  /// More workers than this would be idle.
  size_t max_worker_count = 1;
  /// Thread-safe.
  std::function<PhaseWorker()> make_worker;
};

/// The coroutine is resumed when its phase has ended, and never after an error. So a phase may
/// refer to the coroutine's variables, and the code between phases runs alone. That must be quick.
using Phases = std::generator<Phase, void, std::allocator<std::byte>>;

/// Calls `Result<void> run_unit(size_t unit, ScratchArena&)` once for each unit below unit_count,
/// units_per_step in a step.
template <class RunUnit>
Phase make_loop_phase(size_t unit_count, size_t units_per_step, RunUnit run_unit) {
  const auto next_unit = std::make_shared<std::atomic<size_t>>(0);
  return {(unit_count + units_per_step - 1) / units_per_step, [=] -> PhaseWorker {
            return [=, arena = ScratchArena()] mutable -> Result<bool> {
              const size_t first_unit = next_unit->fetch_add(units_per_step);
              const size_t end_unit = std::min(first_unit + units_per_step, unit_count);
              for (size_t unit = first_unit; unit < end_unit; ++unit) {
                arena.release_arrays();
                RETURN_IF_ERROR(run_unit(unit, arena));
              }
              return *next_unit >= unit_count;
            };
          }};
}

inline Phase make_failed_phase(const Error& error) {
  return {1, [=] -> PhaseWorker { return [=] -> Result<bool> { return std::unexpected(error); }; }};
}

}  // namespace nyala::exec

/// The RETURN_IF_ERROR of a coroutine that returns Phases.
#define YIELD_IF_ERROR(...)                                                   \
  do {                                                                        \
    if (const auto& nyala_result = (__VA_ARGS__); !nyala_result) [[unlikely]] \
      co_yield ::nyala::exec::make_failed_phase(nyala_result.error());        \
  } while (false)

/// Runs the Phases of another coroutine.
#define YIELD_ALL(...) co_yield std::ranges::elements_of(__VA_ARGS__)
