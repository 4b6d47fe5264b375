#include "tserver/exchange/input_loader.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr size_t kMaxRunningCount = 8;
constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(100);

}  // namespace

InputLoader::InputLoader(ReadResources& resources, QueryMemory& memory, OutputStore& store,
                         PeerFetcher& peers, std::weak_ptr<void> call_token,
                         std::shared_ptr<MemoryCharge> charge)
    : resources_(resources),
      environment_(resources.environment),
      store_(store),
      peers_(peers),
      call_token_(std::move(call_token)),
      charge_(std::move(charge)),
      fetch_charge_(std::make_unique<MemoryCharge>(memory, MemoryCharge::Kind::kTask)) {}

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
  if (running_count_ < reserved_fetch_count_) return true;
  if (running_count_ == kMaxRunningCount || !fetch_charge_->try_reserve_bytes(kFetchBytes)) {
    return false;
  }
  ++reserved_fetch_count_;
  return true;
}

void InputLoader::start_reads() {
  if (!on_done_) return;
  if (call_token_.expired()) return fail_load({ErrorCode::kCancelled, "the task was cancelled"});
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
    return resources_.submit_long_task([self = shared_from_this(), read] {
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
  resources_.submit_long_task(
      [self = shared_from_this(), read, charge = charge_, runs = std::move(response->runs)] {
        self->decode_runs(read, runs, *charge);
      });
  if (response->next_run_index <= read.request.first_run_index) return;
  read.request.first_run_index = response->next_run_index;
  queued_reads_.push_back(std::move(read));
  start_reads();
}

void InputLoader::decode_runs(const Read& read, std::span<const SharedBytes> runs,
                              MemoryCharge& charge) {
  Result<std::vector<RunSlice>> slices = decode_slices(runs, read.request.partitions, charge);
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
  fetch_charge_.reset();
  charge_.reset();
  std::exchange(on_done_, nullptr)(std::move(outcome));
}

Result<std::vector<RunSlice>> decode_slices(std::span<const SharedBytes> runs,
                                            PartitionRange partitions, MemoryCharge& charge) {
  std::vector<RunSlice> slices;
  for (const SharedBytes& encoded : runs) {
    ASSIGN_OR_RETURN(RunPointer run, decode_run(encoded.get_view()));
    charge.add_bytes(run->get_size_bytes());
    RETURN_IF_ERROR(charge.check_task_limit());
    slices.push_back({std::move(run), partitions.first, partitions.end});
  }
  return slices;
}

}  // namespace nyala
