// This file provides the production connection, channel and streams of an endpoint, whose shards
// and clock the test plays.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "server/endpoint/endpoint_channel.h"
#include "support/scripted_port.h"

namespace keelkv::server {

// Represents the other end of one endpoint stream.
class ScriptedStream final : private Link::Receiver {
 public:
  struct Request {
    RequestTag tag = 0;
    RequestHeader header;
    std::string bytes;

    // Returns the arguments, separated by spaces.
    std::string describe() const;
    bool has_flag(RequestFlags flag) const { return (header.flags & flag) != 0; }
  };

  ScriptedStream(Link& link, StreamNumber number, std::string relay_name, ShardId shard);

  void send_item(const Item& item) { link_.send_item(number_, item); }
  // Answers the oldest of `requests`.
  void send_reply(std::string_view reply, bool has_record = false);
  void send_failure(Outcome outcome, const std::string& error);
  void send_progress(Progress progress, std::string_view resolved_request = {});
  // `lost_primary` is the node of a primary that has stopped.
  void end_stream(std::string_view lost_primary = {});
  void redirect_request(const Redirection& redirection);
  std::vector<std::string> describe_requests() const;

  const std::string node_name;
  const ShardId shard_id;
  bool is_closed = false;
  bool delays_drain = false;     // Otherwise it ends as soon as the endpoint asks for that.
  std::deque<Request> requests;  // These are unanswered.
  std::vector<ClientEvent> events;
  std::map<ContextIndex, RequestContext> contexts;
  shard::Acknowledgement acknowledgement;

 private:
  bool handle_item(const Item& item) override;
  void handle_link_space() override {}
  void handle_link_close() override { is_closed = true; }

  Link& link_;
  const StreamNumber number_;
};

// The endpoint is in site a, and each shard has a copy on each of the nodes "a", "b" and "c". At
// first, shard 0 has the lower half of the slots, and shard 1 the rest.
class ScriptedEndpoint final : private TestWorker, private EndpointStreams::Host {
 public:
  struct Client {
    explicit Client(ScriptedEndpoint& endpoint);

    // Sends the commands, whose arguments are separated by spaces, in one packet.
    void send_commands(const std::vector<std::string>& commands);
    std::vector<std::string> take_replies();
    EndpointChannel& get_channel() { return *connection.get_connection().find_endpoint_channel(); }

    ScriptedEndpoint& owner;
    std::vector<std::string> replies;  // An error has only its code.
    TestConnection connection;
  };

  static constexpr UnixMilliseconds kStartTime = 1'800'000'000'000;

  explicit ScriptedEndpoint(EndpointKind kind);

  // Runs the worker and carries the frames until nothing more happens at this time.
  void run_until_idle();
  void advance_time(Duration duration);
  // The worker runs nothing meanwhile.
  void stall_worker(Duration duration) { now_ += duration; }
  // Passes the changes of `topology` to the endpoint.
  void apply_topology();
  void crash_node(const std::string& node_name);
  // Returns the newest stream of the shard that has not been closed.
  ScriptedStream& get_stream(ShardId shard_id);
  EndpointStreams& get_streams() { return streams_; }

  control::Topology topology;
  std::set<std::string> silent_nodes;
  std::set<ShardId> leaderless_shards;  // Their relays open no stream.
  std::vector<std::string> published_payloads;

 private:
  struct Node {
    explicit Node(const Link::Acceptor& acceptor) : relay_end(acceptor) {}

    ScriptedLink endpoint_end;
    ScriptedLink relay_end;
  };

  MonotonicTime read_clock() const override { return now_; }
  UnixMilliseconds read_unix_time() const override {
    return kStartTime + ((now_ - MonotonicTime(1h)) / 1ms);
  }
  void schedule_at(MonotonicTime time, std::function<void()> action) override {
    actions_.emplace(time, std::move(action));
  }
  void schedule_offload_step(std::function<void()> /*action*/) override {}
  void handle_message(const Message& message) override {
    published_payloads.push_back(message.payload);
  }
  using TestWorker::find_link;
  Link* find_link(const std::string& node_name, ShardId shard_id) override;
  void schedule_update_at(MonotonicTime time) override { update_time_ = time; }

  // Returns whether anything has happened.
  bool run_step();

  MonotonicTime now_ = MonotonicTime(1h);
  MonotonicTime update_time_ = MonotonicTime::max();
  std::multimap<MonotonicTime, std::function<void()>> actions_;
  std::list<ScriptedStream> scripted_streams_;
  std::vector<ScriptedStream*> opening_streams_;
  std::map<std::string, Node> nodes_;
  EndpointStreams streams_;
  TestPort port_;
  std::uint64_t last_connection_id_ = 0;
};

}  // namespace keelkv::server
