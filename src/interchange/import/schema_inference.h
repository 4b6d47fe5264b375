// The table that `nyala import --create` makes.
#pragma once

#include <span>
#include <string>

#include "interchange/import/file_converter.h"

namespace nyala {

/// Returns a schema with the columns of all `files`. A Parquet column keeps its name, and its type
/// if all files agree on it. Any other column gets the type that TypeEvidence finds.
Result<Schema> infer_schema(std::span<const InputFile> files,
                            std::span<const std::string> key_names,
                            const ConversionOptions& options, const ProgressObserver& observer);

}  // namespace nyala
