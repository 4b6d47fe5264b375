// The DDL of permanent sequences. Requires C++ mode.
#pragma once

#include "gateway/ddl/table/table_statements.h"

namespace nyala {

/// These two require the DDL lock.
void create_sequence(CreateSeqStmt* statement, const RunStatement& run_statement);
void alter_sequence(AlterSeqStmt* statement, const RunStatement& run_statement);

/// Does the RESTART IDENTITY of a TRUNCATE that has run.
void restart_owned_sequences(const TruncateStmt* statement);
/// Changes only the sequence's label, so that open transactions go on with the new values.
void replay_nonblocking_restart(const AlterSeqStmt* statement);

}  // namespace nyala
