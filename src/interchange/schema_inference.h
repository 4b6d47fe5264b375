// The table that `nyala import --create` makes.
#pragma once

#include <span>
#include <string>

#include "interchange/input_file.h"

namespace nyala {

/// Returns a schema with the columns of all `files`. A Parquet column keeps its name and type. A
/// text column gets its normalized name, and the first type that holds all its values without loss.
Result<Schema> infer_schema(std::span<const InputFile> files,
                            std::span<const std::string> key_names,
                            const ProgressObserver& observer);

}  // namespace nyala
