// Encodes the outcome of an error reply in a gateway's receipt. See
// docs/contributors/formats/records.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "server/executor/failure.h"

namespace keelkv::server {

struct LoggedReply {
  std::string_view bytes;
  // This is set only if Failure::loses_valid_write().
  std::optional<Failure> failure = {};
};

// `failure` is null if the error `reply` is the command's own.
std::string encode_logged_error(std::string_view reply, const Failure* failure);

// The result points into `bytes`, which may also be a plain reply.
LoggedReply decode_logged_reply(std::string_view bytes);

}  // namespace keelkv::server
