#include "server/connection/split_block.h"

#include <cstring>

#include "resp/reply_parser.h"
#include "server/executor/session_block.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxCopiedReplyBytes = kMiB;

// Represents bytes of the primary's reply that belong at `output_position`.
struct Insertion {
  std::size_t output_position = 0;
  std::size_t source_offset = 0;
  std::size_t target_offset = 0;  // This includes the sizes of all earlier insertions.
  std::size_t byte_count = 0;
};

// Returns `output` with the `insertions`, which are in order, in the memory of `source`.
std::string merge_in_place(std::string source, const std::vector<Insertion>& insertions,
                           std::size_t inserted_bytes, std::string_view output) {
  source.resize(std::max(source.size(), output.size() + inserted_bytes));
  const auto move_bytes = [&](const Insertion& part) {
    std::memmove(&source[part.target_offset], &source[part.source_offset], part.byte_count);
  };
  for (const Insertion& part : insertions) {
    if (part.target_offset < part.source_offset) move_bytes(part);
  }
  for (auto part = insertions.rbegin(); part != insertions.rend(); ++part) {
    if (part->target_offset > part->source_offset) move_bytes(*part);
  }
  std::size_t position = 0;
  for (const Insertion& part : insertions) {
    const std::size_t gap_bytes = part.output_position - position;
    position += output.copy(&source[part.target_offset - gap_bytes], gap_bytes, position);
  }
  source.resize(position + inserted_bytes);
  source.append(output.substr(position));
  return source;
}

}  // namespace

bool SplitBlock::executes_on_primary(const commands::CommandSpec& spec) {
  return !is_connection_command(spec) || spec.has_flag(commands::kNoAuth);
}

void SplitBlock::execute_connection_commands(Session& client) {
  resp::ReplyWriter& output = client.get_reply();
  std::string_view replies = *primary_reply_;
  resp::ReplyToken header;
  const std::size_t header_bytes = resp::parse_reply_token(replies, header).byte_count;
  if (header.type != resp::ReplyType::kArray) return output.write_raw(replies);
  replies.remove_prefix(header_bytes);
  output.write_array_header(queue_->commands.size());
  SessionBlock session_block(client);
  std::vector<Insertion> insertions;
  std::size_t inserted_bytes = 0;
  for (const QueuedCommand& command : queue_->commands) {
    const commands::CommandSpec& spec = *command.spec;
    const std::size_t reply_bytes =
        executes_on_primary(spec) ? resp::ReplyFramer().find_reply_end(replies).byte_count : 0;
    // The reply of PING depends on the connection's subscriptions.
    if (is_connection_command(spec) || spec.name == "ping") {
      session_block.execute_command(command);
    } else if (primary_reply_->size() <= kMaxCopiedReplyBytes) {
      output.write_raw(replies.substr(0, reply_bytes));
    } else {
      insertions.push_back({output.get_position(), primary_reply_->size() - replies.size(),
                            output.get_position() + inserted_bytes, reply_bytes});
      inserted_bytes += reply_bytes;
    }
    replies.remove_prefix(reply_bytes);
  }
  if (insertions.empty()) return;
  std::string& buffer = client.get_output().get_gate().get_buffer();
  buffer = merge_in_place(*std::move(primary_reply_), insertions, inserted_bytes, buffer);
}

}  // namespace keelkv::server
