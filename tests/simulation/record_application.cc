#include "simulation/record_application.h"

#include <deque>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/injection.h"

namespace keelkv::simulation {
namespace {

// An epoch record changes nothing, so a leader need not know where its own ones are.
std::uint64_t apply_record(std::uint64_t state, std::string_view record) {
  return record.empty() ? state : compute_checksum(record, state);
}

}  // namespace

class RecordApplication::Copy final : public log::SessionListener {
 public:
  Copy(RecordApplication& application, SimulatedDataNode& node, ShardId shard_id)
      : application_(application),
        scheduler_(application.scheduler_),
        node_(node),
        shard_id_(shard_id),
        history_(application.histories_[shard_id]),
        early_replies_(application.early_reply_checkers_[shard_id]),
        session_(node.get_log_client().open_session(
            application.cluster_.make_session_options(node, shard_id), *this)) {
    schedule_request();
    session_->set_needs_acknowledgements(application.workload_.uses_early_replies);
    if (application.workload_.mean_snapshot_interval > Duration{}) schedule_snapshot();
  }

  log::LogSession& get_session() { return *session_; }
  std::pair<log::Position, std::uint64_t> get_state() const { return {position_, state_}; }

  void start_handover(const std::string& successor_name) {
    is_handing_over_ = true;
    session_->release_leadership(successor_name);
  }

 private:
  struct Write {
    log::Position position;
    std::string record;
    Duration arrival_time{};
  };
  struct EarlyReply {
    log::Offer offer;
    log::Position position;
    std::uint64_t state = 0;
  };
  struct Read {
    ReadRound round = 0;
    bool is_stale = false;
    Duration arrival_time{};
  };

  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (application_.is_data_loss_allowed_) return;
    scheduler_.report_violation("{}, shard {}: {}", node_.get_name(), shard_id_,
                                fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void schedule_request() {
    const Duration delay =
        scheduler_.draw_duration({}, 2 * application_.workload_.mean_write_interval);
    node_.get_worker().schedule(delay, [this] {
      schedule_request();
      if (!session_->is_leader() || is_handing_over_ || !application_.is_workload_running_) return;
      execute_read();
      for (std::size_t count = 1 + scheduler_.draw_index(3); count > 0; --count) execute_write();
    });
  }

  void execute_write() {
    if (session_->is_backlog_full()) return;
    std::string record = encode(scheduler_.draw_integer());
    // Small records stand for deletions, which a shard admits until its log's space is exhausted.
    const SpaceLevel space_level = session_->get_status().space_level;
    if (space_level == SpaceLevel::kExhausted) return;
    record.resize(space_level == SpaceLevel::kAvailable && scheduler_.draw_chance(0.002)
                      ? scheduler_.draw_index(80 * kKiB) + 16
                      : 16);
    const Lsn lsn = session_->append(record);
    writes_.push_back({{session_->get_epoch(), lsn}, std::move(record), scheduler_.get_time()});
  }

  // A read of the committed state is linearizable if no copy has shown a later state before it.
  void execute_read() {
    // A read also shows the offered records.
    const bool is_stale =
        (position_.lsn < history_.get_commit_lsn() && history_.records.back().state != state_) ||
        session_->get_offered_lsn() < early_replies_.get_pending_lsn();
    reads_.push_back({session_->get_read_round(), is_stale, scheduler_.get_time()});
    release_reads();
    if (!reads_.empty()) session_->request_confirmation(reads_.back().round);
  }

  void release_reads() {
    const ReadRound confirmed_round = session_->get_confirmed_round(node_.get_clock().get_time());
    while (!reads_.empty() && (reads_.front().round <= confirmed_round ||
                               reach_injection_point("bug_skip_lease_check"))) {
      if (reads_.front().is_stale) report("answered a read from a stale state");
      history_.longest_read_latency = std::max(history_.longest_read_latency,
                                               scheduler_.get_time() - reads_.front().arrival_time);
      reads_.pop_front();
    }
  }

  void schedule_snapshot() {
    const Duration delay =
        scheduler_.draw_duration({}, 2 * application_.workload_.mean_snapshot_interval);
    node_.get_worker().schedule(delay, [this] {
      schedule_snapshot();
      if (position_.lsn == 0 || !application_.is_workload_running_) return;
      if (!application_.is_data_loss_allowed_) {
        application_.cluster_.publish_snapshot(node_, shard_id_, {position_, encode(state_)});
      }
      if (application_.workload_.pauses_feeds) pause_feed();
    });
  }

  void pause_feed() {
    session_->pause_feed();
    node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 300ms),
                                [this] { session_->resume_feed(); });
  }

  // Advances the committed state by one record, and compares it with the other copies.
  void commit_record(log::Position position, std::string_view record) {
    if (position.lsn != position_.lsn + 1) {
      scheduler_.report_violation("{} got lsn {} after {}", node_.get_name(), position.lsn,
                                  position_.lsn);
    }
    position_ = position;
    state_ = apply_record(state_, record);
    early_replies_.record_commit(position.lsn, state_);
    if (position.lsn == history_.records.size())
      history_.records.push_back({position.epoch, state_});
    if (position.lsn < history_.records.size() && history_.records[position.lsn].state != state_) {
      report("lsn {} of epoch {} differs from the committed one of epoch {}", position.lsn,
             position.epoch, history_.records[position.lsn].epoch);
    }
  }

  void apply_entry(const log::EntryView& entry, bool is_own) override {
    entry.for_each_record([&](Lsn lsn, std::string_view record) {
      commit_record({entry.header.epoch, lsn}, record);
      if (!is_own) {
        for (Write& write : std::exchange(writes_, {}))
          lost_writes_[write.position.lsn] = write.record;
      } else if (!writes_.empty() && writes_.front().position.lsn == lsn) {
        reach_injection_point("simulation_write_committed_after_demotion");
        if (writes_.front().record != record) report("lsn {} is not its own write", lsn);
        writes_.pop_front();
      }
      if (const auto lost = lost_writes_.extract(lsn); lost && lost.mapped() == record) {
        report("the write at lsn {} committed after it was reported as lost", lsn);
      }
    });
    if (application_.workload_.pauses_feeds && application_.is_workload_running_ &&
        scheduler_.draw_chance(0.002)) {
      pause_feed();
    }
  }

  void handle_leadership_started() override {
    scheduler_.trace("{} leads shard {} in epoch {} from lsn {}", node_.get_name(), shard_id_,
                     session_->get_epoch(), position_.lsn);
    if (!history_.leader_names.emplace(session_->get_epoch(), node_.get_name()).second) {
      report("epoch {} has two leaders", session_->get_epoch());
    }
    if (!writes_.empty()) report("the outcome of its earlier writes is still unknown");
  }

  void handle_commit(Lsn commit_lsn) override {
    while (position_.lsn < commit_lsn) {
      if (writes_.empty() || writes_.front().position.lsn != position_.lsn + 1) {
        commit_record({session_->get_epoch(), position_.lsn + 1}, {});
        continue;
      }
      commit_record(writes_.front().position, writes_.front().record);
      const Duration now = scheduler_.get_time();
      history_.longest_write_latency =
          std::max(history_.longest_write_latency, now - writes_.front().arrival_time);
      writes_.pop_front();
      history_.longest_write_outage =
          std::max(history_.longest_write_outage, now - history_.last_acknowledgement_time);
      history_.last_acknowledgement_time = now;
    }
    position_ = session_->get_commit_position();
  }

  void handle_offer_available(Lsn lsn) override {
    if (!application_.workload_.uses_early_replies) return;
    EarlyReply reply{.state = state_};
    for (const Write& write : writes_) {
      if (write.position.lsn > lsn) break;
      reply.position = write.position;
      reply.state = apply_record(reply.state, write.record);
    }
    for (const auto& gateway : application_.cluster_.get_data_nodes()) {
      const auto offer = session_->make_offer(gateway->get_site(), reply.position.lsn);
      if (!offer) continue;
      reply.offer = *offer;
      send_early_reply(*gateway, reply);
    }
  }

  // Partitions do not hold the reply back, and it may reach a later process of `gateway`.
  void send_early_reply(SimulatedDataNode& gateway, const EarlyReply& reply);

  void handle_member_acknowledgement() override {
    std::erase_if(waiting_replies_, [this](const EarlyReply& reply) {
      const Lsn lsn = reply.position.lsn;
      if (session_->get_durable_lsn(reply.offer) < lsn) return lsn <= position_.lsn;
      if (lsn > history_.get_commit_lsn()) {
        early_replies_.record_release(reply.position, reply.state);
      } else if (history_.records[lsn].state != reply.state) {
        report("released a reply for lsn {}, where another record has committed", lsn);
      }
      return true;
    });
  }

  void handle_status_changed() override { early_replies_.check_elections(); }

  void handle_confirmation() override { release_reads(); }

  void handle_leadership_ended() override {
    scheduler_.trace("{} no longer leads shard {}, at lsn {}", node_.get_name(), shard_id_,
                     position_.lsn);
    reads_.clear();
    is_handing_over_ = false;
  }

  void handle_snapshot_required(bool has_diverged) override {
    scheduler_.trace("{} needs a snapshot of shard {} at lsn {}", node_.get_name(), shard_id_,
                     position_.lsn);
    if (has_diverged) report("diverged at lsn {} without a forced recovery", position_.lsn);
    node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 200ms), [this] {
      const auto snapshot = application_.cluster_.download_snapshot(node_, shard_id_);
      position_ = snapshot ? snapshot->position : log::Position{};
      state_ = snapshot ? *decode<std::uint64_t>(snapshot->bytes) : 0;
      writes_.clear();
      lost_writes_.clear();
      session_->restart_from(position_);
    });
  }

  RecordApplication& application_;
  Scheduler& scheduler_;
  SimulatedDataNode& node_;
  const ShardId shard_id_;
  ShardHistory& history_;
  EarlyReplyChecker& early_replies_;
  std::vector<EarlyReply> waiting_replies_;
  log::Position position_;
  std::uint64_t state_ = 0;
  std::deque<Write> writes_;  // Whose outcome is unknown.
  std::map<Lsn, std::string> lost_writes_;
  std::deque<Read> reads_;
  bool is_handing_over_ = false;
  std::unique_ptr<log::LogSession> session_;
};

class RecordApplication::Node final : public NodeApplication {
 public:
  Node(RecordApplication& application, SimulatedDataNode& node) {
    for (ShardId shard_id = 0; shard_id < application.histories_.size(); ++shard_id) {
      copies_.emplace_back(application, node, shard_id);
    }
  }

  const Copy& get_copy(ShardId shard_id) const { return copies_[shard_id]; }
  Copy& get_copy(ShardId shard_id) { return copies_[shard_id]; }
  log::LogSession& get_session(ShardId shard_id) override {
    return copies_[shard_id].get_session();
  }
  void start_handover(ShardId shard_id, const std::string& successor_name) override {
    copies_[shard_id].start_handover(successor_name);
  }

 private:
  std::deque<Copy> copies_;
};

void RecordApplication::Copy::send_early_reply(SimulatedDataNode& gateway,
                                               const EarlyReply& reply) {
  const Duration delay =
      scheduler_.draw_chance(0.9) ? 1ms : scheduler_.draw_log_uniform_duration(1ms, 1s);
  scheduler_.schedule(delay, [&gateway, reply, shard_id = shard_id_] {
    if (!gateway.is_running()) return;
    Copy& copy = static_cast<Node&>(gateway.get_application()).get_copy(shard_id);
    copy.waiting_replies_.push_back(reply);
    copy.handle_member_acknowledgement();
  });
}

RecordApplication::RecordApplication(Cluster& cluster, RecordWorkload workload)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      workload_(workload),
      histories_(cluster.get_options().shard_count) {
  for (ShardId shard_id = 0; shard_id < histories_.size(); ++shard_id) {
    early_reply_checkers_.emplace_back(cluster, shard_id);
  }
}

std::unique_ptr<NodeApplication> RecordApplication::start_node(SimulatedDataNode& node) {
  return std::make_unique<Node>(*this, node);
}

void RecordApplication::handle_faults_ended() { faults_end_time_ = scheduler_.get_time(); }

bool RecordApplication::is_available() {
  return std::ranges::all_of(histories_, [this](const ShardHistory& history) {
    return history.last_acknowledgement_time > faults_end_time_;
  });
}

bool RecordApplication::has_converged() {
  for (ShardId shard_id = 0; shard_id < histories_.size(); ++shard_id) {
    SimulatedDataNode* leader = cluster_.find_leader(shard_id);
    if (leader == nullptr) return false;
    const auto get_state = [shard_id](const SimulatedDataNode& node) {
      return static_cast<const Node&>(node.get_application()).get_copy(shard_id).get_state();
    };
    const Lsn last_lsn = leader->get_application().get_session(shard_id).get_last_lsn();
    if (get_state(*leader).first.lsn != last_lsn) return false;
    if (early_reply_checkers_[shard_id].get_pending_lsn() != 0) return false;
    if (!is_data_loss_allowed_ && last_lsn != histories_[shard_id].get_commit_lsn()) return false;
    for (const auto& node : cluster_.get_data_nodes()) {
      if (!node->is_running()) continue;
      if (get_state(*node) != get_state(*leader)) return false;
      if (!node->get_application().get_session(shard_id).get_status().is_caught_up) return false;
    }
  }
  return true;
}

}  // namespace keelkv::simulation
