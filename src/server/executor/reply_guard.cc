#include "server/executor/reply_guard.h"

#include <fmt/format.h>

#include "commands/argument_parsing.h"
#include "server/session.h"
#include "shard/record_size.h"

namespace keelkv::server {
namespace {

// A token stores the reply itself. Streams keep their entries, and a move keeps its element.
bool must_store(const AtomicRequest& request) {
  if (request.token != nullptr) return false;
  if (request.is_block()) return true;
  const commands::CommandSpec& spec = *request.spec;
  const bool is_list_move =
      (spec.categories & commands::kListCategory) != 0 && spec.has_flag(commands::kDenyOom);
  return !is_list_move && (spec.categories & commands::kStreamCategory) == 0;
}

bool may_return_removed_data(const commands::CommandSpec& spec, commands::Arguments arguments) {
  if (spec.has_flag(commands::kDenyOom)) {
    const auto is_get = [](std::string_view word) { return commands::is_keyword(word, "get"); };
    return spec.name == "getset" ||
           (spec.name == "set" && std::ranges::any_of(arguments.subspan(3), is_get));
  }
  return spec.handler != nullptr && spec.may_write() && !spec.only_deletes &&
         (spec.categories & (commands::kStreamCategory | commands::kKeyspaceCategory)) == 0 &&
         !spec.name.ends_with("getex");
}

// A block can read a key, and then delete or replace it.
bool may_return_removed_data(const CommandQueue& queue) {
  bool has_read = false;
  for (const QueuedCommand& command : queue.commands) {
    if (command.spec->has_flag(kHasToken)) return false;
    if (command.spec->may_write() &&
        (has_read || may_return_removed_data(*command.spec, command.arguments.get()))) {
      return true;
    }
    has_read |= command.spec->has_flag(commands::kReadOnly);
  }
  return false;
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
      fmt::format("{} the reply of {} bytes cannot be stored for a failover or buffered for its "
                  "client, because {}; nothing was changed. Remove fewer elements at a time, or "
                  "read and delete separately.",
                  is_permanent ? "ERR" : "OOM", reply_bytes, describe_shortage(space)));
}

}  // namespace

bool is_plain_pop(const AtomicRequest& request) {
  if (!request.is_single_command()) return false;
  const commands::CommandSpec& spec = *request.spec;
  return spec.name == "getdel" ||
         ((spec.categories & (commands::kListCategory | commands::kSortedSetCategory)) != 0 &&
          may_return_removed_data(spec, request.arguments));
}

// --- The delivery ---

void ReplyGuard::track_request(const ClientRequest& request) {
  const CommandQueue* const queue = session_.find_executed_queue(*request.spec);
  may_have_removed_data_ =
      (queue != nullptr ? (queue->flags & kWriteFlags) != 0 && may_return_removed_data(*queue)
                        : may_return_removed_data(*request.spec, request.arguments)) ||
      holds_removed_data();
}

bool ReplyGuard::holds_removed_data() const {
  return may_have_removed_data_ &&
         (session_.count_undelivered_bytes() > 0 || session_.expects_callback() ||
          session_.has_forwarded_request());
}

bool ReplyGuard::has_output_memory(std::size_t added_bytes) const {
  const MemoryBudget* const budget = session_.get_port_executor().get_context().memory_budget;
  const std::size_t byte_count = session_.count_undelivered_bytes() + added_bytes;
  return budget == nullptr || byte_count <= BufferAccount::kUnreservedBytes ||
         std::cmp_less_equal(byte_count - std::min(byte_count, session_.get_reserved_bytes()),
                             budget->get_available_bytes(MemoryUse::kOutput));
}

ReplyDecision ReplyGuard::check_protected_read(const AtomicRequest& request) const {
  if (has_output_memory(0)) return {};
  session_.get_port_executor().get_context().memory_budget->record_refusal();
  return {.refusal =
              make_write_refusal(request, Outcome::kOutOfSpace,
                                 "OOM the reply would exceed 'maxmemory'; nothing was changed")};
}

// --- The decision ---

ReplySpace ReplyGuard::check_space(const ReplySize& size, bool is_in_output) {
  if (const ReplySpace space =
          size.must_be_stored ? session_.check_reply_space(size) : ReplySpace::kAvailable;
      space != ReplySpace::kAvailable) {
    return space;
  }
  // A slow request has reserved the memory of its reply.
  if (size.request_bytes == 0 && !has_output_memory(is_in_output ? 0 : size.reply_bytes))
    return ReplySpace::kInUse;
  return session_.check_remote_space(size.reply_bytes);
}

ReplyDecision ReplyGuard::check_reply(const AtomicRequest& request, std::string_view reply,
                                      std::size_t effects_bytes, std::size_t request_bytes) {
  finish_request();
  const std::size_t receipt_bytes = session_.count_receipt_bytes(reply);
  // Nothing is stored for a direct client, and a worker repeats its own requests.
  const std::size_t reply_bytes =
      session_.find_connection() != nullptr ? reply.size() : receipt_bytes;
  if (reply_bytes <= shard::kMaxAlwaysStoredReplyBytes) return {};
  const shard::Shard& shard = *session_.get_port_executor().find_shard();
  ReplySize size{
      .reply_bytes = reply_bytes,
      .request_bytes = request_bytes,
      .is_reserved = true,
      .must_be_stored = receipt_bytes > 0 && must_store(request),
      .is_abridged = effects_bytes > 0 && shard.get_log_space_level() != SpaceLevel::kAvailable &&
                     shard.get_cluster_version() >= ClusterVersion::k5 && is_plain_pop(request)};
  const ReplySpace space =
      size.must_be_stored && !shard::fits_beside_effects(reply.size(), effects_bytes)
          ? ReplySpace::kTooLarge
          : check_space(size, /*is_in_output=*/session_.is_executing());
  if (space == ReplySpace::kAvailable) {
    must_store_reply_ = size.must_be_stored;
    return {};
  }
  if (!try_wait(space)) return {.refusal = make_refusal(request, space, reply_bytes)};
  size.is_reserved = false;
  awaited_size_ = size;
  return {.must_wait = true};
}

bool ReplyGuard::is_space_still_missing() {
  if (try_wait(check_space(awaited_size_, /*is_in_output=*/false))) return true;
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
