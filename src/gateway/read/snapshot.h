// Chooses the snapshot that a statement reads.
//
// All scans of a statement, including those of the functions that it calls, share one snapshot. It
// is nyala.snapshot_timestamp if that is set, else the transaction's snapshot above READ COMMITTED,
// else the latest. It is taken by the first scan that needs it, or when a cursor is opened.
//
// A statement is identified by its EState. All functions but the first require C++ mode.
#pragma once

#include <optional>

#include "client/scan.h"
#include "gateway/postgres.h"

namespace nyala {

/// Defines the snapshot settings and installs the executor hooks and the transaction callback.
void install_snapshot_hooks();

/// Declares a scan while the plan is initialized. `is_parameterized` means that it may be repeated
/// with other parameter values, and so read other tablets.
void register_scan(EState* statement, const TableHandle& table, bool is_parameterized);

/// Returns the snapshot for a registered scan. Returns nothing if that is the statement's only
/// scan: it then reads the latest snapshot, which saves a round trip, and must call
/// adopt_scan_timestamp before it returns a row.
std::optional<Snapshot> get_scan_snapshot(EState* statement);
void adopt_scan_timestamp(EState* statement, Timestamp timestamp);

/// Returns the transaction's snapshot, taking it if necessary, or nothing under READ COMMITTED.
std::optional<Snapshot> get_transaction_snapshot();

}  // namespace nyala
