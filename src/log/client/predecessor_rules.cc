#include "log/client/predecessor_rules.h"

#include <algorithm>

namespace keelkv::log {
namespace {

// No commit and no lease has counted such a member.
bool has_never_voted(const Member& member, const LogStatus* status) {
  return status != nullptr && status->incarnation == member.incarnation && status->exists &&
         status->state.voting_incarnation == 0;
}

// An intact member that does not confirm the predecessor may know another successor of it.
bool is_predecessor_disputed(const Member& member, const MemberReports& reports) {
  return std::ranges::any_of(reports, [&member](const LogStatus* status) {
    return status != nullptr && status->exists && !status->state.is_damaged &&
           !confirms_predecessor(status->state.membership, member);
  });
}

}  // namespace

Electorate select_electorate(const Membership& membership, const MemberReports& reports,
                             const MemberReports& predecessor_reports) {
  Electorate electorate{membership, reports};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Member& successor = membership[index];
    const LogStatus* status = predecessor_reports[index];
    if (status == nullptr || !can_vote_for(status->state, status->incarnation, successor) ||
        !has_never_voted(successor, reports[index]) ||
        is_predecessor_disputed(successor, reports)) {
      continue;
    }
    Member& voter = electorate.membership[index];
    voter.node = successor.predecessor->node;
    voter.incarnation = successor.predecessor->incarnation;
    voter.generation = successor.predecessor->generation;
    electorate.reports[index] = status;
  }
  return electorate;
}

}  // namespace keelkv::log
