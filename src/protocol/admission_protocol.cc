#include "protocol/admission_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<AdmitQueryRequest> auto& value) {
  codec.code_fields(value.timeout);
}
void visit_fields(auto& codec, MessageOf<AdmitQueryResponse> auto& value) {
  codec.code_fields(value.was_delayed);
}

NYALA_INSTANTIATE_MESSAGE(AdmitQueryRequest);
NYALA_INSTANTIATE_MESSAGE(AdmitQueryResponse);

}  // namespace nyala
