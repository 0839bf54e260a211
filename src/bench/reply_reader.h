// Reads the replies to one request, a token at a time.
#pragma once

#include <cstdint>
#include <string_view>

#include "resp/numbers.h"
#include "resp/reply_parser.h"

namespace keelkv::bench {

class ReplyReader {
 public:
  explicit ReplyReader(std::string_view replies) : input_(replies) {}

  // Each returns a value that no check accepts if the next token has another type.
  std::string_view read_string() {
    const resp::ReplyToken token = read_token();
    return token.type == resp::ReplyType::kBulkString ? token.text : std::string_view();
  }
  std::string_view read_status() {
    const resp::ReplyToken token = read_token();
    return token.type == resp::ReplyType::kSimpleString ? token.text : std::string_view();
  }
  std::int64_t read_integer() {
    const resp::ReplyToken token = read_token();
    return token.type == resp::ReplyType::kInteger ? token.integer : -1;
  }
  std::size_t read_array_size() { return read_token().element_count; }

  // Servers print some whole scores with an exponent.
  std::int64_t read_score() {
    const double score = resp::parse_double(read_string()).value_or(-1);
    return score >= 0 && score < 0x1p53 ? static_cast<std::int64_t>(score) : -1;
  }

 private:
  resp::ReplyToken read_token() {
    resp::ReplyToken token;
    const resp::ParseResult result = resp::parse_reply_token(input_, token);
    if (result.status != resp::ParseStatus::kComplete) return {};
    input_.remove_prefix(result.byte_count);
    return token;
  }

  std::string_view input_;
};

}  // namespace keelkv::bench
