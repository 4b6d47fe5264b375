#include "client/write/batch_preparation.h"

#include "client/context.h"
#include "client/write/sql_values.h"

namespace nyala::client_internal {

Result<std::vector<WriteBatch>> prepare_batches(Context& context, const Table& table,
                                                std::span<const WriteBatch> batches,
                                                std::optional<HiddenKeyGenerator> producer_keys) {
  std::vector<WriteBatch> prepared;
  if (lacks_hidden_keys(table.schema, batches)) {
    Environment& environment = context.environment;
    HiddenKeyGenerator generator =
        producer_keys
            ? *producer_keys
            : HiddenKeyGenerator(environment.draw_secret(), environment.get_loop().get_wall_time());
    prepared.assign_range(batches);
    for (WriteBatch& batch : prepared) {
      if (!lacks_hidden_keys(table.schema, {&batch, 1})) continue;
      RETURN_IF_ERROR(check_keyless_operation(table.schema, batch.spec.kind));
      generator.prepend_keys(batch.rows);
    }
    batches = prepared;
  }
  if (context.options.trusts_sql_values) return prepared;
  ASSIGN_OR_RETURN(std::vector<WriteBatch> normalized,
                   normalize_sql_values(table.sql_rules, table.schema, batches));
  return normalized.empty() ? std::move(prepared) : std::move(normalized);
}

}  // namespace nyala::client_internal
