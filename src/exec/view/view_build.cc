#include "exec/view/view_build.h"

#include "exec/view/aggregate_view.h"

namespace nyala::exec {
namespace {

constexpr size_t kMaxWorkerCount = 8;

}  // namespace

ViewBuild::Worker::Worker(std::shared_ptr<ViewBuild> build,
                          std::unique_ptr<RetractableAggregation> part)
    : build_(std::move(build)), part_(std::move(part)) {}

ViewBuild::Worker::~Worker() {
  if (!has_ended_) finish_worker(make_error(ErrorCode::kCancelled, "a view's build was abandoned"));
}

bool ViewBuild::Worker::run_step(size_t max_block_count) {
  for (size_t count = 0; count < max_block_count && !has_ended_; ++count) {
    if (const Result<bool> has_read = read_block(); !has_read.value_or(false)) {
      finish_worker(has_read.transform([](bool) {}));
    }
  }
  return has_ended_;
}

Result<bool> ViewBuild::Worker::read_block() {
  if (cursor_ == nullptr && !claim_cursor()) return false;
  ASSIGN_OR_RETURN(const bool has_block, build_->view_.add_block(*cursor_, part_.get()));
  if (!has_block) {
    cursor_.reset();
  } else if (part_ == nullptr) {
    build_->size_bytes_ = build_->view_.get_size_bytes();
  } else if (part_->get_size_bytes() > build_->max_part_bytes_) {
    return release_part();
  }
  return true;
}

bool ViewBuild::Worker::claim_cursor() {
  const std::scoped_lock lock(build_->mutex_);
  if (!build_->result_) return false;
  if (auto& cursors = build_->released_cursors_; part_ == nullptr && !cursors.empty()) {
    cursor_ = std::move(cursors.back());
    cursors.pop_back();
  } else {
    cursor_ = build_->reader_.open_next_cursor();
  }
  if (cursor_ == nullptr && part_ == nullptr) build_->has_primary_worker_ = false;
  return cursor_ != nullptr;
}

bool ViewBuild::Worker::release_part() {
  const std::scoped_lock lock(build_->mutex_);
  build_->parts_.push_back(std::exchange(part_, nullptr));
  if (!std::exchange(build_->has_primary_worker_, true)) return true;
  build_->released_cursors_.push_back(std::exchange(cursor_, nullptr));
  return false;
}

void ViewBuild::Worker::finish_worker(Result<void> result) {
  has_ended_ = true;
  cursor_.reset();
  ViewBuild& build = *build_;
  std::unique_lock lock(build.mutex_);
  if (part_ != nullptr) build.parts_.push_back(std::move(part_));
  if (build.result_) build.result_ = std::move(result);
  if (--build.running_worker_count_ != 0) return;
  lock.unlock();
  build.released_cursors_.clear();
  build.reader_ = {};
  std::exchange(build.on_end_, nullptr)(build.merge_parts());
  lock.lock();
  build.has_ended_ = true;
}

ViewBuild::ViewBuild(AggregateView& view, RangeReader reader, size_t memory_limit_bytes,
                     std::move_only_function<void(Result<void>)> on_end)
    : view_(view),
      row_count_(reader.get_row_count()),
      max_part_bytes_(memory_limit_bytes / kMaxWorkerCount),
      on_end_(std::move(on_end)),
      reader_(std::move(reader)) {}

ViewBuild::~ViewBuild() = default;

std::unique_ptr<ViewBuild::Worker> ViewBuild::add_worker(size_t max_worker_count) {
  const std::scoped_lock lock(mutex_);
  std::unique_ptr<RetractableAggregation> part;
  if (started_worker_count_ != 0) {
    if (running_worker_count_ == 0 || reader_.is_at_end() ||
        started_worker_count_ >= std::min(max_worker_count, kMaxWorkerCount)) {
      return nullptr;
    }
    part = view_.create_part();
    if (part == nullptr) return nullptr;
  }
  ++started_worker_count_;
  ++running_worker_count_;
  return std::make_unique<Worker>(shared_from_this(), std::move(part));
}

bool ViewBuild::add_waiter(Waiter waiter) {
  const std::scoped_lock lock(mutex_);
  if (!has_ended_) waiters_.push_back(std::move(waiter));
  return !has_ended_;
}

void ViewBuild::resume_waiters() {
  std::unique_lock lock(mutex_);
  std::vector<Waiter> waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (Waiter& waiter : waiters) waiter();
}

Result<void> ViewBuild::merge_parts() {
  const auto parts = std::exchange(parts_, {});
  RETURN_IF_ERROR(result_);
  for (const auto& part : parts) RETURN_IF_ERROR(view_.merge_part(*part));
  return {};
}

}  // namespace nyala::exec
