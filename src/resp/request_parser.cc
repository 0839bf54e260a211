#include "resp/request_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>
#include <utility>

namespace keelkv::resp {
namespace {

constexpr std::ptrdiff_t kMaxLengthDigitCount = 18;
constexpr std::string_view kLineEndError = "invalid CRLF in request";

struct LengthLine {
  ParseStatus status = ParseStatus::kIncomplete;
  std::size_t length = 0;
  // This points after the CRLF. For kError, it is null unless a valid length is followed by a CR
  // without an LF.
  const char* end = nullptr;
};

// Parses decimal digits followed by CRLF.
inline LengthLine parse_length_line(const char* begin, const char* end) {
  const char* const digits_limit = begin + std::min(end - begin, kMaxLengthDigitCount);
  const char* cursor = begin;
  std::size_t length = 0;
  for (; cursor < digits_limit && *cursor >= '0' && *cursor <= '9'; ++cursor) {
    length = (length * 10) + static_cast<std::size_t>(*cursor - '0');
  }
  if (cursor == end || (cursor + 1 == end && *cursor == '\r')) return {};
  if (cursor == begin || cursor[0] != '\r') return {.status = ParseStatus::kError};
  const ParseStatus status = cursor[1] == '\n' ? ParseStatus::kComplete : ParseStatus::kError;
  return {.status = status, .length = length, .end = cursor + 2};
}

std::string_view describe_length_error(const LengthLine& line, std::string_view length_error) {
  return line.end == nullptr ? length_error : kLineEndError;
}

bool is_space(char byte) { return std::isspace(static_cast<unsigned char>(byte)) != 0; }

// Decodes the escape sequence that follows a backslash between double quotes, and removes it from
// `line`, which must not be empty.
char consume_escape(std::string_view& line) {
  if (line.size() >= 3 && line[0] == 'x') {
    unsigned char byte = 0;
    if (std::from_chars(line.data() + 1, line.data() + 3, byte, 16).ptr == line.data() + 3) {
      line.remove_prefix(3);
      return static_cast<char>(byte);
    }
  }
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kControlBytes = "\n\r\t\b\a";
  const char letter = line.front();
  line.remove_prefix(1);
  const std::size_t index = kLetters.find(letter);
  return index == std::string_view::npos ? letter : kControlBytes[index];
}

// Removes the first word from `line` and returns it without quotes and escapes, or nullopt if a
// quote is not closed.
std::optional<std::string> consume_quoted_word(std::string_view& line) {
  std::string word;
  char open_quote = 0;
  while (!line.empty() && (open_quote != 0 || !is_space(line.front()))) {
    const char byte = line.front();
    line.remove_prefix(1);
    if (open_quote == 0 && (byte == '"' || byte == '\'')) {
      open_quote = byte;
    } else if (open_quote != 0 && byte == open_quote) {
      open_quote = 0;
    } else if (byte == '\\' && !line.empty() &&
               (open_quote == '"' || (open_quote == '\'' && line.front() == '\''))) {
      word += consume_escape(line);
    } else {
      word += byte;
    }
  }
  if (open_quote != 0) return std::nullopt;
  return word;
}

ParseResult make_incomplete_result(std::size_t minimum_bytes) {
  return {.status = ParseStatus::kIncomplete, .byte_count = minimum_bytes};
}

}  // namespace

ParseResult RequestParser::parse(std::string_view input, std::vector<std::string_view>& arguments) {
  if (input.empty()) return make_incomplete_result(1);
  const std::size_t old_argument_count = arguments.size();
  const ParseResult result =
      input.front() == '*' ? parse_array(input, arguments) : parse_inline(input, arguments);
  if (result.status != ParseStatus::kComplete) arguments.resize(old_argument_count);
  return result;
}

ParseResult RequestParser::parse_array(std::string_view input,
                                       std::vector<std::string_view>& arguments) {
  if (progress_.offset != 0) [[unlikely]] {
    const ParseResult result = parse_bulk_strings(input, std::exchange(progress_, {}), nullptr);
    if (result.status != ParseStatus::kComplete) return result;
    if (result.byte_count > limits_.max_split_bytes) {
      progress_.offset = deferred_bytes_ = result.byte_count;
      return make_incomplete_result(result.byte_count);
    }
  }
  const bool is_negative = input.size() > 1 && input[1] == '-';
  const LengthLine line =
      parse_length_line(input.data() + (is_negative ? 2 : 1), input.data() + input.size());
  if (line.status == ParseStatus::kIncomplete) return make_incomplete_result(input.size() + 1);
  const std::size_t argument_count = is_negative ? 0 : line.length;
  if (line.status == ParseStatus::kError)
    return report_error(describe_length_error(line, "invalid multibulk length"));
  if (argument_count > limits_.max_argument_count) {
    return report_error(fmt::format("invalid multibulk length {}, the limit is {}", argument_count,
                                    limits_.max_argument_count));
  }
  const Progress start{.offset = static_cast<std::size_t>(line.end - input.data()),
                       .remaining_argument_count = argument_count};
  if (input.size() > limits_.max_split_bytes) [[unlikely]] {
    return parse_or_defer(input, start, arguments);
  }
  return parse_bulk_strings(input, start, &arguments);
}

ParseResult RequestParser::parse_or_defer(std::string_view input, Progress start,
                                          std::vector<std::string_view>& arguments) {
  const ParseResult result =
      parse_bulk_strings(input.substr(0, limits_.max_split_bytes), start, &arguments);
  return result.status == ParseStatus::kIncomplete ? parse_array(input, arguments) : result;
}

ParseResult RequestParser::parse_bulk_strings(std::string_view input, Progress progress,
                                              std::vector<std::string_view>* arguments) {
  const auto suspend_parsing = [&](std::size_t minimum_bytes) {
    progress_ = progress;
    return make_incomplete_result(minimum_bytes);
  };
  for (; progress.remaining_argument_count > 0; --progress.remaining_argument_count) {
    if (progress.offset >= input.size()) return suspend_parsing(input.size() + 1);
    const char* const header = input.data() + progress.offset;
    if (*header != '$') return report_error(fmt::format("expected '$', got '{}'", *header));
    const LengthLine line = parse_length_line(header + 1, input.data() + input.size());
    if (line.status == ParseStatus::kIncomplete) return suspend_parsing(input.size() + 1);
    if (line.status == ParseStatus::kError)
      return report_error(describe_length_error(line, "invalid bulk length"));
    if (line.length > limits_.max_bulk_bytes) {
      return report_error(fmt::format("invalid bulk length {}, the limit is {} bytes", line.length,
                                      limits_.max_bulk_bytes));
    }
    const std::size_t next_offset =
        static_cast<std::size_t>(line.end - input.data()) + line.length + 2;
    if (next_offset > limits_.max_request_bytes) {
      return report_error(fmt::format("request exceeds {} bytes", limits_.max_request_bytes));
    }
    if (next_offset > input.size()) return suspend_parsing(next_offset);
    if (line.end[line.length] != '\r' || line.end[line.length + 1] != '\n') {
      return report_error(kLineEndError);
    }
    if (arguments != nullptr) arguments->emplace_back(line.end, line.length);
    progress.offset = next_offset;
  }
  return {.status = ParseStatus::kComplete, .byte_count = progress.offset};
}

ParseResult RequestParser::parse_inline(std::string_view input,
                                        std::vector<std::string_view>& arguments) {
  const std::size_t line_size = input.find('\n', std::exchange(progress_, {}).offset);
  if (std::min(line_size, input.size()) > limits_.max_inline_bytes) {
    return report_error("too big inline request");
  }
  if (line_size == std::string_view::npos) {
    progress_.offset = input.size();
    return make_incomplete_result(input.size() + 1);
  }
  for (std::string_view line = input.substr(0, line_size); !line.empty();) {
    const std::string_view word(line.begin(), std::ranges::find_if(line, is_space));
    if (word.find_first_of("\"'") == std::string_view::npos) {
      if (!word.empty()) arguments.push_back(word);
      line.remove_prefix(std::max<std::size_t>(word.size(), 1));
    } else if (std::optional<std::string> unquoted = consume_quoted_word(line)) {
      arguments.emplace_back(unquoted_words_.emplace_front(std::move(*unquoted)));
    } else {
      return report_error("unbalanced quotes in request");
    }
  }
  return {.status = ParseStatus::kComplete, .byte_count = line_size + 1};
}

ParseResult RequestParser::report_error(std::string_view cause) {
  error_ = fmt::format("ERR Protocol error: {}", cause);
  return {.status = ParseStatus::kError};
}

}  // namespace keelkv::resp
