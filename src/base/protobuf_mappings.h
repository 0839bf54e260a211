// Maps the types of this module to the messages of base.proto.
#pragma once

#include "base/base.pb.h"
#include "base/protobuf_conversion.h"
#include "base/result.h"
#include "base/slot.h"

namespace keelkv {

KEELKV_MAP_STRUCT(Error, Error, code, message);
KEELKV_MAP_STRUCT(SlotRange, SlotRange, first, last);

}  // namespace keelkv
