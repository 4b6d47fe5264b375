#include "gateway/transaction/buffer/buffer_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

[[noreturn]] void throw_file_error(std::string_view operation, int error_number) {
  throw SqlError{.sqlstate = error_number == ENOSPC ? ERRCODE_DISK_FULL : ERRCODE_IO_ERROR,
                 .message = fmt::format("could not {} the temporary file for buffered writes: {}",
                                        operation, std::strerror(error_number))};
}

}  // namespace

BufferFile::BufferFile() {
  char path[] = "nyala_spill_XXXXXX";
  descriptor_ = mkostemp(path, O_CLOEXEC);
  if (descriptor_ < 0) throw_file_error("create", errno);
  unlink(path);
}

BufferFile::~BufferFile() { close(descriptor_); }

uint64_t BufferFile::append_bytes(std::string_view bytes) {
  for (size_t position = 0; position < bytes.size();) {
    const ssize_t count = pwrite(descriptor_, bytes.data() + position, bytes.size() - position,
                                 static_cast<off_t>(size_bytes_ + position));
    if (count < 0) throw_file_error("write", errno);
    position += count;
  }
  return std::exchange(size_bytes_, size_bytes_ + bytes.size());
}

std::string BufferFile::read_bytes(uint64_t offset, size_t size_bytes) const {
  std::string bytes(size_bytes, '\0');
  for (size_t position = 0; position < size_bytes;) {
    const ssize_t count = pread(descriptor_, bytes.data() + position, size_bytes - position,
                                static_cast<off_t>(offset + position));
    if (count <= 0) throw_file_error("read", count < 0 ? errno : EIO);
    position += count;
  }
  return bytes;
}

void* BufferFile::map_zeros(size_t size_bytes) {
  if (const int error = posix_fallocate(descriptor_, 0, static_cast<off_t>(size_bytes))) {
    throw_file_error("extend", error);
  }
  void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
  if (address == MAP_FAILED) throw_file_error("map", errno);
  return address;
}

void* allocate_spillable_memory(size_t size_bytes, size_t max_heap_bytes) {
  void* memory =
      size_bytes > max_heap_bytes ? BufferFile().map_zeros(size_bytes) : std::calloc(1, size_bytes);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void free_spillable_memory(void* memory, size_t size_bytes, size_t max_heap_bytes) {
  if (size_bytes > max_heap_bytes) {
    munmap(memory, size_bytes);
  } else {
    std::free(memory);
  }
}

}  // namespace nyala
