// One master's copy of the query history. See docs/internals/query-history.md.
#pragma once

#include "io/rpc.h"
#include "server/monitoring/history_rows.h"

namespace nyala {

/// Has one file per period, outside the catalog. A file that cannot be read counts as empty.
/// Thread ownership: the event loop, which never touches a file.
class HistoryStore {
 public:
  static constexpr Duration kSaveDelay = std::chrono::seconds(5);
  /// A larger period loses its cheapest rows.
  static constexpr size_t kMaxFileBytes = 1 << 20;
  /// The oldest periods are removed beyond these limits. The last applies to each length.
  static constexpr size_t kMaxMinuteCount = size_t{48} * 60;
  static constexpr size_t kMaxHourCount = size_t{14} * 24;
  static constexpr uint64_t kMaxTotalBytes = 256 << 20;
  /// A page ends with the period that exceeds this.
  static constexpr size_t kPageBytes = 4 << 20;

  /// Registers kAppendHistoryMethod and kReadHistoryMethod. Creates `directory` with the first row.
  HistoryStore(Environment& environment, RpcServer& rpc_server, std::string directory);

  /// `on_done` runs once the rows so far are durable, or have failed to become so.
  void save_rows(Task on_done);

 private:
  void handle_append(const SharedBytes& encoded, RpcResponder responder);
  void handle_read(const SharedBytes& encoded, RpcResponder responder);
  void finish_save();

  Environment& environment_;
  const std::string directory_;
  /// The rows that no save has taken yet.
  HistoryPeriods pending_;
  /// Those of the running save, or null.
  std::shared_ptr<const HistoryPeriods> saving_;
  /// The callbacks of the calls of save_rows during that save.
  std::vector<Task> waiting_saves_;
};

}  // namespace nyala
