// Finds runs of entries in the DDL log that together change nothing, such as the creation and the
// drop of a table. Backups skip them. No statement is interpreted: the rows
// of all system catalogs must be equal before and after. Requires C++ mode, in the catalog worker,
// outside a transaction. See journal/bugs/open/ddl-log-never-shrinks.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>

#include "gateway/postgres.h"

namespace nyala {

/// Writes the label of kPasswordLabelProvider if `statement` sets the superuser's password. Call it
/// in the statement's transaction, in any process.
void record_password_change(const AlterRoleStmt* statement);

struct CatalogDigest {
  /// Of the last entry that the catalog includes.
  uint64_t position = 0;
  std::string sha256;
};

class RedundancyDetector {
 public:
  void record_change() { has_unchecked_change_ = true; }
  /// True if definitions have changed since check_catalog, and its time budget is not used up.
  bool is_check_due() const;
  /// Tells the masters if an earlier call has seen the same catalog.
  void check_catalog(const std::function<void()>& on_progress);

 private:
  void add_digest(CatalogDigest digest);

  /// The latest comes first.
  std::deque<CatalogDigest> digests_;
  bool has_unchecked_change_ = true;
  std::chrono::steady_clock::time_point next_check_time_;
};

}  // namespace nyala
