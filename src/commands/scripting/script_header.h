// The "#!lua ..." line of scripts and function libraries. The parsers throw CommandError.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace keelkv::commands::scripting {

enum ScriptFlag : std::uint8_t {
  kNoWrites = 1U << 0,
  kAllowOom = 1U << 1,
  kAllowStaleReplica = 1U << 2,
  kNoCluster = 1U << 3,
  kAllowCrossSlotKeys = 1U << 4,
  // The script has no header, so the memory limit is checked at its first write, not before it
  // runs.
  kUndeclaredFlags = 1U << 5,
};

// Element i names the flag with bit i.
inline constexpr std::string_view kScriptFlagNames[] = {"no-writes", "allow-oom", "allow-stale",
                                                        "no-cluster", "allow-cross-slot-keys"};

std::optional<ScriptFlag> find_script_flag(std::string_view name);

// Returns a mask of ScriptFlag.
std::uint32_t parse_script_flags(std::string_view source);

std::string_view parse_library_name(std::string_view source);

// Returns the Lua code. It keeps the header's line feed, so that line numbers are correct.
std::string_view remove_header(std::string_view source);

// The names of libraries and functions consist of letters, digits and underscores.
bool is_valid_name(std::string_view name);

// Returns 40 lowercase hexadecimal digits.
std::string compute_sha1_hex(std::string_view bytes);

}  // namespace keelkv::commands::scripting
