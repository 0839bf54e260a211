#include "commands/scripting/script_header.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <vector>

#include "commands/argument_parsing.h"

namespace keelkv::commands::scripting {
namespace {

constexpr std::string_view kHeaderPrefix = "#!";

// Omits empty parts.
std::vector<std::string_view> split_text(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const std::string_view part = text.substr(0, text.find_first_of(separators));
    if (!part.empty()) parts.push_back(part);
    text.remove_prefix(std::min(part.size() + 1, text.size()));
  }
  return parts;
}

struct Header {
  std::string_view engine;
  std::vector<std::string_view> options;
};

// `source` starts with kHeaderPrefix.
Header split_header(std::string_view source, std::string_view error) {
  if (!source.contains('\n')) throw_error("{}", error);
  const auto words = split_text(source.substr(0, source.find('\n')), " \t\r");
  return {words[0].substr(kHeaderPrefix.size()), {words.begin() + 1, words.end()}};
}

}  // namespace

std::optional<ScriptFlag> find_script_flag(std::string_view name) {
  for (std::size_t bit = 0; bit < std::size(kScriptFlagNames); ++bit) {
    if (is_keyword(name, kScriptFlagNames[bit])) return static_cast<ScriptFlag>(1U << bit);
  }
  return std::nullopt;
}

std::uint32_t parse_script_flags(std::string_view source) {
  constexpr std::string_view kOption = "flags=";
  if (!source.starts_with(kHeaderPrefix)) return kUndeclaredFlags;
  const Header header = split_header(source, "ERR Invalid script shebang");
  std::uint32_t flags = 0;
  for (const std::string_view option : header.options) {
    if (!option.starts_with(kOption)) throw_error("ERR Unknown lua shebang option: {}", option);
    for (const std::string_view name : split_text(option.substr(kOption.size()), ",")) {
      const std::optional<ScriptFlag> flag = find_script_flag(name);
      if (!flag) throw_error("ERR Unexpected flag in script shebang: {}", name);
      flags |= *flag;
    }
  }
  if (!is_keyword(header.engine, "lua")) {
    throw_error("ERR Could not find scripting engine '{}'", header.engine);
  }
  return flags;
}

std::string_view parse_library_name(std::string_view source) {
  constexpr std::string_view kOption = "name=";
  if (!source.starts_with(kHeaderPrefix)) throw_error("ERR Missing library metadata");
  const Header header = split_header(source, "ERR Invalid library metadata");
  std::optional<std::string_view> name;
  for (const std::string_view option : header.options) {
    if (!is_keyword(option.substr(0, kOption.size()), kOption)) {
      throw_error("ERR Invalid metadata value given: {}", option);
    }
    if (name) throw_error("ERR Invalid metadata value, name argument was given multiple times");
    name = option.substr(kOption.size());
    if (name->size() >= 2 && name->starts_with('"') && name->ends_with('"')) {
      name = name->substr(1, name->size() - 2);
    }
  }
  if (!name) throw_error("ERR Library name was not given");
  if (!is_valid_name(*name)) {
    throw_error(
        "ERR Library names can only contain letters, numbers, or underscores(_) and must be at "
        "least one character long");
  }
  if (!is_keyword(header.engine, "lua")) throw_error("ERR Engine '{}' not found", header.engine);
  return *name;
}

std::string_view remove_header(std::string_view source) {
  return source.starts_with(kHeaderPrefix) ? source.substr(source.find('\n')) : source;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '_';
  });
}

std::string compute_sha1_hex(std::string_view bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace keelkv::commands::scripting
