"""Starts servers with a preloaded library that replaces functions of the C library."""

import os
import subprocess
import uuid
from unittest.mock import patch

CLOCK_OFFSET_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = syscall(SYS_clock_gettime, clock, result);
  if (status == 0 && clock == CLOCK_REALTIME) {
    const long time = result->tv_sec * 1000000000L + result->tv_nsec + OFFSET_MS * 1000000L;
    result->tv_sec = time / 1000000000;
    result->tv_nsec = time % 1000000000;
  }
  return status;
}
"""


def preload_library(cluster, c_source):
    """Returns a context in which new processes preload the library."""
    library_path = cluster.scratch_directory / f"{uuid.uuid4().hex}.so"
    command = [os.environ["CC"], "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=c_source, text=True, check=True)
    asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return patch.dict(os.environ, LD_PRELOAD=str(library_path), ASAN_OPTIONS=asan_options)


def start_with_library(cluster, node_name, c_source, wait=True):
    with preload_library(cluster, c_source):
        cluster.start_nodes(node_name, wait=wait)


def restart_with_clock_offset(cluster, node_name, offset_milliseconds):
    cluster.stop_nodes(node_name)
    definition = f"#define OFFSET_MS ({offset_milliseconds})"
    start_with_library(cluster, node_name, definition + CLOCK_OFFSET_SOURCE)
