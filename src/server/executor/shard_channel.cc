#include "server/executor/shard_channel.h"

#include <algorithm>

#include "server/executor/large_request.h"

namespace keelkv::server {

bool merge_key_slots(const commands::CommandSpec& spec, commands::Arguments arguments,
                     std::optional<Slot>& slot) {
  const auto merge_slot = [&](Slot key_slot) {
    return std::exchange(slot, key_slot).value_or(key_slot) == key_slot;
  };
  const auto merge_key = [&](std::uint32_t index) {
    return merge_slot(get_key_slot(arguments[index]));
  };
  if (has_single_key(spec)) return merge_key(1);
  if (!spec.has_keys()) return true;
  if (const LargeRequest* owner = LargeRequest::find_owner(arguments)) [[unlikely]] {
    if (const LargeRequest::KeySlots* keys = owner->find_key_slots(arguments.size())) {
      return !keys->slot || (merge_slot(*keys->slot) && !keys->has_several_slots);
    }
  }
  return std::ranges::all_of(commands::get_key_indexes(spec, arguments), merge_key);
}

}  // namespace keelkv::server
