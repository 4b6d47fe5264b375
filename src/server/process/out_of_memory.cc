#include "server/process/out_of_memory.h"

#include <linux/close_range.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <exception>
#include <filesystem>
#include <new>
#include <string_view>
#include <thread>
#include <tuple>
#include <utility>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kRetryDelay = 10ms;
constexpr auto kMaxWait = 10s;
/// Failures of one thread that are closer together belong to one wait.
constexpr auto kMaxFailureInterval = 1s;

constinit std::atomic<bool> is_restart_enabled = false;
constinit std::atomic<bool> is_restart_requested = false;
constinit std::terminate_handler previous_terminate_handler = nullptr;

/// The logger allocates.
void print_line(std::string_view line) {
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

[[noreturn]] void exit_process() {
  print_line("out of memory: exiting\n");
  _exit(EXIT_FAILURE);
}

[[noreturn]] void restart_or_exit() {
  if (!is_restart_enabled) exit_process();
  is_restart_requested = true;
  is_restart_requested.notify_one();
  while (true) pause();
}

void wait_for_memory() {
  thread_local Clock::time_point start_time;
  thread_local Clock::time_point failure_time;
  const Clock::time_point now = Clock::now();
  if (now - std::exchange(failure_time, now) > kMaxFailureInterval) {
    start_time = now;
    print_line("out of memory: waiting; --memory-limit exceeds what the system grants\n");
  }
  if (now - start_time > kMaxWait) restart_or_exit();
  std::this_thread::sleep_for(kRetryDelay);
}

void handle_termination() {
  try {
    if (std::current_exception()) throw;
  } catch (const std::bad_alloc&) {
    restart_or_exit();
  } catch (...) {
    previous_terminate_handler();
  }
  previous_terminate_handler();
}

}  // namespace

void install_out_of_memory_handlers() {
  std::set_new_handler(wait_for_memory);
  previous_terminate_handler = std::set_terminate(handle_termination);
}

void enable_out_of_memory_restart(char** arguments) {
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return;
  // A new program inherits the priority and the signal mask of the thread that executes it.
  std::thread([program, arguments] {
    is_restart_requested.wait(false);
    print_line("out of memory: restarting\n");
    syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    execv(program.c_str(), arguments);
    exit_process();
  }).detach();
  is_restart_enabled = true;
}

}  // namespace nyala
