// One session's view of its WitnessRecord: what the earlier sessions of the copy have known, and
// what the next one will.
#pragma once

#include "log/client/client_context.h"
#include "log/client/election.h"
#include "log/client/witness_store.h"

namespace keelkv::log {

class Witness {
 public:
  Witness(ClientContext& context, ShardId shard_id, ProposerId proposer);
  Witness(const Witness&) = delete;
  ~Witness();

  // Returns what an earlier session has recorded about `node_name`, once. It applies to one
  // incarnation of that node, so it needs no check of the cluster ID.
  std::optional<WitnessedMember> take_earlier_member(std::string_view node_name);

  // Returns the position that an earlier session has applied and this one has not, or {0, 0}.
  Position get_earlier_commit() const;
  // Forgets that position if all of `reports` lack it, because no holder can return then.
  void check_earlier_commit(const MemberReports& reports);

  // This is on the path of every commit.
  void record_commit(Position applied) {
    applied_ = applied;
    if (applied < record_.commit) return;
    record_.commit = {};
    if (slot_ != nullptr) slot_->store_commit(applied);
  }

  void record_members(std::vector<WitnessedMember> members);

 private:
  bool has_own_record() const;

  ClientContext& context_;
  const ProposerId proposer_;
  WitnessStore* const store_;  // It may be null.
  // Its `commit` is that of an earlier session, until `applied_` has reached it.
  WitnessRecord record_;
  std::vector<WitnessedMember> earlier_members_;
  bool has_earlier_record_ = false;
  Position applied_;
  WitnessSlot* slot_ = nullptr;
};

}  // namespace keelkv::log
