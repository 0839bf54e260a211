#pragma once

#include <memory>
#include <string_view>

#include "router/connection.h"

namespace keelkv::router {

// Performs the I/O of a Router, and reads its clock.
class Host {
 public:
  virtual ~Host() = default;

  virtual MonotonicTime read_clock() const = 0;
  // Connects in the background. `site` is empty while it is unknown.
  virtual std::unique_ptr<Connection> connect(const io::Endpoint& address, std::string_view site,
                                              io::StreamHandler& handler) = 0;
  // Asks for a call of Router::flush() after the present input.
  virtual void schedule_flush() = 0;
};

}  // namespace keelkv::router
