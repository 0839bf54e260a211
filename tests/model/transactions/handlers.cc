#include "model/transactions/handlers.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace keelkv::transaction_model {
namespace {

class MessageHandler {
 public:
  MessageHandler(Primary& primary, const Message& message)
      : primary_(primary), environment_(primary.get_environment()), message_(message) {}

  Handling handle_message() {
    switch (message_.type) {
      case MessageType::kWatch:
        return handle_watch();
      case MessageType::kRead:
        return handle_read();
      case MessageType::kValidate:
        return handle_validate();
      case MessageType::kPrepare:
        return handle_prepare();
      case MessageType::kExecute:
        return handle_execute();
      case MessageType::kProbe:
        return handle_probe();
      case MessageType::kRelease:
        return handle_release();
      case MessageType::kResolve:
        return handle_resolve();
      case MessageType::kForget:
        return handle_forget();
    }
    std::unreachable();
  }

 private:
  enum class Conflict { kNone, kYoungerLock, kOlderLock };

  bool has_bug(std::string_view name) const { return environment_.has_bug(name); }
  const State& get_state() const { return primary_.get_state(); }
  const Slot& get_slot() const { return get_state().slots[message_.slot]; }
  const Request& get_request() const { return *message_.request; }
  bool serves_all_keys() const { return (message_.key_mask & ~get_state().get_owned_mask()) == 0; }

  // The two conditions are those of deliberate bugs.
  Handling send_reply(Reply reply, bool skips_commit = false, bool skips_lease = false) {
    if (primary_.is_deposed() ? skips_lease : skips_commit) {
      primary_.send_reply_now(message_, std::move(reply));
    } else {
      primary_.gate_reply(message_, std::move(reply));
    }
    return Handling::kDone;
  }
  Handling refuse_message() { return send_reply({.status = ReplyStatus::kRefused}); }

  // An expiry is a write, so a shared lock also stops the readers of an expired key.
  Conflict find_conflict(KeyMask key_mask, KeyMask write_mask) const {
    if (!has_bug("reader_expires_shared_key")) write_mask |= primary_.get_expired_mask(key_mask);
    Conflict conflict = Conflict::kNone;
    for (const Lock& lock : get_state().locks) {
      if ((key_mask & (lock.exclusive_mask | (lock.shared_mask & write_mask))) == 0) continue;
      // An attempt waits for the locks of its request's earlier attempts. If those refused it, each
      // attempt could leave a lock that refuses the next.
      const bool is_older = std::pair(lock.request->index, -lock.attempt.id) <=
                            std::pair(get_request().index, -message_.attempt.id);
      if (is_older && !has_bug("no_wait_die")) return Conflict::kOlderLock;
      conflict = Conflict::kYoungerLock;
    }
    return conflict;
  }
  bool is_read_blocked() const { return find_conflict(message_.key_mask, 0) != Conflict::kNone; }

  // Returns the keys whose locks PREPARE and EXECUTE respect.
  KeyMask get_checked_mask() const {
    if (has_bug("token_ignores_lock")) return message_.key_mask & ~make_mask(kTokenKey);
    const KeyMask declared_mask = get_request().get_declared_mask();
    return message_.key_mask & (has_bug("watched_key_ignores_lock") ? declared_mask : kAllKeys);
  }

  Verdict get_verdict() const {
    const Request& request = get_request();
    if (!primary_.is_watch_intact(message_.watch_id, message_.key_mask & request.watch_mask)) {
      return Verdict::kBrokenWatch;
    }
    const bool grows =
        request.kind == RequestKind::kWrite && (message_.key_mask & request.write_mask) != 0;
    return grows && primary_.is_out_of_memory ? Verdict::kOutOfMemory : Verdict::kNone;
  }

  // Reads.

  Handling handle_watch() {
    if (is_read_blocked() && !has_bug("watch_ignores_lock")) return Handling::kMustWait;
    primary_.expire_keys(message_.key_mask & ~get_state().get_locked_mask());
    return send_reply(
        {.values = get_state().get_values(), .watch_id = primary_.watch_keys(message_.key_mask)});
  }

  Handling handle_read() {
    if (!serves_all_keys()) return refuse_message();
    if (is_read_blocked()) return Handling::kMustWait;
    primary_.expire_keys(message_.key_mask);
    primary_.start_ring();
    if (has_bug("read_takes_committed_version") && can_read_committed_version()) {
      return send_reply({.values = primary_.get_committed_state().get_values()}, true);
    }
    return send_reply({.values = get_state().get_values()});
  }

  Handling handle_validate() {
    if (!serves_all_keys()) return refuse_message();
    if (is_read_blocked() && !has_bug("validation_ignores_lock")) return Handling::kMustWait;
    if (primary_.has_changed_since(message_.read_position, message_.key_mask)) {
      return refuse_message();
    }
    return send_reply({}, false, has_bug("validation_without_lease"));
  }

  bool can_read_committed_version() const {
    if ((message_.key_mask & ~primary_.get_committed_state().get_owned_mask()) != 0) return false;
    if (has_bug("committed_version_during_release")) return true;
    return std::ranges::none_of(
        primary_.get_log() | std::views::drop(primary_.get_commit_lsn() + 1),
        [&](const State& state) { return (state.released_mask & message_.key_mask) != 0; });
  }

  // The participant.

  const Lock* find_lock() const {
    for (const Lock& lock : get_state().locks) {
      if (lock.attempt.id != message_.attempt.id) continue;
      if (lock.part.slot == message_.slot) return &lock;
      environment_.count_event("parts that meet on one shard");
      if (has_bug("lock_ignores_part")) return &lock;
    }
    return nullptr;
  }

  Handling handle_prepare() {
    if (const Lock* lock = find_lock()) return handle_resent_prepare(*lock);
    if (!serves_all_keys()) return refuse_message();
    const KeyMask hot_mask = message_.key_mask & primary_.hot_mask;
    if (hot_mask != 0 && !message_.is_forced) {
      return send_reply(
          {.status = ReplyStatus::kNeedsHome, .home_slot = std::countr_zero(hot_mask)});
    }
    if (primary_.has_older_waiter(message_) && !has_bug("prepare_overtakes_waiter"))
      return refuse_message();
    const Request& request = get_request();
    const KeyMask write_mask = message_.key_mask & request.write_mask;
    const bool is_blind = (request.read_mask | request.watch_mask) == 0;
    if (!is_blind || !has_bug("blind_part_ignores_lock")) {
      const Conflict conflict = find_conflict(get_checked_mask(), write_mask);
      if (conflict == Conflict::kOlderLock) return refuse_message();
      if (conflict == Conflict::kYoungerLock) return Handling::kMustWait;
    }
    primary_.expire_keys(message_.key_mask);
    Lock lock{.attempt = message_.attempt,
              .request = &request,
              .shared_mask = has_bug("no_shared_lock") ? 0 : message_.key_mask & ~write_mask,
              .exclusive_mask = write_mask,
              .verdict = get_verdict()};
    if (lock.verdict != Verdict::kNone) {
      lock.effects = Effects{};
    } else if (is_blind) {
      lock.effects = execute_request(request, {}).effects;
    }
    State& state = primary_.append_record();
    lock.part = {message_.slot, primary_.get_position()};
    state.locks.push_back(lock);
    return send_reply(make_prepare_reply(lock), has_bug("prepare_reply_before_commit"));
  }

  Handling handle_resent_prepare(Lock lock) {
    environment_.count_event("resent PREPAREs");
    if (has_bug("resent_prepare_replaces_lock")) {
      remove_lock(lock);
      return handle_prepare();
    }
    return send_reply(make_prepare_reply(lock));
  }

  Reply make_prepare_reply(const Lock& lock) const {
    return {.lock_position = lock.part.lock_position,
            .verdict = lock.verdict,
            .values = get_state().get_values(),
            .token_replies = get_state().slots[kTokenKey].token_replies};
  }

  State& remove_lock(const Lock& lock) {
    State& state = primary_.append_record();
    std::erase_if(state.locks, [&](const Lock& other) {
      return other.part.lock_position == lock.part.lock_position;
    });
    return state;
  }

  Handling handle_release() {
    if (primary_.is_out_of_memory && has_bug("release_needs_memory")) return Handling::kMustWait;
    const Lock* lock = find_lock();
    if (lock == nullptr) return send_reply({}, false, has_bug("release_reply_without_lease"));
    release_lock(Lock(*lock));
    return send_reply({}, has_bug("release_reply_before_commit"));
  }

  void release_lock(const Lock& lock) {
    if (has_bug("release_expires_key")) primary_.expire_keys(lock.exclusive_mask);
    State& state = remove_lock(lock);
    if (!message_.decision) return;
    const auto effects = lock.get_committed_effects(*message_.decision, environment_);
    if (!effects) return environment_.count_event("duplicate locks");
    primary_.apply_effects(*effects, kAllKeys);
    state.released_mask = effects->key_mask;
    if (has_bug("ring_ignores_release")) state.ring_mask = 0;
    if (!has_bug("no_commit_cause")) state.add_cause(message_.causes.front());
  }

  // The home.

  // Returns false if the message's path is obsolete.
  bool raise_fence() {
    const int client = get_request().client;
    if (message_.path < get_state().fences[client]) return false;
    if (message_.path > get_state().fences[client]) {
      primary_.append_record().fences[client] = message_.path;
    }
    return true;
  }

  std::optional<Reply> find_receipt(KeyMask slot_mask) const {
    for (const int slot : list_keys(slot_mask & get_state().get_owned_mask())) {
      for (const Receipt& receipt : get_state().slots[slot].receipts) {
        if (receipt.stamp != message_.stamp) continue;
        environment_.count_event("replies from receipts");
        return Reply{.client_reply = receipt.reply, .is_from_receipt = true};
      }
    }
    return std::nullopt;
  }

  Handling handle_probe() {
    if (!has_bug("probe_does_not_fence") && !raise_fence()) return Handling::kDone;
    if (!serves_all_keys() && !has_bug("probe_ignores_moved_slot")) return refuse_message();
    return send_reply(find_receipt(message_.key_mask).value_or(Reply{}));
  }

  Handling handle_execute() {
    const Request& request = get_request();
    const bool is_plain = message_.parts.empty();
    if (is_plain && request.is_read_only()) return handle_plain_read();
    if (!raise_fence() && !has_bug("execute_on_older_path")) return Handling::kDone;
    const bool is_cancelled = !is_plain && message_.attempt.number <= get_slot().floor;
    if (is_cancelled && has_bug("floor_before_receipt")) return refuse_message();
    if (!serves_all_keys() && has_bug("slots_before_receipt")) return refuse_message();
    if (auto reply = find_receipt(make_mask(message_.slot))) return send_reply(*reply);
    if (!serves_all_keys()) return refuse_message();
    if (is_cancelled && !(request.is_read_only() && has_bug("read_ignores_floor"))) {
      environment_.count_event("EXECUTEs below the floor");
      return send_reply({.status = ReplyStatus::kRefused, .floor = get_slot().floor});
    }
    if (!(is_plain ? has_bug("write_ignores_lock") : has_bug("execute_ignores_lock"))) {
      const KeyMask write_mask = request.kind == RequestKind::kPop ? kAllKeys : request.write_mask;
      const Conflict conflict = find_conflict(get_checked_mask(), write_mask);
      if (conflict == Conflict::kOlderLock && !is_plain) return refuse_message();
      if (conflict != Conflict::kNone) return Handling::kMustWait;
    }
    primary_.expire_keys(message_.key_mask);
    return check_and_execute();
  }

  Handling handle_plain_read() {
    if (!serves_all_keys()) return refuse_message();
    if (is_read_blocked() && !has_bug("read_ignores_lock")) return Handling::kMustWait;
    primary_.expire_keys(message_.key_mask);
    const bool reads_committed_version = can_read_committed_version();
    const State& state = reads_committed_version ? primary_.get_committed_state() : get_state();
    return send_reply({.client_reply = execute_request(get_request(), state.get_values()).reply},
                      reads_committed_version);
  }

  Handling check_and_execute() {
    const Request& request = get_request();
    const TokenReplies& token_replies = has_key(message_.key_mask, kTokenKey)
                                            ? get_state().slots[kTokenKey].token_replies
                                            : message_.token_replies;
    if (request.has_token() && token_replies.contains(request.index)) {
      environment_.count_event("replies from tokens");
      return send_reply({.client_reply = token_replies.at(request.index)});
    }
    Verdict verdict = has_bug("home_ignores_verdict") ? Verdict::kNone : message_.verdict;
    if (verdict == Verdict::kNone) verdict = get_verdict();
    if (verdict != Verdict::kNone) {
      return send_reply({.status = ReplyStatus::kNotExecuted, .verdict = verdict});
    }
    Values values = message_.values;
    for (const int key : list_keys(message_.key_mask)) values[key] = get_state().slots[key].value;
    const Execution execution = execute_request(request, values);
    const KeyMask changed_mask = execution.effects.key_mask;
    if (changed_mask == 0) return send_reply({.client_reply = execution.reply});
    if (request.kind == RequestKind::kPop && (changed_mask & message_.key_mask) == 0) {
      return send_reply(
          {.status = ReplyStatus::kNeedsHome, .home_slot = std::countr_zero(changed_mask)});
    }
    return commit_execution(execution);
  }

  Handling commit_execution(const Execution& execution) {
    State& state = primary_.append_record();
    primary_.apply_effects(execution.effects, message_.key_mask);
    if (get_request().kind == RequestKind::kFlush) {
      for (const int key : list_keys(message_.key_mask)) {
        if (has_bug("flush_deletes_decisions")) state.slots[key].decisions.clear();
        if (has_bug("flush_deletes_floor")) state.slots[key].floor = 0;
      }
    }
    Slot& slot = state.slots[message_.slot];
    slot.receipts.push_back({message_.stamp, execution.reply});
    Reply reply{.client_reply = execution.reply};
    if (message_.parts.empty()) return send_reply(reply);

    environment_.count_event("decisions");
    reply.decision = {message_.attempt, message_.parts, execution.effects};
    slot.decisions.push_back(*reply.decision);
    for (const Part& part : message_.parts) {
      if (!has_bug("no_prepare_cause")) state.add_cause(part.lock_position);
    }
    return send_reply(reply, has_bug("execute_reply_before_commit"));
  }

  Handling handle_resolve() {
    const bool is_below_floor = message_.attempt.number <= get_slot().floor;
    const Decision* decision = get_slot().find_decision(message_.attempt.id);
    if (decision != nullptr && !(is_below_floor && has_bug("floor_before_decision"))) {
      environment_.count_event("RESOLVEs that commit");
      return send_reply({.decision = *decision}, has_bug("decision_reply_before_commit"));
    }
    if (!is_below_floor && !has_bug("resolve_does_not_cancel")) {
      if (primary_.is_out_of_memory && has_bug("resolve_needs_memory")) return Handling::kMustWait;
      primary_.append_record().slots[message_.slot].floor = message_.attempt.number;
    }
    environment_.count_event("RESOLVEs that abort");
    return send_reply({}, has_bug("floor_reply_before_commit"), has_bug("resolve_without_lease"));
  }

  Handling handle_forget() {
    if (get_slot().find_decision(message_.attempt.id) == nullptr) return send_reply({});
    State& state = primary_.append_record();
    std::erase_if(state.slots[message_.slot].decisions, [&](const Decision& decision) {
      return decision.attempt.id == message_.attempt.id;
    });
    for (const Position& cause : message_.causes) {
      if (!has_bug("no_release_cause")) state.add_cause(cause);
    }
    return send_reply({});
  }

  Primary& primary_;
  Environment& environment_;
  const Message& message_;
};

}  // namespace

Handling handle_message(Primary& primary, const Message& message) {
  const Handling handling = MessageHandler(primary, message).handle_message();
  if (message.request != nullptr) primary.set_waiting(message, handling == Handling::kMustWait);
  return handling;
}

}  // namespace keelkv::transaction_model
