// Passes a client's command, such as CLIENT LIST, to every data node and collects the replies.
// Performs no I/O.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "control/messages.h"

namespace keelkv::control {

// The replies share their links with the status of the nodes, which a longer queue would close.
inline constexpr std::size_t kMaxNodeReplyBytes = 12 * kMiB;

// Lacks the nodes that are known to be unreachable.
struct NodeAnswers {
  std::vector<std::string> replies;
  std::vector<std::string> silent_nodes;  // These may have executed the command.
};

// Each kind has its own queue.
enum class QueryKind : std::uint8_t {
  kSmall,
  kLarge,   // The request or a reply may be large, so one runs at a time.
  kShared,  // Equal queries that wait together get the same answers. Rounds keep a distance.
};

struct ClusterQuery {
  NodeQuery query;
  QueryKind kind = QueryKind::kSmall;
  // It applies to the round, and separately to the wait for it, which then ends with no answers.
  Duration timeout{};
  // If set, this runs once on the answers of a round.
  void (*reduce)(NodeAnswers& answers) = nullptr;
  std::function<void(std::shared_ptr<const NodeAnswers>)> callback;
  MonotonicTime start_deadline = {};  // NodeQueries sets this.
};

// A connection waits for its query, which bounds the queues.
class NodeQueries {
 public:
  static constexpr std::size_t kMaxSmallRoundCount = 32;
  static constexpr Duration kMinSharedRoundInterval = 10ms;

  struct Callbacks {
    std::function<std::vector<std::string>()> list_data_nodes;
    // See SystemShardHost::send_request().
    std::function<void(const std::string& node, PeerRequest, Duration, RequestCallback)>
        send_request;
    // Must cause a later call of poll().
    std::function<void()> request_poll;
  };

  explicit NodeQueries(Callbacks callbacks) : callbacks_(std::move(callbacks)) {}

  void add_query(ClusterQuery query, MonotonicTime now);
  // Starts the rounds that are due, and returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Queue {
    std::deque<ClusterQuery> queries;
    std::size_t round_count = 0;  // These have started and not ended.
  };

  Queue& get_queue(QueryKind kind) { return queues_.at(std::to_underlying(kind)); }
  void start_round(Queue& queue);

  const Callbacks callbacks_;
  std::array<Queue, 3> queues_;
  MonotonicTime next_shared_round_time_ = MonotonicTime::min();
};

}  // namespace keelkv::control
