#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

namespace keelkv::server {

class Session;

// The sessions that WATCH each key. The caller keeps a key's bytes alive while it is registered.
class WatchRegistry {
 public:
  // FLUSHALL affects a watch only if `key_exists`.
  void add_watch(std::string_view key, Session& session, bool key_exists);
  void remove_watch(std::string_view key, Session& session);
  bool is_empty() const { return watches_.empty(); }
  std::size_t count_keys() const;

  void invalidate_key(std::string_view key);
  void invalidate_existing_keys();
  void invalidate_all_keys();

 private:
  using WatchId = std::pair<std::string_view, std::uint64_t>;  // The key and the session's ID.

  struct Watch {
    Session* session = nullptr;
    bool key_existed = false;
  };

  std::map<WatchId, Watch> watches_;
};

// The sessions whose command waits for a key, in the order in which they blocked. The caller keeps
// a key's bytes alive while it is registered.
class BlockingRegistry {
 public:
  // Commands of one kind wait for the same condition, so if the first cannot proceed, none can.
  // That does not hold for streams, whose readers have different positions.
  enum class Kind : std::uint8_t { kList, kSortedSet, kStream, kStreamGroup };

  struct Position {
    Kind kind = Kind::kList;
    std::uint64_t sequence = 0;
  };

  Position add_session(Session& session, Kind kind, std::span<const std::string_view> keys);
  void remove_session(Position position, std::span<const std::string_view> keys);
  std::size_t get_session_count() const { return session_count_; }
  std::size_t count_keys() const;
  std::size_t count_keys(Kind kind) const;
  bool is_empty() const { return waiters_.empty(); }

  void mark_key_ready(std::string_view key);
  bool has_ready_keys() const { return !ready_keys_.empty(); }

  // Each makes sessions execute their blocked command again.
  void serve_ready_keys();
  void serve_all_sessions();

 private:
  using WaiterId = std::tuple<std::string_view, Kind, std::uint64_t>;

  void serve_waiters(std::string_view key, Kind kind);

  std::map<WaiterId, Session*> waiters_;
  std::deque<std::string> ready_keys_;
  std::set<std::string_view> ready_key_set_;  // Points into `ready_keys_`.
  std::uint64_t last_sequence_ = 0;
  std::size_t session_count_ = 0;
};

}  // namespace keelkv::server
