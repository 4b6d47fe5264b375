#include "client/write/batch_preparation.h"

#include "client/context.h"
#include "client/write/sql_values.h"

namespace nyala::client_internal {

Result<std::vector<WriteBatch>> prepare_batches(Context& context, const Table& table,
                                                std::span<const WriteBatch> batches,
                                                std::optional<HiddenKeyGenerator> producer_keys) {
  return prepare_batches(table, batches, context.options.trusts_sql_values, [&] {
    Environment& environment = context.environment;
    return producer_keys ? *producer_keys
                         : HiddenKeyGenerator(environment.draw_secret(),
                                              environment.get_loop().get_wall_time());
  });
}

Result<std::vector<WriteBatch>> prepare_batches(
    const Table& table, std::span<const WriteBatch> batches, bool trusts_sql_values,
    absl::FunctionRef<HiddenKeyGenerator()> create_key_generator) {
  std::vector<WriteBatch> prepared;
  if (lacks_hidden_keys(table.schema, batches)) {
    HiddenKeyGenerator generator = create_key_generator();
    prepared.assign_range(batches);
    for (WriteBatch& batch : prepared) {
      if (!lacks_hidden_keys(table.schema, {&batch, 1})) continue;
      RETURN_IF_ERROR(check_keyless_operation(table.schema, batch.spec.kind));
      generator.prepend_keys(batch.rows);
    }
    batches = prepared;
  }
  if (!trusts_sql_values) {
    ASSIGN_OR_RETURN(std::vector<WriteBatch> normalized,
                     normalize_sql_values(table.sql_rules, table.schema, batches));
    if (!normalized.empty()) {
      prepared = std::move(normalized);
      batches = prepared;
    }
  }
  for (size_t index = 0; index < batches.size(); ++index) {
    const WriteSpec& spec = batches[index].spec;
    if (!spec.program.empty() ||
        make_char_guard_program(table.sql_rules, table.schema, spec).empty())
      continue;
    RETURN_IF_ERROR(validate_write_batch(table.schema, batches[index]));
    if (prepared.empty()) prepared.assign_range(batches);
    add_char_guard_program(table.sql_rules, table.schema, prepared[index]);
  }
  return prepared;
}

}  // namespace nyala::client_internal
