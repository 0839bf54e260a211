#include "simulation/counter_history.h"

#include <algorithm>
#include <map>
#include <set>

#include "simulation/scheduler.h"

namespace keelkv::simulation {
namespace {

// The first nodes are the requests. Each further one is a point of an order.
class Graph {
 public:
  // The request `node` lies between the positions `begin` and `end` of an order.
  struct Interval {
    std::size_t node = 0;
    std::int64_t begin = 0;
    std::int64_t end = 0;
  };

  explicit Graph(std::size_t node_count) : predecessors_(node_count) {}

  void add_edge(std::size_t source, std::size_t target) { predecessors_[target].push_back(source); }

  // Orders each request after those that end before it begins.
  void add_order(const std::vector<Interval>& intervals) {
    std::map<std::int64_t, std::size_t> end_nodes;
    for (const Interval& interval : intervals) end_nodes[interval.end] = 0;
    for (auto& [position, node] : end_nodes) {
      node = predecessors_.size();
      predecessors_.emplace_back();
      if (position != end_nodes.begin()->first) add_edge(node - 1, node);
    }
    for (const Interval& interval : intervals) {
      add_edge(interval.node, end_nodes[interval.end]);
      const auto next_end = end_nodes.lower_bound(interval.begin);
      if (next_end != end_nodes.begin()) add_edge(std::prev(next_end)->second, interval.node);
    }
  }

  // Returns the nodes of a cycle, each followed by a predecessor.
  std::vector<std::size_t> find_cycle() const {
    enum class State : std::uint8_t { kUnvisited, kOnPath, kFinished };
    std::vector<State> states(predecessors_.size());
    std::vector<std::size_t> edge_indexes(predecessors_.size());
    for (std::size_t root = 0; root < states.size(); ++root) {
      for (std::vector<std::size_t> path{root}; !path.empty();) {
        const std::size_t node = path.back();
        if (edge_indexes[node] == predecessors_[node].size()) {
          states[node] = State::kFinished;
          path.pop_back();
          continue;
        }
        states[node] = State::kOnPath;
        const std::size_t next = predecessors_[node][edge_indexes[node]++];
        if (states[next] == State::kOnPath) return {std::ranges::find(path, next), path.end()};
        if (states[next] == State::kUnvisited) path.push_back(next);
      }
    }
    return {};
  }

 private:
  std::vector<std::vector<std::size_t>> predecessors_;
};

std::string describe_request(const CounterHistory::Request& request) {
  std::string text =
      fmt::format("\n  {} from {:.3f} to {:.3f} ms:", request.client_name,
                  to_milliseconds(request.start_time), to_milliseconds(request.end_time));
  for (const CounterHistory::Access& access : request.accesses) {
    text += fmt::format(" {} {} = {}", access.is_increment ? "INCR" : "GET", access.key_index,
                        access.value);
  }
  return text;
}

}  // namespace

std::string CounterHistory::find_cycle() const {
  Graph graph(requests_.size());
  std::vector<Graph::Interval> times;
  std::map<std::size_t, std::vector<Graph::Interval>> versions_by_key;
  std::set<std::pair<std::size_t, std::int64_t>> increments;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    times.push_back({index, request.start_time.count(), request.end_time.count()});
    if (request.predecessor_index) graph.add_edge(*request.predecessor_index, index);
    for (const Access& access : request.accesses) {
      const std::int64_t position = (2 * access.value) + (access.is_increment ? 0 : 1);
      versions_by_key[access.key_index].push_back({index, position, position});
      if (access.is_increment && !increments.emplace(access.key_index, access.value).second)
        return describe_request(request) + ", like an earlier increment";
    }
  }
  graph.add_order(times);
  for (const auto& [key_index, versions] : versions_by_key) graph.add_order(versions);
  std::string text;
  for (const std::size_t node : graph.find_cycle()) {
    if (node < requests_.size()) text.insert(0, describe_request(requests_[node]));
  }
  return text;
}

}  // namespace keelkv::simulation
