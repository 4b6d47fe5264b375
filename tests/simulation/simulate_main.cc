// nyala-simulate: runs a range of seeds, each in its own process, and prints every failure.
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <fstream>
#include <map>
#include <thread>

#include "common/check.h"
#include "simulation/simulator.h"

namespace nyala::simulation {
namespace {

/// A seed that needs more is in an endless loop.
constexpr rlim_t kMaxCpuSeconds = 120;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::max(std::thread::hardware_concurrency(), 1U);
  size_t max_failure_count = 20;
  bool checks_determinism = false;
  bool prints_statistics = false;
  RunOptions run;
};

std::map<std::string, FaultKind> list_fault_names() {
  std::map<std::string, FaultKind> kinds;
  for (size_t index = 0; index < kFaultKindCount; ++index) {
    const auto kind = static_cast<FaultKind>(index);
    kinds.emplace(format_as(kind), kind);
  }
  return kinds;
}

SimulationReport run_seed(uint64_t seed, const Options& options) {
  SimulationReport report = run_simulation(seed, options.run);
  if (options.checks_determinism && !report.violation &&
      run_simulation(seed, options.run).trace_hash != report.trace_hash) {
    report.violation = "two runs have different traces";
  }
  return report;
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options) : options_(options) {}

  /// Returns the number of failed seeds.
  size_t run_seeds() {
    uint64_t started_count = 0;
    for (; started_count < options_.seed_count && failure_count_ < options_.max_failure_count;
         ++started_count) {
      if (children_.size() == options_.job_count) wait_for_child();
      start_child(options_.first_seed + started_count);
    }
    while (!children_.empty()) wait_for_child();
    if (options_.prints_statistics) {
      for (const auto& [name, count] : statistics_) fmt::println("{:>14} {}", count, name);
    }
    fmt::println("{} of {} seeds failed", failure_count_, started_count);
    return failure_count_;
  }

 private:
  struct Child {
    uint64_t seed = 0;
    /// A memory file that receives its statistics.
    int descriptor = -1;
  };

  void start_child(uint64_t seed) {
    const int descriptor = memfd_create("statistics", 0);
    NYALA_CHECK(descriptor >= 0, "memfd_create: {}", std::strerror(errno));
    std::fflush(stdout);
    const pid_t pid = fork();
    NYALA_CHECK(pid >= 0, "fork: {}", std::strerror(errno));
    if (pid > 0) {
      children_[pid] = {seed, descriptor};
      return;
    }
    const rlimit limit{kMaxCpuSeconds, kMaxCpuSeconds + 1};
    setrlimit(RLIMIT_CPU, &limit);
    const SimulationReport report = run_seed(seed, options_);
    if (report.violation) fmt::println("seed {} failed {}", seed, *report.violation);
    for (const auto& [name, count] : report.statistics) {
      dprintf(descriptor, "%lu %s\n", count, name.c_str());
    }
    std::fflush(stdout);
    _exit(report.violation ? 1 : 0);
  }

  void wait_for_child() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    failure_count_ += status != 0;
    if (WIFSIGNALED(status)) {
      fmt::println("seed {} failed with the signal \"{}\"\n  replay: {}", child.seed,
                   strsignal(WTERMSIG(status)), get_replay_command(child.seed, options_.run));
    }
    std::ifstream file(fmt::format("/proc/self/fd/{}", child.descriptor));
    uint64_t count = 0;
    for (std::string name; std::getline(file >> count >> std::ws, name);)
      statistics_[name] += count;
    close(child.descriptor);
  }

  const Options& options_;
  std::map<pid_t, Child> children_;
  size_t failure_count_ = 0;
  Statistics statistics_;
};

}  // namespace
}  // namespace nyala::simulation

int main(int argc, char** argv) {
  nyala::simulation::Options options;
  CLI::App app("Runs Nyala clusters with faults in deterministic simulation", "nyala-simulate");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_option("--jobs", options.job_count, "The seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--check-determinism", options.checks_determinism,
               "Run each seed twice and compare");
  app.add_flag("--statistics", options.prints_statistics,
               "Print the counts of faults and outcomes");
  app.add_option("--faults", options.run.faults, "Inject these faults instead of the seed's")
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(nyala::simulation::list_fault_names()));
  app.add_flag("--verbose", options.run.is_verbose, "Print the log of every process");
  CLI11_PARSE(app, argc, argv);
  return nyala::simulation::SeedRunner(options).run_seeds() == 0 ? 0 : 1;
}
