#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "commands/command_spec.h"

namespace keelkv::commands {

// All commands by name. It is immutable after construction, so threads can share it.
class CommandTable {
 public:
  // Holds the rows of every family in families.h, plus `session_commands`, which it copies.
  explicit CommandTable(std::span<const CommandSpec> session_commands = {});
  CommandTable(const CommandTable&) = delete;
  CommandTable& operator=(const CommandTable&) = delete;

  // Returns the row that executes the non-empty request `arguments`: the subcommand's, if it has
  // one. Returns null if the command is unknown or its arity is violated.
  const CommandSpec* resolve_command(Arguments arguments) const;

  // Returns the error reply for a request that resolve_command() rejected.
  std::string describe_rejection(Arguments arguments) const;
  // Works like resolve_command(), but accepts any number of arguments.
  const CommandSpec* find_named_command(Arguments arguments) const;

  // Looks up "get" or "client|id" in any letter case. Returns null if unknown.
  const CommandSpec* find_command(std::string_view name) const;

  // Includes subcommands. Element i has CommandSpec::index i.
  std::span<const CommandSpec> get_commands() const { return commands_; }

 private:
  // Represents the first and last 8 bytes of a name, in lowercase. With the size, they identify a
  // name of at most 16 bytes.
  struct NameKey {
    std::uint64_t head = 0;
    std::uint64_t tail = 0;
    bool operator==(const NameKey&) const = default;
  };
  struct Bucket {
    NameKey key;
    const CommandSpec* spec = nullptr;
  };

  static NameKey make_name_key(std::string_view name);
  static std::size_t get_bucket_index(NameKey key);
  void add_missing_parents();
  void link_subcommands();
  const CommandSpec* find_top_level_command(std::string_view name) const;

  std::vector<CommandSpec> commands_;
  // Open addressing over the top-level commands.
  std::vector<Bucket> buckets_;
};

}  // namespace keelkv::commands
