#include "server/identity/fence_file.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "io/file/reserved_metadata_file.h"
#include "io/resource_errors.h"

namespace nyala {
namespace {

constexpr uint32_t kFenceFormatVersion = 1;

}  // namespace

FenceFile::FenceFile(Environment& environment, RpcServer& rpc_server, std::string path)
    : environment_(environment), rpc_server_(rpc_server), path_(std::move(path)) {
  const Result<std::string> contents =
      read_reserved_metadata_file(environment.get_file_system(), path_, kFenceFormatVersion);
  if (!contents && is_resource_error(contents.error())) {
    environment.abort_process(add_context(contents.error(), "read the gateway fence").error());
  }
  if (!contents && contents.error().code != ErrorCode::kNotFound) {
    spdlog::error("the gateway fence is lost until a master sends it: {}", contents.error());
  }
  if (uint64_t fence = 0; contents && absl::SimpleAtoi(*contents, &fence)) durable_fence_ = fence;
  rpc_server_.raise_fence(durable_fence_);
}

Result<void> FenceFile::write_fence(uint64_t fence) const {
  return write_reserved_metadata_file(environment_.get_file_system(), path_, kFenceFormatVersion,
                                      std::to_string(fence));
}

void FenceFile::save_first_fence(uint64_t fence) {
  if (durable_fence_ == 0 && !is_saving_ && write_fence(fence)) durable_fence_ = fence;
}

void FenceFile::raise_fence(uint64_t fence) {
  rpc_server_.raise_fence(fence);
  if (fence <= durable_fence_ || std::exchange(is_saving_, true)) return;
  environment_.get_executor().submit_task(TaskPriority::kLongScan, [this, fence] {
    Result<void> saved = write_fence(fence);
    environment_.get_loop().post_task([this, fence, saved = std::move(saved)] {
      is_saving_ = false;
      if (!saved) return spdlog::warn("cannot save the gateway fence: {}", saved.error());
      durable_fence_ = fence;
    });
  });
}

}  // namespace nyala
