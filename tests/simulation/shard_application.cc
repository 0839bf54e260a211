#include "simulation/shard_application.h"

#include <deque>

#include "base/codec.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "shard/outcome_keeper.h"
#include "shard/shard.h"
#include "simulation/forked_operation.h"
#include "simulation/simulated_links.h"
#include "store/database_state.h"
#include "store/defragmenter.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::simulation {

namespace {

SlotRange get_initial_slots(const Cluster& cluster, ShardId shard_id) {
  const std::size_t shard_count = cluster.get_options().shard_count;
  return {static_cast<Slot>(shard_id * kSlotCount / shard_count),
          static_cast<Slot>((shard_id + 1) * kSlotCount / shard_count - 1)};
}

// A request that waits for the merge of such a value would never continue.
bool has_layer_that_is_never_merged(store::Database& database) {
  const store::Keyspace& keyspace = database.get_state().keyspace;
  std::vector<store::Entry*> entries;
  for (std::size_t id = 0; (id = keyspace.find_nonempty_table(id, kSlotCount)) < kSlotCount; ++id)
    keyspace.find_table(id)->keys.scan(0, SIZE_MAX / 2, entries);
  return std::ranges::any_of(entries, [](const store::Entry* entry) {
    store::Value* const value = entry->get_value();
    return value != nullptr && !value->is_queued_for_merge() &&
           value->merge_changes(0) != store::Value::MergeState::kComplete;
  });
}

}  // namespace

// A reply is '+' and a length-prefixed TokenSequence, or an error line.
class ShardApplication::Connection final : private shard::ReplyGate::Owner {
 public:
  Connection(ShardApplication& application, SimulatedDataNode& node, shard::Shard& shard,
             shard::Access read_access)
      : application_(application),
        scheduler_(application.cluster_.get_scheduler()),
        node_(node),
        shard_(shard),
        read_access_(read_access) {
    schedule_requests();
  }

  bool is_idle() const { return unexecuted_.empty() && unanswered_.empty(); }

 private:
  void schedule_requests() {
    const Duration delay = scheduler_.draw_duration({}, 2 * application_.mean_request_interval_);
    node_.get_worker().schedule(delay, [this] {
      schedule_requests();
      if (!application_.is_workload_running_ || unexecuted_.size() > 4) return;
      for (std::size_t count = 1 + scheduler_.draw_index(4); count > 0; --count) {
        unexecuted_.push_back(application_.checker_.invoke(scheduler_.draw_index(kKeyCount),
                                                           scheduler_.draw_chance(0.4)));
      }
      gate_.record_arrival(node_.get_log_client().get_read_round());
      execute_requests();
    });
  }

  void execute_requests() {
    if (is_forked_) return;
    shard_.refresh_time();
    for (; !unexecuted_.empty(); unexecuted_.pop_front()) {
      Operation& operation = unexecuted_.front();
      const bool is_write = operation.token != 0;
      const shard::Operation request{
          .access = is_write ? shard::Access::kWrite : read_access_,
          .slot = get_key_slot(get_key_name(operation.key_index)),
          .may_read_committed = !is_write && scheduler_.draw_chance(0.5)};
      if (marked_count_ == 0) gate_.get_time_wait().forget_arrival_time();
      const shard::Admission admission = execute_request(request, operation);
      if (admission == shard::Admission::kWait) {
        if (marked_count_ == 0) marked_count_ = unexecuted_.size();
        break;
      }
      if (marked_count_ > 0) --marked_count_;
      if (admission == shard::Admission::kExecute) unanswered_.push_back(operation);
    }
    // The process can be paused between executing a command and releasing its reply.
    if (!gate_.is_empty()) node_.get_worker().schedule(20us, [this] { receive_replies(); });
  }

  shard::Admission execute_request(const shard::Operation& request, Operation& operation) {
    const shard::Admission admission = shard_.admit(gate_, request);
    if (admission != shard::Admission::kExecute) return admission;
    operation.may_be_stale = shard_.get_role() != shard::Role::kPrimary;
    if (application_.fork_probability_ > 0 &&
        scheduler_.draw_chance(application_.fork_probability_))
      return start_fork(request, operation);
    shard_.execute(gate_, request, [&](store::Transaction& transaction) {
      gate_.get_buffer() += '+' + encode(encode(execute_operation(transaction, operation)));
    });
    const std::optional<shard::Operation> postponed =
        shard_.get_command_runner().take_postponed_request();
    return postponed ? shard_.admit(gate_, *postponed) : admission;
  }

  shard::Admission start_fork(const shard::Operation& request, const Operation& operation) {
    const auto forked = std::make_shared<ForkedOperation>(
        operation, [this, request, lifetime = std::weak_ptr(lifetime_)](
                       const TokenSequence* reply, const shard::Dependency& dependency) {
          if (!lifetime.expired()) finish_fork(request, reply, dependency);
        });
    shard_.get_slow_command_runner().start_fork(gate_, request, forked->make_keys(), forked);
    const std::optional<shard::Operation> postponed =
        shard_.get_command_runner().take_postponed_request();
    is_forked_ = !postponed;
    return postponed ? shard_.admit(gate_, *postponed) : shard::Admission::kWait;
  }

  void finish_fork(const shard::Operation& request, const TokenSequence* reply,
                   const shard::Dependency& dependency) {
    is_forked_ = false;
    handle_gate_wakeup();
    if (reply == nullptr) return;
    const std::size_t reply_begin = gate_.get_buffer().size();
    gate_.get_buffer() += '+' + encode(encode(*reply));
    shard_.get_slow_command_runner().hold_forked_reply(gate_, request, reply_begin, dependency);
    unanswered_.push_back(unexecuted_.front());
    unexecuted_.pop_front();
    if (marked_count_ > 0) --marked_count_;
  }

  void receive_replies() {
    std::string output;
    gate_.release_replies(output);
    for (ByteReader reader(output); !reader.is_at_end(); unanswered_.pop_front()) {
      const Operation& operation = unanswered_.front();
      ReplyChecker& checker = application_.checker_;
      if (reader.read_byte() == '+') {
        const TokenSequence reply = decode<TokenSequence>(reader.read_string()).value();
        application_.report(
            node_, checker.check_reply(operation, reply, seen_sizes_[operation.key_index]));
        if (reply.empty() && has_read_stored_fields(operation))
          application_.handle_hidden_fields(node_);
      } else if (reader.read_bytes(reader.get_remaining().find('\n') + 1).starts_with("MOVED")) {
        application_.report(node_, checker.check_refusal(operation));
      }
    }
  }

  bool has_read_stored_fields(const Operation& operation) const {
    return get_key_kind(operation.key_index) == KeyKind::kExpiringFields &&
           !operation.may_be_stale && !shard_.is_offloaded() &&
           shard_.get_database().get_statistics().key_with_field_deadline_count > 0;
  }

  void handle_gate_wakeup() override {
    if (!std::exchange(is_wakeup_scheduled_, true)) {
      node_.get_worker().schedule({}, [this] {
        is_wakeup_scheduled_ = false;
        receive_replies();
        execute_requests();
      });
    }
  }

  void write_failed_reply(const shard::FailedReply& reply, std::string& output) override {
    output += reply.is_uncertain ? fmt::format("-{}\r\n", shard::kUncertainError) : "-MOVED\r\n";
  }

  ShardApplication& application_;
  Scheduler& scheduler_;
  SimulatedDataNode& node_;
  shard::Shard& shard_;
  const shard::Access read_access_;
  shard::ReplyGate gate_{*this};
  std::deque<Operation> unexecuted_;
  std::size_t marked_count_ = 0;  // That many of them had arrived when the first began to wait.
  std::deque<Operation> unanswered_;
  std::array<std::size_t, kKeyCount> seen_sizes_{};
  bool is_wakeup_scheduled_ = false;
  bool is_forked_ = false;
  // The shard outlives this connection, and finishes its forks when it is destroyed.
  const std::shared_ptr<void> lifetime_ = std::make_shared<int>();
};

class ShardApplication::Copy final : private shard::ShardHost {
 public:
  Copy(ShardApplication& application, SimulatedDataNode& node, ShardId shard_id,
       SimulatedLinks* links, SimulatedRequester* requester)
      : application_(application),
        cluster_(application.cluster_),
        scheduler_(cluster_.get_scheduler()),
        node_(node),
        shard_(make_options(shard_id), node.get_log_client(), *this) {
    connections_.emplace_back(application, node, shard_, shard::Access::kRead);
    connections_.emplace_back(application, node, shard_, shard::Access::kReplicaRead);
    if (application.command_workload_)
      command_port_.emplace(*application.command_workload_, node, shard_, links);
    if (requester != nullptr) {
      command_port_->use_reservations(*requester, [this] { schedule_background_work(); });
    }
    apply_cluster_version();
    node.get_worker().schedule_periodically(shard::Shard::kTickInterval, [this] { tick(); });
  }

  ~Copy() override { shard_.end_forked_requests(); }

  shard::Shard& get_shard() { return shard_; }
  server::TestPort& get_port() { return command_port_->get_port(); }
  void apply_cluster_version() {
    if (command_port_) get_port().set_cluster_version(get_cluster_version());
  }
  bool is_idle() const {
    return std::ranges::all_of(connections_, &Connection::is_idle) &&
           (!command_port_ || command_port_->is_idle());
  }

 private:
  shard::ShardOptions make_options(ShardId shard_id) const {
    return {.node_name = node_.get_name(),
            .session = cluster_.make_session_options(node_, shard_id),
            .initial_slots = {get_initial_slots(cluster_, shard_id)},
            .reply_timeout = 600ms,
            .fragment_bytes = 128,
            .origin_timeout = application_.endpoint_options_.origin_timeout,
            .max_outcome_bytes = application_.endpoint_options_.max_outcome_bytes};
  }

  void tick() {
    shard_.tick();
    if (command_port_) {
      const bool is_full = application_.has_memory_shortages_ && scheduler_.draw_chance(0.2);
      get_port().data_bytes = is_full ? get_port().settings.max_memory_bytes + 1 : 0;
    }
    if (application_.defragments_ && !shard_.is_offloaded())
      defragmenter_.run_step(shard_.get_database());
    if (shard_.get_divergence_monitor().get_rebuild_count() > 0) {
      application_.report(node_, "a copy's state differs from the primary's");
    }
    if (application_.decision_checker_ && !application_.moves_slots_ &&
        shard_.get_role() == shard::Role::kReplica && !shard_.is_offloaded()) {
      application_.report(node_,
                          application_.decision_checker_->check_causes(
                              shard_.get_id(), shard_.get_applied_lsn(), shard_.get_database()));
    }
    if (application_.takes_snapshots_ && !shard_.is_offloaded()) advance_snapshot();
    if (application_.moves_slots_ && shard_.get_role() == shard::Role::kPrimary) advance_move();
  }

  // Takes one step per tick, so that writes interleave with the scan.
  void advance_snapshot() {
    if (application_.is_data_loss_allowed_ || (snapshot_ && snapshot_->is_aborted())) {
      snapshot_.reset();
    } else if (!snapshot_) {
      if (shard_.get_role() == shard::Role::kLoading || !scheduler_.draw_chance(0.03)) return;
      if (!shard_.reserve_snapshot_position()) return;
      log::LogSession& session = shard_.get_log_session();
      snapshot_position_ =
          session.is_leader() ? session.seal_entry() : session.get_commit_position();
      snapshot_.emplace(shard_.get_database(),
                        store::SnapshotOptions{.max_immediate_value_bytes = 256});
      snapshot_outcomes_ = shard_.get_outcomes().encode_state();
    } else if (!snapshot_->is_complete()) {
      snapshot_->run_step();
    } else if (shard_.get_commit_lsn() >= snapshot_position_.lsn) {
      std::vector<std::string> sections;
      while (auto section = snapshot_->take_section())
        sections.push_back(std::move(section->effects));
      if (snapshot_position_.lsn > 0) {
        reach_injection_point("simulation_snapshot_published");
        cluster_.publish_snapshot(
            node_, shard_.get_id(),
            {snapshot_position_, encode(std::pair(sections, snapshot_outcomes_))});
      }
      snapshot_.reset();
    }
  }

  void advance_move() {
    shard::SlotMove& move = application_.latest_move_;
    const shard::SlotOwnership& ownership = shard_.get_slot_ownership();
    if (application_.move_source_ == shard_.get_id()) {
      shard_.start_slot_move(move);
      if (ownership.get_state().finished.attempt.move_id == move.move_id) {
        application_.move_source_.reset();
        if (application_.topology_)
          application_.topology_->set_slot_owner(move.slots[0].first, move.target_shard);
      }
    } else if (!application_.move_source_ && application_.is_workload_running_) {
      const Slot slot = get_key_slot(get_key_name(scheduler_.draw_index(kKeyCount)));
      const auto target =
          static_cast<ShardId>(scheduler_.draw_index(cluster_.get_options().shard_count));
      if (application_.slot_owners_[slot] != shard_.get_id() || target == shard_.get_id()) return;
      move = {move.move_id + 1, target, {{slot, slot}}};
      application_.move_source_ = std::exchange(application_.slot_owners_[slot], target);
      if (application_.topology_ &&
          scheduler_.draw_chance(application_.endpoint_options_.early_map_probability)) {
        application_.topology_->set_slot_owner(slot, target);
        if (application_.decision_checker_) application_.schedule_map_correction();
      }
    }
  }

  MonotonicTime read_monotonic_clock() override { return node_.get_clock().get_time(); }
  UnixMilliseconds read_wall_clock() override { return node_.get_clock().get_unix_time(); }
  ClusterVersion get_cluster_version() const override { return node_.get_cluster_version(); }
  void handle_state_change() override {
    if (command_port_) command_port_->handle_shard_state_change();
  }
  void handle_rollback() override {
    snapshot_.reset();
    handle_state_change();
  }
  void handle_expiry(const shard::Dependency& /*dependency*/) override {}
  void dispose_database(std::unique_ptr<store::Database> /*database*/) override {}

  void run_task(shard::TaskLength length, store::BackgroundTask task) override {
    const Duration max_duration = length == shard::TaskLength::kLong ? 100ms : 10ms;
    node_.get_worker().schedule(
        scheduler_.draw_log_uniform_duration(100us, max_duration),
        [this, task = std::make_shared<store::BackgroundTask>(std::move(task))] {
          (*task)();
          schedule_background_work();
        });
  }

  void schedule_background_work() override {
    if (std::exchange(is_background_work_scheduled_, true)) return;
    node_.get_worker().schedule(100us, [this] {
      is_background_work_scheduled_ = false;
      if (shard_.run_background_step()) schedule_background_work();
    });
  }

  // An early step only asks again.
  void schedule_background_work_at(MonotonicTime /*time*/) override { schedule_background_work(); }

  void load_snapshot(Lsn min_lsn) override {
    node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 200ms), [this, min_lsn] {
      const auto snapshot = cluster_.download_snapshot(node_, shard_.get_id());
      if ((snapshot ? snapshot->position.lsn : Lsn()) < min_lsn) {
        load_snapshot(shard_.get_log_session().get_status().snapshot.lsn);
        return;
      }
      auto database = std::make_unique<store::Database>();
      auto outcomes = std::make_unique<shard::OutcomeTable>();
      if (snapshot) {
        const auto [sections, outcome_record] =
            decode<std::pair<std::vector<std::string_view>, std::string_view>>(snapshot->bytes)
                .value();
        if (!outcome_record.empty()) outcomes->apply_change(outcome_record).value();
        for (const std::string_view section : sections) {
          database->load_snapshot_section(section).value();
        }
        database->finish_loading().value();
      }
      shard_.get_rebuilder().install_database(std::move(database),
                                              snapshot ? snapshot->position : log::Position{},
                                              std::move(outcomes));
    });
  }

  void send_to_shard(ShardId shard_id, std::string message) override {
    const auto deliver = [&application = application_, shard_id, message = std::move(message)] {
      application.deliver_move_message(shard_id, message);
    };
    if (!scheduler_.draw_chance(0.03)) scheduler_.schedule(2ms, deliver);
    if (scheduler_.draw_chance(0.1)) {
      scheduler_.schedule(scheduler_.draw_log_uniform_duration(1ms, 2s), deliver);
    }
  }

  ShardApplication& application_;
  Cluster& cluster_;
  Scheduler& scheduler_;
  SimulatedDataNode& node_;
  store::Defragmenter defragmenter_{store::Relocator::Policy::kEverything};
  bool is_background_work_scheduled_ = false;
  shard::Shard shard_;
  std::optional<store::SnapshotWriter> snapshot_;
  log::Position snapshot_position_;
  std::string snapshot_outcomes_;
  std::deque<Connection> connections_;
  std::optional<CommandPort> command_port_;
};

class ShardApplication::Node final : public NodeApplication {
 public:
  Node(ShardApplication& application, SimulatedDataNode& node) {
    if (application.uses_gateways()) open_links(application, node);
    if (application.ledgers_) {
      requester = std::make_unique<SimulatedRequester>(*application.ledgers_, node);
    }
    for (ShardId id = 0; id < application.cluster_.get_options().shard_count; ++id) {
      copies.emplace_back(application, node, id, links.get(), requester.get());
    }
    if (application.endpoint_workload_) {
      endpoint.emplace(*application.endpoint_workload_, *application.topology_, node, *links,
                       application.endpoint_options_.request_timeout,
                       /*client_count=*/application.routers_.empty() ? 2 : 1);
      for (Copy& copy : copies) copy.get_port().endpoint_streams = &endpoint->get_streams();
    }
  }

  log::LogSession& get_session(ShardId shard_id) override {
    return copies[shard_id].get_shard().get_log_session();
  }
  void start_handover(ShardId shard_id, const std::string& successor_name) override {
    copies[shard_id].get_shard().hand_over(successor_name);
  }
  void apply_cluster_version() override {
    for (Copy& copy : copies) copy.apply_cluster_version();
  }

  std::unique_ptr<SimulatedLinks> links;
  std::unique_ptr<SimulatedRequester> requester;
  std::deque<Copy> copies;
  std::optional<SimulatedEndpoint> endpoint;

 private:
  void open_links(ShardApplication& application, SimulatedDataNode& node) {
    links = std::make_unique<SimulatedLinks>(
        application.cluster_, node,
        [this](server::Link& link, server::StreamNumber number, ShardId shard_id,
               const server::StreamRequest& request) {
          return copies[shard_id].get_port().get_primary_streams().accept_stream(link, number,
                                                                                 request);
        });
    node.get_worker().schedule_periodically(
        200ms, [this, &workload = *application.command_workload_] {
          if (!workload.has_link_faults || !workload.scheduler.draw_chance(0.3)) return;
          workload.scheduler.draw_chance(0.5) ? links->reset_random_connection()
                                              : links->abandon_random_connection();
        });
  }
};

ShardApplication::ShardApplication(Cluster& cluster, double fork_probability)
    : cluster_(cluster),
      fork_probability_(fork_probability),
      checker_(cluster.get_scheduler()),
      mean_request_interval_(cluster.get_scheduler().draw_log_uniform_duration(8ms, 60ms)),
      takes_snapshots_(cluster.get_scheduler().draw_chance(0.6)),
      moves_slots_(cluster.get_options().shard_count > 1 &&
                   cluster.get_scheduler().draw_chance(0.7)) {
  for (ShardId shard_id = 0; shard_id < cluster.get_options().shard_count; ++shard_id) {
    slot_owners_.resize(get_initial_slots(cluster, shard_id).last + 1, shard_id);
  }
}

void ShardApplication::enable_slot_workload() {
  Scheduler& scheduler = cluster_.get_scheduler();
  enable_command_workload();
  command_workload_->settings.max_inline_work =
      9 + scheduler.draw_index(8U << scheduler.draw_index(6));
  command_workload_->slot_workload.emplace(
      scheduler.draw_integer(), [&scheduler] { return kUnixOrigin + scheduler.get_time() / 1ms; });
  // Defragmentation also starts the merge of layered values, which must not depend on it.
  defragments_ = scheduler.draw_chance(0.5);
}

// A move waits for the release of its slot's locks, which a wrong map sends to the target. The real
// controller never names the target early, so such a map is only an outdated one.
void ShardApplication::schedule_map_correction() {
  Scheduler& scheduler = cluster_.get_scheduler();
  scheduler.schedule(scheduler.draw_duration(50ms, 500ms), [this, id = latest_move_.move_id] {
    if (move_source_ && latest_move_.move_id == id)
      topology_->set_slot_owner(latest_move_.slots[0].first, *move_source_);
  });
}

void ShardApplication::enable_transactions() {
  decision_checker_.emplace();
  std::vector<std::string> hash_tags(kTagCount);
  for (std::size_t index = 0; index < kTagCount; ++index)
    hash_tags[index] = fmt::format("{{{}}}", get_key_name(index));
  command_workload_->slot_workload->spread_keys(std::move(hash_tags));
}

EndpointWorkload& ShardApplication::enable_endpoints(const EndpointOptions& options) {
  endpoint_options_ = options;
  topology_.emplace(cluster_, slot_owners_);
  command_workload_->has_port_clients = false;
  EndpointWorkload& workload = endpoint_workload_.emplace(cluster_.get_scheduler());
  if (has_slot_workload()) workload.slot_workload = &*command_workload_->slot_workload;
  workload.make_other_client = options.make_other_client;
  if (!options.has_routers) return workload;
  const auto find_endpoint = [](SimulatedDataNode& node) -> SimulatedEndpoint& {
    return *static_cast<Node&>(node.get_application()).endpoint;
  };
  routers_.emplace_back(cluster_, workload, "cluster-router", EndpointKind::kCluster,
                        find_endpoint);
  routers_.emplace_back(cluster_, workload, "standalone-router", EndpointKind::kStandalone,
                        find_endpoint);
  return workload;
}

std::unique_ptr<NodeApplication> ShardApplication::start_node(SimulatedDataNode& node) {
  return std::make_unique<Node>(*this, node);
}

void ShardApplication::reset_links(SimulatedDataNode& node) {
  static_cast<Node&>(node.get_application()).links->reset_remote_connections();
}

ShardApplication::Copy& ShardApplication::get_copy(SimulatedDataNode& node, ShardId shard_id) {
  return static_cast<Node&>(node.get_application()).copies[shard_id];
}

void ShardApplication::report(const SimulatedDataNode& node, const std::string& violation) {
  if (violation.empty() || is_data_loss_allowed_) return;
  cluster_.get_scheduler().report_violation("{}: {}", node.get_name(), violation);
}

// Only the committed watermark can keep the successor from showing the fields again.
void ShardApplication::handle_hidden_fields(SimulatedDataNode& primary) {
  if (remaining_expiry_crash_count_ == 0) return;
  --remaining_expiry_crash_count_;
  reach_injection_point("simulation_crash_after_hidden_fields");
  Scheduler& scheduler = cluster_.get_scheduler();
  scheduler.schedule({}, [this, &primary] {
    primary.kill();
    cluster_.shift_all_wall_clocks(/*offset_ms=*/-1000);
  });
  scheduler.schedule(scheduler.draw_duration(1ms, 500ms),
                     [this, &primary] { primary.start(*this); });
}

void ShardApplication::deliver_move_message(ShardId shard_id, const std::string& message) {
  SimulatedDataNode* node = cluster_.find_leader(shard_id);
  if (node == nullptr) return;
  node->get_worker().run([node, shard_id, message] {
    get_copy(*node, shard_id).get_shard().handle_move_message(message);
  });
}

// A forced recovery can discard the record of a move, and so leave a slot without an owner.
bool ShardApplication::is_available() {
  if (endpoint_workload_ && !(is_data_loss_allowed_ && moves_slots_)) {
    return std::ranges::all_of(list_endpoint_clients(), [this](const ClientGroup* clients) {
      return clients->has_written_since(faults_end_time_);
    });
  }
  return (is_data_loss_allowed_ && moves_slots_) ||
         (checker_.was_every_key_written_after(faults_end_time_) &&
          (!command_workload_ || has_slot_workload() ||
           command_workload_->checker.was_every_group_written_after(faults_end_time_)));
}

std::vector<const ClientGroup*> ShardApplication::list_endpoint_clients() {
  std::vector<const ClientGroup*> groups;
  groups.reserve(routers_.size());
  for (const SimulatedRouter& router : routers_) groups.push_back(&router.get_clients());
  for (const auto& node : cluster_.get_data_nodes()) {
    if (!node->is_running()) continue;
    for (const ClientGroup& clients :
         static_cast<Node&>(node->get_application()).endpoint->get_clients())
      groups.push_back(&clients);
  }
  return groups;
}

bool ShardApplication::have_endpoints_converged() {
  EndpointChecker& checker = endpoint_workload_->checker;
  if (!std::ranges::all_of(list_endpoint_clients(), &ClientGroup::is_idle)) return false;
  if (is_data_loss_allowed_) return true;
  if (checker.find_undrained_tag()) return false;
  checker.check_lost_elements();
  return true;
}

bool ShardApplication::has_converged() {
  if (endpoint_workload_ && !have_endpoints_converged()) return false;
  if (is_data_loss_allowed_ && moves_slots_) return true;
  if (move_source_ || (ledgers_ && !ledgers_->are_all_empty())) return false;
  std::size_t owned_slot_count = 0;
  for (ShardId shard_id = 0; shard_id < cluster_.get_options().shard_count; ++shard_id) {
    SimulatedDataNode* leader = cluster_.find_leader(shard_id);
    if (leader == nullptr) return false;
    shard::Shard& primary = get_copy(*leader, shard_id).get_shard();
    if (primary.is_offloaded() || has_lock_or_decision(primary.get_database())) return false;
    owned_slot_count += primary.get_slot_ownership().get_served_slots().count();
    std::size_t gateway_client_count = 0;
    for (const auto& node : cluster_.get_data_nodes()) {
      if (!node->is_running()) continue;
      Copy& copy = get_copy(*node, shard_id);
      shard::Shard& shard = copy.get_shard();
      if (!copy.is_idle() || shard.get_role() == shard::Role::kLoading ||
          shard.get_commit_lsn() != primary.get_applied_lsn() ||
          shard.get_database().get_ordered_digest() !=
              primary.get_database().get_ordered_digest()) {
        return false;
      }
      if (has_layer_that_is_never_merged(shard.get_database()))
        report(*node, "a value has changes that nothing merges");
      if (shard.get_outcomes().encode_state() != primary.get_outcomes().encode_state())
        cluster_.get_scheduler().report_violation("the outcomes of {} differ", node->get_name());
      if (!uses_gateways()) continue;
      const server::Gateway& gateway = copy.get_port().get_gateway();
      if (gateway.has_clients() && !gateway.is_active()) return false;
      gateway_client_count += gateway.get_client_count();
    }
    // A session that has outlived its client could consume elements.
    if (uses_gateways() && !endpoint_workload_ &&
        get_copy(*leader, shard_id).get_port().count_forwarded_clients() > gateway_client_count) {
      return false;
    }
  }
  return owned_slot_count == kSlotCount && (!has_slot_workload() || check_slot_histories());
}

// Returns false while the final reads are incomplete.
bool ShardApplication::check_slot_histories() {
  slot_check::SlotWorkload& workload = *command_workload_->slot_workload;
  if (!workload.is_audit_complete()) return false;
  if (is_data_loss_allowed_) return true;
  // The model has the production thresholds, so it shares none of the code for large values.
  const std::uint64_t seed = std::exchange(threshold_seed, 0);
  const std::string violation =
      workload.find_violation(/*clock_tolerance_ms=*/allows_clock_faults_ ? 1'000'000'000 : 5);
  threshold_seed = seed;
  if (!violation.empty()) cluster_.get_scheduler().report_violation("{}", violation);
  return true;
}

}  // namespace keelkv::simulation
