// What fronts, finishers and shards send to each other.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "model/transactions/requests.h"

namespace keelkv::transaction_model {

inline constexpr int kShardCount = 3;
inline constexpr int kClientCount = 4;

struct Position {
  bool operator==(const Position&) const = default;

  int shard = 0;
  int term = 0;
  int lsn = 0;
};

struct Attempt {
  int id = 0;  // Stands for the pair of the number and the front's random origin.
  std::int64_t number = 0;
  int home_slot = 0;
};

struct Part {
  int slot = 0;  // Addresses the part.
  Position lock_position;
};

struct Decision {
  Attempt attempt;
  std::vector<Part> parts;
  Effects exported_effects;
};

// The stored reply of each request with a token, by the request's index.
using TokenReplies = std::map<int, std::uint64_t>;

enum class Verdict { kNone, kBrokenWatch, kOutOfMemory };

enum class ReplyStatus {
  kOk,
  kRefused,      // The front retries.
  kNeedsHome,    // The front retries with `Reply::home_slot` as the home.
  kNotExecuted,  // The client gets `Reply::verdict`.
};

struct Reply {
  ReplyStatus status = ReplyStatus::kOk;
  Position position;  // Is the end of the log when the message executed.
  Position lock_position;
  Verdict verdict = Verdict::kNone;
  Values values{};
  TokenReplies token_replies;
  std::optional<std::uint64_t> client_reply;
  bool is_from_receipt = false;
  std::optional<Decision> decision;
  std::int64_t floor = 0;
  int home_slot = 0;
  int watch_id = 0;
};

// A router's generation, and the number of the endpoint's stream.
using Path = std::pair<int, int>;

enum class MessageType {
  kWatch,
  kRead,
  kValidate,
  kPrepare,
  kExecute,  // A plain request is an EXECUTE without parts.
  kProbe,
  kRelease,
  kResolve,
  kForget,
};

struct Message {
  MessageType type = MessageType::kRead;
  int slot = 0;          // Selects the shard.
  KeyMask key_mask = 0;  // The shard must serve all these keys.
  const Request* request = nullptr;
  Attempt attempt;
  int stamp = 0;  // Names the client's request in receipts.
  Path path;
  bool is_forced = false;
  int watch_id = 0;
  // The participants' results, in EXECUTE.
  std::vector<Part> parts;
  Verdict verdict = Verdict::kNone;
  Values values{};
  TokenReplies token_replies;
  Position read_position;
  std::optional<Decision> decision;  // A RELEASE without one aborts.
  std::vector<Position> causes;
  std::function<void(const Reply&)> send_reply;
};

}  // namespace keelkv::transaction_model
