#include "master/console/history_store.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;
/// Bounds the memory while the disk hangs.
constexpr size_t kMaxPendingRowCount = 100'000;

/// The files of a HistoryStore. Its methods block.
class PeriodFiles {
 public:
  PeriodFiles(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  Result<void> add_rows(PeriodId id, const HistoryPeriod& rows) {
    const Result<std::string> contents = read_period(id);
    const bool is_new = !contents && contents.error().code == ErrorCode::kNotFound;
    // Only a damaged file may be replaced.
    if (!contents && !is_new && contents.error().code != ErrorCode::kCorruption)
      return std::unexpected(contents.error());
    HistoryPeriods stored =
        decode_message<HistoryPeriods>(SharedBytes(contents.value_or(""))).value_or({});
    stored.periods[id].merge_period(rows);
    std::string encoded;
    while ((encoded = encode_message(stored)).size() > HistoryStore::kMaxFileBytes)
      remove_cheapest_rows(stored.periods[id]);
    if (is_new) RETURN_IF_ERROR(file_system_.create_directories(directory_));
    RETURN_IF_ERROR(write_metadata_file(file_system_, make_path(id), kFormatVersion, encoded));
    return is_new ? remove_old_periods(id.duration_seconds) : Result<void>();
  }

  HistoryPage read_page(const HistoryRange& range) {
    HistoryPage page{.end_seconds = range.end_seconds};
    size_t size_bytes = 0;
    for (const PeriodId id : list_periods(range.duration_seconds)) {
      if (!range.contains_period(id)) continue;
      if (size_bytes > HistoryStore::kPageBytes) {
        page.end_seconds = id.start_seconds;
        break;
      }
      if (Result<std::string> contents = read_period(id))
        size_bytes += page.parts.emplace_back(*std::move(contents)).get_size();
    }
    return page;
  }

 private:
  /// Removes a quarter.
  static void remove_cheapest_rows(HistoryPeriod& period) {
    std::vector<std::pair<Duration, decltype(period.rows)::key_type>> costs;
    for (const auto& [key, versioned] : period.rows)
      costs.emplace_back(versioned.row.counters.get_cost(), key);
    std::ranges::sort(costs);
    for (const auto& [cost, key] : costs | std::views::take(costs.size() / 4 + 1))
      period.rows.erase(key);
    std::set<uint64_t> query_ids;
    for (const auto& versioned : period.rows | std::views::values)
      query_ids.insert(versioned.row.query_id);
    std::erase_if(period.queries,
                  [&](const auto& query) { return !query_ids.contains(query.first); });
  }

  std::string make_path(PeriodId id) const {
    return fmt::format("{}/{}-{:010}", directory_, id.duration_seconds, id.start_seconds);
  }

  Result<std::string> read_period(PeriodId id) {
    return read_metadata_file(file_system_, make_path(id), kFormatVersion);
  }

  /// The oldest is first.
  std::vector<PeriodId> list_periods(uint32_t duration_seconds) {
    const std::string prefix = fmt::format("{}-", duration_seconds);
    std::vector<PeriodId> ids;
    for (const std::string& name : file_system_.list_directory(directory_).value_or({})) {
      PeriodId id{duration_seconds};
      if (name.starts_with(prefix) &&
          absl::SimpleAtoi(name.substr(prefix.size()), &id.start_seconds))
        ids.push_back(id);
    }
    return ids;
  }

  // It counts files and reads no clock, so a step of the clock removes nothing.
  Result<void> remove_old_periods(uint32_t duration_seconds) {
    const size_t max_count = duration_seconds == kMinuteSeconds ? HistoryStore::kMaxMinuteCount
                                                                : HistoryStore::kMaxHourCount;
    size_t count = 0;
    uint64_t total_bytes = 0;
    for (const PeriodId id : list_periods(duration_seconds) | std::views::reverse) {
      total_bytes += file_system_.open_file(make_path(id), OpenMode::kRead)
                         .and_then(&File::get_size)
                         .value_or(0);
      if (++count > max_count || total_bytes > HistoryStore::kMaxTotalBytes)
        RETURN_IF_ERROR(file_system_.remove_path(make_path(id)));
    }
    return {};
  }

  FileSystem& file_system_;
  const std::string directory_;
};

}  // namespace

HistoryStore::HistoryStore(Environment& environment, RpcServer& rpc_server, std::string directory)
    : environment_(environment), directory_(std::move(directory)) {
  rpc_server.register_handler(kAppendHistoryMethod, PeerRole::kAdmin,
                              std::bind_front(&HistoryStore::handle_append, this));
  rpc_server.register_handler(kReadHistoryMethod, PeerRole::kAdmin,
                              std::bind_front(&HistoryStore::handle_read, this));
}

void HistoryStore::handle_append(const SharedBytes& encoded, RpcResponder responder) {
  const Result<HistoryPeriods> request = decode_message<HistoryPeriods>(encoded);
  if (!request) return responder.send_error(request.error());
  size_t row_count = 0;
  for (const HistoryPeriod& period : pending_.periods | std::views::values)
    row_count += period.rows.size();
  if (row_count > kMaxPendingRowCount) {
    return responder.send_error(
        {ErrorCode::kResourceExhausted,
         fmt::format("{} rows of the query history are unsaved", row_count)});
  }
  if (pending_.periods.empty())
    environment_.get_loop().start_timer(kSaveDelay, [this] { save_rows([] {}); });
  for (const auto& [id, period] : request->periods) pending_.periods[id].merge_period(period);
  responder.send_response({});
}

void HistoryStore::save_rows(Task on_done) {
  if (saving_) return waiting_saves_.push_back(std::move(on_done));
  if (pending_.periods.empty()) return on_done();
  saving_ = std::make_shared<const HistoryPeriods>(std::exchange(pending_, {}));
  environment_.get_executor().submit_task(
      TaskPriority::kMaintenance, [this, rows = saving_, on_done = std::move(on_done)] mutable {
        PeriodFiles files(environment_.get_file_system(), directory_);
        for (const auto& [id, period] : rows->periods) {
          if (const Result<void> saved = files.add_rows(id, period); !saved)
            spdlog::warn("could not save rows of the query history: {}", saved.error());
        }
        environment_.get_loop().post_task([this, on_done = std::move(on_done)] mutable {
          finish_save();
          on_done();
        });
      });
}

void HistoryStore::finish_save() {
  saving_.reset();
  for (Task& on_done : std::exchange(waiting_saves_, {})) save_rows(std::move(on_done));
}

void HistoryStore::handle_read(const SharedBytes& encoded, RpcResponder responder) {
  const Result<HistoryRange> range = decode_message<HistoryRange>(encoded);
  if (!range) return responder.send_error(range.error());
  // A row that is in neither of these is in its file by now.
  environment_.get_executor().submit_task(
      TaskPriority::kLongScan,
      [this, range = *range, responder, pending = encode_message(pending_), saving = saving_] {
        HistoryPage page = PeriodFiles(environment_.get_file_system(), directory_).read_page(range);
        page.parts.emplace_back(pending);
        if (saving) page.parts.emplace_back(encode_message(*saving));
        environment_.get_loop().post_task(
            [responder, response = SharedBytes(encode_message(page))] {
              responder.send_shared_response(response);
            });
      });
}

}  // namespace nyala
