// Operations on keys whose replies reveal the order of all writes, and the checker of those
// replies.
//
// Most keys hold a sequence to which each write appends a unique token, and every reply shows the
// whole sequence. An expiring key holds one token, which a write sets only while the key is absent.
// Its replies have the token and its deadline, in milliseconds since kUnixOrigin.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/scheduler.h"
#include "store/transaction.h"

namespace keelkv::simulation {

using Token = std::uint32_t;
using TokenSequence = std::vector<Token>;

enum class KeyKind : std::uint8_t {
  kString,
  kHash,
  kSortedSet,
  kList,
  kExpiringString,
  kExpiringFields,
  kIdempotencyToken
};

inline constexpr std::size_t kKeyCount = 12;

KeyKind get_key_kind(std::size_t key_index);
std::string get_key_name(std::size_t key_index);

struct Operation {
  std::size_t key_index = 0;
  Token token = 0;  // It is 0 for a read.
  bool may_be_stale = false;
  Duration invocation_time{};
  // This is what replies had shown when the operation was invoked.
  std::size_t min_size = 0;
  Token previous_token = 0;
};

// Returns the key's contents after `operation`.
TokenSequence execute_operation(store::Transaction& transaction, const Operation& operation);

// Checks each reply against all earlier ones, and returns a description of any violation.
class ReplyChecker {
 public:
  explicit ReplyChecker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Requires that each key expires at its deadline, by the true time.
  void enable_deadline_checks() { checks_deadlines_ = true; }

  Operation invoke(std::size_t key_index, bool is_write);

  // `connection_size` is the longest sequence of this key that the connection has seen, or the last
  // token of an expiring key.
  std::string check_reply(const Operation& operation, const TokenSequence& reply,
                          std::size_t& connection_size);
  std::string check_refusal(const Operation& operation);

  // Returns whether a write of every key was invoked after `time` and acknowledged.
  bool was_every_key_written_after(Duration time) const;

 private:
  struct KeyHistory {
    TokenSequence longest_sequence;
    Token latest_token = 0;
    std::map<Token, Duration> expiry_reply_times;
    Duration last_write_time{};
  };

  std::string check_expiring_reply(const Operation& operation, Token token);
  std::string check_deadline(const Operation& operation, const TokenSequence& reply,
                             Token previous_token);

  Scheduler& scheduler_;
  std::vector<KeyHistory> histories_{kKeyCount};
  std::set<Token> visible_tokens_;
  std::set<Token> refused_tokens_;
  Token last_token_ = 0;
  bool checks_deadlines_ = false;
  std::map<Token, Duration> invocation_times_;
  std::map<Token, Duration> deadlines_;
};

}  // namespace keelkv::simulation
