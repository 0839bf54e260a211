#include "control/node_queries.h"

#include <algorithm>

namespace keelkv::control {

void NodeQueries::add_query(ClusterQuery query, MonotonicTime now) {
  query.start_deadline = now + query.timeout;
  get_queue(query.kind).queries.push_back(std::move(query));
  callbacks_.request_poll();
}

MonotonicTime NodeQueries::poll(MonotonicTime now) {
  MonotonicTime poll_time = MonotonicTime::max();
  for (const auto& [kind, max_round_count] :
       {std::pair(QueryKind::kSmall, kMaxSmallRoundCount), {QueryKind::kLarge, 1}}) {
    Queue& queue = get_queue(kind);
    while (!queue.queries.empty() && queue.round_count < max_round_count) start_round(queue);
    for (; !queue.queries.empty() && queue.queries.front().start_deadline <= now;
         queue.queries.pop_front()) {
      queue.queries.front().callback(std::make_shared<const NodeAnswers>());
    }
    if (!queue.queries.empty())
      poll_time = std::min(poll_time, queue.queries.front().start_deadline);
  }
  // A shared query waits only for one round of each other command.
  Queue& shared_queue = get_queue(QueryKind::kShared);
  if (shared_queue.queries.empty() || shared_queue.round_count > 0) return poll_time;
  if (now < next_shared_round_time_) return std::min(poll_time, next_shared_round_time_);
  next_shared_round_time_ = now + kMinSharedRoundInterval;
  start_round(shared_queue);
  return poll_time;
}

void NodeQueries::start_round(Queue& queue) {
  struct Round {
    std::vector<ClusterQuery> queries;
    NodeAnswers answers;
    std::size_t pending_count = 1;  // The first is the loop that sends the requests.
  };
  const auto round = std::make_shared<Round>();
  const NodeQuery request = queue.queries.front().query;
  auto end = std::next(queue.queries.begin());
  if (queue.queries.front().kind == QueryKind::kShared) {
    end = std::stable_partition(end, queue.queries.end(), [&](const ClusterQuery& query) {
      return query.query.arguments == request.arguments;
    });
  }
  std::move(queue.queries.begin(), end, std::back_inserter(round->queries));
  queue.queries.erase(queue.queries.begin(), end);
  ++queue.round_count;

  const auto count_answer = [this, &queue, round] {
    if (--round->pending_count > 0) return;
    --queue.round_count;
    callbacks_.request_poll();
    if (const auto reduce = round->queries.front().reduce) reduce(round->answers);
    const auto answers = std::make_shared<const NodeAnswers>(std::move(round->answers));
    for (const ClusterQuery& query : round->queries) query.callback(answers);
  };
  for (const std::string& node : callbacks_.list_data_nodes()) {
    ++round->pending_count;
    callbacks_.send_request(node, request, round->queries.front().timeout,
                            [node, round, count_answer](const Result<RequestResult>& result) {
                              if (result) {
                                round->answers.replies.push_back(result->reply);
                              } else if (result.error().code != ErrorCode::kCancelled) {
                                round->answers.silent_nodes.push_back(node);
                              }
                              count_answer();
                            });
  }
  count_answer();
}

}  // namespace keelkv::control
