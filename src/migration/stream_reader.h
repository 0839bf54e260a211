#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "resp/request_parser.h"

namespace keelkv::migration {

// Splits a replication stream into commands. Like a native replica, it returns nothing of a
// transaction before its EXEC has arrived, so a lost source leaves no partial transaction behind.
class StreamReader {
 public:
  struct Command {
    // These are valid until the next call of any method.
    resp::Arguments arguments;
    std::size_t size_bytes = 0;
  };

  // Append the next bytes of the stream to the result.
  std::string& get_buffer();
  // Returns nullopt if more bytes are needed.
  Result<std::optional<Command>> read_command();
  // Returns whether further commands belong to the transaction of the last one.
  bool is_in_transaction() const { return read_position_ != scan_position_; }

 private:
  // Parses the command at `position` into `arguments_`. Returns its size, or 0 if it is incomplete.
  Result<std::size_t> parse_command(std::size_t position);

  resp::RequestParser parser_;
  std::string buffer_;
  std::vector<std::string_view> arguments_;
  std::size_t read_position_ = 0;
  // The commands before this position have been parsed once, in search of an EXEC.
  std::size_t scan_position_ = 0;
  bool is_in_transaction_ = false;
};

}  // namespace keelkv::migration
