// Copies the rows of PostgreSQL's system catalogs, with their OIDs. No definition is interpreted.
// Requires C++ mode and a transaction.
#pragma once

#include <functional>
#include <optional>

#include "protocol/catalog_checkpoint.pb.h"

namespace nyala {

/// The provider of a label that exists once DDL has set the superuser's password. Until then, each
/// gateway has its own.
inline constexpr char kPasswordLabelProvider[] = "nyala password";

/// Reads one snapshot, and calls `on_progress` after each catalog. Returns nothing if a catalog is
/// locked. Throws if the rows exceed `max_bytes`.
std::optional<pb::CatalogImage> read_catalog_image(
    size_t max_bytes, const std::function<void()>& on_progress = [] {});

/// Makes the catalogs equal to `image`, and throws unless read_catalog_image then returns it.
/// Requires a gateway without sessions that has applied no DDL, and has the image's baseline.
void install_catalog_image(const pb::CatalogImage& image);

}  // namespace nyala
