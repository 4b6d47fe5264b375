#include "client/view/margin_loader.h"

#include <algorithm>

#include "client/context.h"
#include "exec/result/partial_format.h"
#include "exec/scan_merger.h"

namespace nyala::client_internal {
namespace {

std::shared_ptr<const exec::MarginRows> merge_rows(const exec::MarginRequest& request,
                                                   std::span<const Expression> columns,
                                                   std::span<const SharedBytes> partial_results) {
  ScanPlan plan = request.make_plan(columns);
  plan.limit.reset();
  ScanMerger merger(plan);
  for (const SharedBytes& result : partial_results) {
    if (!merger.add_partial_result(result.get_view())) return nullptr;
  }
  const Result<ColumnBatch> rows = merger.take_result();
  return rows ? std::make_shared<const exec::MarginRows>(request, columns, *rows) : nullptr;
}

}  // namespace

void MarginLoader::add_subscriber(std::weak_ptr<Subscriber> subscriber) {
  std::erase_if(subscribers_, [](const auto& element) { return element.expired(); });
  subscribers_.push_back(std::move(subscriber));
}

void MarginLoader::start_load(const exec::MarginRequest& request, const IssuedTimestamp& snapshot) {
  context_.views.get_metrics().add_count(ViewCounter::kMarginLoads);
  const uint64_t load_id = ++last_load_id_;
  Load& load = loads_[load_id] = {request};
  for (const std::weak_ptr<Subscriber>& element : subscribers_) {
    const std::shared_ptr<Subscriber> subscriber = element.lock();
    if (subscriber == nullptr) continue;
    const auto columns = subscriber->accept_margin_load(load_id, request, snapshot.timestamp);
    if (!columns.empty()) load.subscribers.push_back(element);
    for (const Expression& column : columns) {
      if (!std::ranges::contains(load.columns, column.column, &Expression::column)) {
        load.columns.push_back(column);
      }
    }
  }
  // Each server gets twice its share of the limit, so that they do not all send the whole.
  const std::vector<RemoteTablet*>& tablets = feed_->get_tablets().tablets;
  const uint64_t server_count = std::max<uint64_t>(context_.servers.get_server_count(), 2);
  const uint64_t limit =
      2 * request.max_row_count / std::min<uint64_t>(server_count, tablets.size()) + 1;
  ScanPlan plan = request.make_plan(load.columns);
  plan.limit = limit;
  load.read = std::make_unique<PartialResultRead>(
      context_, tablets, feed_->make_read_settings(plan, snapshot),
      [&load, limit](const SharedBytes& bytes) -> Result<void> {
        load.partial_results.push_back(bytes);
        if (exec::count_partial_rows(bytes.get_view()) < limit) return {};
        return make_error(ErrorCode::kLimitExceeded, "a margin exceeds limit={}", limit);
      });
  load.read->start_calls([this, load_id, &load](const Result<void>& result) {
    if (result) return prepare_rows(load_id);
    finish_load(load_id, result.error().code == ErrorCode::kLimitExceeded
                             ? std::make_shared<const exec::MarginRows>(load.request)
                             : nullptr);
  });
}

void MarginLoader::prepare_rows(uint64_t load_id) {
  Load& load = loads_.at(load_id);
  context_.environment.get_executor().submit_task(
      TaskPriority::kShortScan, [&loop = context_.scheduler.get_loop(), loader = weak_from_this(),
                                 load_id, request = load.request, columns = std::move(load.columns),
                                 partial_results = std::move(load.partial_results)] {
        loop.post_task([loader, load_id, rows = merge_rows(request, columns, partial_results)] {
          if (const auto self = loader.lock()) self->finish_load(load_id, rows);
        });
      });
}

void MarginLoader::finish_load(uint64_t load_id,
                               const std::shared_ptr<const exec::MarginRows>& rows) {
  const auto entry = loads_.extract(load_id);
  for (const std::weak_ptr<Subscriber>& element : entry.mapped().subscribers) {
    if (const auto subscriber = element.lock()) subscriber->finish_margin_load(load_id, rows);
  }
}

}  // namespace nyala::client_internal
