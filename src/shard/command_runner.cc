#include "shard/command_runner.h"

#include "base/injection.h"
#include "base/threshold.h"
#include "shard/abridged_receipt.h"
#include "shard/lock_queue.h"
#include "shard/receipt.h"
#include "shard/record_size.h"
#include "store/key_expirer.h"
#include "store/removed_elements.h"

namespace keelkv::shard {
namespace {

// A larger reply is abridged while the log's disks are full. The second applies otherwise, and only
// tests reach it, because each replica has to restore the reply.
constexpr std::size_t kMaxUnabridgedBytesOnFullDisks = 64;
constexpr Threshold kMaxUnabridgedBytes{"unabridged_reply_bytes", SIZE_MAX, 1, 16};

// `receipt` belongs to the finished transaction with `effects`.
void shorten_receipt(const ShardContext& context, std::string_view effects, std::string& receipt) {
  if (context.host.get_cluster_version() < ClusterVersion::k5) return;
  const Lsn lsn = context.session->get_last_lsn() + 1;
  if (std::optional<std::string> abridged =
          abridge_receipt(receipt, store::list_removed_elements(*context.database, effects, lsn))) {
    reach_injection_point("shard_receipt_abridged");
    receipt.assign(*abridged);
  }
}

}  // namespace

Admission CommandRunner::admit_script_command(const Operation& request) {
  if (request.slot && !context_.slots.is_owned(*request.slot)) return Admission::kSlotMoved;
  // The pause can end before an offloaded request does, which then could not wait for it.
  const bool is_paused = command_transaction_ != nullptr && !context_.is_offloaded() &&
                         admission_.is_paused_by_other_writer(*command_gate_, request);
  if (context_.role != Role::kPrimary ||
      (!is_paused && context_.slots.is_admitted(request.slot, request.access == Access::kWrite))) {
    return Admission::kExecute;
  }
  reach_injection_point("shard_script_postponed");
  if (!reach_injection_point("bug_fail_script_on_frozen_slot")) postponed_request_ = request;
  return Admission::kWait;
}

std::chrono::milliseconds CommandRunner::get_clock_correction() const {
  // A script may count any lifetime from the result, however short.
  const UnixMilliseconds min_time_ms = command_transaction_ != nullptr
                                           ? command_transaction_->get_lifetime_start(1)
                                           : context_.database->get_expiry_watermark();
  return (std::max(context_.time.now_ms, min_time_ms) - context_.wall_time) * 1ms;
}

store::TransactionMode CommandRunner::select_mode(const ReplyGate& gate,
                                                  const Operation& request) const {
  if (context_.role != Role::kPrimary) return store::TransactionMode::kReplica;
  // A client of a gateway may already know of an offered record, so no read may precede that.
  if (context_.session->get_offered_lsn() > context_.applied_lsn &&
      !reach_injection_point("bug_read_before_offered_record")) {
    return store::TransactionMode::kLatest;
  }
  return request.may_read_committed && !gate.holds_uncommitted_reply()
             ? store::TransactionMode::kCommitted
             : store::TransactionMode::kLatest;
}

store::Transaction& CommandRunner::begin_command(ReplyGate& gate, const Operation& request,
                                                 store::TransactionMode mode) {
  const store::TimeBounds* bounds = &context_.time_bounds;
  std::optional<store::TimeBounds> tighter_bounds;
  if (gate.time_wait_.has_arrival_time()) [[unlikely]] {
    bounds = &tighter_bounds.emplace(
        gate.time_wait_.tighten_bounds(context_.time_bounds, context_.time));
  }
  command_gate_ = &gate;
  command_transaction_ = &context_.database->begin({.mode = mode,
                                                    .now_ms = context_.time.now_ms,
                                                    .lsn = context_.session->get_last_lsn() + 1,
                                                    .located_key = request.located_key,
                                                    .time_bounds = bounds});
  if (gate.lock_wait_) [[unlikely]] {
    command_transaction_->set_lock_horizon(gate.lock_wait_->get_horizon());
  }
  return *command_transaction_;
}

bool CommandRunner::finish_command(ReplyGate& gate, const Operation& request,
                                   std::size_t reply_begin, store::Transaction& transaction,
                                   Dependency& dependency) {
  command_transaction_ = nullptr;
  if (postponed_request_) [[unlikely]] {
    transaction.roll_back();
    std::ignore = transaction.finish();
    gate.get_buffer().resize(reply_begin);
    return true;
  }
  if (transaction.has_observed_passed_deadline()) [[unlikely]] {
    store::KeyExpirer(transaction).log_passed_deadlines();
  }
  const bool is_too_large = exceeds_record(transaction);
  if (is_too_large) [[unlikely]] {
    refuse_oversized_transaction(transaction, gate.get_buffer(), reply_begin);
  }
  const store::TransactionResult result = transaction.finish();
  if (result.must_retry) [[unlikely]] {
    gate.get_buffer().resize(reply_begin);
    return false;
  }
  if (result.wait_reason != store::WaitReason::kNone) [[unlikely]] {
    gate.get_buffer().resize(reply_begin);
    postponed_request_ = {
        .access = request.access, .slot = request.slot, .wait_reason = result.wait_reason};
    return true;
  }
  gate.time_wait_.record_completed_attempt();
  gate.backlog_wait_.ticket = 0;
  if (context_.role != Role::kPrimary) return true;

  // A request without a reply has blocked or is about to fork, so this is not its final record.
  if (gate.receipt_source_ != nullptr && request.access == Access::kWrite &&
      !result.effects.empty() && reply_begin < gate.get_buffer().size()) {
    const std::string_view reply = std::string_view(gate.get_buffer()).substr(reply_begin);
    if (fits_beside_effects(reply.size(), result.effects.size())) [[likely]] {
      // Appending the effects would otherwise copy a large reply again.
      if (reply.size() > kMaxOrdinaryReplyBytes) [[unlikely]] {
        record_buffer_.reserve(kMaxReceiptBytes + reply.size() + result.effects.size());
      }
      gate.receipt_source_->write_receipt(reply, record_buffer_);
      if (reply.size() > kMaxUnabridgedBytes.get() ||
          (reply.size() > kMaxUnabridgedBytesOnFullDisks &&
           context_.session->get_status().space_level != SpaceLevel::kAvailable)) [[unlikely]] {
        shorten_receipt(context_, result.effects, record_buffer_);
      }
    } else {
      gate.receipt_source_->write_receipt_without_reply(reply, record_buffer_);
    }
    context_.log_transaction({.effects = record_buffer_.append(result.effects)}, dependency);
    record_buffer_.clear();
    if (record_buffer_.capacity() > kMaxReceiptBytes) record_buffer_.shrink_to_fit();
  } else {
    context_.log_transaction(result, dependency);
    if (!dependency.wrote_record && dependency.lsn != 0 &&
        reach_injection_point("bug_skip_dirty_check")) {
      dependency.lsn = 0;
    }
  }
  dependency.was_undone = is_too_large;
  gate.hold_reply(context_.tracker, reply_begin, dependency, request.slot,
                  request.access == Access::kWrite);
  return true;
}

}  // namespace keelkv::shard
