// Decodes RESP2 and RESP3 replies, either as tokens without allocation or as a tree.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "resp/request_parser.h"

namespace keelkv::resp {

enum class ReplyType : std::uint8_t {
  kNull,
  kSimpleString,
  kError,
  kInteger,
  kBulkString,
  kBoolean,
  kDouble,
  kBigNumber,
  kVerbatimString,
  kArray,
  kSet,
  kMap,
  kPush,
};

// Represents a scalar, or the header of an aggregate.
struct ReplyToken {
  ReplyType type = ReplyType::kNull;
  // This is the content of a string, error, double or big number. A verbatim string includes its
  // "txt:".
  std::string_view text;
  // This is the value of an integer or boolean.
  std::int64_t integer = 0;
  // The number of values that follow an aggregate's header: two for each pair of a map.
  std::size_t element_count = 0;
};

// Parses the token at the start of `input`. `token.text` points into `input`.
ParseResult parse_reply_token(std::string_view input, ReplyToken& token);

// Finds where a reply ends. Total time is linear in the input, however it is fragmented.
class ReplyFramer {
 public:
  // Measures the reply at the start of `input`. After kIncomplete, call again with the same bytes
  // followed by more.
  ParseResult find_reply_end(std::string_view input);

 private:
  std::size_t offset_ = 0;
  std::size_t remaining_token_count_ = 1;
};

// Represents a decoded reply that owns its data. The members have the meaning of ReplyToken's.
struct Reply {
  ReplyType type = ReplyType::kNull;
  std::string text;
  std::int64_t integer = 0;
  // A map alternates keys and values.
  std::vector<Reply> elements;

  bool is_error() const { return type == ReplyType::kError; }
  bool is_null() const { return type == ReplyType::kNull; }
  bool operator==(const Reply&) const = default;
};

inline constexpr int kMaxReplyDepth = 1024;

// Parses the reply at the start of `input`. Nesting beyond kMaxReplyDepth is an error.
ParseResult parse_reply(std::string_view input, Reply& reply);

// Renders `reply` on one line for messages and tests: OK, 5, "text", nil, [1, "a"], {"k": "v"},
// -ERR cause.
std::string format_reply(const Reply& reply);

}  // namespace keelkv::resp
