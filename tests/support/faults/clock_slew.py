"""Servers whose clocks run at a wrong rate, as they do while an NTP daemon slews them."""

from faults.preload import start_with_library

# The default limit of chrony.
MAX_SLEW_PPM = 83_333

# As adjtimex does, this changes the rates of CLOCK_REALTIME and CLOCK_MONOTONIC together. The
# offset is a triangle wave, because the kernel measures absolute timeouts on the true clock.
SLEWED_CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long read_clock_ns(clockid_t clock) {
  struct timespec time;
  syscall(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

int clock_gettime(clockid_t clock, struct timespec* result) {
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC)
    return syscall(SYS_clock_gettime, clock, result);
  const long period_ns = PERIOD_MS * 1000000L;
  const long monotonic_ns = read_clock_ns(CLOCK_MONOTONIC);
  const long offset_ns = labs(monotonic_ns % period_ns - period_ns / 2) * SLEW_PPM / 1000000;
  const long time_ns = (clock == CLOCK_MONOTONIC ? monotonic_ns : read_clock_ns(clock)) - offset_ns;
  result->tv_sec = time_ns / 1000000000;
  result->tv_nsec = time_ns % 1000000000;
  return 0;
}
"""


def restart_with_slewed_clock(cluster, node_name, period_milliseconds, slew_ppm=MAX_SLEW_PPM):
    """The clocks lose `slew_ppm` in one half of each period, and gain it in the other."""
    cluster.stop_nodes(node_name)
    definitions = f"#define PERIOD_MS {period_milliseconds}\n#define SLEW_PPM {slew_ppm}"
    start_with_library(cluster, node_name, definitions + SLEWED_CLOCK_SOURCE)
