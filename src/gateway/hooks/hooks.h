// The only code that installs PostgreSQL hooks and callbacks. Each has one dispatcher, which lists
// its steps in their order. See docs/internals/gateway.md.
//
// No other directory depends on this one. All functions require PostgreSQL mode.
#pragma once

#include <type_traits>

namespace nyala {

/// Call each once, from _PG_init.
void install_process_hooks();
void install_planner_hooks();
void install_executor_hooks();
void install_utility_hook();
void install_catalog_hooks();
void install_transaction_callbacks();

/// What `kHook` was before install_hook: the hook of another extension, or else `standard`.
template <auto& kHook>
inline std::remove_reference_t<decltype(kHook)> previous_hook = nullptr;

/// Sets the variable `kHook` to `dispatcher`. `standard` is what PostgreSQL runs without a hook.
template <auto& kHook, class Return, class... Arguments>
void install_hook(Return (*dispatcher)(Arguments...), Return (*standard)(Arguments...)) {
  previous_hook<kHook> = kHook != nullptr ? kHook : standard;
  kHook = dispatcher;
}

/// The same for a hook that replaces no function of PostgreSQL.
template <auto& kHook, class Return, class... Arguments>
void install_hook(Return (*dispatcher)(Arguments...)) {
  install_hook<kHook>(dispatcher, +[](Arguments...) { return Return(); });
}

}  // namespace nyala
