// Measures on request how long received bytes have waited in the kernel.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>
#include <utility>

#include "base/clock.h"

namespace keelkv::io {

class SocketWaitSampler {
 public:
  // The next receive of an ordinary stream takes the sample.
  void request_sample() { is_requested_ = true; }
  bool is_requested() const { return is_requested_; }

  // Returns the wait of the last segment of the sampled receive, and ends the request.
  std::optional<Duration> take_sample() {
    is_requested_ = false;
    return std::exchange(sample_, std::nullopt);
  }

  // Acts like recv(2), and takes the sample.
  ssize_t receive_bytes(int socket, std::span<char> buffer);

 private:
  bool is_requested_ = false;
  std::optional<Duration> sample_;
};

}  // namespace keelkv::io
