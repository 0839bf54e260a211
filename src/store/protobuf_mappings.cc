// Maps a lock record to the messages of lock_record.proto.
#include "store/protobuf_mappings.h"

namespace keelkv {

KEELKV_MAP_STRUCT(store::LockedKey, LockedKey, table, name, is_exclusive);
KEELKV_MAP_STRUCT(store::LockRecord, LockRecord, attempt, age, home_slot, slot, lsn, keys, effects,
                  events, reserved_bytes, resolve_timeout_ms, is_slow);

template struct ProtobufCodec<store::LockRecord>;

}  // namespace keelkv
