#include "server/key_waiters.h"

#include "server/session.h"

namespace keelkv::server {
namespace {

// `entries` is a map whose IDs begin with the key.
std::size_t count_distinct_keys(const auto& entries) {
  std::size_t key_count = 0;
  std::optional<std::string_view> previous_key;
  for (const auto& [id, value] : entries) {
    if (std::exchange(previous_key, std::get<0>(id)) != std::get<0>(id)) ++key_count;
  }
  return key_count;
}

}  // namespace

void WatchRegistry::add_watch(std::string_view key, Session& session, bool key_exists) {
  watches_.try_emplace({key, session.get_id()}, Watch{&session, key_exists});
}

void WatchRegistry::remove_watch(std::string_view key, Session& session) {
  watches_.erase({key, session.get_id()});
}

// An invalidated watch is dropped, so that further writes to the key do not visit it.
void WatchRegistry::invalidate_key(std::string_view key) {
  auto entry = watches_.lower_bound({key, 0});
  while (entry != watches_.end() && entry->first.first == key) {
    entry->second.session->invalidate_watches();
    entry = watches_.erase(entry);
  }
}

void WatchRegistry::invalidate_existing_keys() {
  for (const auto& [id, watch] : watches_) {
    if (watch.key_existed) watch.session->invalidate_watches();
  }
}

void WatchRegistry::invalidate_all_keys() {
  for (const auto& [id, watch] : watches_) watch.session->invalidate_watches();
  watches_.clear();
}

std::size_t WatchRegistry::count_keys() const { return count_distinct_keys(watches_); }

BlockingRegistry::Position BlockingRegistry::add_session(Session& session, Kind kind,
                                                         std::span<const std::string_view> keys) {
  ++session_count_;
  ++last_sequence_;
  for (const std::string_view key : keys)
    waiters_.try_emplace({key, kind, last_sequence_}, &session);
  return {kind, last_sequence_};
}

void BlockingRegistry::remove_session(Position position, std::span<const std::string_view> keys) {
  --session_count_;
  for (const std::string_view key : keys) waiters_.erase({key, position.kind, position.sequence});
}

std::size_t BlockingRegistry::count_keys() const { return count_distinct_keys(waiters_); }

std::size_t BlockingRegistry::count_keys(Kind kind) const {
  std::set<std::string_view> keys;
  for (const auto& [id, session] : waiters_) {
    if (std::get<Kind>(id) == kind) keys.insert(std::get<std::string_view>(id));
  }
  return keys.size();
}

void BlockingRegistry::mark_key_ready(std::string_view key) {
  const auto waiter = waiters_.lower_bound({key, Kind::kList, 0});
  if (waiter == waiters_.end() || std::get<std::string_view>(waiter->first) != key) return;
  if (!ready_key_set_.contains(key)) ready_key_set_.insert(ready_keys_.emplace_back(key));
}

void BlockingRegistry::serve_ready_keys() {
  while (!ready_keys_.empty()) {
    ready_key_set_.erase(ready_keys_.front());
    const std::string key = std::move(ready_keys_.front());
    ready_keys_.pop_front();
    for (const Kind kind : {Kind::kList, Kind::kSortedSet, Kind::kStream, Kind::kStreamGroup}) {
      serve_waiters(key, kind);
    }
  }
}

void BlockingRegistry::serve_waiters(std::string_view key, Kind kind) {
  for (std::uint64_t sequence = 0;;) {
    const auto waiter = waiters_.upper_bound({key, kind, sequence});
    if (waiter == waiters_.end()) return;
    const auto [waiter_key, waiter_kind, waiter_sequence] = waiter->first;
    if (waiter_key != key || waiter_kind != kind) return;
    sequence = waiter_sequence;
    const Session::RetryResult result = waiter->second->retry_blocked_command();
    if (result == Session::RetryResult::kStillBlocked && kind < Kind::kStream) return;
  }
}

void BlockingRegistry::serve_all_sessions() {
  std::map<std::uint64_t, Session*> sessions;
  for (const auto& [id, session] : waiters_) sessions.emplace(std::get<std::uint64_t>(id), session);
  for (const auto& [sequence, session] : sessions) session->retry_blocked_command();
}

}  // namespace keelkv::server
