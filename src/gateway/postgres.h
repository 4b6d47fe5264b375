// PostgreSQL's core headers, made safe for C++. Include further server headers after this one,
// inside extern "C".
//
// PostgreSQL declares Result, Timestamp and Type globally. In namespace nyala those names are
// Nyala's; write ::Result for the plan node.
#pragma once

// These must precede PostgreSQL's macros.
#include <fmt/format.h>

#include <locale>
#include <memory>  // ICU includes it from within extern "C".
#include <type_traits>

extern "C" {
#include <postgres.h>
}

// Macros with these names break Abseil and the standard library.
#undef Max
#undef Min
#undef dgettext
#undef dngettext
#undef fprintf
#undef gettext
#undef ngettext
#undef printf
#undef snprintf
#undef sprintf
#undef strerror
#undef vfprintf
#undef vprintf
#undef vsnprintf
#undef vsprintf

template <class Left, class Right, class Common = std::common_type_t<Left, Right>>
constexpr Common Max(Left left, Right right) {
  return static_cast<Common>(left) > static_cast<Common>(right) ? left : right;
}

template <class Left, class Right, class Common = std::common_type_t<Left, Right>>
constexpr Common Min(Left left, Right right) {
  return static_cast<Common>(left) < static_cast<Common>(right) ? left : right;
}

extern "C" {
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <catalog/pg_type.h>
#include <executor/executor.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <nodes/extensible.h>
#include <nodes/makefuncs.h>
#include <nodes/nodeFuncs.h>
#include <utils/builtins.h>
#include <utils/guc.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/rel.h>
#include <utils/syscache.h>
#include <varatt.h>
}

static_assert(PG_MAJORVERSION_NUM == 18, "the gateway uses interfaces of PostgreSQL 18");
