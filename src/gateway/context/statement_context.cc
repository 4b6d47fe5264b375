#include "gateway/context/statement_context.h"

#include <absl/base/no_destructor.h>

#include "common/check.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

/// The first element has the default values, and is never changed or removed. A FATAL error leaves
/// the others, which must not be destroyed after the client.
std::list<StatementContext>& get_context_stack() {
  static absl::NoDestructor<std::list<StatementContext>> stack(1);
  return *stack;
}

StatementContext& push_context() {
  return get_context_stack().emplace_back(get_statement_context());
}

}  // namespace

const StatementContext& get_statement_context() { return get_context_stack().back(); }

StatementContext& get_mutable_statement_context() {
  NYALA_CHECK(get_context_stack().size() > 1);
  return get_context_stack().back();
}

const std::list<StatementContext>& list_statement_contexts() { return get_context_stack(); }

void run_in_nested_context(absl::FunctionRef<void()> function) {
  enter_nested_context();
  PG_TRY();
  {
    function();
  }
  PG_FINALLY();
  {
    leave_nested_context();
  }
  PG_END_TRY();
}

NestedContext::NestedContext() : context_(push_context()) {}

NestedContext::~NestedContext() { leave_nested_context(); }

void enter_nested_context() { cpp_call(push_context); }

void leave_nested_context() { get_context_stack().pop_back(); }

}  // namespace nyala
