#pragma once

#include "support/slot_check/slot_workload.h"

namespace keelkv::slot_check {

// The protocol of one connection, which sends commands, scripts and MULTI blocks, with and without
// tokens and WATCH, for the keys of one hash tag.
class SlotClient {
 public:
  // `send_command` must not call this object. A replica reader sends READONLY, and only reads.
  SlotClient(SlotWorkload& workload, std::string hash_tag, bool is_replica_reader,
             std::function<void(Command)> send_command);
  SlotClient(const SlotClient&) = delete;
  SlotClient& operator=(const SlotClient&) = delete;
  // The outcome of each request without a reply is unknown.
  ~SlotClient();

  // Does nothing if the pipeline is full or nothing is left to send.
  void start_operation();
  void handle_reply(resp::Reply reply);

  bool is_idle() const { return attempts_.empty(); }
  // Returns the commands of the oldest request without a reply. Precondition: !is_idle().
  std::string describe_pending_request() const;
  bool was_last_request_refused() const { return was_last_request_refused_; }

 private:
  struct Attempt {
    // This is empty for a command that belongs to no operation.
    std::optional<Request> request = {};
    std::size_t reply_count = 0;
    // WATCH precedes the request, which is then followed by a MULTI block.
    bool has_watch = false;
    std::vector<resp::Reply> replies = {};
  };

  std::vector<Command> generate_commands(KeyGroup& group, std::size_t count, bool is_write);
  void start_watch(KeyGroup& group);
  void finish_watch(const Attempt& attempt, Outcome outcome);
  void send_request(const Request& request, std::vector<Command> preceding_commands = {});
  void read_keys_of_overtaken_write(const Request& write);
  Outcome store_replies(const Request& request, resp::Reply last_reply);

  SlotWorkload& workload_;
  const std::string hash_tag_;
  const bool is_replica_reader_;
  const std::function<void(Command)> send_command_;
  std::deque<Attempt> attempts_;
  std::optional<Request> last_answered_request_;
  bool was_last_request_refused_ = false;
};

}  // namespace keelkv::slot_check
