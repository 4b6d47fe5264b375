// The source's identity, log position and replication slots.
#pragma once

#include <set>

#include "ingest/postgres/ingest_state.h"
#include "ingest/postgres/object_names.h"

namespace nyala {

/// A snapshot of the source. A commit is in the log, and so in the stream, before it is visible.
struct TransactionVisibility {
  /// No transaction from this ID on is visible. IDs wrap around.
  uint32_t id_limit = 0;
  std::vector<uint32_t> running_ids;
  /// synchronous_standby_names matches the stream, so a commit may become visible only after the
  /// stream has confirmed it.
  bool may_await_stream = false;
  /// A standby omits running_ids. There, a commit is visible once it has been replayed.
  bool is_standby = false;

  bool is_visible(uint32_t transaction_id) const;
};

Result<TransactionVisibility> read_visibility(PostgresConnection& connection);
/// Returns IngestState::source_id. Fails if the server cannot be a source.
Result<std::string> identify_source(PostgresConnection& connection);
/// Returns the end of the log that the source can decode.
Result<Lsn> read_log_end(PostgresConnection& connection);
/// Returns a position after every commit that is visible, which the stream will reach soon.
/// Requires a source that is not a standby.
Result<Lsn> flush_log(PostgresConnection& connection);
/// Returns the IDs of the running transactions whose locks show DDL on one of the tables, an enum
/// type or a publication. While one changes `publication_name`, it returns all, because that
/// decides what the source sends of each later commit.
Result<std::vector<uint32_t>> list_ddl_transactions(PostgresConnection& connection,
                                                    const std::string& publication_name,
                                                    const std::set<uint32_t>& table_oids);
/// True if a transaction that is not visible may have committed a change of the publication, or
/// renamed one of `enum_value_oids`. The source decodes later commits accordingly, and those can be
/// visible first. Requires a source that is not a standby.
Result<bool> may_have_invisible_ddl(PostgresConnection& connection,
                                    const std::string& publication_name,
                                    const std::set<uint32_t>& enum_value_oids);
/// Returns the IDs of the running transactions that may have changed one of the tables. One that
/// waits for a lock has not committed, and counts only with `includes_waiters`.
Result<std::vector<uint32_t>> list_writers(PostgresConnection& connection,
                                           const std::set<uint32_t>& table_oids,
                                           bool includes_waiters);
/// True if the write transactions with IDs below `id_limit` have ended. An absent limit is first
/// set above the ID of every transaction that has ended.
Result<bool> have_transactions_ended(PostgresConnection& connection,
                                     std::optional<uint64_t>& id_limit);
/// Returns the slot's position. Fails unless the slot has every transaction from `position` on.
Result<Lsn> check_slot(PostgresConnection& connection, const std::string& slot_name, Lsn position);
/// Returns the generation of each permanent slot of the stream, by name.
Result<std::map<std::string, uint64_t>> list_slots(PostgresConnection& connection,
                                                   const ObjectNames& names);
/// Drops the permanent slots of earlier generations, other than that of `state`.
Result<void> drop_unused_slots(PostgresConnection& connection, const ObjectNames& names,
                               const IngestState& state);
/// Returns the error for a stream that has lost changes because of `cause`, with its remedy.
std::unexpected<Error> make_gap_error(std::string_view cause);

}  // namespace nyala
