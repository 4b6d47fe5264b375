#include "gateway/catalog/range_column.h"

#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <commands/seclabel.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

constexpr char kLabelProvider[] = "nyala range column";

}  // namespace

AttrNumber get_range_attribute(Oid relation_id) {
  return pg_call([&]() -> AttrNumber {
    const ObjectAddress address = {RelationRelationId, relation_id, 0};
    const char* label = GetSecurityLabel(&address, kLabelProvider);
    if (label == nullptr) return InvalidAttrNumber;
    return pg_strtoint16(label);
  });
}

void set_range_attribute(Oid relation_id, AttrNumber attribute) {
  pg_call([&] {
    const ObjectAddress address = {RelationRelationId, relation_id, 0};
    SetSecurityLabel(&address, kLabelProvider, psprintf("%d", attribute));
    CacheInvalidateRelcacheByRelid(relation_id);
    CommandCounterIncrement();
  });
}

}  // namespace nyala
