// Ways to read a batch of ranges that the page cache lacks. Files go under TMPDIR.
// See journal/design/cold-reads.md.
#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <span>
#include <vector>

#include "common/check.h"
#include "common/random.h"

namespace nyala {
namespace {

constexpr size_t kFileBytes = size_t{1} << 30;
constexpr size_t kBatchCount = 200;

struct alignas(4096) DiskBlock {
  char bytes[4096];
};

enum class Method : uint8_t { kSequential, kAdvise, kNoWait, kDirectAsynchronous };

/// A file without a name.
int get_descriptor() {
  static const int descriptor = [] {
    const int number =
        open(std::filesystem::temp_directory_path().c_str(), O_TMPFILE | O_RDWR, S_IRUSR | S_IWUSR);
    const std::vector<char> bytes(1 << 20, 'x');
    for (size_t offset = 0; offset < kFileBytes; offset += bytes.size()) {
      NYALA_CHECK(write(number, bytes.data(), bytes.size()) == std::ssize(bytes));
    }
    NYALA_CHECK(fsync(number) == 0);
    return number;
  }();
  return descriptor;
}

void read_buffered(Method method, std::span<const off_t> offsets, size_t size, char* output) {
  const int descriptor = get_descriptor();
  for (const off_t offset : offsets) {
    const iovec buffer{output, size};
    if (method == Method::kNoWait) preadv2(descriptor, &buffer, 1, offset, RWF_NOWAIT);
    if (method == Method::kAdvise) {
      posix_fadvise(descriptor, offset, static_cast<off_t>(size), POSIX_FADV_WILLNEED);
    }
  }
  for (const off_t offset : offsets) {
    NYALA_CHECK(std::cmp_equal(pread(descriptor, output, size, offset), size));
    output += size;
  }
}

void read_direct(aio_context_t context, std::span<const off_t> offsets, size_t size, char* output) {
  std::vector<iocb> requests(offsets.size());
  std::vector<iocb*> pointers;
  for (size_t index = 0; index < offsets.size(); ++index) {
    iocb& request = *pointers.emplace_back(&requests[index]);
    request.aio_fildes = get_descriptor();
    request.aio_buf = reinterpret_cast<uintptr_t>(output + index * size);
    request.aio_nbytes = size;
    request.aio_offset = offsets[index];
  }
  const auto count = std::ssize(offsets);
  std::vector<io_event> events(count);
  NYALA_CHECK(syscall(SYS_io_submit, context, count, pointers.data()) == count);
  NYALA_CHECK(syscall(SYS_io_getevents, context, count, count, events.data(), nullptr) == count);
  for (const io_event& event : events) NYALA_CHECK(std::cmp_equal(event.res, size));
}

/// The arguments are the ranges of a batch and their size in KiB.
void read_batches(benchmark::State& state, Method method) {
  const int descriptor = get_descriptor();
  const size_t size = state.range(1) << 10;
  const bool is_direct = method == Method::kDirectAsynchronous;
  NYALA_CHECK(fcntl(descriptor, F_SETFL, is_direct ? O_DIRECT : 0) == 0);
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  aio_context_t context = 0;
  if (is_direct) NYALA_CHECK(syscall(SYS_io_setup, 64, &context) == 0);
  std::vector<off_t> offsets(state.range(0));
  std::vector<DiskBlock> blocks(offsets.size() * size / sizeof(DiskBlock));
  auto* const output = reinterpret_cast<char*>(blocks.data());
  Random random(1);
  for (auto iteration : state) {
    for (off_t& offset : offsets) {
      offset = static_cast<off_t>(random.draw_below(kFileBytes / size) * size);
    }
    is_direct ? read_direct(context, offsets, size, output)
              : read_buffered(method, offsets, size, output);
  }
  if (is_direct) syscall(SYS_io_destroy, context);
}

void add_shapes(benchmark::Benchmark* benchmark) {
  benchmark->Args({44, 8})->Args({4, 128})->Iterations(kBatchCount)->Unit(benchmark::kMicrosecond);
}

BENCHMARK_CAPTURE(read_batches, sequential, Method::kSequential)->Apply(add_shapes);
BENCHMARK_CAPTURE(read_batches, advise, Method::kAdvise)->Apply(add_shapes);
BENCHMARK_CAPTURE(read_batches, no_wait, Method::kNoWait)->Apply(add_shapes);
BENCHMARK_CAPTURE(read_batches, direct, Method::kDirectAsynchronous)->Apply(add_shapes);

}  // namespace
}  // namespace nyala
