// Adds up the sessions that the gateways report. See gateway/connection_limit.h.
#pragma once

#include <map>

#include "io/event_loop.h"
#include "protocol/catalog_read.pb.h"

namespace nyala {

class SessionCounter {
 public:
  void record_counts(const pb::SessionCounts& sessions, MonotonicTime now) {
    std::erase_if(reports_, [&](const auto& entry) { return entry.second.expiry_time < now; });
    Report& report = reports_[sessions.reader_id()];
    if (sessions.sequence() > report.sessions.sequence())
      report = {sessions, now + kReportLifetime};
  }

  void remove_gateway(uint64_t reader_id) { reports_.erase(reader_id); }

  uint32_t count_other_sessions(uint64_t role_hash, uint64_t own_reader_id) const {
    uint32_t session_count = 0;
    for (const auto& [reader_id, report] : reports_) {
      const auto& counts = report.sessions.counts();
      if (reader_id != own_reader_id && counts.contains(role_hash))
        session_count += counts.at(role_hash);
    }
    return session_count;
  }

 private:
  /// The sessions of a failed gateway count this long. A running one reports every second.
  static constexpr Duration kReportLifetime = std::chrono::seconds(4);

  struct Report {
    pb::SessionCounts sessions;
    MonotonicTime expiry_time;
  };

  std::map<uint64_t, Report> reports_;
};

}  // namespace nyala
