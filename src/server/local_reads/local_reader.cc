#include "server/local_reads/local_reader.h"

#include "base/injection.h"
#include "server/executor/port_executor.h"
#include "server/forwarding/read_repeater.h"
#include "server/local_reads/local_reads.h"

namespace keelkv::server {
namespace {

bool has_marked_key(const PromiseHolder& holder, const commands::CommandSpec& spec,
                    commands::Arguments arguments) {
  return holder.has_mark(kShardMark) ||
         std::ranges::any_of(commands::get_key_indexes(spec, arguments), [&](std::uint32_t index) {
           return holder.has_mark(compute_key_mark(arguments[index]));
         });
}

}  // namespace

const ReadPromise* LocalReader::request_read(MonotonicTime now) const {
  if (port_.find_shard() == nullptr || port_.get_role() == shard::Role::kPrimary) return nullptr;
  LocalReads& local_reads = port_.get_local_reads();
  const ReadPromise* const promise = local_reads.get_holder().request_read(now);
  if (promise == nullptr) ++local_reads.get_statistics().no_promise_count;
  return promise;
}

bool LocalReader::is_authorized(const Request& request, MonotonicTime now) const {
  const UserDirectory& users = port_.get_context().users;
  const User* const user = users.find_user(request.user_name);
  return users.has_lease(now) &&
         users.get_confirmed_time() >= port_.get_local_reads().get_holder().get_min_users_time() &&
         user != nullptr && user->get_id() == request.user_id &&
         (user->is_unrestricted() || !user->check_request(request.spec, request.arguments));
}

std::optional<LocalReader::Confirmation> LocalReader::try_execute_read(const Request& request,
                                                                       const ReadPromise& promise,
                                                                       MonotonicTime now,
                                                                       std::string& output) {
  LocalReads& local_reads = port_.get_local_reads();
  const PromiseHolder& holder = local_reads.get_holder();
  if (has_marked_key(holder, request.spec, request.arguments)) {
    ++local_reads.get_statistics().marked_count;
    return std::nullopt;
  }
  if (holder.is_announced(request.slot) && !reach_injection_point("bug_read_announced_slot")) {
    ++local_reads.get_statistics().announced_count;
    return std::nullopt;
  }
  // Only the primary decides about a near deadline, and answers a command that needs the time.
  const store::TimeBounds bounds{
      .future_from_ms =
          reach_injection_point("bug_read_locally_past_deadline") ? 0 : holder.get_expiry_horizon(),
      .is_known = false,
      .trusts_watermark = false};
  ReadRepeater repeater(port_, request.is_resp3 ? resp::Protocol::kResp3 : resp::Protocol::kResp2,
                        port_.find_shard()->read_unix_time(), kMaxChunkBytes);
  const std::string_view reply =
      !port_.get_pause().is_active() && is_authorized(request, now)
          ? repeater.execute_read(request.spec, request.arguments, request.slot, bounds)
          : std::string_view();
  if (reply.empty() || reply.starts_with('-') || reply.size() > kMaxChunkBytes) {
    ++local_reads.get_statistics().unsupported_count;
    return std::nullopt;
  }
  port_.get_statistics().record_call(request.spec.index, reply, port_.read_clock() - now);
  output += reply;
  local_reads.await_confirmation(*this);
  return Confirmation{port_.get_read_round(), promise};
}

MonotonicTime LocalReader::resolve_reads(MonotonicTime now) {
  const log::MemberClocks* const clocks = port_.get_local_reads().find_clocks();
  const log::ConfirmationResult* const result =
      clocks == nullptr ? nullptr : clocks->find_confirmer_result();
  LocalReadStatistics& statistics = port_.get_local_reads().get_statistics();
  while (const Confirmation* read = find_first_confirmation()) {
    const bool has_result =
        result != nullptr &&
        (result->round >= read->round || reach_injection_point("bug_confirm_local_read_early"));
    if (!has_result && now < read->promise.get_local_expiry())
      return read->promise.get_local_expiry();
    const bool is_confirmed = has_result && read->promise.is_confirmed_by(*result);
    if (is_confirmed) reach_injection_point("local_read_answered");
    ++(is_confirmed ? statistics.local_count : statistics.unconfirmed_count);
    finish_first_read(is_confirmed);
  }
  return MonotonicTime::max();
}

}  // namespace keelkv::server
