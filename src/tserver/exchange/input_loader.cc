#include "tserver/exchange/input_loader.h"

#include <algorithm>

#include "tserver/exchange/run_compression.h"

namespace nyala {
namespace {

constexpr size_t kMaxRunningCount = 8;
constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(100);

}  // namespace

size_t InputLoader::get_heavy_fetch_count(const WorkScheduler& scheduler) {
  return std::clamp<size_t>(get_max_task_bytes(scheduler) / 16 / kFetchBytes, 1, kMaxRunningCount);
}

InputLoader::InputLoader(Environment& environment, OutputStore& store, PeerFetcher& peers,
                         std::shared_ptr<TaskMemory> memory, size_t fetch_count)
    : environment_(environment),
      store_(store),
      peers_(peers),
      memory_(std::move(memory)),
      reserved_fetch_count_(fetch_count) {}

void InputLoader::load_inputs(const RunTaskRequest& request, DoneCallback on_done) {
  on_done_ = std::move(on_done);
  inputs_.resize(request.inputs.size());
  for (size_t index = 0; index < inputs_.size(); ++index) {
    const TaskInput& input = request.inputs[index];
    for (const auto& [address, task_id] : input.sources) {
      Read read{index, address, {request.attempt_id, task_id, input.partitions}};
      if (address.empty()) {
        Result<OutputStore::OutputHandle> output = store_.find_output(request.attempt_id, task_id);
        if (!output) return fail_load(std::move(output).error());
        read.output = *std::move(output);
        inputs_[index].append_range(read.output->list_resident_slices(input.partitions));
        if (!read.output->has_spilled_runs()) continue;
      }
      queued_reads_.push_back(std::move(read));
    }
  }
  // The tasks of a stage would otherwise all start at the same source.
  std::ranges::rotate(
      queued_reads_,
      queued_reads_.begin() + static_cast<ptrdiff_t>(request.task_id.value %
                                                     std::max<size_t>(queued_reads_.size(), 1)));
  if (!queued_reads_.empty()) schedule_cancellation_check();
  start_reads();
}

void InputLoader::schedule_cancellation_check() {
  cancellation_timer_ =
      environment_.get_loop().start_timer(kCancellationCheckInterval, [self = shared_from_this()] {
        self->schedule_cancellation_check();
        self->start_reads();
      });
}

bool InputLoader::try_reserve_fetch() {
  if (running_count_ < reserved_fetch_count_ + spare_fetch_count_) return true;
  if (running_count_ == kMaxRunningCount ||
      !memory_->get_permit()->try_add_spare_bytes(kFetchBytes)) {
    return false;
  }
  ++spare_fetch_count_;
  return true;
}

void InputLoader::start_reads() {
  if (!on_done_) return;
  if (memory_->get_permit()->is_cancelled())
    return fail_load({ErrorCode::kCancelled, "the task was cancelled"});
  while (on_done_ && !queued_reads_.empty() && try_reserve_fetch()) {
    Read read = std::move(queued_reads_.front());
    queued_reads_.pop_front();
    start_read(std::move(read));
  }
  if (on_done_ && running_count_ == 0) finish_load({.inputs = std::move(inputs_)});
}

void InputLoader::start_read(Read read) {
  ++running_count_;
  if (read.output) {
    return Permit::submit_timed_step(memory_->get_permit(), [self = shared_from_this(), read] {
      Result<FetchOutputResponse> response = read.output->read_runs(
          read.request.partitions, read.request.first_run_index, /*skips_resident_runs=*/true);
      self->environment_.get_loop().post_task([self, read, response = std::move(response)] mutable {
        self->handle_response(std::move(read), std::move(response));
      });
    });
  }
  peers_.fetch_output(read.address, read.request,
                      [self = shared_from_this(), read](const Result<SharedBytes>& bytes) {
                        self->handle_response(read,
                                              bytes.and_then(decode_message<FetchOutputResponse>));
                      });
}

void InputLoader::handle_response(Read read, Result<FetchOutputResponse> response) {
  if (!on_done_) return;
  if (!response) return fail_load(std::move(response).error(), std::move(read.address));
  Permit::submit_timed_step(
      memory_->get_permit(),
      [self = shared_from_this(), read, memory = memory_, runs = std::move(response->runs)] {
        self->decode_runs(read, runs, *memory);
      });
  if (response->next_run_index <= read.request.first_run_index) return;
  read.request.first_run_index = response->next_run_index;
  queued_reads_.push_back(std::move(read));
  start_reads();
}

void InputLoader::decode_runs(const Read& read, std::span<const SharedBytes> runs,
                              TaskMemory& memory) {
  Result<std::vector<RunSlice>> slices = decode_slices(runs, read.request.partitions, memory);
  environment_.get_loop().post_task([self = shared_from_this(), input_index = read.input_index,
                                     slices = std::move(slices)] mutable {
    if (!self->on_done_) return;
    if (!slices) return self->fail_load(std::move(slices).error());
    --self->running_count_;
    self->inputs_[input_index].append_range(*slices);
    self->start_reads();
  });
}

void InputLoader::fail_load(Error error, Address failed_source) {
  if (!on_done_) return;
  finish_load(
      {.inputs = std::unexpected(std::move(error)), .failed_source = std::move(failed_source)});
}

void InputLoader::finish_load(Outcome outcome) {
  if (cancellation_timer_) environment_.get_loop().cancel_timer(cancellation_timer_);
  inputs_.clear();
  memory_->get_permit()->remove_spare_bytes(spare_fetch_count_ * kFetchBytes);
  memory_.reset();
  std::exchange(on_done_, nullptr)(std::move(outcome));
}

Result<std::vector<RunSlice>> decode_slices(std::span<const SharedBytes> runs,
                                            PartitionRange partitions, TaskMemory& memory) {
  std::vector<RunSlice> slices;
  std::string scratch;
  for (const SharedBytes& bytes : runs) {
    ASSIGN_OR_RETURN(RunPointer run, expand_run(bytes.get_view(), scratch).and_then(decode_run));
    RETURN_IF_ERROR(memory.add_bytes(run->get_size_bytes()));
    slices.push_back({std::move(run), partitions.first, partitions.end});
  }
  return slices;
}

}  // namespace nyala
