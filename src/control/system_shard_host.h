#pragma once

#include <functional>
#include <string>

#include "base/clock.h"
#include "control/messages.h"

namespace keelkv::control {

// The clock, the network and the workers, as a SystemShard sees them. ControlNode implements it,
// and so does the simulator.
class SystemShardHost {
 public:
  virtual ~SystemShardHost() = default;

  virtual MonotonicTime get_time() const = 0;
  // Calls SystemShard::poll() soon, but not before it returns.
  virtual void request_poll() = 0;

  // Passes `request` to SystemShard::handle_request() on data node `node`, which may be this one.
  // Calls `callback` once: with kCancelled if nothing was sent, and with kTimeout if the outcome is
  // unknown. A request arrives at most once.
  virtual void send_request(const std::string& node, PeerRequest request, Duration timeout,
                            RequestCallback callback) = 0;
  virtual void send_command(CopyCommand command) = 0;

  // The map, this node's role or the status of the system log's members has changed.
  virtual void handle_system_log_change() = 0;
  // Passes the map to the workers, and calls `callback` once all of them use it.
  virtual void publish_map(std::function<void()> callback) = 0;
  // Passes the map to the workers, and then tells them that it was current at `time`.
  virtual void publish_confirmation(MonotonicTime time) = 0;

  virtual Result<RequestResult> answer_fan_out_query(const FanOutQuery& /*query*/) {
    return RequestResult();
  }
  virtual void answer_node_query(const NodeQuery& /*query*/, const RequestCallback& callback) {
    callback(RequestResult());
  }
};

}  // namespace keelkv::control
