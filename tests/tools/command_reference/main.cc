// usage: build/command_reference > docs/developers/commands.md
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "commands/command_table.h"
#include "server/commands/session_commands.h"

namespace keelkv::commands {
namespace {

constexpr std::string_view kIntroduction = R"(# Commands

Generated from the command table by `build/command_reference > docs/developers/commands.md`.

Arguments, replies and error messages are those of Valkey 9.1, except as listed in
[Compatibility](compatibility.md). `[a | b]` is optional, `(a | b)` is a choice and `...` repeats.

| Property | Meaning |
|---|---|
| write | Runs on the primary. Its reply waits until two sites have stored it. |
| read | Also runs on a replica after `READONLY` |
| grows | Refused at the memory limit |
| blocking | Can wait, except in `MULTI` and in scripts |
| admin | Belongs to the ACL category `@admin` |
| no scripts | Scripts cannot call it |
)";

struct Section {
  std::string_view title;
  // A command is listed in the first section with one of its categories.
  std::uint32_t categories = 0;
};

constexpr Section kSections[] = {{"Strings", kStringCategory},
                                 {"Keys", kKeyspaceCategory},
                                 {"Hashes", kHashCategory},
                                 {"Lists", kListCategory},
                                 {"Sets", kSetCategory},
                                 {"Sorted sets", kSortedSetCategory},
                                 {"Streams", kStreamCategory},
                                 {"Geospatial indexes", kGeoCategory},
                                 {"Bitmaps", kBitmapCategory},
                                 {"HyperLogLog", kHyperLogLogCategory},
                                 {"Transactions", kTransactionCategory},
                                 {"Scripts and functions", kScriptingCategory},
                                 {"Pub/Sub", kPubSubCategory},
                                 {"Connections", kConnectionCategory},
                                 {"Server and cluster", ~0U}};

constexpr std::pair<CommandFlag, std::string_view> kProperties[] = {
    {kWrite, "write"},       {kReadOnly, "read"}, {kDenyOom, "grows"},
    {kBlocking, "blocking"}, {kAdmin, "admin"},   {kNoScript, "no scripts"}};

std::string format_row(const CommandSpec& spec) {
  std::string usage = absl::AsciiStrToUpper(std::string(spec.name));
  std::ranges::replace(usage, '|', ' ');
  if (!spec.syntax.empty()) usage += ' ';
  for (const char byte : spec.syntax) usage += byte == '|' ? "\\|" : std::string(1, byte);
  std::vector<std::string_view> properties;
  for (const auto& [flag, name] : kProperties) {
    if (spec.has_flag(flag)) properties.push_back(name);
  }
  return fmt::format("| `{}` | {} |\n", usage, fmt::join(properties, ", "));
}

void print_reference() {
  const CommandTable table(server::collect_session_commands());
  std::vector<const CommandSpec*> remaining;
  for (const CommandSpec& spec : table.get_commands()) {
    const bool is_executable = spec.handler != nullptr || spec.session_handler != nullptr;
    // The rows that end in a colon, or are "post", only reject HTTP requests.
    const bool is_http_guard = spec.name.ends_with(':') || spec.name == "post";
    if (is_executable && !is_http_guard && !spec.name.ends_with("|help"))
      remaining.push_back(&spec);
  }
  std::ranges::sort(remaining, {}, &CommandSpec::name);
  fmt::print("{}", kIntroduction);
  for (const Section& section : kSections) {
    fmt::print("\n## {}\n\n| Command | Properties |\n|---|---|\n", section.title);
    const auto is_member = [&](const CommandSpec* spec) {
      return (spec->categories & section.categories) != 0;
    };
    for (const CommandSpec* spec : remaining) {
      if (is_member(spec)) fmt::print("{}", format_row(*spec));
    }
    std::erase_if(remaining, is_member);
  }
}

}  // namespace
}  // namespace keelkv::commands

int main() { keelkv::commands::print_reference(); }
