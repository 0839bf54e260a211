#include "router/session_state.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "resp/reply_writer.h"

namespace keelkv::router {
namespace {

constexpr std::size_t kMaxWordBytes = 16;
constexpr std::uint32_t kBlockFlags = kIsInBlock | kIsBlockRejected;

std::string get_lowercase_word(resp::Arguments arguments, std::size_t index) {
  std::string word(index < arguments.size() ? arguments[index].substr(0, kMaxWordBytes) : "");
  absl::AsciiStrToLower(&word);
  return word;
}

}  // namespace

bool SessionState::is_blocking_pop(resp::Arguments arguments) const {
  constexpr std::array<std::string_view, 6> kNames{"blpop",    "brpop",    "blmpop",
                                                   "bzpopmin", "bzpopmax", "bzmpop"};
  return (flags & kIsInBlock) == 0 &&
         std::ranges::count(kNames, get_lowercase_word(arguments, 0)) > 0;
}

bool SessionState::fail_request(resp::Arguments arguments, std::string_view error,
                                std::string& output) {
  const std::string name = get_lowercase_word(arguments, 0);
  const bool is_in_block = (flags & kIsInBlock) != 0;
  bool is_muted = (flags & (kMutesReplies | kMutesNextReply)) != 0;
  bool is_open = true;
  std::string_view status;
  flags &= ~(kMutesNextReply | kInvertsCaching);
  if (name == "quit") {
    status = "OK";
    is_open = false;
  } else if (name == "reset" && arguments.size() == 1) {
    *this = {};
    status = "RESET";
    is_muted = false;
  } else if (is_in_block && (name == "exec" || name == "discard")) {
    flags &= ~(kBlockFlags | kIsWatching);
    block = {};
    if (name == "discard") status = "OK";
  } else if (is_in_block || name == "multi") {
    // The rest of the block may arrive later, and must not execute by itself.
    flags |= is_in_block ? kBlockFlags : kIsInBlock;
    block = {"MULTI\r\n", 1};
    if (!is_in_block) status = "OK";
  } else if (name == "unwatch") {
    flags &= ~kIsWatching;
    status = "OK";
  } else if (name == "client" && get_lowercase_word(arguments, 1) == "reply") {
    const std::string mode = get_lowercase_word(arguments, 2);
    if (mode == "on") {
      flags &= ~kMutesReplies;
      status = "OK";
      is_muted = false;
    } else if (mode == "off" || mode == "skip") {
      flags |= mode == "off" ? kMutesReplies : kMutesNextReply;
      is_muted = true;
    }
  } else if (name.ends_with("subscribe")) {
    is_open = false;  // Stock clients correct their subscriptions only after a disconnection.
  }
  resp::ReplyWriter reply(output);
  if (!is_muted) status.empty() ? reply.write_error(error) : reply.write_simple_string(status);
  return is_open;
}

}  // namespace keelkv::router
