#include "commands/sorted_set_access.h"

#include <algorithm>

namespace keelkv::commands {

void sort_members(std::vector<ScoredMember>& members) {
  if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
}

void store_members(CommandContext& context, std::string_view destination,
                   std::vector<ScoredMember> members, std::string_view event) {
  // Adding 0 turns -0 into 0, as Transaction::set_score() does.
  for (ScoredMember& entry : members) entry.score += 0.0;
  sort_members(members);
  store::SortedSet sorted_set;
  sorted_set.reserve(members.size());
  sorted_set.insert_missing(members);

  Key key = context.transaction.open(destination);
  if (members.empty()) {
    delete_key_and_notify(context, key);
  } else {
    context.transaction.put_sorted_set(key, std::move(sorted_set));
    context.notify_event(kSortedSetEvent, event, destination);
  }
  context.reply.write_integer(members.size());
}

}  // namespace keelkv::commands
