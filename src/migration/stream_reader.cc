#include "migration/stream_reader.h"

#include "commands/argument_parsing.h"

namespace keelkv::migration {

std::string& StreamReader::get_buffer() {
  buffer_.erase(0, read_position_);
  scan_position_ -= std::exchange(read_position_, 0);
  return buffer_;
}

Result<std::size_t> StreamReader::parse_command(std::size_t position) {
  arguments_.clear();
  if (position == buffer_.size()) return 0;
  const resp::ParseResult parsed =
      parser_.parse(std::string_view(buffer_).substr(position), arguments_);
  if (parsed.status == resp::ParseStatus::kError) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse the replication stream: {}",
                      parser_.get_error());
  }
  return parsed.status == resp::ParseStatus::kComplete ? parsed.byte_count : 0;
}

Result<std::optional<StreamReader::Command>> StreamReader::read_command() {
  while (read_position_ == scan_position_ || is_in_transaction_) {
    const bool is_next_command = read_position_ == scan_position_;
    KEELKV_ASSIGN_OR_RETURN(const std::size_t size_bytes, parse_command(scan_position_));
    if (size_bytes == 0) return std::nullopt;
    scan_position_ += size_bytes;
    if (!arguments_.empty() &&
        commands::is_keyword(arguments_[0], is_in_transaction_ ? "exec" : "multi")) {
      is_in_transaction_ = !is_in_transaction_;
    } else if (is_next_command) {
      read_position_ = scan_position_;
      return Command{arguments_, size_bytes};
    }
  }
  KEELKV_ASSIGN_OR_RETURN(const std::size_t size_bytes, parse_command(read_position_));
  read_position_ += size_bytes;
  return Command{arguments_, size_bytes};
}

}  // namespace keelkv::migration
