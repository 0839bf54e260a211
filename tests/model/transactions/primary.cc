#include "model/transactions/primary.h"

#include <algorithm>

namespace keelkv::transaction_model {

const Decision* Slot::find_decision(int attempt_id) const {
  for (const Decision& decision : decisions) {
    if (decision.attempt.id == attempt_id) return &decision;
  }
  return nullptr;
}

std::optional<Effects> Lock::get_committed_effects(const Decision& decision,
                                                   const Environment& environment) const {
  const bool is_named =
      std::ranges::count(decision.parts, part.lock_position, &Part::lock_position) > 0;
  if (!is_named && !environment.has_bug("release_ignores_position")) return std::nullopt;
  Effects result = effects.value_or(decision.exported_effects);
  result.key_mask &= exclusive_mask;
  return result;
}

Values State::get_values() const {
  Values values;
  std::ranges::transform(slots, values.begin(), &Slot::value);
  return values;
}

KeyMask State::get_owned_mask() const {
  KeyMask mask = 0;
  for (const int key : list_keys(kAllKeys)) {
    if (slots[key].ownership == Ownership::kOwned) mask |= make_mask(key);
  }
  return mask;
}

KeyMask State::get_exclusive_mask() const {
  KeyMask mask = 0;
  for (const Lock& lock : locks) mask |= lock.exclusive_mask;
  return mask;
}

KeyMask State::get_locked_mask() const {
  KeyMask mask = get_exclusive_mask();
  for (const Lock& lock : locks) mask |= lock.shared_mask;
  return mask;
}

void State::add_cause(const Position& cause) {
  cause_lsns[cause.shard] = std::max(cause_lsns[cause.shard], cause.lsn);
}

Primary::Primary(Environment& environment, int shard, int term, std::vector<State> log)
    : environment_(environment),
      shard_(shard),
      term_(term),
      log_(std::move(log)),
      commit_lsn_(get_position().lsn) {}

std::unique_ptr<Primary> Primary::fail_over() {
  is_deposed_ = true;
  const int uncommitted_count = get_position().lsn - commit_lsn_;
  const int kept_count =
      environment_.draw_percent(50) ? 0 : environment_.draw_index(uncommitted_count + 1);
  environment_.count_event(kept_count < uncommitted_count ? "failovers that lose records"
                                                          : "failovers that keep all records");
  auto successor = std::make_unique<Primary>(
      environment_, shard_, term_ + 1,
      std::vector<State>(log_.begin(), log_.begin() + commit_lsn_ + kept_count + 1));
  successor->is_out_of_memory = is_out_of_memory;
  successor->hot_mask = hot_mask;
  return successor;
}

State& Primary::append_record() {
  State& state = log_.emplace_back(State(log_.back()));
  state.time = environment_.get_time();
  state.released_mask = 0;
  state.ring_mask = 0;
  environment_.schedule(environment_.draw_delay() + environment_.draw_index(20),
                        [this, lsn = get_position().lsn] { commit_records(lsn); });
  return state;
}

void Primary::commit_records(int lsn) {
  if (is_deposed_) return;
  commit_lsn_ = std::max(commit_lsn_, lsn);
  const auto is_committed = [&](const GatedReply& gated) {
    return gated.reply.position.lsn <= commit_lsn_;
  };
  for (const GatedReply& gated : gated_replies_) {
    if (is_committed(gated)) gated.send_reply(gated.reply);
  }
  std::erase_if(gated_replies_, is_committed);
}

void Primary::note_changes(KeyMask key_mask) {
  for (auto& [watch_id, unchanged_mask] : unchanged_masks_) unchanged_mask &= ~key_mask;
  if (ring_start_lsn_) log_.back().ring_mask |= key_mask;
}

void Primary::apply_effects(const Effects& effects, KeyMask key_mask) {
  for (const int key : list_keys(effects.key_mask & key_mask)) {
    Slot& slot = log_.back().slots[key];
    transaction_model::apply_effects(effects, key, slot.value);
    if (key == kTokenKey) slot.token_replies[effects.request_index] = *effects.suffix;
  }
  note_changes(effects.key_mask & key_mask);
}

KeyMask Primary::get_expired_mask(KeyMask key_mask) const {
  KeyMask expired_mask = 0;
  for (const int key : list_keys(key_mask & get_state().get_owned_mask())) {
    const int deadline = get_state().slots[key].value.deadline;
    if (deadline <= environment_.get_time()) expired_mask |= make_mask(key);
  }
  return expired_mask;
}

void Primary::expire_keys(KeyMask key_mask) {
  const KeyMask expired_mask = get_expired_mask(key_mask);
  if (expired_mask == 0) return;
  environment_.count_event("expiries");
  State& state = append_record();
  for (const int key : list_keys(expired_mask)) expire_value(state.slots[key].value);
  note_changes(expired_mask);
  if (environment_.has_bug("ring_ignores_expiry")) state.ring_mask = 0;
}

void Primary::handle_slot_move(int slot) {
  for (auto& [watch_id, unchanged_mask] : unchanged_masks_) unchanged_mask &= ~make_mask(slot);
  if (!environment_.has_bug("ring_ignores_move")) stop_ring();
}

void Primary::gate_reply(const Message& message, Reply reply) {
  if (is_deposed_) return;
  if (commit_lsn_ == get_position().lsn) return send_reply_now(message, std::move(reply));
  reply.position = get_position();
  gated_replies_.push_back({message.send_reply, std::move(reply)});
}

void Primary::send_reply_now(const Message& message, Reply reply) const {
  reply.position = get_position();
  message.send_reply(reply);
}

int Primary::watch_keys(KeyMask key_mask) {
  const int watch_id = 1 + environment_.draw_index(kNever - 1);
  unchanged_masks_[watch_id] = key_mask;
  return watch_id;
}

bool Primary::is_watch_intact(int watch_id, KeyMask key_mask) const {
  const auto watch = unchanged_masks_.find(watch_id);
  return (key_mask & ~(watch == unchanged_masks_.end() ? 0 : watch->second)) == 0;
}

void Primary::set_waiting(const Message& message, bool is_waiting) {
  waiters_[message.request->index] = {is_waiting ? message.key_mask : 0,
                                      environment_.get_time() + 150};
}

bool Primary::has_older_waiter(const Message& message) const {
  return std::any_of(waiters_.begin(), waiters_.lower_bound(message.request->index),
                     [&](const auto& entry) {
                       const Waiter& waiter = entry.second;
                       return (waiter.key_mask & message.key_mask) != 0 &&
                              waiter.end_time > environment_.get_time();
                     });
}

void Primary::start_ring() {
  if (!ring_start_lsn_) ring_start_lsn_ = get_position().lsn;
}

bool Primary::has_changed_since(const Position& position, KeyMask key_mask) const {
  if (position.shard != shard_ && !environment_.has_bug("validation_ignores_shard")) return true;
  if (position.term != term_ || !ring_start_lsn_) return true;
  if (position.lsn < *ring_start_lsn_ && !environment_.has_bug("validation_ignores_gap"))
    return true;
  return std::ranges::any_of(log_ | std::views::drop(position.lsn + 1),
                             [&](const State& state) { return (state.ring_mask & key_mask) != 0; });
}

}  // namespace keelkv::transaction_model
