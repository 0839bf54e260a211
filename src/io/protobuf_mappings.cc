// Maps the reservation messages to those of reservation.proto.
#include "base/protobuf_conversion.h"
#include "io/reservation.pb.h"
#include "io/reservation_service.h"

namespace keelkv {

KEELKV_MAP_STRUCT(ReservationRequest, ReservationRequest, id, start_time, total_bytes, used_bytes,
                  is_removal, action);
KEELKV_MAP_STRUCT(io::ReservationReply, ReservationReply, id, total_bytes, decision);

template struct ProtobufCodec<ReservationRequest>;
template struct ProtobufCodec<io::ReservationReply>;

}  // namespace keelkv
