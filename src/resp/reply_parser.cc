#include "resp/reply_parser.h"

#include <fmt/format.h>

#include <limits>
#include <optional>

#include "resp/numbers.h"

namespace keelkv::resp {
namespace {

constexpr ParseResult kErrorResult{.status = ParseStatus::kError};
constexpr std::int64_t kMaxLength = std::numeric_limits<std::uint32_t>::max();

ParseResult make_complete_result(std::size_t byte_count) {
  return {.status = ParseStatus::kComplete, .byte_count = byte_count};
}

// Completes a token whose first line, of `header_bytes`, holds a byte count or an element count.
ParseResult parse_sized_token(ReplyType type, std::string_view input, std::size_t header_bytes,
                              ReplyToken& token) {
  const std::optional<std::int64_t> length = parse_int64(input.substr(1, header_bytes - 3));
  if (!length || *length < -1 || *length > kMaxLength) return kErrorResult;
  if (*length == -1) {
    token = {};
    return make_complete_result(header_bytes);
  }
  const auto size = static_cast<std::size_t>(*length);
  if (type >= ReplyType::kArray) {
    token = {.type = type, .element_count = type == ReplyType::kMap ? 2 * size : size};
    return make_complete_result(header_bytes);
  }
  const std::size_t byte_count = header_bytes + size + 2;
  if (byte_count > input.size()) return {.byte_count = byte_count};
  if (input.substr(byte_count - 2, 2) != "\r\n") return kErrorResult;
  token = {.type = type, .text = input.substr(header_bytes, size)};
  return make_complete_result(byte_count);
}

ParseResult parse_nested_reply(std::string_view input, int depth, Reply& reply) {
  if (depth > kMaxReplyDepth) return kErrorResult;
  ReplyToken token;
  ParseResult result = parse_reply_token(input, token);
  if (result.status != ParseStatus::kComplete) return result;
  reply = {.type = token.type, .text = std::string(token.text), .integer = token.integer};
  for (std::size_t index = 0; index < token.element_count; ++index) {
    const ParseResult element_result = parse_nested_reply(input.substr(result.byte_count),
                                                          depth + 1, reply.elements.emplace_back());
    result.status = element_result.status;
    result.byte_count += element_result.byte_count;
    if (result.status != ParseStatus::kComplete) break;
  }
  return result;
}

std::string format_elements(const Reply& reply) {
  std::string text;
  for (std::size_t index = 0; index < reply.elements.size(); ++index) {
    if (index > 0) text += reply.type == ReplyType::kMap && index % 2 == 1 ? ": " : ", ";
    text += format_reply(reply.elements[index]);
  }
  return text;
}

}  // namespace

ParseResult parse_reply_token(std::string_view input, ReplyToken& token) {
  const std::size_t line_feed_index = input.find('\n');
  if (line_feed_index == std::string_view::npos) return {.byte_count = input.size() + 1};
  if (line_feed_index < 2 || input[line_feed_index - 1] != '\r') return kErrorResult;
  const std::size_t line_bytes = line_feed_index + 1;
  const std::string_view line = input.substr(1, line_bytes - 3);
  const auto accept_token = [&](const ReplyToken& parsed) {
    token = parsed;
    return make_complete_result(line_bytes);
  };
  switch (input.front()) {
    case '+':
      return accept_token({.type = ReplyType::kSimpleString, .text = line});
    case '-':
      return accept_token({.type = ReplyType::kError, .text = line});
    case ',':
      return accept_token({.type = ReplyType::kDouble, .text = line});
    case '(':
      return accept_token({.type = ReplyType::kBigNumber, .text = line});
    case '_':
      return accept_token({});
    case '#':
      return accept_token({.type = ReplyType::kBoolean, .integer = line == "t" ? 1 : 0});
    case ':': {
      const std::optional<std::int64_t> value = parse_int64(line);
      return value ? accept_token({.type = ReplyType::kInteger, .integer = *value}) : kErrorResult;
    }
    case '$':
      return parse_sized_token(ReplyType::kBulkString, input, line_bytes, token);
    case '=':
      return parse_sized_token(ReplyType::kVerbatimString, input, line_bytes, token);
    case '!':
      return parse_sized_token(ReplyType::kError, input, line_bytes, token);
    case '*':
      return parse_sized_token(ReplyType::kArray, input, line_bytes, token);
    case '~':
      return parse_sized_token(ReplyType::kSet, input, line_bytes, token);
    case '%':
      return parse_sized_token(ReplyType::kMap, input, line_bytes, token);
    case '>':
      return parse_sized_token(ReplyType::kPush, input, line_bytes, token);
    default:
      return kErrorResult;
  }
}

ParseResult ReplyFramer::find_reply_end(std::string_view input) {
  while (remaining_token_count_ > 0) {
    ReplyToken token;
    const ParseResult result = parse_reply_token(input.substr(offset_), token);
    if (result.status != ParseStatus::kComplete) {
      return {.status = result.status, .byte_count = offset_ + result.byte_count};
    }
    offset_ += result.byte_count;
    remaining_token_count_ = remaining_token_count_ - 1 + token.element_count;
  }
  const ParseResult result = make_complete_result(offset_);
  *this = {};
  return result;
}

ParseResult parse_reply(std::string_view input, Reply& reply) {
  return parse_nested_reply(input, 0, reply);
}

std::string format_reply(const Reply& reply) {
  switch (reply.type) {
    case ReplyType::kNull:
      return "nil";
    case ReplyType::kError:
      return "-" + reply.text;
    case ReplyType::kInteger:
      return std::to_string(reply.integer);
    case ReplyType::kBoolean:
      return reply.integer != 0 ? "true" : "false";
    case ReplyType::kBulkString:
    case ReplyType::kVerbatimString:
      return fmt::format("\"{}\"", reply.text);
    case ReplyType::kMap:
      return fmt::format("{{{}}}", format_elements(reply));
    case ReplyType::kArray:
    case ReplyType::kSet:
    case ReplyType::kPush:
      return fmt::format("[{}]", format_elements(reply));
    default:
      return reply.text;
  }
}

}  // namespace keelkv::resp
