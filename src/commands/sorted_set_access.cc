#include "commands/sorted_set_access.h"

#include <algorithm>

namespace keelkv::commands {

void remove_ranks(CommandContext& context, Key& key, std::size_t first_rank, std::size_t count) {
  // The transaction copies the remaining members instead if those are fewer.
  const store::SortedSet& sorted_set = *key.get_sorted_set();
  add_element_work(context, sorted_set, std::min(count, sorted_set.size() - count), kChangeWork);
  context.transaction.remove_ranks(key, first_rank, count);
}

void sort_members(std::vector<ScoredMember>& members) {
  if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
}

void store_members(CommandContext& context, std::string_view destination,
                   std::vector<ScoredMember> members, std::string_view event) {
  constexpr std::size_t kMinOverheadBytes = 24;
  std::size_t byte_count = 0;
  for (ScoredMember& entry : members) {
    // Adding 0 turns -0 into 0, as Transaction::set_score() does.
    entry.score += 0.0;
    byte_count += kMinOverheadBytes + entry.member.size();
  }
  context.add_byte_work(byte_count);
  check_available_memory(context, byte_count);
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
