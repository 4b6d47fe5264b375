#include "gateway/context/query_context.h"

#include <absl/container/flat_hash_map.h>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// An EState has no field for extensions.
struct QueryIndex {
  absl::flat_hash_map<const EState*, QueryContext*> contexts;
};

namespace {

QueryIndex& get_query_index() { return get_session_context().queries.get_state(); }

/// Is in the QueryIndex while it exists.
struct IndexedQuery {
  explicit IndexedQuery(const EState* query) : query(query) {
    get_query_index().contexts[query] = &context;
  }
  ~IndexedQuery() { get_query_index().contexts.erase(query); }

  const EState* const query;
  QueryContext context;
};

}  // namespace

QueryContext& get_query_context(EState* query) {
  if (QueryContext* context = find_query_context(query)) return *context;
  return create_in_context<IndexedQuery>(query->es_query_cxt, query)->context;
}

QueryContext* find_query_context(const EState* query) {
  const auto& contexts = get_query_index().contexts;
  const auto entry = contexts.find(query);
  return entry != contexts.end() ? entry->second : nullptr;
}

}  // namespace nyala
