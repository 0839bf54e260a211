// This file provides helpers shared by the sorted-set and geo command families.
#pragma once

#include <string_view>
#include <vector>

#include "commands/command_context.h"
#include "commands/key_access.h"
#include "store/types/sorted_set.h"

namespace keelkv::commands {

using store::ScoredMember;

inline store::SortedSetView open_sorted_set_view(CommandContext& context, std::string_view name) {
  return check_view_type(context.transaction.open_sorted_set(name));
}

// Writes an array of members, in one of the three layouts that sorted-set replies have.
class MemberArrayWriter {
 public:
  enum class Layout : std::uint8_t { kMembers, kFlatPairs, kNestedPairs };

  // The layout of commands with a WITHSCORES option.
  static Layout select_layout(const resp::ReplyWriter& reply, bool includes_scores) {
    if (!includes_scores) return Layout::kMembers;
    return reply.is_resp3() ? Layout::kNestedPairs : Layout::kFlatPairs;
  }

  // Writes the header. The caller then writes `member_count` members.
  MemberArrayWriter(resp::ReplyWriter& reply, Layout layout, std::size_t member_count)
      : reply_(reply), layout_(layout) {
    reply.write_array_header(layout == Layout::kFlatPairs ? 2 * member_count : member_count);
  }

  void write_member(std::string_view member, double score) const {
    if (layout_ == Layout::kNestedPairs) reply_.write_array_header(2);
    reply_.write_bulk_string(member);
    if (layout_ != Layout::kMembers) reply_.write_double(score);
  }

 private:
  resp::ReplyWriter& reply_;
  Layout layout_;
};

// Removes `count` members of the sorted set `key`, from `first_rank` on.
void remove_ranks(CommandContext& context, Key& key, std::size_t first_rank, std::size_t count);

// Sorts `members`, and passes them to `visit`.
void visit_in_order(std::vector<ScoredMember>& members, store::SortedSet::Visitor visit);

// Replaces key `destination` as Transaction::build_sorted_set() does. Reports `event` and replies
// with `count`.
void store_members(CommandContext& context, std::string_view destination, std::size_t count,
                   store::MemberProducer produce, std::string_view event);

// Executes ZADD with `arguments`, which start after the key.
void add_scored_members(CommandContext& context, Arguments arguments);

}  // namespace keelkv::commands
