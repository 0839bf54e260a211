// This file defines a client's request whose keys may be on several shards.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "commands/command_table.h"
#include "server/executor/command_queue.h"

namespace keelkv::server::cross_shard {

struct RequestKey {
  std::string_view name;
  Slot slot = 0;
};

// Says which shards can execute a command.
enum class Placement : std::uint8_t {
  kEachShard,  // It is splittable.
  kOneShard,   // The shard that has all its keys, or else the home
  kHome,
};

struct RequestCommand {
  // These two describe the wrapped command if `words` start with IDEMPOTENT.
  const commands::CommandSpec* spec = nullptr;
  commands::Arguments arguments;
  commands::Arguments words;
  Placement placement = Placement::kHome;
  // These locate the results of get_key_indexes() in TransactionRequest::keys.
  std::size_t first_key_index = 0;
  std::size_t key_count = 0;
};

// Describes one try of a BlockingCall.
struct BlockingTry {
  bool may_block = false;  // A null reply is not final, and may be returned as an empty one.
  bool has_blocked = false;
  bool is_probably_empty = false;  // The pop starts as a read without locks.
  bool may_probe_again = false;    // Exports beyond their limit end the call without an error.
  bool refuses_pop = false;        // It fails instead of taking locks.
  std::function<bool()> must_withdraw = nullptr;  // This is called before EXECUTE.
  std::optional<std::string> ready_key = {};      // Its shard should be the home.
};

struct TransactionRequest {
  // `queue` has the commands of a block, or else only one. It ignores connection commands.
  TransactionRequest(const commands::CommandTable& table, std::shared_ptr<const CommandQueue> queue,
                     bool is_block);

  bool may_write() const;
  // Returns whether a command, such as a script, may use more than its declared keys.
  bool may_use_other_keys() const;
  // Returns the distinct slots of the keys and the token.
  std::vector<Slot> list_key_slots() const;
  // Returns the slots that can be the home. They depend only on the request,
  // so that another endpoint finds its receipt.
  std::vector<Slot> list_home_slots() const;

  std::shared_ptr<const CommandQueue> queue;
  bool is_block = false;
  // The commands are separate reads of the client. They get one attempt without locks.
  bool is_read_batch = false;
  std::vector<RequestCommand> commands;
  std::vector<RequestKey> keys;
  std::optional<RequestKey> token;
  // This is the home of a request without keys. It is the slot of its ordinary execution.
  Slot default_slot = 0;
  std::vector<std::string> watched_keys;
  // Later requests of the connection may have used these slots, so no undeclared key may.
  absl::flat_hash_set<Slot> overtaken_slots;
  BlockingTry blocking;
  // Unless this is empty, it gets the slot of each undeclared key that the request may write.
  std::function<void(Slot)> record_write;
};

// `bytes` has one valid command, or a block from MULTI to EXEC.
TransactionRequest parse_transaction_request(const commands::CommandTable& table,
                                             std::string_view bytes);

// Remembers the scripts and functions that have used undeclared keys of other shards. A wrong entry
// costs only time, so it keeps hashes.
class SpanningScripts {
 public:
  static constexpr std::size_t kMaxScriptCount = 4096;

  bool is_empty() const { return hashes_.empty(); }
  void add_scripts(const TransactionRequest& request);
  // Returns whether the command, or the one that it wraps, runs such a script.
  bool contains_command(const commands::CommandTable& table, const commands::CommandSpec& spec,
                        commands::Arguments arguments) const;

 private:
  absl::flat_hash_set<std::size_t> hashes_;
};

// Returns whether the command, or the one that it wraps, may use slots that its keys do not name.
bool may_use_other_slots(const commands::CommandTable& table, const commands::CommandSpec& spec,
                         commands::Arguments arguments);

// Returns whether the IDEMPOTENT request `arguments` wraps a valid command with such keys.
bool has_keys_outside_token_slot(const commands::CommandTable& table,
                                 commands::Arguments arguments);

}  // namespace keelkv::server::cross_shard
