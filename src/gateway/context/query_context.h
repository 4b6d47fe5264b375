// The state of one execution of a plan, from ExecutorStart until its memory is freed by ExecutorEnd
// or an abort. That of a cursor spans many statements.
#pragma once

#include <memory>
#include <vector>

#include "gateway/context/module_state.h"
#include "gateway/postgres.h"

namespace nyala {

class BufferedRowSource;
class CatalogUse;
struct OwnOperations;
struct QuerySnapshot;

/// What the plan's nodes share. A nested query inherits nothing of it.
struct QueryContext {
  /// Null until ExecutorStart has returned.
  std::shared_ptr<CatalogUse> catalog_use;
  ModuleState<QuerySnapshot> snapshot;    // transaction/snapshot.cc
  ModuleState<OwnOperations> operations;  // write/executor/statement_writes.cc
  std::vector<const BufferedRowSource*> buffered_row_sources;
};

/// Creates the context on first use. Requires C++ mode.
QueryContext& get_query_context(EState* query);
/// Returns nullptr before that, and if `query` is null or has been freed. Raises no error.
QueryContext* find_query_context(const EState* query);

}  // namespace nyala
