#include "server/command_log.h"

#include <fmt/format.h>

namespace keelkv::server {
namespace {

std::string abbreviate_argument(std::string_view argument) {
  if (argument.size() <= CommandLog::kMaxArgumentBytes) return std::string(argument);
  return fmt::format("{}... ({} more bytes)", argument.substr(0, CommandLog::kMaxArgumentBytes),
                     argument.size() - CommandLog::kMaxArgumentBytes);
}

}  // namespace

void CommandLog::add_entry(Entry entry, resp::Arguments arguments, std::size_t max_entry_count) {
  entry.id = next_id_++;
  if (!entries_.empty() && entries_.front().time == entry.time)
    entry.index_in_millisecond = entries_.front().index_in_millisecond + 1;
  const std::size_t kept_count =
      arguments.size() > kMaxArgumentCount ? kMaxArgumentCount - 1 : arguments.size();
  for (const std::string_view argument : arguments.first(kept_count)) {
    entry.arguments.push_back(abbreviate_argument(argument));
  }
  if (kept_count < arguments.size()) {
    entry.arguments.push_back(
        fmt::format("... ({} more arguments)", arguments.size() - kept_count));
  }
  entries_.push_front(std::move(entry));
  if (entries_.size() > max_entry_count) entries_.resize(max_entry_count);
}

}  // namespace keelkv::server
