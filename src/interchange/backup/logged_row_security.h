// The row security of tables whose backup records it only in the statements of the DDL log.
#pragma once

#include "interchange/backup/backup_manifest.h"

namespace nyala {

/// Records in the definitions of `manifest` what its statements enable and force, unless a gateway
/// has done that. A statement whose table depends on the search path only adds restrictions, to
/// every table that it may mean.
pb::BackupManifest add_logged_row_security(pb::BackupManifest manifest);

}  // namespace nyala
