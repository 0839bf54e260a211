#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

namespace keelkv::server {

class WatchSet;

// The clients that WATCH each key of one port.
class WatchRegistry {
 public:
  bool is_empty() const { return watches_.empty(); }
  std::size_t count_keys() const;

  void invalidate_key(std::string_view key);
  // FLUSHALL affects only the watches of keys that existed.
  void invalidate_existing_keys();
  void invalidate_all_keys();
  // Records a FLUSHALL or a change of the function libraries for WatchSet::is_key_unchanged().
  void record_shard_change();

 private:
  friend class WatchSet;

  // Represents the key and the client's ID.
  using WatchId = std::pair<std::string_view, std::uint64_t>;

  struct Watch {
    WatchSet* owner = nullptr;
    bool key_existed = false;
    bool has_shard_changed = false;
  };

  std::map<WatchId, Watch> watches_;
};

// The keys that one client watches.
class WatchSet {
 public:
  WatchSet(WatchRegistry& registry, std::uint64_t client_id)
      : registry_(registry), client_id_(client_id) {}
  WatchSet(const WatchSet&) = delete;
  WatchSet& operator=(const WatchSet&) = delete;
  ~WatchSet() { clear(); }

  void add_key(std::string_view key, bool key_exists);
  void clear();
  const std::set<std::string, std::less<>>& get_keys() const { return keys_; }
  bool is_empty() const { return memory_bytes_ == 0; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  void invalidate() { is_invalid_ = true; }
  // The client has watched keys in an earlier session. Any of them may have changed, also one that
  // it watches again.
  void lose_keys() { is_invalid_ = has_lost_keys_ = true; }
  bool is_invalid() const { return is_invalid_; }
  // Returns whether `key` is watched, and has seen no write and no record_shard_change() since.
  // The other keys of this set do not matter.
  bool is_key_unchanged(std::string_view key) const;

  // The writes of the client's own EXEC must not invalidate its watches, because that EXEC may be
  // undone and executed again.
  void set_ignores_writes(bool ignores_writes) { ignores_writes_ = ignores_writes; }
  bool ignores_writes() const { return ignores_writes_; }

 private:
  std::size_t memory_bytes_ = 0;
  bool is_invalid_ = false;
  bool has_lost_keys_ = false;
  bool ignores_writes_ = false;
  WatchRegistry& registry_;
  const std::uint64_t client_id_;
  std::set<std::string, std::less<>> keys_;  // The registry points into these.
};

}  // namespace keelkv::server
