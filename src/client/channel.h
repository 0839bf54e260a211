#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/credentials.h"
#include "io/stream.h"
#include "resp/reply_parser.h"

namespace keelkv::client {

using Command = std::vector<std::string>;

struct ConnectionOptions {
  io::Credentials credentials;
  std::uint64_t database = 0;
  // The user and the password follow these words.
  Command authentication_command = {"AUTH"};
  // The socket connects to the relay instead, and first sends it the preamble.
  std::optional<io::Endpoint> relay = {};
  std::string relay_preamble = {};
};

// Connects to a RESP server, writes the handshake, and finds the ends of replies without
// allocating. Every RESP client uses it: the load generator directly, and the other tools through a
// Connection.
class Channel {
 public:
  struct Replies {
    resp::ParseStatus status = resp::ParseStatus::kIncomplete;
    std::string_view bytes = {};
    std::optional<std::string_view> first_error = {};
  };

  Channel(io::EventLoop& loop, const io::Endpoint& endpoint, io::StreamHandler& handler,
          const ConnectionOptions& options);

  io::Stream& get_stream() { return stream_; }
  const io::Stream& get_stream() const { return stream_; }
  // This many replies precede that of the first command.
  std::size_t get_handshake_reply_count() const { return handshake_reply_count_; }

  void send_command(const Command& command);

  // Removes `reply_count` replies from the start of `input`. After kIncomplete it has removed
  // nothing, and the next call must have the same count, and the same bytes followed by more.
  [[gnu::always_inline]] Replies take_replies(std::string_view& input, std::size_t reply_count) {
    for (; progress_.reply_count < reply_count; ++progress_.reply_count) {
      const std::string_view rest = input.substr(progress_.byte_count);
      const resp::ParseResult result = framer_.find_reply_end(rest);
      if (result.status != resp::ParseStatus::kComplete) return {result.status};
      if (rest.front() == '-' && !progress_.error_offset)
        progress_.error_offset = progress_.byte_count + 1;
      progress_.byte_count += result.byte_count;
    }
    Replies replies{resp::ParseStatus::kComplete, {input.data(), progress_.byte_count}};
    if (progress_.error_offset) [[unlikely]] {
      const std::string_view error = input.substr(*progress_.error_offset);
      replies.first_error = error.substr(0, error.find('\r'));
    }
    input.remove_prefix(std::exchange(progress_, {}).byte_count);
    return replies;
  }

 private:
  struct Progress {
    std::size_t reply_count = 0;
    std::size_t byte_count = 0;
    std::optional<std::size_t> error_offset;
  };

  io::Stream stream_;
  resp::ReplyFramer framer_;
  Progress progress_;
  std::size_t handshake_reply_count_ = 0;
};

}  // namespace keelkv::client
