// EVAL stores its script only on its own shard, so an endpoint copies it to the shard that is about
// to run EVALSHA. See docs/contributors/cluster-commands.md.
#pragma once

#include "server/endpoint/internal_request_sender.h"
#include "server/executor/command_queue.h"

namespace keelkv::server {
class PortExecutor;
}

namespace keelkv::server::cross_shard {

using RequestSender =
    std::function<void(Slot slot, std::string bytes, InternalRequestSender::Callback callback)>;

// Gives the shard of `slot` the scripts that `queue` names, unless the port knows it to have them.
// It has finished when no request of `send_request` is unanswered.
void copy_request_scripts(PortExecutor& port, resp::Protocol protocol, const CommandQueue& queue,
                          Slot slot, RequestSender send_request);

// The shard of `slot` has answered NOSCRIPT.
void forget_request_scripts(PortExecutor& port, const CommandQueue& queue, Slot slot);

}  // namespace keelkv::server::cross_shard
