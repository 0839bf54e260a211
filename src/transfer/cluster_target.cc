#include "transfer/cluster_target.h"

#include "base/slot_tags.h"
#include "transfer/cluster_contents.h"

namespace keelkv::transfer {

// The name ends with the ID of the fence of its pieces. If the process that builds an earlier key
// still runs, it then fails instead of renaming a part of its value.
Result<std::string> ClusterTarget::claim_temporary_name(Slot slot, const std::string& prefix) {
  if (!temporary_names_.contains(slot)) {
    std::set<std::string> names;
    const auto collect_names = [&](std::span<const resp::Reply> page) {
      for (const resp::Reply& name : page) names.insert(name.text);
      return Status();
    };
    // Unlike scan_shard(), this does not depend on the other slots of the shard.
    KEELKV_RETURN_IF_ERROR(client_.confirm_primaries(SlotSet().set(slot)));
    KEELKV_RETURN_IF_ERROR(
        scan_primary(client_, slot, collect_names,
                     fmt::format("{}{}*", get_slot_tag(slot), kTemporaryKeyMarker)));
    temporary_names_[slot] = std::move(names);
  }
  std::set<std::string>& names = temporary_names_[slot];
  for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix);
       name = names.erase(name)) {
    KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(
        {client::make_fence_request(slot, name->substr(prefix.size()))}));
    KEELKV_RETURN_IF_ERROR(client_.execute_idempotent({{slot, {"UNLINK", *name}}}));
  }
  KEELKV_RETURN_IF_ERROR(client_.raise_fences());
  return prefix + client_.get_fence_id();
}

}  // namespace keelkv::transfer
