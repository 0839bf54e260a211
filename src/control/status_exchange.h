// Keeps the ClusterView current without periodic traffic between all pairs of nodes.
//
// The first reachable data node of each site and the controller are observers. They receive every
// node's periodic status, monitor every link, and report failures to the data nodes of their site.
// The other nodes monitor only their observer. Changes that routing depends on go directly to all.
// See journal/status-exchange.md. Performs no I/O.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/local_status.h"

namespace keelkv::control {

// No method calls back into the StatusExchange before it returns.
class StatusTransport {
 public:
  // A monitored link is pinged while it is idle, and closes after this much silence.
  static constexpr Duration kLinkTimeout = 1200ms;

  virtual ~StatusTransport() = default;

  // These use this node's link to `node`, which is monitored when it opens.
  virtual void set_link_monitored(const std::string& node, bool is_monitored) = 0;
  virtual void send_to_data_node(const std::string& node, const ClientMessage& message) = 0;
  virtual void poll_log_node(const std::string& node) = 0;

  // This uses the links that `subscribers` have opened.
  virtual void send_status(const std::set<std::string>& subscribers, NodeStatus status) = 0;
};

class StatusExchange {
 public:
  static constexpr Duration kTickInterval = 250ms;

  // These must outlive the StatusExchange.
  struct Dependencies {
    StatusTransport& transport;
    ClusterView& view;
    LocalStatus& local_status;
  };

  // `handle_view_change` follows the changes that routing or planning should see at once.
  StatusExchange(NodeRecord self, const Dependencies& dependencies,
                 std::function<void()> handle_view_change);

  bool is_observer() const { return is_controller_ || observer_name_ == self_.name; }

  void add_peer(const NodeRecord& node, MonotonicTime now);
  // Precondition: the link to `node` is closed.
  void remove_peer(const std::string& node);
  void set_controller(bool is_controller);
  void set_topology(const Topology& topology);

  void run_tick();
  // Sends the changes of the local status to the subscribers that need them.
  void publish_status();

  // These are the events on this node's link to `node`.
  void handle_link_open(const std::string& node);
  void handle_link_close(const std::string& node, MonotonicTime now);
  void handle_data_node_status(const std::string& node, NodeStatus status, MonotonicTime now);
  // The view has the complete and current status of `node`.
  void handle_complete_status(const std::string& node, MonotonicTime now);
  // The link is monitored from a request until its answer.
  void set_awaiting_answer(const std::string& node, bool is_awaiting_answer);
  // Asks `node` for its complete status. Does nothing unless there is an open link to it.
  void request_status(const std::string& node);

  // These are the events on the link that `subscriber` has opened.
  void add_subscriber(const std::string& subscriber, StatusLevel level);
  void remove_subscriber(const std::string& subscriber) { subscribers_.erase(subscriber); }
  void send_complete_status(const std::string& subscriber);
  void handle_failure_report(const FailureReport& report, MonotonicTime now);

 private:
  struct Peer {
    NodeRecord record;
    bool is_open = false;
    bool is_monitored = false;
    bool is_awaiting_answer = false;
    bool is_awaiting_status = false;
    std::optional<StatusLevel> level;  // This was last requested on the open link.
  };

  StatusLevel choose_level(const Peer& peer) const;
  void update_link(Peer& peer);
  void update_links();
  void update_observer();
  void update_detail_state();
  void set_reachable(const Peer& peer, bool is_reachable, MonotonicTime now);
  void send_failure_report();
  bool is_local_data_node(const Peer& peer) const;

  const NodeRecord self_;
  StatusTransport& transport_;
  ClusterView& view_;
  LocalStatus& local_status_;
  const std::function<void()> handle_view_change_;
  std::map<std::string, Peer> peers_;
  std::set<std::string> neighbors_;  // These have a copy of a shard that this node has too.
  std::map<std::string, StatusLevel> subscribers_;
  std::string observer_name_ = self_.name;
  bool is_controller_ = false;
  std::set<std::string> unreported_failures_;
  std::string last_verified_node_ = self_.name;
  std::uint64_t tick_count_ = 0;
  std::uint64_t published_free_bytes_ = 0;
};

}  // namespace keelkv::control
