// Maps the types that other modules' messages contain to the messages of lock_record.proto.
#pragma once

#include "base/protobuf_mappings.h"
#include "store/lock_record.h"
#include "store/lock_record.pb.h"

namespace keelkv {

KEELKV_MAP_STRUCT(store::AttemptId, AttemptId, number, origin);
KEELKV_MAP_STRUCT(store::KeyspaceEvent, KeyspaceEvent, event, key);

}  // namespace keelkv
