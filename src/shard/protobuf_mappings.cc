// Maps the changes of a shard's outcomes to the messages of outcome_change.proto.
#include "base/protobuf_mappings.h"

#include "shard/outcome_change.h"
#include "shard/outcome_change.pb.h"

namespace keelkv {

KEELKV_MAP_STRUCT(shard::Path, OriginPath, generation, attempt);
KEELKV_MAP_PAIR(Slot, shard::Stamp, SlotFloor, first_slot, floor);
KEELKV_MAP_STRUCT(shard::StoredReply, StoredReply, stamp, client_id, slot, spans_slots, is_carried,
                  outcome, reply);
KEELKV_MAP_STRUCT(shard::OriginState, OriginState, id, index, fence, abandoned_path, floors,
                  highest_stamp, last_stamp, replies);
KEELKV_MAP_STRUCT(shard::OutcomeState, OutcomeState, horizon, origins);
KEELKV_MAP_STRUCT(shard::OriginFence, OriginFence, origin_id, path, stamp);
KEELKV_MAP_STRUCT(shard::ReplyDeletion, ReplyDeletion, origin_index, end_stamp, kept_stamps,
                  abandoned_path);
KEELKV_MAP_STRUCT(shard::OriginExpiry, OriginExpiry, origin_ids);
KEELKV_MAP_STRUCT(shard::OutcomeImport, OutcomeImport, slots, source);
KEELKV_MAP_VARIANT(shard::OutcomeChangeBody, OutcomeChangeBody, state, fence, deletion, expiry,
                   slot_import);
KEELKV_MAP_STRUCT(shard::OutcomeChange, OutcomeChange, body);

template struct ProtobufCodec<shard::OutcomeChange>;

}  // namespace keelkv
