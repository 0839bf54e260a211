#include "commands/sorted_set_access.h"

#include <algorithm>

namespace keelkv::commands {

void remove_ranks(CommandContext& context, Key& key, std::size_t first_rank, std::size_t count) {
  // The transaction copies the remaining members instead if those are fewer.
  const store::SortedSet& sorted_set = *key.get_sorted_set();
  add_removal_work(context, sorted_set, std::min(count, sorted_set.size() - count), kChangeWork);
  context.transaction.remove_ranks(key, first_rank, count);
}

void visit_in_order(std::vector<ScoredMember>& members, store::SortedSet::Visitor visit) {
  if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
  std::ignore = std::ranges::all_of(members, visit);
}

void store_members(CommandContext& context, std::string_view destination, std::size_t count,
                   store::MemberProducer produce, std::string_view event) {
  constexpr std::size_t kMinOverheadBytes = 24;
  constexpr std::size_t kCheckIntervalBytes = 64 * kKiB;
  const auto produce_within_limits = [&](store::SortedSet::Visitor visit) {
    std::size_t unchecked_bytes = 0;
    produce([&](const ScoredMember& entry) {
      unchecked_bytes += entry.member.size();
      if (unchecked_bytes >= kCheckIntervalBytes) {
        context.add_byte_work(unchecked_bytes);
        reserve_result_memory(context, std::exchange(unchecked_bytes, 0));
      }
      return visit(entry);
    });
  };

  context.add_byte_work(count * kMinOverheadBytes);
  reserve_result_memory(context, count * kMinOverheadBytes);
  Key key = context.transaction.open(destination);
  if (count == 0) {
    delete_key_and_notify(context, key);
  } else {
    context.transaction.build_sorted_set(key, count, produce_within_limits);
    context.notify_event(kSortedSetEvent, event, destination);
  }
  context.reply.write_integer(count);
}

}  // namespace keelkv::commands
