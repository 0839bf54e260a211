// Runs a Router with a manual clock. The test plays its clients, and the sessions of its endpoints.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "router/router.h"

namespace keelkv::router {

// Represents the far end of one of the router's connections.
struct Peer {
  void send(std::string_view bytes) {
    unconsumed_input += bytes;
    unconsumed_input.erase(0, handler->handle_input(unconsumed_input));
  }
  std::string take_output() {
    std::string bytes = std::exchange(output, {});
    if (handler != nullptr && std::exchange(needs_drain, false)) handler->handle_output_drained();
    return bytes;
  }

  io::StreamHandler* handler = nullptr;  // It is null once the router has destroyed its end.
  std::string unconsumed_input;
  std::string output;
  bool needs_drain = false;
  bool is_input_paused = false;
  bool is_closing = false;
};

class PeerConnection final : public Connection {
 public:
  PeerConnection(Peer& peer, io::StreamHandler& handler) : peer_(peer) { peer.handler = &handler; }
  ~PeerConnection() override { peer_.handler = nullptr; }

  std::string& get_output() override { return peer_.output; }
  std::size_t get_queued_bytes() const override { return peer_.output.size(); }
  void request_drain_notification() override { peer_.needs_drain = true; }
  void set_input_paused(bool is_paused) override { peer_.is_input_paused = is_paused; }
  void close_after_flush() override { peer_.is_closing = true; }

 private:
  Peer& peer_;
};

// Answers the upgrade and the heartbeats, and records the other frames of its last link.
struct FakeEndpoint {
  template <typename Frame>
  std::vector<Frame> list_frames() const {
    std::vector<Frame> matches;
    for (const RouterFrame& frame : frames) {
      if (const auto* match = std::get_if<Frame>(&frame)) matches.push_back(*match);
    }
    return matches;
  }
  std::string join_input(SessionId id) const {
    std::string input;
    for (const Requests& frame : list_frames<Requests>()) {
      if (frame.session_id == id) input += frame.bytes;
    }
    return input;
  }
  void send(const EndpointFrame& frame) const {
    std::string bytes;
    write_frame(bytes, frame);
    link->send(bytes);
  }

  std::string site;
  std::string cluster_id = "cluster";
  Health health = Health::kServing;
  bool is_down = false;
  bool is_silent = false;
  Peer* link = nullptr;
  std::vector<RouterFrame> frames = {};
};

class RouterTest : public testing::Test, private Host {
 protected:
  static constexpr Stamp kFirstStamp = 1000;

  // An endpoint's host is its name, whose first letter is its site.
  void start_router(const std::vector<std::string>& configured_names = {"a1"},
                    std::uint64_t max_memory_bytes = kGiB, Duration silence_timeout = 100ms) {
    RouterOptions options{.secret = "secret",
                          .max_memory_bytes = max_memory_bytes,
                          .silence_timeout = silence_timeout};
    for (const std::string& name : configured_names) options.addresses.push_back({name, 1});
    router_ = std::make_unique<Router>(static_cast<Host&>(*this), options);
    router_->set_advertised_address({"127.0.0.1", 6379});
    advance_time(50ms);
  }

  Peer& add_client() {
    Peer& client = peers_.emplace_back();
    router_->add_client("127.0.0.1:1", [&](io::StreamHandler& handler) {
      return std::make_unique<PeerConnection>(client, handler);
    });
    return client;
  }

  void advance_time(Duration duration) {
    exchange_frames();
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += Router::kTickInterval;
      router_->tick();
      exchange_frames();
    }
  }

  void exchange_frames() {
    do {
      needs_flush_ = false;
      router_->flush();
      for (auto& [name, endpoint] : endpoints_) serve_link(name, endpoint);
    } while (needs_flush_);
  }

  std::string get_path_name() const {
    const EndpointSelector::Candidate* const path = router_->get_selector().find_path();
    return path == nullptr ? "none" : path->address.host;
  }
  FakeEndpoint& get_path() { return endpoints_.at(get_path_name()); }

  void answer(SessionId id, std::string_view replies, const ChunkEnd& end = {.answered_count = 1}) {
    get_path().send(Output{id, end, replies});
    exchange_frames();
  }
  void crash_path() {
    get_path().is_down = true;
    exchange_frames();
  }
  void crash_all_endpoints() {
    for (auto& [name, endpoint] : endpoints_) endpoint.is_down = true;
    exchange_frames();
  }

  std::map<std::string, FakeEndpoint> endpoints_{
      {"a1", {.site = "a"}}, {"a2", {.site = "a"}}, {"a3", {.site = "a"}}, {"b1", {.site = "b"}}};
  std::deque<Peer> peers_;
  std::deque<std::string> received_bytes_;  // The recorded frames point into these.
  std::unique_ptr<Router> router_;

 private:
  MonotonicTime read_clock() const override { return now_; }
  void schedule_flush() override { needs_flush_ = true; }
  std::unique_ptr<Connection> connect(const io::Endpoint& address, std::string_view /*site*/,
                                      io::StreamHandler& handler) override {
    FakeEndpoint& endpoint = endpoints_.at(address.host);
    endpoint.link = &peers_.emplace_back();
    endpoint.frames.clear();
    return std::make_unique<PeerConnection>(*endpoint.link, handler);
  }

  void serve_link(const std::string& name, FakeEndpoint& endpoint) {
    if (endpoint.link == nullptr || endpoint.link->handler == nullptr || endpoint.is_silent) return;
    if (endpoint.is_down)
      return std::exchange(endpoint.link, nullptr)->handler->handle_close({.message = "refused"});
    const std::string_view input = received_bytes_.emplace_back(endpoint.link->take_output());
    const EndpointStatus status{endpoint.health, /*answers_heartbeat=*/true, kFirstStamp};
    if (input == kUpgradeRequest) {
      Directory directory{endpoint.cluster_id, EndpointKind::kCluster, name, endpoint.site, 1500ms};
      for (const auto& [other_name, other] : endpoints_)
        directory.endpoints.push_back({other_name, other.site, other_name, 1});
      endpoint.link->send(kUpgradeReply);
      endpoint.send(directory);
      return endpoint.send(status);
    }
    const auto handle_frame = [&](const RouterFrame& frame) {
      std::holds_alternative<Heartbeat>(frame) ? endpoint.send(status)
                                               : endpoint.frames.push_back(frame);
      return Status();
    };
    ASSERT_EQ(read_frames<RouterFrame>(input, handle_frame).value_or(SIZE_MAX), input.size());
  }

  MonotonicTime now_{1h};
  bool needs_flush_ = false;
};

}  // namespace keelkv::router
