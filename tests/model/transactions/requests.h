// The model's keys and client requests, and what a request does on a single server.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <ranges>

namespace keelkv::transaction_model {

// Each key is a slot of its own. The last one is the table of all tokens.
inline constexpr int kKeyCount = 5;
inline constexpr int kTokenKey = kKeyCount - 1;
inline constexpr int kNever = std::numeric_limits<int>::max();

using KeyMask = unsigned;
inline constexpr KeyMask kAllKeys = (1U << kKeyCount) - 1;

constexpr KeyMask make_mask(int key) { return 1U << key; }
constexpr bool has_key(KeyMask mask, int key) { return (mask & make_mask(key)) != 0; }
inline auto list_keys(KeyMask mask) {
  return std::views::iota(0, kKeyCount) |
         std::views::filter([mask](int key) { return has_key(mask, key); });
}

std::uint64_t mix_hashes(std::uint64_t left, std::uint64_t right);

struct Value {
  bool is_empty() const { return hash == 0; }

  std::uint64_t hash = 0;  // Covers every write since the key was last empty.
  int deadline = kNever;
  std::uint32_t writer_mask = 0;  // Has a bit for each request that has ever changed the key.
};
using Values = std::array<Value, kKeyCount>;

enum class RequestKind {
  kRead,
  kReplicaRead,
  kWrite,  // Like a script, it appends a hash of all that it has read.
  kPop,    // Empties the first non-empty key of `read_mask`.
  kFlush,  // Empties `write_mask`, which is on one shard.
};

enum class RequestStatus { kPending, kSucceeded, kNotExecuted, kUnknown };

struct Request {
  // These keys are in the request's bytes, which a router resends. Watched keys are not.
  KeyMask get_declared_mask() const { return read_mask | write_mask; }
  bool has_token() const { return has_key(write_mask, kTokenKey); }
  bool is_read_only() const { return kind == RequestKind::kRead; }

  int index = 0;  // A lower index is older.
  int client = 0;
  RequestKind kind = RequestKind::kRead;
  KeyMask read_mask = 0;
  KeyMask write_mask = 0;
  KeyMask watch_mask = 0;
  int deadline = kNever;  // Is given to the written keys.

  int watch_id = 0;
  Values watched_values{};
  RequestStatus status = RequestStatus::kPending;
  int start_time = 0;
  int end_time = kNever;
  std::uint64_t reply = 0;
};

// The changes of one request. They are relative to the old values, like those of APPEND.
struct Effects {
  int request_index = 0;
  KeyMask key_mask = 0;
  std::optional<std::uint64_t> suffix;  // Without one, the keys become empty.
  int deadline = kNever;
};

struct Execution {
  std::uint64_t reply = 0;  // Is 0 for a pop that finds nothing.
  Effects effects;
};

Execution execute_request(const Request& request, const Values& values);
void apply_effects(const Effects& effects, int key, Value& value);
void expire_value(Value& value);

}  // namespace keelkv::transaction_model
