// Sends the committed entries of one log to one follower, within the follower's credit.
#pragma once

#include <memory>

#include "log/protocol/acceptor.h"
#include "log/protocol/service_context.h"

namespace keelkv::log {

// It is owned by a shared_ptr, so that a disk read notices when its feed has ended.
class FeedSender : public std::enable_shared_from_this<FeedSender> {
 public:
  FeedSender(ServiceContext& context, const Acceptor& acceptor, ShardId shard_id,
             ConnectionId connection, const Watch& watch);

  std::uint64_t get_feed_id() const { return feed_id_; }
  bool is_before(Lsn lsn) const { return !has_ended_ && position_.lsn < lsn; }
  bool has_ended() const { return has_ended_; }
  void raise_byte_limit(std::uint64_t byte_limit);

  // Sends what is committed and permitted. Returns false if the connection is congested, in which
  // case the caller tries again later.
  bool send_entries();

 private:
  bool verify_position();
  void start_disk_read();
  void send_payload(std::string_view entries);
  void end_feed(FeedState state);

  ServiceContext& context_;
  const Acceptor& acceptor_;
  const ShardId shard_id_;
  const ConnectionId connection_;
  const std::uint64_t feed_id_;
  const std::uint64_t deletion_count_;
  Position position_;  // This identifies the last entry that the follower has or was sent.
  std::uint64_t byte_limit_;
  std::uint64_t sent_bytes_ = 0;
  bool is_verified_ = false;
  bool has_reported_state_ = false;
  bool is_reading_ = false;
  bool has_ended_ = false;
};

}  // namespace keelkv::log
