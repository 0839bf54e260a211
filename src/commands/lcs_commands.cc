// This file implements LCS: the longest common subsequence of two strings.
#include <algorithm>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"

namespace keelkv::commands {
namespace {

struct LcsOptions {
  bool returns_length = false;
  bool returns_indexes = false;
  bool includes_match_length = false;
  std::int64_t minimum_match_length = 0;
};

// Represents a run of bytes that is contiguous in both strings.
struct Match {
  std::size_t first_offset = 0;
  std::size_t second_offset = 0;
  std::size_t length = 0;
};

LcsOptions parse_lcs_options(Arguments arguments) {
  LcsOptions options;
  for (ArgumentReader reader(arguments, 3); reader.has_next();) {
    if (reader.accept_keyword("idx")) {
      options.returns_indexes = true;
    } else if (reader.accept_keyword("len")) {
      options.returns_length = true;
    } else if (reader.accept_keyword("withmatchlen")) {
      options.includes_match_length = true;
    } else if (reader.accept_keyword("minmatchlen", 1)) {
      options.minimum_match_length = reader.read_integer();
    } else {
      throw_syntax_error();
    }
  }
  if (options.returns_length && options.returns_indexes) {
    throw_error("ERR If you want both the length and indexes, please just use IDX.");
  }
  return options;
}

// Returns the runs of the subsequence, last first.
std::vector<Match> find_matches(std::string_view first, std::string_view second) {
  const std::size_t column_count = second.size() + 1;
  announce_allocation((first.size() + 1) * column_count * sizeof(std::uint32_t));
  std::vector<std::uint32_t> table((first.size() + 1) * column_count);
  const auto get_length = [&](std::size_t row, std::size_t column) -> std::uint32_t& {
    return table[(row * column_count) + column];
  };
  for (std::size_t row = 1; row <= first.size(); ++row) {
    for (std::size_t column = 1; column <= second.size(); ++column) {
      const std::uint32_t match_length = first[row - 1] == second[column - 1] ? 1 : 0;
      get_length(row, column) =
          std::max({get_length(row - 1, column - 1) + match_length, get_length(row - 1, column),
                    get_length(row, column - 1)});
    }
  }
  std::vector<Match> matches;
  for (std::size_t row = first.size(), column = second.size(); row > 0 && column > 0;) {
    if (first[row - 1] != second[column - 1]) {
      get_length(row - 1, column) > get_length(row, column - 1) ? --row : --column;
      continue;
    }
    const bool extends_match = !matches.empty() && matches.back().first_offset == row &&
                               matches.back().second_offset == column;
    if (!extends_match) matches.emplace_back();
    matches.back() = {--row, --column, matches.back().length + 1};
  }
  return matches;
}

void write_matches(std::vector<Match> matches, const LcsOptions& options,
                   resp::ReplyWriter& reply) {
  std::erase_if(matches, [&](const Match& match) {
    return std::cmp_less(match.length, options.minimum_match_length);
  });
  reply.write_array_header(matches.size());
  for (const Match& match : matches) {
    reply.write_array_header(options.includes_match_length ? 3 : 2);
    for (const std::size_t offset : {match.first_offset, match.second_offset}) {
      reply.write_array_header(2);
      reply.write_integer(offset);
      reply.write_integer(offset + match.length - 1);
    }
    if (options.includes_match_length) reply.write_integer(match.length);
  }
}

std::string_view read_operand(CommandContext& context, std::string_view name) {
  const Key key = context.transaction.open(name);
  if (key.has_other_type(ValueType::kString)) {
    throw_error("ERR The specified keys must contain string values");
  }
  return key.get_string();
}

void execute_lcs(CommandContext& context) {
  const std::string_view first = read_operand(context, context.arguments[1]);
  const std::string_view second = read_operand(context, context.arguments[2]);
  const LcsOptions options = parse_lcs_options(context.arguments);
  const std::size_t max_cell_count =
      context.environment.get_settings().max_string_bytes / sizeof(std::uint32_t);
  if (first.size() + 1 > max_cell_count / (second.size() + 1)) {
    throw_error("ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len");
  }
  constexpr std::size_t kCellsPerWorkUnit = 16;
  context.add_work((first.size() + 1) * (second.size() + 1) / kCellsPerWorkUnit);
  const std::vector<Match> matches = find_matches(first, second);
  std::string subsequence;
  for (std::size_t index = matches.size(); index-- > 0;) {
    subsequence += first.substr(matches[index].first_offset, matches[index].length);
  }
  if (options.returns_indexes) {
    context.reply.write_map_header(2);
    context.reply.write_bulk_string("matches");
    write_matches(matches, options, context.reply);
    context.reply.write_bulk_string("len");
  }
  if (options.returns_indexes || options.returns_length) {
    context.reply.write_integer(subsequence.size());
  } else {
    context.reply.write_bulk_string(subsequence);
  }
}

constexpr RowFactory make_row{kStringCategory};

constexpr CommandSpec kCommands[] = {
    make_row("lcs", -3, kReadOnly, kTwoKeys, execute_lcs,
             "key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]"),
};

}  // namespace

std::span<const CommandSpec> get_lcs_commands() { return kCommands; }

}  // namespace keelkv::commands
