#include "tserver/exchange/output_store.h"

namespace nyala {

void OutputStore::add_output(ExchangeId exchange_id, OutputId output_id,
                             std::shared_ptr<const exec::RunList> runs,
                             const std::weak_ptr<void>& call_token) {
  const std::scoped_lock lock(mutex_);
  if (call_token.expired()) return;
  Exchange& exchange = exchanges_[exchange_id];
  exchange.expiry_time = environment_.get_loop().get_monotonic_time() + kOutputLifetime;
  exchange.outputs[output_id] = std::move(runs);
}

std::shared_ptr<const exec::RunList> OutputStore::find_output(ExchangeId exchange_id,
                                                              OutputId output_id) {
  const std::scoped_lock lock(mutex_);
  const auto exchange = exchanges_.find(exchange_id);
  if (exchange == exchanges_.end()) return nullptr;
  const auto output = exchange->second.outputs.find(output_id);
  return output != exchange->second.outputs.end() ? output->second : nullptr;
}

void OutputStore::update_retention(const RetentionRequest& request) {
  {
    const std::scoped_lock lock(mutex_);
    const auto exchange = exchanges_.find(request.exchange_id);
    if (exchange == exchanges_.end()) return;
    exchange->second.expiry_time = environment_.get_loop().get_monotonic_time() +
                                   (request.is_released ? Duration() : kOutputLifetime);
  }
  remove_expired_outputs();
}

void OutputStore::remove_expired_outputs() {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  for (auto entry = exchanges_.begin(); entry != exchanges_.end();) {
    if (entry->second.expiry_time > now) {
      ++entry;
      continue;
    }
    // Freeing many runs takes milliseconds, which the event loop should not spend.
    environment_.get_executor().submit_task(TaskPriority::kShortScan,
                                            [outputs = std::move(entry->second.outputs)] {});
    entry = exchanges_.erase(entry);
  }
}

FetchResponse read_output_page(const exec::RunList& runs, const FetchRequest& request,
                               size_t page_bytes) {
  FetchResponse response;
  const size_t end_position = request.partitions.size() * runs.size();
  size_t size_bytes = 0;
  size_t position = request.position;
  while (position < end_position && size_bytes < page_bytes) {
    const uint32_t partition = request.partitions[position / runs.size()];
    std::string chunks;
    for (const exec::PartitionedRun& run : std::span(runs).subspan(position % runs.size())) {
      const std::string_view part = run.get_partition(partition);
      ++position;
      if (part.empty()) continue;
      if (run.is_aggregated) {
        response.parts.push_back({partition, true, run.bytes.make_slice(part)});
      } else {
        chunks += part;
      }
      size_bytes += part.size();
      if (size_bytes >= page_bytes) break;
    }
    if (!chunks.empty())
      response.parts.push_back({partition, false, SharedBytes(std::move(chunks))});
  }
  if (position < end_position) response.next_position = position;
  return response;
}

}  // namespace nyala
