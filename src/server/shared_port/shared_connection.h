#pragma once

#include <deque>

#include "resp/reply_parser.h"
#include "server/shared_port/shared_port.h"

namespace keelkv::server {

// A client of a SharedPort. It has one Session without a socket for each copy that it uses, passes
// each request to one or more of them, and sends their replies in the order of the requests.
class SharedConnection final : private io::StreamHandler {
 public:
  SharedConnection(SharedPort& shared_port, io::FileDescriptor socket);
  ~SharedConnection() override;

 private:
  struct Channel final : SessionSink {
    Channel(SharedConnection& connection, ClientPort& port);
    void handle_session_output() override { owner.output_hook_.schedule(); }
    void handle_session_end() override;

    SharedConnection& owner;
    Session* session;
    std::size_t consumed_bytes = 0;
    std::size_t pending_reply_count = 0;
  };

  enum class ReplyUse : std::uint8_t { kForward, kDiscard, kCollect, kMerge };
  // Returns the reply for the collected ones.
  using Merger = std::function<std::string(const std::vector<std::string>& replies)>;

  struct PendingReply {
    Channel* channel = nullptr;  // This is null for kMerge.
    ReplyUse use = ReplyUse::kForward;
  };

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error&) override { shared_port_.destroy_connection(*this); }

  Channel& get_channel(ClientPort& port);
  Channel& get_default_channel();
  void route_request(std::string_view request);
  void route_keyless_request(const commands::CommandSpec& spec, std::string_view request);
  void route_scan();
  void send_request(Channel& channel, std::string_view request, ReplyUse use = ReplyUse::kForward);
  void add_merged_reply(Merger merger);
  void send_replies();
  std::string translate_redirection(std::string_view reply) const;

  SharedPort& shared_port_;
  io::Stream stream_;
  io::IterationHook output_hook_;
  resp::RequestParser parser_;
  std::vector<std::string_view> arguments_;
  std::vector<std::unique_ptr<Channel>> channels_;  // By port index.
  std::vector<std::string> state_requests_;         // A new channel repeats these.
  bool is_in_block_ = false;
  Channel* block_channel_ = nullptr;
  Channel* subscribed_channel_ = nullptr;
  std::deque<PendingReply> pending_replies_;
  std::deque<Merger> mergers_;
  std::vector<std::string> collected_replies_;
};

}  // namespace keelkv::server
