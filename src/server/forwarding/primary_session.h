// This file defines what a primary does with the requests of any client of another node or worker.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/session.h"
#include "shard/receipt.h"
#include "shard/reply_gate.h"

namespace keelkv::server {

class PrimaryStream;

// Represents a session without a socket, whose requests and replies travel on a PrimaryStream.
class PrimarySession : public Session,
                       protected shard::ReceiptSource,
                       protected shard::ReplyGate::Consumer {
 public:
  explicit PrimarySession(PrimaryStream& stream);

  // Session
  Failure make_publisher_failure() const final;
  std::size_t count_receipt_bytes(std::string_view reply) const override { return reply.size(); }

 protected:
  PrimaryStream& get_stream() const { return stream_; }

  // Adds `bytes` to the input, which may be called at any time.
  void receive_requests(std::string_view bytes);
  // Call this first in each wakeup.
  void receive_late_input() {
    if (!late_input_.empty()) [[unlikely]] {
      receive_owned_requests(std::exchange(late_input_, {}));
    }
  }
  // Works like receive_requests(), and avoids the copy if nothing else waits.
  void receive_owned_requests(std::string bytes);
  // Between these two calls, another reservation covers `byte_count` of the input.
  void add_admitted_input(std::size_t byte_count) { admitted_input_bytes_ += byte_count; }
  void remove_admitted_input(std::size_t byte_count) {
    admitted_input_bytes_ -= std::min(admitted_input_bytes_, byte_count);
  }
  std::size_t get_input_bytes() const { return get_input().get_size() + late_input_.size(); }

  // Returns true after consuming MULTI or a command of a block. The client's node has checked and
  // answered those, and EXEC checks the permissions again.
  bool take_block_command(const ClientRequest& request);
  void adopt_block(std::shared_ptr<CommandQueue> queue);
  // Returns whether `failure` of the current request forbids the messages behind it.
  bool is_failed_write(const Failure& failure) const;

  // The client's node may have learned of a new user before this one. Precondition: kExecuting.
  void await_unknown_user();
  // Returns nothing if the request may go on. The users and the pause of this node can differ from
  // those of the client's node.
  std::optional<Dispatch> check_request(const ClientRequest& request);

  // Moves the messages that the current request has published from the outbox to `messages`.
  void take_published_messages(const shard::Dependency& dependency, std::vector<Message>& messages);
  // The first precedes each attempt of a request whose client needs the second, which returns
  // whether the request has deleted expired data.
  void start_expiry_count() {
    if (!initial_expiry_count_) initial_expiry_count_ = find_expiry_count().value_or(0);
  }
  bool finish_expiry_count() {
    return initial_expiry_count_ && std::exchange(initial_expiry_count_, {}) != find_expiry_count();
  }

  // This is the part of check_reply_space() that concerns the memory and the log's disks.
  ReplySpace check_node_space(const ReplySize& size) const;
  // Call this before a receipt takes a reply of `reply_bytes` that must be stored.
  void reserve_receipt_memory(std::size_t reply_bytes);

  // Passes the replies that may leave to this object's consume functions.
  void release_replies();
  // Returns the payload of ItemType::kBlocked for the current request.
  std::string encode_resolved_request();

  // Charges the input, the gate, the block, the watches and `other_bytes`, and ends a session that
  // exceeds a limit.
  void account_buffers(std::size_t other_bytes);

 private:
  // Session
  bool is_aborted() const override = 0;
  bool waits_for_client() const override = 0;
  BufferAccount::Progress measure_progress() const final { return {0, get_input().get_size()}; }

  // shard::ReplyGate::Consumer
  bool try_offer(Lsn lsn) final;

  // Returns the total of the shard's expired keys and fields, unless another thread has the shard.
  std::optional<std::uint64_t> find_expiry_count() const;

  PrimaryStream& stream_;
  bool is_writing_block_ = false;  // The current EXEC has a command that may write.
  std::optional<std::uint64_t> initial_expiry_count_;  // This is from the start of the request.
  // This has arrived while the scheduler had parsed requests of the input.
  std::string late_input_;
  std::size_t admitted_input_bytes_ = 0;
  // This covers the copies of large receipts until `receipt_lsn_` has committed or its reply has
  // left.
  MemoryReservation receipt_memory_;
  Lsn receipt_lsn_ = 0;
};

[[gnu::always_inline]] inline std::optional<Dispatch> PrimarySession::check_request(
    const ClientRequest& request) {
  const commands::CommandSpec& spec = *request.spec;
  if (const auto dispatch = check_abandoned_pop(spec)) return dispatch;
  if (const auto dispatch = check_users(request)) return dispatch;
  if (get_user() == nullptr || !get_user()->is_unrestricted()) [[unlikely]] {
    if (const auto error = check_permissions(spec, request.arguments))
      return refuse_request(make_rejection(*error));
  }
  return check_pause(spec);
}

}  // namespace keelkv::server
