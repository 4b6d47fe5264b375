#include "support/harness/random_stalls.h"

#include <cmath>

namespace nyala {
namespace {

constexpr Duration kMinStall = std::chrono::milliseconds(20);
constexpr Duration kMaxStall = std::chrono::milliseconds(100);

}  // namespace

RandomStalls::RandomStalls(Simulation& simulation, SimulatedMachine& machine,
                           double stalled_fraction)
    : simulation_(simulation), machine_(machine), stalled_fraction_(stalled_fraction) {
  schedule_stall();
}

RandomStalls::~RandomStalls() {
  if (is_stalled_) machine_.set_paused(false);
}

void RandomStalls::schedule_stall() {
  Random& random = simulation_.get_random();
  const auto mean_gap = (kMinStall + kMaxStall) / 2 * (1 - stalled_fraction_) / stalled_fraction_;
  const auto gap = duration_cast<Duration>(mean_gap * -std::log(1 - random.draw_fraction()));
  const Duration stall = kMinStall + Duration(random.draw_below((kMaxStall - kMinStall).count()));
  simulation_.schedule_task(
      gap, lifetime_.guard_callback([this] { machine_.set_paused(is_stalled_ = true); }));
  simulation_.schedule_task(gap + stall, lifetime_.guard_callback([this] {
    machine_.set_paused(is_stalled_ = false);
    schedule_stall();
  }));
}

}  // namespace nyala
