#include "commands/command_spec.h"

#include <algorithm>

#include "resp/numbers.h"

namespace keelkv::commands {

KeyIndexes get_key_indexes(const CommandSpec& spec, Arguments arguments) {
  const KeySpec& keys = spec.keys;
  const int argument_count = static_cast<int>(arguments.size());
  KeyIndexes indexes;
  if (keys.first != 0) {
    const int last = keys.last < 0 ? argument_count + keys.last : keys.last;
    for (int index = keys.first; index <= std::min(last, argument_count - 1); index += keys.step) {
      indexes.push_back(index);
    }
  }
  if (keys.count_index != 0 && keys.count_index < argument_count) {
    const std::int64_t key_count = resp::parse_int64(arguments[keys.count_index]).value_or(0);
    if (key_count < argument_count - keys.count_index) {
      for (int offset = 1; offset <= key_count; ++offset) {
        indexes.push_back(keys.count_index + offset);
      }
    }
  }
  if (keys.find_keys != nullptr) keys.find_keys(arguments, indexes);
  return indexes;
}

bool may_write_key(const CommandSpec& spec, std::size_t position) {
  if (spec.has_flag(kWritesFirstKey)) return position == 0;
  if (spec.has_flag(kWritesSecondKey)) return position == 1;
  return spec.has_flag(kWrite | kMayWrite);
}

bool has_key_pattern(const CommandSpec& spec, Arguments arguments) {
  const auto is_pattern = [](std::string_view argument) { return argument.contains('*'); };
  return spec.has_flag(kReadsByPattern) && std::ranges::any_of(arguments.subspan(2), is_pattern);
}

bool uses_only_declared_keys(const CommandSpec& spec, Arguments arguments) {
  return spec.handler != nullptr && spec.has_keys() && !spec.has_flag(kChannelKeys | kNoFork) &&
         (spec.categories & (kScriptingCategory | kTransactionCategory)) == 0 &&
         !has_key_pattern(spec, arguments);
}

}  // namespace keelkv::commands
