// This file has the commands of an endpoint that cover the keys of all shards. Each function starts
// one. It may throw CommandError before its first request.
#pragma once

#include "server/endpoint/cluster_call.h"

namespace keelkv::server {

void start_dbsize(const SharedCall& call);
void start_keys(const SharedCall& call);
void start_scan(const SharedCall& call);
void start_randomkey(const SharedCall& call);
// This is FLUSHALL, FLUSHDB, FLUSHTOKENS or SCRIPT FLUSH.
void start_flush(const SharedCall& call);
void start_slot_stats(const SharedCall& call);
void start_memory_patterns(const SharedCall& call);
// Executes the command on the shard of slot 0.
void start_on_first_shard(const SharedCall& call);

}  // namespace keelkv::server
