#pragma once

#include <memory>
#include <optional>
#include <string>

#include "server/executor/atomic_request.h"

namespace keelkv::server {

// Represents a copy of an AtomicRequest that outlives its client's input.
class OwnedRequest {
 public:
  explicit OwnedRequest(const AtomicRequest& request)
      : arguments_(request.arguments),
        queue_(request.is_block() ? request.queue->shared_from_this() : nullptr),
        request_(request) {
    request_.arguments = arguments_.get();
    if (request.token == nullptr) return;
    token_name_ = request.token->name;
    user_name_ = request.token->user_name;
    watched_key_ = request.token->watched_key;
    token_ = {.name = token_name_,
              .lifetime_seconds = request.token->lifetime_seconds,
              .stores_reply = request.token->stores_reply,
              .watched_key = watched_key_,
              .user_name = user_name_,
              .may_use_all_keys = request.token->may_use_all_keys};
    request_.token = &token_;
  }
  OwnedRequest(const OwnedRequest&) = delete;
  OwnedRequest& operator=(const OwnedRequest&) = delete;

  const AtomicRequest& get() const { return request_; }

 private:
  const OwnedArguments arguments_;
  const std::shared_ptr<const CommandQueue> queue_;
  std::string token_name_;
  std::string user_name_;
  std::optional<std::string> watched_key_;
  TokenRequest token_;
  AtomicRequest request_;
};

}  // namespace keelkv::server
