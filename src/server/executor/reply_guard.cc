#include "server/executor/reply_guard.h"

#include <fmt/format.h>

#include "server/session.h"
#include "shard/record_size.h"

namespace keelkv::server {
namespace {

// A token stores the reply itself. Streams keep their entries, and a move keeps its element.
bool may_return_removed_data(const AtomicRequest& request) {
  if (request.token != nullptr) return false;
  if (request.is_block()) return true;
  const commands::CommandSpec& spec = *request.spec;
  const bool is_list_move =
      (spec.categories & commands::kListCategory) != 0 && spec.has_flag(commands::kDenyOom);
  return !is_list_move && (spec.categories & commands::kStreamCategory) == 0;
}

std::string_view describe_shortage(ReplySpace space) {
  switch (space) {
    case ReplySpace::kInUse:
      return "other replies and requests have kept the space";
    case ReplySpace::kOutOfMemory:
      return "'maxmemory' leaves too little memory";
    case ReplySpace::kOutOfLogSpace:
      return "the disks of the log nodes are full";
    default:
      return "it exceeds the limit of a log record";
  }
}

Failure make_refusal(const AtomicRequest& request, ReplySpace space, std::size_t reply_bytes) {
  const bool is_permanent = space == ReplySpace::kTooLarge;
  return make_write_refusal(
      request, is_permanent ? Outcome::kRejected : Outcome::kOutOfSpace,
      fmt::format("{} the reply of {} bytes cannot be stored for a failover, because {}; nothing "
                  "was changed. Remove fewer elements at a time, or read and delete separately.",
                  is_permanent ? "ERR" : "OOM", reply_bytes, describe_shortage(space)));
}

}  // namespace

ReplyDecision ReplyGuard::check_reply(const AtomicRequest& request, std::string_view reply,
                                      std::size_t effects_bytes, std::size_t request_bytes) {
  finish_request();
  const std::size_t reply_bytes = session_.count_receipt_bytes(reply);
  if (reply_bytes <= shard::kMaxAlwaysStoredReplyBytes || !may_return_removed_data(request))
    return {};
  const ReplySpace space = shard::fits_beside_effects(reply.size(), effects_bytes)
                               ? session_.check_reply_space({reply_bytes, request_bytes, true})
                               : ReplySpace::kTooLarge;
  must_store_reply_ = space == ReplySpace::kAvailable;
  if (must_store_reply_) return {};
  if (!try_wait(space)) return {.refusal = make_refusal(request, space, reply_bytes)};
  awaited_size_ = {reply_bytes, request_bytes};
  return {.must_wait = true};
}

bool ReplyGuard::is_space_still_missing() {
  if (try_wait(session_.check_reply_space(awaited_size_))) return true;
  awaited_size_ = {};
  return false;
}

// The reports of the copies' nodes can include freed pages, so a lack of memory may pass too.
bool ReplyGuard::try_wait(ReplySpace space) {
  if (space != ReplySpace::kInUse && space != ReplySpace::kOutOfMemory) return false;
  PortExecutor& port = session_.get_port_executor();
  shard::Shard& shard = *port.find_shard();
  const int timeout_factor = space == ReplySpace::kInUse ? WaitLimit::kWriteTimeoutFactor : 1;
  if (!session_.get_wait_limit().try_wait(port.read_clock(),
                                          timeout_factor * shard.get_options().reply_timeout)) {
    return false;
  }
  shard.wait_for_tick(session_.get_output().get_gate());
  return true;
}

}  // namespace keelkv::server
