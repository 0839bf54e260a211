#pragma once

#include "io/blocking_peer_channel.h"
#include "log/snapshot/bulk_messages.h"

namespace keelkv::log {

// Represents a blocking connection to a log node's bulk service. After an error, every call fails.
class BulkClient {
 public:
  static constexpr Duration kControlTimeout = 2s;
  static constexpr Duration kTransferTimeout = 30s;

  // `member` is the node's peer address.
  BulkClient(const io::PeerContext& context, const io::PeerAddress& member)
      : channel_(context, get_bulk_address(member), kBulkService, kControlTimeout) {}

  template <typename Request>
  Result<typename Request::Response> call(const Request& request,
                                          Duration timeout = kControlTimeout) {
    channel_.set_timeout(timeout);
    KEELKV_RETURN_IF_ERROR(channel_.send_message(BulkRequest(request)));
    KEELKV_ASSIGN_OR_RETURN(const std::string frame, channel_.receive_frame());
    return decode_response<typename Request::Response>(frame);
  }

 private:
  io::BlockingPeerChannel channel_;
};

}  // namespace keelkv::log
