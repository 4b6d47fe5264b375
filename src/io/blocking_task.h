// Runs blocking work off the event loop.
#pragma once

#include <utility>

#include "io/environment.h"

namespace nyala {

/// Runs `work` on the executor, and then `on_done` with its result on the event loop.
template <class Work, class Callback>
void run_blocking(Environment& environment, TaskPriority priority, Work work, Callback on_done) {
  environment.get_executor().submit_task(
      priority, [&loop = environment.get_loop(), work = std::move(work),
                 on_done = std::move(on_done)]() mutable {
        loop.post_task([result = work(), on_done = std::move(on_done)]() mutable {
          on_done(std::move(result));
        });
      });
}

}  // namespace nyala
