#include "server/process/memory_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace nyala {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
/// A sanitizer would take the holder for the main thread, whose thread-local storage it shares.
constexpr bool kIsSupported = false;
#else
constexpr bool kIsSupported = true;
#endif

/// Only the server has the write end, so a read returns when the kernel closes the server's files.
std::array<int, 2> pipe_descriptors;

/// Makes only system calls, because it shares the thread-local storage of the main thread.
int wait_for_server_exit(void*) {
  prctl(PR_SET_NAME, "nyala-memory");
  // A holder that kept the server's other files open would keep its locks and its output.
  if (dup2(pipe_descriptors[0], STDIN_FILENO) < 0 ||
      syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) != 0) {
    return EXIT_FAILURE;
  }
  char byte = 0;
  return static_cast<int>(syscall(SYS_read, STDIN_FILENO, &byte, 1));
}

/// Returns the ID of a new process in this address space, or -1.
template <int (*Function)(void*)>
pid_t start_process(int flags) {
  alignas(16) static std::array<char, 64 << 10> stack;
  return clone(Function, stack.data() + stack.size(), CLONE_VM | SIGCHLD | flags, nullptr);
}

/// Leaves the holder an orphan, because a sum over the server's process tree would count the shared
/// memory twice.
int start_orphan(void*) { return start_process<wait_for_server_exit>(0) < 0; }

}  // namespace

void start_memory_holder() {
  if (!kIsSupported) return;
  int status = 0;
  const pid_t pid = pipe2(pipe_descriptors.data(), O_CLOEXEC) == 0
                        ? start_process<start_orphan>(CLONE_VFORK)
                        : -1;
  if (pid < 0 || waitpid(pid, &status, 0) < 0 || status != 0) {
    spdlog::warn("cannot start the memory holder, so peers will notice a crash later: {}",
                 std::strerror(errno));
  }
}

}  // namespace nyala
