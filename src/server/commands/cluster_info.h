// Collects the InfoReport of the whole cluster for a client of an endpoint.
#pragma once

#include <functional>

#include "server/commands/info_report.h"
#include "server/session.h"

namespace keelkv::server {

using ReportWriter = std::function<void(Session&, const InfoReport&, resp::ReplyWriter&)>;

// Suspends the request of `session`. The report lacks the nodes that do not answer at once.
void request_cluster_report(Session& session, bool is_detailed, ReportWriter write_reply);

// See answer_node_query().
void answer_info_query(NodeContext& node, commands::Arguments arguments,
                       std::function<void(std::string reply)> callback);

}  // namespace keelkv::server
