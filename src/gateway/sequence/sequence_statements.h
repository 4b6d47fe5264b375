// The DDL of permanent sequences. Requires C++ mode.
#pragma once

#include <cstdint>

#include "gateway/ddl/table_statements.h"

namespace nyala {

/// These two require the DDL lock.
void create_sequence(CreateSeqStmt* statement, const RunStatement& run_statement);
void alter_sequence(AlterSeqStmt* statement, const RunStatement& run_statement);

/// Runs ALTER SEQUENCE ... RESTART as the sequence's owner, so the caller checks privileges.
void restart_sequence(Oid sequence_id, int64_t value);

/// Does the RESTART IDENTITY of a TRUNCATE that has run.
void restart_owned_sequences(const TruncateStmt* statement);

}  // namespace nyala
