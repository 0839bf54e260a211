#include "model/transactions/call.h"

#include <algorithm>
#include <bit>

#include "model/transactions/finisher.h"

namespace keelkv::transaction_model {
namespace {

constexpr int kMaxOptimisticAttemptCount = 2;

}  // namespace

Call::Call(Cluster& cluster, AttemptRegistry& registry, std::shared_ptr<Front> front,
           const Request& request, int stamp, std::function<void(const CallResult&)> handle_result)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      registry_(registry),
      front_(std::move(front)),
      request_(request),
      stamp_(stamp),
      handle_result_(std::move(handle_result)),
      watch_id_(request.watch_id) {}

void Call::start_call() { start_attempt(); }

void Call::start_resent_call() {
  watch_id_ = 0;
  must_probe_ = !has_bug("no_probe");
  start_attempt();
}

void Call::stop_call() {
  *is_stopped_ = true;
  end_attempt();
}

std::vector<KeyMask> Call::split_keys(KeyMask key_mask) const {
  const SlotOwners& owners = cluster_.draw_map();
  std::vector<KeyMask> groups(kShardCount);
  for (const int key : list_keys(key_mask)) groups[owners[key]] |= make_mask(key);
  std::erase(groups, 0);
  return groups;
}

Message Call::make_message(MessageType type, KeyMask key_mask) const {
  return {.type = type,
          .slot = std::countr_zero(key_mask),
          .key_mask = key_mask,
          .request = &request_,
          .attempt = execute_.attempt,
          .stamp = stamp_,
          .path = {front_->generation, 0},
          .is_forced = is_forced_,
          .watch_id = watch_id_};
}

void Call::run_round(MessageType type, const std::vector<KeyMask>& groups, Step next_step) {
  if (groups.empty()) return (this->*next_step)();
  pending_reply_count_ += groups.size();
  for (const KeyMask key_mask : groups) {
    Message message = make_message(type, key_mask);
    message.read_position = read_positions_[key_mask];
    const bool is_prepare = type == MessageType::kPrepare;
    cluster_.send_message(
        message, is_prepare ? is_stopped_ : has_ended_,
        [=, this, self = shared_from_this(), has_ended = has_ended_](const Reply& reply) {
          // Leaving this lock to the timer would raise the floor, and so cancel other attempts.
          if (*has_ended) return abort_parts(cluster_, message.attempt, {{.slot = message.slot}});
          if (reply.status != ReplyStatus::kOk) return retry_attempt(reply);
          record_reply(type, key_mask, reply);
          if (--pending_reply_count_ == 0) (this->*next_step)();
        });
  }
}

void Call::record_reply(MessageType type, KeyMask key_mask, const Reply& reply) {
  if (type == MessageType::kProbe && reply.client_reply) probed_reply_ = reply.client_reply;
  if (type != MessageType::kRead && type != MessageType::kPrepare) return;
  read_positions_[key_mask] = reply.position;
  for (const int key : list_keys(key_mask)) execute_.values[key] = reply.values[key];
  if (type == MessageType::kRead) return;
  execute_.parts.push_back({std::countr_zero(key_mask), reply.lock_position});
  if (has_key(key_mask, kTokenKey)) execute_.token_replies = reply.token_replies;
  if (reply.verdict != Verdict::kNone) execute_.verdict = reply.verdict;
  int& seen_lsn = front_->seen_lsns[reply.position.shard];
  if (!has_bug("lock_is_not_seen")) seen_lsn = std::max(seen_lsn, reply.position.lsn);
}

void Call::probe_homes() {
  environment_.count_event("probes");
  run_round(MessageType::kProbe, split_keys(request_.get_declared_mask()), &Call::finish_probe);
}

void Call::finish_probe() {
  if (probed_reply_) return finish_call({RequestStatus::kSucceeded, *probed_reply_});
  must_probe_ = false;
  start_attempt();
}

void Call::start_attempt() {
  if (*is_stopped_) return;
  has_ended_ = std::make_shared<bool>(false);
  execute_ = {};
  is_execute_sent_ = false;
  pending_reply_count_ = 0;
  if (must_probe_) return probe_homes();

  part_masks_ = split_keys(request_.get_declared_mask() | request_.watch_mask);
  const bool is_optimistic = part_masks_.size() > 1 && retry_count_ < kMaxOptimisticAttemptCount;
  if (is_optimistic && request_.kind == RequestKind::kPop &&
      has_bug("pop_times_out_without_atomic_check")) {
    return run_round(MessageType::kRead, part_masks_, &Call::finish_reads);
  }
  if (is_optimistic && request_.is_read_only()) {
    if (environment_.draw_percent(50)) choose_home(request_.read_mask);
    return run_round(MessageType::kRead, part_masks_, &Call::read_home);
  }
  choose_home(request_.get_declared_mask() |
              (has_bug("home_on_watched_key") ? request_.watch_mask : 0));
  execute_.attempt.id = ++registry_.attempt_count;
  execute_.attempt.number = ++front_->attempt_number;
  registry_.active_ids.insert(execute_.attempt.id);
  if (environment_.draw_timeout()) {
    environment_.schedule(environment_.draw_index(150),
                          [self = shared_from_this(), has_ended = has_ended_] {
                            if (!*has_ended) self->handle_timeout();
                          });
  }
  run_round(MessageType::kPrepare, part_masks_, &Call::execute_on_home);
}

// Safety must not depend on the choice, so it is random unless a shard has asked for one.
void Call::choose_home(KeyMask candidate_mask) {
  int home = hinted_home_.value_or(environment_.draw_index(kKeyCount));
  while (!has_key(candidate_mask, home)) home = environment_.draw_index(kKeyCount);
  execute_.attempt.home_slot = home;
  execute_.key_mask =
      *std::ranges::find_if(part_masks_, [&](KeyMask mask) { return has_key(mask, home); });
  std::erase(part_masks_, execute_.key_mask);
}

void Call::read_home() {
  if (execute_.key_mask == 0) return validate_reads();
  if (!has_bug("home_read_during_validation")) {
    return run_round(MessageType::kRead, {execute_.key_mask}, &Call::validate_reads);
  }
  run_round(MessageType::kRead, {execute_.key_mask}, &Call::finish_reads);
  validate_reads();
}

void Call::validate_reads() {
  if (has_bug("no_validation")) return finish_reads();
  run_round(MessageType::kValidate, part_masks_, &Call::finish_reads);
}

void Call::finish_reads() {
  const Execution execution = execute_request(request_, execute_.values);
  if (execution.effects.key_mask != 0) return retry_attempt();
  environment_.count_event("optimistic reads");
  finish_call({RequestStatus::kSucceeded, execution.reply});
}

void Call::execute_on_home() {
  if (execute_.verdict != Verdict::kNone && has_bug("verdict_before_token")) {
    return handle_execute_reply({.status = ReplyStatus::kNotExecuted, .verdict = execute_.verdict});
  }
  Message message = make_message(MessageType::kExecute, execute_.key_mask);
  message.slot = execute_.attempt.home_slot;
  message.parts = execute_.parts;
  message.verdict = execute_.verdict;
  message.values = execute_.values;
  message.token_replies = execute_.token_replies;
  is_execute_sent_ = true;
  cluster_.send_message(message, has_ended_, [self = shared_from_this()](const Reply& reply) {
    self->handle_execute_reply(reply);
  });
}

void Call::handle_execute_reply(const Reply& reply) {
  if (reply.status == ReplyStatus::kRefused || reply.status == ReplyStatus::kNeedsHome) {
    return retry_attempt(reply);
  }
  if (reply.decision) {
    deliver_decision(cluster_, *reply.decision, reply.position);
  } else if (reply.is_from_receipt && !has_bug("abort_after_receipt")) {
    if (!execute_.parts.empty()) resolve_attempt(cluster_, execute_.attempt, execute_.parts);
  } else {
    abort_parts(cluster_, execute_.attempt, execute_.parts);
  }
  int& seen_lsn = front_->seen_lsns[reply.position.shard];
  if (!request_.is_read_only()) seen_lsn = std::max(seen_lsn, reply.position.lsn);
  // The home slot may have moved away from the other keys that its record has written.
  if (reply.is_from_receipt && !has_bug("moved_receipt_counts_as_seen"))
    front_->seen_lsns.fill(kNever);
  if (!reply.client_reply) return finish_call({RequestStatus::kNotExecuted, 0, reply.verdict});
  // A pop that has found all lists empty blocks, until a wake-up or its timeout.
  if (*reply.client_reply == 0 && environment_.draw_percent(50)) {
    execute_.parts.clear();
    return retry_attempt();
  }
  finish_call({RequestStatus::kSucceeded, *reply.client_reply});
}

void Call::handle_timeout() {
  if (!is_execute_sent_) return retry_attempt();
  if (has_bug("front_answers_from_resolve") && !execute_.parts.empty()) {
    const Message resolve =
        make_message(MessageType::kResolve, make_mask(execute_.attempt.home_slot));
    return cluster_.send_message(resolve, has_ended_,
                                 [self = shared_from_this()](const Reply& reply) {
                                   if (!reply.decision)
                                     self->finish_call({RequestStatus::kNotExecuted});
                                 });
  }
  if (has_bug("abort_after_execute_timeout")) {
    abort_parts(cluster_, execute_.attempt, execute_.parts);
  } else if (!execute_.parts.empty()) {
    resolve_attempt(cluster_, execute_.attempt, execute_.parts);
  }
  finish_call({RequestStatus::kUnknown});
}

void Call::retry_attempt(const Reply& refusal) {
  environment_.count_event("retries");
  abort_parts(cluster_, execute_.attempt, execute_.parts);
  end_attempt();
  ++retry_count_;
  if (!has_bug("retry_below_floor")) {
    front_->attempt_number = std::max(front_->attempt_number, refusal.floor);
  }
  if (refusal.status == ReplyStatus::kNeedsHome) {
    is_forced_ = hinted_home_.has_value() && !has_bug("lock_is_never_forced");
    if (!is_forced_ || is_execute_sent_) hinted_home_ = refusal.home_slot;
  }
  environment_.schedule(1 + environment_.draw_index(40),
                        [self = shared_from_this()] { self->start_attempt(); });
}

void Call::end_attempt() {
  *has_ended_ = true;
  registry_.active_ids.erase(execute_.attempt.id);
}

void Call::finish_call(const CallResult& result) {
  stop_call();
  handle_result_(result);
}

}  // namespace keelkv::transaction_model
