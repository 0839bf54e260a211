#include "commands/command_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"

namespace keelkv::commands {
namespace {

constexpr int kBucketIndexBits = 11;
constexpr std::size_t kBucketCount = std::size_t{1} << kBucketIndexBits;
// This is how much of a rejected request its error reply quotes.
constexpr std::size_t kMaxQuotedBytes = 128;

std::vector<CommandSpec> collect_family_commands() {
  std::vector<CommandSpec> commands;
  for (const std::span<const CommandSpec> family : {
           get_bitfield_commands(),
           get_bitmap_commands(),
           get_dump_commands(),
           get_token_commands(),
           get_expiry_commands(),
           get_geo_commands(),
           get_hash_commands(),
           get_hash_expiry_commands(),
           get_hyperloglog_commands(),
           get_key_commands(),
           get_lcs_commands(),
           get_list_commands(),
           get_set_commands(),
           get_sort_commands(),
           get_sorted_set_algebra_commands(),
           get_sorted_set_commands(),
           get_sorted_set_range_commands(),
           get_stream_commands(),
           get_stream_group_commands(),
           get_stream_info_commands(),
           get_stream_read_commands(),
           get_string_commands(),
           get_function_commands(),
           get_script_commands(),
           get_scope_commands(),
           get_introspection_commands(),
       }) {
    commands.insert(commands.end(), family.begin(), family.end());
  }
  return commands;
}

std::uint32_t derive_categories(const CommandSpec& spec) {
  std::uint32_t categories = spec.has_flag(kFast) ? kFastCategory : kSlowCategory;
  if (spec.has_flag(kWrite)) categories |= kWriteCategory;
  if (spec.has_flag(kReadOnly) && (spec.categories & kScriptingCategory) == 0) {
    categories |= kReadCategory;
  }
  if (spec.has_flag(kAdmin)) categories |= kAdminCategory | kDangerousCategory;
  if (spec.has_flag(kPubSub)) categories |= kPubSubCategory;
  if (spec.has_flag(kBlocking)) categories |= kBlockingCategory;
  return categories;
}

// A new subcommand of KEELKV with kAdmin is audited unless it is listed as a query.
bool is_audited(const CommandSpec& spec) {
  static constexpr auto kChanges = std::to_array<std::string_view>(
      {"acl|deluser",      "acl|log",          "acl|setuser",    "client|kill",
       "client|pause",     "client|unblock",   "client|unpause", "commandlog|reset",
       "config|resetstat", "config|set",       "flushall",       "flushdb",
       "flushtokens",      "function|delete",  "function|flush", "function|kill",
       "function|load",    "function|restore", "latency|reset",  "migration|begin",
       "migration|end",    "migration|swap",   "monitor",        "script|flush",
       "script|kill",      "script|load",      "shutdown",       "slowlog|reset"});
  static constexpr auto kQueries = std::to_array<std::string_view>({"keelkv|status", "keelkv|top"});
  return spec.name.starts_with("keelkv|")
             ? spec.has_flag(kAdmin) && std::ranges::count(kQueries, spec.name) == 0
             : std::ranges::count(kChanges, spec.name) > 0;
}

// Returns an empty name for a top-level command.
std::string_view get_parent_name(const CommandSpec& spec) {
  const std::size_t separator_index = spec.name.find('|');
  return separator_index == std::string_view::npos ? "" : spec.name.substr(0, separator_index);
}

const CommandSpec* find_subcommand(const CommandSpec& parent, std::string_view name) {
  for (const CommandSpec& subcommand : parent.subcommands) {
    if (is_keyword(name, subcommand.name.substr(parent.name.size() + 1))) return &subcommand;
  }
  return nullptr;
}

// Converts the ASCII letters among the eight bytes of `word`.
std::uint64_t convert_to_lowercase(std::uint64_t word) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  const std::uint64_t low_bits = word & (0x7F * kOnes);
  const std::uint64_t at_least_a = low_bits + ((0x80 - 'A') * kOnes);
  const std::uint64_t above_z = low_bits + ((0x80 - 'Z' - 1) * kOnes);
  return word | ((at_least_a & ~above_z & ~word & (0x80 * kOnes)) >> 2);
}

std::string describe_unknown_command(Arguments arguments) {
  std::string quoted;
  for (const std::string_view argument : arguments.subspan(1)) {
    if (quoted.size() >= kMaxQuotedBytes) break;
    quoted += fmt::format("'{}' ", argument.substr(0, kMaxQuotedBytes - quoted.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}",
                     arguments[0].substr(0, kMaxQuotedBytes), quoted);
}

}  // namespace

CommandTable::CommandTable(std::span<const CommandSpec> session_commands)
    : commands_(collect_family_commands()), buckets_(kBucketCount) {
  commands_.insert(commands_.end(), session_commands.begin(), session_commands.end());
  add_missing_parents();
  // Top-level commands first, then each parent's subcommands as one contiguous run.
  std::ranges::sort(commands_, {}, [](const CommandSpec& spec) {
    return std::pair(get_parent_name(spec), spec.name);
  });
  const auto duplicate = std::ranges::adjacent_find(commands_, {}, &CommandSpec::name);
  KEELKV_CHECK(duplicate == commands_.end(), "command {} has two rows", duplicate->name);
  KEELKV_CHECK(commands_.size() < kBucketCount / 2);
  for (CommandSpec& spec : commands_) {
    spec.index = static_cast<std::uint32_t>(&spec - commands_.data());
    spec.categories |= derive_categories(spec);
    spec.is_audited = is_audited(spec);
    if (!get_parent_name(spec).empty()) continue;
    const NameKey key = make_name_key(spec.name);
    std::size_t index = get_bucket_index(key);
    while (buckets_[index].spec != nullptr) index = (index + 1) % kBucketCount;
    buckets_[index] = {.key = key, .spec = &spec};
  }
  link_subcommands();
}

void CommandTable::add_missing_parents() {
  std::set<std::string_view> missing_names;
  for (const CommandSpec& spec : commands_) missing_names.insert(get_parent_name(spec));
  for (const CommandSpec& spec : commands_) missing_names.erase(spec.name);
  missing_names.erase("");
  for (const std::string_view name : missing_names) {
    commands_.push_back({.name = name, .arity = -2});
  }
}

void CommandTable::link_subcommands() {
  for (CommandSpec& spec : commands_) {
    if (get_parent_name(spec).empty()) continue;
    CommandSpec& parent = commands_[find_top_level_command(get_parent_name(spec))->index];
    spec.parent = &parent;
    parent.subcommands = {&spec - parent.subcommands.size(), parent.subcommands.size() + 1};
  }
}

CommandTable::NameKey CommandTable::make_name_key(std::string_view name) {
  const char* const end = name.data() + name.size();
  if (name.size() >= 8) {
    return {.head = convert_to_lowercase(load_unaligned<std::uint64_t>(name.data())),
            .tail = convert_to_lowercase(load_unaligned<std::uint64_t>(end - 8))};
  }
  std::uint64_t word = 0;
  if (name.size() >= 4) {
    word = load_unaligned<std::uint32_t>(name.data()) |
           (std::uint64_t{load_unaligned<std::uint32_t>(end - 4)} << 32);
  } else {
    for (const char byte : name) word = (word << 8) | static_cast<std::uint8_t>(byte);
  }
  return {.head = convert_to_lowercase(word)};
}

std::size_t CommandTable::get_bucket_index(NameKey key) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return ((key.head + (3 * key.tail)) * kGoldenRatio) >> (64 - kBucketIndexBits);
}

const CommandSpec* CommandTable::find_top_level_command(std::string_view name) const {
  const NameKey key = make_name_key(name);
  for (std::size_t index = get_bucket_index(key);; index = (index + 1) % kBucketCount) {
    const Bucket& bucket = buckets_[index];
    if (bucket.spec == nullptr) return nullptr;
    if (bucket.key == key && bucket.spec->name.size() == name.size() &&
        (name.size() <= sizeof(NameKey) || is_keyword(name, bucket.spec->name))) {
      return bucket.spec;
    }
  }
}

const CommandSpec* CommandTable::find_named_command(Arguments arguments) const {
  const CommandSpec* const spec = find_top_level_command(arguments[0]);
  return spec != nullptr && !spec->subcommands.empty() && arguments.size() > 1
             ? find_subcommand(*spec, arguments[1])
             : spec;
}

[[gnu::flatten]] const CommandSpec* CommandTable::resolve_command(Arguments arguments) const {
  const CommandSpec* const spec = find_named_command(arguments);
  return spec != nullptr && spec->accepts_argument_count(arguments.size()) ? spec : nullptr;
}

std::string CommandTable::describe_rejection(Arguments arguments) const {
  const CommandSpec* spec = find_top_level_command(arguments[0]);
  if (spec == nullptr) return describe_unknown_command(arguments);
  if (!spec->subcommands.empty() && arguments.size() > 1) {
    spec = find_subcommand(*spec, arguments[1]);
    if (spec == nullptr) {
      return fmt::format("ERR unknown subcommand '{}'. Try {} HELP.",
                         arguments[1].substr(0, kMaxQuotedBytes),
                         absl::AsciiStrToUpper(std::string(arguments[0])));
    }
  }
  return fmt::format("ERR wrong number of arguments for '{}' command", spec->name);
}

const CommandSpec* CommandTable::find_command(std::string_view name) const {
  const std::size_t separator_index = name.find('|');
  const CommandSpec* spec = find_top_level_command(name.substr(0, separator_index));
  if (spec == nullptr || separator_index == std::string_view::npos) return spec;
  return find_subcommand(*spec, name.substr(separator_index + 1));
}

}  // namespace keelkv::commands
