// Lets operators connect to a node that is at max_clients. A few further connections are accepted,
// and refused unless their first command is KEELKV.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "io/event_loop.h"

namespace keelkv::server {

inline constexpr std::string_view kMaxClientsError = "ERR max number of clients reached";

// Returns how many connections a node accepts beyond `max_clients`.
std::uint64_t get_max_overflow_count(std::uint64_t max_clients);

class OverflowAdmission {
 public:
  // Neither callback may destroy this object.
  struct Callbacks {
    std::function<void()> refuse;  // Sends kMaxClientsError, and closes the connection.
    std::function<void()> abort;
  };

  OverflowAdmission(io::EventLoop& loop, Callbacks callbacks);

  bool is_admitted() const { return state_ == State::kAdmitted; }

  // Call this until the connection is admitted. Returns all input so far once it is.
  std::optional<std::string> handle_input(std::string_view input);

 private:
  enum class State : std::uint8_t { kUndecided, kAdmitted, kRefused };

  void refuse_connection();

  const Callbacks callbacks_;
  State state_ = State::kUndecided;
  std::string input_;
  io::Timer timer_;
};

}  // namespace keelkv::server
