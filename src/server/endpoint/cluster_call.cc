#include "server/endpoint/cluster_call.h"

#include <deque>
#include <map>

#include "commands/command_error.h"

namespace keelkv::server {
namespace {

// These bound the requests that are unanswered at a time, and so the memory of their replies.
constexpr std::size_t kMaxPendingCount = 128;
constexpr std::size_t kMaxPendingBytes = 16 * kMiB;

std::size_t count_slots(const SlotRanges& ranges) {
  std::size_t slot_count = 0;
  for (const SlotRange range : ranges) slot_count += range.last - range.first + 1;
  return slot_count;
}

ShardPart decode_part(const Failure* failure, std::string_view bytes) {
  if (failure != nullptr) return {.failure = *failure};
  Result<commands::ScopedReply> scoped = commands::decode_scoped_reply(bytes);
  if (!scoped) return {.failure = make_rejection(scoped.error().message)};
  ShardPart part{.scope = std::move(scoped->scope), .reply = scoped->reply};
  if (resp::ReplyToken error; part.reply.starts_with('-')) {
    resp::parse_reply_token(part.reply, error);
    part.failure = make_rejection(error.text);
  }
  return part;
}

class CoverRun : public std::enable_shared_from_this<CoverRun> {
 public:
  CoverRun(SharedCall call, ClusterCall::Cover cover)
      : call_(std::move(call)), cover_(std::move(cover)) {
    add_ranges(cover_.ranges);
  }

  void advance() {
    if (coverage_.failure && !cover_.continues_after_failure) groups_.clear();
    const std::size_t max_pending_count = std::clamp<std::size_t>(
        kMaxPendingBytes / cover_.command.get_memory_bytes(), 1, kMaxPendingCount);
    for (; !groups_.empty() && pending_count_ < max_pending_count; groups_.pop_front()) {
      ++pending_count_;
      call_->submit_part(
          cover_.command.get(), {groups_.front(), cover_.value},
          std::bind_front(&CoverRun::handle_part, shared_from_this(), SlotRanges(groups_.front())));
    }
    if (pending_count_ == 0) cover_.finish(coverage_);
  }

 private:
  void add_ranges(const SlotRanges& ranges) {
    std::ranges::move(call_->group_by_owner(ranges), std::back_inserter(groups_));
  }

  void record_failure(const Failure& failure) {
    if (!coverage_.failure || failure.outcome == Outcome::kUncertain) coverage_.failure = failure;
  }

  void handle_part(const SlotRanges& requested_ranges, const ShardPart& part) {
    --pending_count_;
    if (part.failure) {
      record_failure(*part.failure);
      return advance();
    }
    coverage_.covered_slot_count += count_slots(part.scope.ranges);
    if (part.scope.ranges != requested_ranges) {
      add_ranges(
          make_slot_ranges(make_slot_set(requested_ranges) & ~make_slot_set(part.scope.ranges)));
    }
    try {
      cover_.handle_part(part);
    } catch (const commands::CommandError& error) {
      record_failure(make_rejection(error.what()));
    }
    advance();
  }

  const SharedCall call_;
  const ClusterCall::Cover cover_;
  std::deque<SlotRanges> groups_;  // Each is the scope of a request that has yet to be sent.
  std::size_t pending_count_ = 0;
  Coverage coverage_;
};

}  // namespace

void ClusterCall::submit_part(commands::Arguments command, const commands::SlotScope& scope,
                              PartHandler handle_part) {
  const commands::CommandSpec& spec = *options_.commands.resolve_command(command);
  // A receipt of a copied script could be taken for that of the router's EVALSHA, whose stamp it
  // has.
  const bool needs_receipt = spec.may_write() && spec.name != "script|load";
  submit_request(scope.ranges.front().first, commands::encode_scoped_request(spec, command, scope),
                 needs_receipt,
                 [self = shared_from_this(), handle_part = std::move(handle_part)](
                     const Failure* failure, std::string_view reply) {
                   handle_part(decode_part(failure, reply));
                 });
}

void ClusterCall::cover_slots(Cover cover) {
  std::make_shared<CoverRun>(shared_from_this(), std::move(cover))->advance();
}

std::vector<SlotRanges> ClusterCall::group_by_owner(const SlotRanges& ranges) const {
  const std::vector<std::uint16_t>& owners = get_topology().shard_index_by_slot;
  std::map<std::uint16_t, SlotRanges> ranges_by_owner;
  for (const SlotRange range : ranges) {
    for (Slot first = range.first, last = first; first <= range.last; first = ++last) {
      while (last < range.last && owners[last + 1] == owners[first]) ++last;
      ranges_by_owner[owners[first]].push_back({first, last});
    }
  }
  std::vector<SlotRanges> groups;
  groups.reserve(ranges_by_owner.size());
  for (auto& [owner, group] : ranges_by_owner) groups.push_back(std::move(group));
  return groups;
}

void ClusterCall::reserve_reply_bytes(std::size_t byte_count) {
  const std::size_t size_bytes = reservation_.get_size_bytes() + byte_count;
  if (size_bytes > options_.max_reply_bytes)
    commands::throw_error("ERR the reply exceeds the limit of {} bytes", options_.max_reply_bytes);
  if (!reservation_.try_resize(size_bytes))
    commands::throw_error("OOM the node has no memory for a reply of over {} bytes", size_bytes);
}

void ClusterCall::finish_with_writer(absl::FunctionRef<void(resp::ReplyWriter&)> write_reply) {
  std::string reply;
  resp::ReplyWriter writer(reply, options_.protocol);
  write_reply(writer);
  finish_with_reply(reply);
}

void ClusterCall::finish_with_part(const ShardPart& part) {
  part.failure ? finish_with_failure(*part.failure) : finish_with_reply(part.reply);
}

void ClusterCall::finish_write(const Coverage& coverage, std::string_view reply) {
  if (!coverage.failure) return finish_with_reply(reply);
  if (coverage.covered_slot_count == 0) return finish_with_failure(*coverage.failure);
  // The cause may say that nothing was executed, which is true only of its own shard.
  const std::string_view cause = coverage.failure->error;
  finish_with_failure(
      {Outcome::kUncertain,
       fmt::format("UNCERTAIN the command was executed for {} of {} slots, so repeat it. A shard "
                   "has answered: {}",
                   coverage.covered_slot_count, kSlotCount,
                   cause.substr(0, cause.find("; nothing was executed")))});
}

}  // namespace keelkv::server
