#include "server/commands/cluster_info.h"

#include "base/codec.h"
#include "server/commands/node_commands.h"

namespace keelkv::server {
namespace {

// Some clients send INFO before their first command, so it waits only briefly for a silent node.
constexpr Duration kReportTimeout = 250ms;

// Leaves one reply, in which the shards are summed as shard 0.
void reduce_reports(control::NodeAnswers& answers) {
  InfoReport total;
  for (const std::string& reply : answers.replies) {
    if (const Result<InfoReport> report = decode<InfoReport>(reply)) total.add_report(*report);
  }
  total.copies = {{0, total.sum_copies()}};
  answers.replies = {encode(total)};
}

}  // namespace

void request_cluster_report(Session& session, bool is_detailed, ReportWriter write_reply) {
  control::NodeQuery query{.arguments = {"INFO"}};
  if (is_detailed) query.arguments.emplace_back("ALL");
  session.get_port().get_node().control_plane->query_nodes(
      {.query = std::move(query),
       .kind = control::QueryKind::kShared,
       .timeout = kReportTimeout,
       .reduce = reduce_reports,
       .callback = [resume = session.suspend(),
                    write_reply = std::move(write_reply)](const auto& answers) {
         resume([write_reply, answers](Session& caller, resp::ReplyWriter& reply) {
           write_reply(caller, decode<InfoReport>(answers->replies.front()).value(), reply);
         });
       }});
}

void answer_info_query(NodeContext& node, commands::Arguments arguments,
                       std::function<void(std::string)> callback) {
  gather_from_workers(
      node,
      [is_detailed = arguments.size() > 1](Worker& worker) {
        InfoReport report;
        for (const auto& [port_index, port] : worker.get_ports())
          report.add_port(*port, is_detailed);
        if (worker.get_index() == 0) report.add_node(*worker.get_ports().begin()->second);
        return report;
      },
      [callback = std::move(callback)](Worker& /*worker*/, const std::vector<InfoReport>& reports) {
        InfoReport total;
        for (const InfoReport& report : reports) total.add_report(report);
        callback(encode(total));
      });
}

}  // namespace keelkv::server
