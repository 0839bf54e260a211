// One attempt to win an epoch: sends the Prepare, and collects the promises.
#pragma once

#include <map>
#include <vector>

#include "log/client/client_context.h"
#include "log/client/election.h"

namespace keelkv::log {

class Candidacy {
 public:
  Candidacy(ClientContext& context, ShardId shard_id, Election election, MonotonicTime now)
      : context_(context), shard_id_(shard_id), election_(std::move(election)), start_time_(now) {
    for (std::size_t index = 0; index < kParticipantCount; ++index) {
      const NodeAddress* node =
          find_participant(election_.get_prepare().proposed_membership, index);
      if (node != nullptr) connections_.try_emplace(index, context, *node);
    }
    send_to_participants(election_.get_prepare());
    for (const Election::NonMember& non_member : election_.get_non_members()) {
      non_member_connections_.emplace_back(context, non_member.node);
    }
    query_non_members();
  }

  const Election& get_election() const { return election_; }
  MonotonicTime get_start_time() const { return start_time_; }
  ConnectionId get_connection(std::size_t index) const { return connections_.at(index).get_id(); }

  void handle_prepare_result(ConnectionId connection, const PrepareResult& result) {
    for (const auto& [index, handle] : connections_) {
      if (handle.get_id() == connection) election_.record_result(index, result);
    }
    for (std::size_t index = 0; index < non_member_connections_.size(); ++index) {
      if (non_member_connections_[index].get_id() != connection) continue;
      election_.record_non_member_result(index, result);
    }
  }

  // A non-member refuses the Prepare, and the refusal carries its status. Call this periodically,
  // because the connections to the non-members are opened only for this election.
  void query_non_members() {
    for (std::size_t index = 0; index < non_member_connections_.size(); ++index) {
      if (election_.get_non_members()[index].has_answered) continue;
      context_.send(non_member_connections_[index].get_id(), shard_id_, election_.get_prepare());
    }
  }

  // Keeps other candidates off while a slow disk syncs the promise. Returns when to call it again.
  MonotonicTime renew_promise_leases(MonotonicTime now) {
    const Duration interval = context_.get_options().lease_duration / kRenewalsPerLease;
    if (now >= renewal_time_ + interval) {
      renewal_time_ = now;
      query_non_members();
      const LeaseClaim claim{shard_id_, election_.get_epoch(), election_.get_prepare().proposer,
                             true};
      for (const auto& [index, connection] : connections_) {
        context_.add_lease_claim(connection.get_id(), claim);
      }
    }
    return renewal_time_ + interval;
  }

  // Makes a member whose committed records conflict with the adopted log quarantine them, so that
  // no copy loads them again. Precondition: the election is won.
  void announce_adopted_log() {
    Lead lead{.epoch = election_.get_epoch(),
              .proposer = election_.get_prepare().proposer,
              .leader_name = context_.get_options().node_name,
              .membership = election_.get_elected_membership(),
              .history = election_.get_adopted_history(),
              .exclusion = election_.get_prepare().exclusion};
    lead.history.append_epoch({lead.epoch, election_.get_adopted_end().lsn + 1});
    send_to_participants(std::move(lead));
  }

  // Frees the promisers for other candidates. This ends all of the proposer's leases.
  void release_promises() {
    send_to_participants(Release{election_.get_epoch(), election_.get_prepare().proposer});
  }

 private:
  void send_to_participants(const MessageBody& body) {
    for (const auto& [index, connection] : connections_) {
      context_.send(connection.get_id(), shard_id_, body);
    }
  }

  ClientContext& context_;
  const ShardId shard_id_;
  Election election_;
  const MonotonicTime start_time_;
  MonotonicTime renewal_time_ = start_time_;
  std::map<std::size_t, ConnectionHandle> connections_;  // The keys are participant indexes.
  std::vector<ConnectionHandle> non_member_connections_;
};

}  // namespace keelkv::log
