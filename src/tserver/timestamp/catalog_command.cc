#include "tserver/timestamp/catalog_command.h"

namespace nyala {

void propose_catalog_command(TimestampSource& timestamps, TabletRegistry& registry,
                             const Tablet& tablet, SharedBytes payload,
                             ProposalClass proposal_class,
                             const std::function<void(const Result<void>&)>& on_done) {
  auto propose_command = [&registry, tablet_id = tablet.get_tablet_id(),
                          descriptor = tablet.get_descriptor(), payload = std::move(payload),
                          proposal_class, on_done]() -> Result<void> {
    Tablet* current = registry.find_tablet(tablet_id);
    if (current == nullptr ||
        current->get_descriptor()->schema->version != descriptor->schema->version) {
      return make_error(ErrorCode::kUnavailable, "the replica has stopped or has another schema");
    }
    return current->propose_command(
        payload,
        [on_done](const CommandResult& result) { on_done(result.transform([](const auto&) {})); },
        proposal_class);
  };
  timestamps.admit_write(
      {}, [] { return false; },
      [propose_command = std::move(propose_command), on_done](const Result<void>& admitted) {
        if (const Result<void> proposed = admitted.and_then(propose_command); !proposed) {
          on_done(proposed);
        }
      });
}

}  // namespace nyala
