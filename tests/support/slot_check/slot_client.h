#pragma once

#include "base/slot.h"
#include "support/slot_check/slot_workload.h"

namespace keelkv::slot_check {

enum class ClientKind : std::uint8_t {
  kTotalOrder,     // All requests of the connection take effect in order.
  kSlotOrder,      // Only those that share a slot do.
  kReplicaReader,  // It sends READONLY, and only reads.
};

// The protocol of one connection, which sends commands, scripts and MULTI blocks, with and without
// tokens and WATCH, for the keys of one hash tag.
class SlotClient {
 public:
  // `send_command` must not call this object.
  SlotClient(SlotWorkload& workload, std::string hash_tag, ClientKind kind,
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
  void add_token(Request& request) const;
  void start_watch(KeyGroup& group);
  void finish_watch(const Attempt& attempt, Outcome outcome);
  void send_request(const Request& request, std::vector<Command> preceding_commands = {});
  void read_keys_of_overtaken_write(const Request& write);
  Outcome store_replies(const Request& request, resp::Reply last_reply);
  void record_order(const Request& request);
  bool is_replica_reader() const { return kind_ == ClientKind::kReplicaReader; }

  SlotWorkload& workload_;
  const std::string hash_tag_;
  const ClientKind kind_;
  const std::function<void(Command)> send_command_;
  std::deque<Attempt> attempts_;
  std::map<Slot, Request> last_answered_requests_;  // With total order, all are in slot 0.
  bool was_last_request_refused_ = false;
};

}  // namespace keelkv::slot_check
