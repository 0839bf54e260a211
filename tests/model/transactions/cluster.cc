#include "model/transactions/cluster.h"

#include <algorithm>

#include "model/transactions/handlers.h"

namespace keelkv::transaction_model {

struct Cluster::Exchange {
  bool is_pending() const { return !is_answered && !*is_cancelled; }

  Message message;
  std::shared_ptr<const bool> is_cancelled;
  std::function<void(const Reply&)> handle_reply;
  bool is_answered = false;
};

Cluster::Cluster(Environment& environment) : environment_(environment) {
  const KeyMask hot_mask = environment.draw_percent(25) ? environment.draw_index(16) : 0;
  for (int shard = 0; shard < kShardCount; ++shard) {
    State state;
    for (const int slot : list_keys(kAllKeys)) {
      if (get_owner(slot) == shard) state.slots[slot].ownership = Ownership::kOwned;
    }
    primaries_[shard].push_back(
        std::make_unique<Primary>(environment, shard, 1, std::vector{state}));
    get_primary(shard).hot_mask = hot_mask;
  }
  const auto schedule_fault = [&](int max_count, const std::function<void(int shard)>& inject) {
    for (int count = environment.draw_index(max_count + 1); count > 0; --count) {
      const int shard = environment.draw_index(kShardCount);
      environment.schedule(environment.draw_index(1000), [=] { inject(shard); });
    }
  };
  if (environment.draw_percent(75)) schedule_fault(7, [this](int shard) { fail_over(shard); });
  if (environment.draw_percent(20)) {
    schedule_fault(3, [this](int shard) { get_primary(shard).is_out_of_memory ^= true; });
  }
  schedule_fault(8, [this](int shard) { get_primary(shard).stop_ring(); });
  if (environment.draw_percent(60)) {
    const int move_count = 1 + environment.draw_index(5);
    environment.schedule(environment.draw_index(400), [=, this] { start_move(move_count); });
  }
}

Primary& Cluster::draw_primary(int shard) const {
  const auto& primaries = primaries_[shard];
  const bool is_deposed =
      primaries.size() > 1 && environment_.has_faults() && environment_.draw_percent(20);
  return *primaries[primaries.size() - (is_deposed ? 2 : 1)];
}

const SlotOwners& Cluster::draw_map() const {
  if (!environment_.has_faults() || environment_.draw_percent(75)) return maps_.back();
  return maps_[environment_.draw_index(static_cast<int>(maps_.size()))];
}

void Cluster::send_message(Message message, std::shared_ptr<const bool> is_cancelled,
                           std::function<void(const Reply&)> handle_reply) {
  send_copy(std::make_shared<Exchange>(std::move(message), std::move(is_cancelled),
                                       std::move(handle_reply)));
}

void Cluster::send_copy(const std::shared_ptr<Exchange>& exchange) {
  if (!exchange->is_pending()) return;
  exchange->message.path.second = ++stream_count_;
  Message copy = exchange->message;
  copy.send_reply = [this, exchange, path = copy.path](const Reply& reply) {
    environment_.schedule(environment_.draw_delay(), [exchange, path, reply] {
      if (!exchange->is_pending() || exchange->message.path != path) return;
      exchange->is_answered = true;
      exchange->handle_reply(reply);
    });
  };
  environment_.schedule(environment_.draw_delay(),
                        [this, copy] { deliver_message(copy, get_owner(copy.slot)); });
  const int resend_delay = environment_.draw_timeout() ? environment_.draw_index(40) : 120;
  environment_.schedule(resend_delay, [this, exchange] { send_copy(exchange); });
}

// A message that is dropped here is resent.
void Cluster::deliver_message(const Message& message, int shard) {
  Primary& primary = draw_primary(shard);
  if (!has_key(primary.get_state().get_owned_mask(), message.slot)) return;
  if (handle_message(primary, message) == Handling::kMustWait && environment_.has_faults()) {
    environment_.schedule(5 + environment_.draw_delay(),
                          [=, this] { deliver_message(message, shard); });
  }
}

void Cluster::fail_over(int shard) {
  was_disrupted_ = true;
  primaries_[shard].push_back(get_primary(shard).fail_over());
}

void Cluster::start_move(int remaining_count) {
  if (remaining_count == 0) return;
  was_disrupted_ = true;
  const bool is_return = last_move_ && environment_.draw_percent(40);
  const int slot = is_return ? last_move_->slot : environment_.draw_index(kKeyCount);
  const int source = get_owner(slot);
  const int target =
      is_return ? last_move_->source : (source + 1 + environment_.draw_index(2)) % kShardCount;
  last_move_ = {slot, source, target};
  Slot& copy = get_primary(target).append_record().slots[slot];
  copy = get_primary(source).get_committed_state().slots[slot];
  copy.ownership = Ownership::kImporting;
  advance_move(*last_move_, remaining_count);
}

// Takes the next step that the logs permit, so that a lost record is written again.
void Cluster::advance_move(const Move& move, int remaining_count) {
  Primary& source = get_primary(move.source);
  Primary& target = get_primary(move.target);
  const auto get_ownership = [&](const State& state) { return state.slots[move.slot].ownership; };
  if (get_ownership(source.get_committed_state()) == Ownership::kNone) {
    environment_.count_event("slot moves");
    return start_move(remaining_count - 1);
  }
  if (get_ownership(source.get_state()) == Ownership::kOwned) {
    const KeyMask locked_mask = environment_.has_bug("move_ignores_shared_lock")
                                    ? source.get_state().get_exclusive_mask()
                                    : source.get_state().get_locked_mask();
    if (!has_key(locked_mask, move.slot) || environment_.has_bug("move_ignores_lock")) {
      source.append_record().slots[move.slot].ownership = Ownership::kFrozen;
      source.handle_slot_move(move.slot);
    }
  } else if (get_ownership(target.get_committed_state()) == Ownership::kOwned) {
    if (get_owner(move.slot) != move.target) {
      maps_.emplace_back(SlotOwners(maps_.back()))[move.slot] = move.target;
    }
    if (get_ownership(source.get_state()) == Ownership::kFrozen) {
      State& state = source.append_record();
      state.slots[move.slot] = {};
      state.add_cause({.shard = move.target, .lsn = target.get_commit_lsn()});
    }
  } else if (get_ownership(source.get_committed_state()) == Ownership::kFrozen &&
             get_ownership(target.get_state()) != Ownership::kOwned) {
    take_slot(move);
  }
  environment_.schedule(1 + environment_.draw_index(12),
                        [=, this] { advance_move(move, remaining_count); });
}

void Cluster::take_slot(const Move& move) {
  const Primary& source = get_primary(move.source);
  State& state = get_primary(move.target).append_record();
  Slot& slot = state.slots[move.slot];
  slot = source.get_committed_state().slots[move.slot];
  slot.ownership = Ownership::kOwned;
  ++slot.move_count;
  if (!slot.decisions.empty()) environment_.count_event("moved decisions");
  if (environment_.has_bug("move_without_decisions")) slot.decisions.clear();
  if (environment_.has_bug("move_without_floor")) slot.floor = 0;
  std::ranges::transform(state.fences, source.get_committed_state().fences, state.fences.begin(),
                         std::ranges::max);
  if (!environment_.has_bug("no_move_cause")) {
    state.add_cause({.shard = move.source, .lsn = source.get_commit_lsn()});
  }
  get_primary(move.target).handle_slot_move(move.slot);
}

}  // namespace keelkv::transaction_model
