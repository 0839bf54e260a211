// The types that all messages of a transaction across shards share.
#pragma once

#include "shard/causes.h"
#include "store/lock_record.h"

namespace keelkv::server::cross_shard {

using store::AttemptId;
using store::KeyspaceEvent;

// Names a record of a shard's log. Its members are `shard` and `lsn`.
using LogPosition = shard::Cause;

}  // namespace keelkv::server::cross_shard
