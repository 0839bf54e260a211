// This file has the commands of an endpoint that make the shards' scripts and libraries appear as
// one set. See docs/contributors/cluster-commands.md.
#pragma once

#include "server/endpoint/cluster_call.h"

namespace keelkv::server {

void start_script_load(const SharedCall& call);
void start_script_exists(const SharedCall& call);
void start_script_show(const SharedCall& call);
// This is FUNCTION LOAD, DELETE, FLUSH or RESTORE.
void start_library_change(const SharedCall& call);

// The arguments of `call` are SHAs. Gives the shard of `slot` each of those scripts that another
// shard has, and calls `handle_script` for each that it then has. Ends `call` without a reply.
void copy_scripts(const SharedCall& call, Slot slot,
                  std::function<void(std::string_view sha)> handle_script);

}  // namespace keelkv::server
