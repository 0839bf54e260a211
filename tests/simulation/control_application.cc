#include "simulation/control_application.h"

#include <fmt/ranges.h>

#include <deque>
#include <ranges>

#include "base/injection.h"
#include "server/acl/client_authorization.h"
#include "server/commands/session_commands.h"
#include "server/shared_state.h"
#include "server/shared_state_editor.h"
#include "simulation/shared_state_model.h"
#include "simulation/simulated_control_node.h"

namespace keelkv::simulation {
namespace {

using control::RequestResult;
using server::ClientAuthorization;
using Request = std::vector<std::string>;

constexpr Duration kUserLeaseDuration = 400ms;
constexpr std::size_t kClientsPerNode = 3;
constexpr int kAnyCreationCount = std::numeric_limits<int>::max();

const commands::CommandTable& get_command_table() {
  static const commands::CommandTable kTable(server::collect_session_commands());
  return kTable;
}

// Holds what outlives the processes of one system log.
struct SharedStateRun {
  Cluster& cluster;
  const ShardId log_id;
  const server::UserCodec codec{get_command_table(), ""};
  const server::SharedStateEditor editor{codec};
  SharedStateHistory history{cluster.get_scheduler(), codec};
  SimulatedControlNode::Registry registry = {};
  // This is the last change of users or settings that got a success reply.
  Lsn acknowledged_lsn = 0;
  // This is the last such change of users during which the replying node's clock had no fault.
  Lsn revocation_lsn = 0;
  // For each node, the value of `acknowledged_lsn` from each time on, by that node's clock.
  std::map<std::string, std::map<MonotonicTime, Lsn>> acknowledged_lsns = {};
  std::map<std::string, std::vector<std::string>> passwords_by_user = {};
  int next_unique_value = 1;
  Duration last_acknowledgement_time{};
  std::map<std::string, Duration> last_access_times = {};
  bool is_workload_running = true;
};

// Represents the state of one node's worker.
class SimulatedWorker final : private SimulatedControlNode::Listener {
 public:
  SimulatedWorker(SharedStateRun& shared_run, SimulatedDataNode& data_node)
      : run(shared_run),
        node(data_node),
        control(run.cluster, node, run.log_id, run.registry, run.editor, *this) {}

  SharedStateRun& run;
  SimulatedDataNode& node;
  server::UserDirectory directory{decode_users({}), kUserLeaseDuration};
  server::ParameterValues parameters;
  std::deque<ClientAuthorization> authorizations;
  SimulatedControlNode control;

 private:
  std::shared_ptr<server::UserTable> decode_users(const control::SharedTable& users) const {
    return std::make_shared<server::UserTable>(run.codec.decode_users(users));
  }

  void observe_map(Lsn lsn, const control::ClusterMap& map) override {
    run.history.record_map(lsn, map);
  }

  void apply_map(const control::ClusterMap& map) override {
    parameters = server::decode_parameter_overrides(map.settings);
    directory.set_users(decode_users(map.users));
    for (ClientAuthorization& authorization : authorizations) authorization.refresh_user();
  }

  void apply_confirmation(MonotonicTime time) override { directory.record_confirmation(time); }
};

// Represents one connection, which sends a request at a time.
class SimulatedClient {
 public:
  explicit SimulatedClient(SimulatedWorker& worker)
      : worker_(worker),
        run_(worker.run),
        scheduler_(run_.cluster.get_scheduler()),
        authorization_(worker.authorizations.emplace_back(worker.directory)),
        is_administrator_(worker.authorizations.size() == 1 || scheduler_.draw_chance(0.3)) {
    schedule_request();
  }

 private:
  MonotonicTime get_time() const { return worker_.node.get_clock().get_time(); }
  bool is_default_user() const { return authorization_.get_user_name() == "default"; }
  std::string draw_user_name() { return fmt::format("user{}", scheduler_.draw_index(2)); }

  void report(std::string_view problem) {
    scheduler_.report_violation("{}, log {}: [{}] {}", worker_.node.get_name(), run_.log_id,
                                fmt::join(request_, " "), problem);
  }

  void schedule_request() {
    worker_.node.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 200ms), [this] {
      if (!run_.is_workload_running) return;
      if (scheduler_.draw_chance(is_administrator_ ? 0.1 : 0.01)) authorization_.reset(get_time());
      unique_value_.clear();
      request_ = draw_request();
      start_lsn_ = run_.acknowledged_lsn;
      dispatch_request();
    });
  }

  // Returns a recovery authentication that the node's users accept, however outdated they are.
  std::optional<Request> find_accepted_authentication() {
    const std::string name = draw_user_name();
    const server::User* const user = worker_.directory.find_user(name);
    if (user == nullptr) return std::nullopt;
    for (const std::string& password : run_.passwords_by_user[name] | std::views::reverse) {
      if (user->accepts_password_hash(server::hash_password(password))) {
        return Request{"KEELKV", "AUTH", name, password};
      }
    }
    return std::nullopt;
  }

  Request draw_request() {
    if (!is_administrator_ && !worker_.directory.has_lease(get_time()) &&
        scheduler_.draw_chance(0.5)) {
      if (std::optional<Request> request = find_accepted_authentication()) return *request;
    }
    if (authorization_.get_user() == nullptr ||
        scheduler_.draw_chance(is_default_user() ? 0.2 : 0.05)) {
      return draw_authentication();
    }
    if (!is_administrator_) return {"GET", "key"};
    switch (scheduler_.draw_index(12)) {
      case 0:
        return {"GET", "key"};
      case 1:
      case 2:
        return {"ACL", "LIST"};
      case 3:
        return {"CONFIG", "GET", "*"};
      case 4:
        return {"ACL", "DELUSER", draw_user_name(), draw_user_name()};
      case 5:
        return {"KEELKV", "RESHARD", std::to_string(1 + scheduler_.draw_index(3))};
      case 6:
      case 7:
        unique_value_ = std::to_string(run_.next_unique_value++);
        return {"CONFIG", "SET", scheduler_.draw_chance(0.5) ? "timeout" : "hz", unique_value_};
      default:
        return draw_set_user();
    }
  }

  Request draw_authentication() {
    const std::string name = draw_user_name();
    const std::vector<std::string>& passwords = run_.passwords_by_user[name];
    const std::size_t age = scheduler_.draw_index(scheduler_.draw_chance(0.7) ? 2 : 8);
    Request request{"AUTH", name, age < passwords.size() ? passwords.rbegin()[age] : "wrong"};
    if (scheduler_.draw_chance(0.5)) request.insert(request.begin(), "KEELKV");
    return request;
  }

  Request draw_set_user() {
    const std::string name = draw_user_name();
    const std::string password = fmt::format("password{}", run_.next_unique_value++);
    run_.passwords_by_user[name].push_back(password);
    unique_value_ = server::hash_password(password);
    Request request{"ACL", "SETUSER", name, "allkeys"};
    for (const auto& [rule, probability] : {std::pair("on", 0.8),
                                            {"off", 0.1},
                                            {"+@all", 0.8},
                                            {"-@all", 0.15},
                                            {"resetpass", 0.5}}) {
      if (scheduler_.draw_chance(probability)) request.emplace_back(rule);
    }
    request.push_back('>' + password);
    return request;
  }

  void dispatch_request() {
    const std::vector<std::string_view> arguments(request_.begin(), request_.end());
    const commands::CommandSpec& spec = *get_command_table().resolve_command(arguments);
    using Decision = ClientAuthorization::Decision;
    const Decision decision =
        authorization_.may_proceed(spec.flags, get_time())
            ? Decision::kProceed
            : authorization_.decide_request(spec, arguments, std::nullopt, get_time());
    if (decision == Decision::kConfirm) return wait_for_confirmation();
    const server::User* const user = authorization_.get_user();
    if (decision == Decision::kRefuse) {
      reach_injection_point("simulation_unconfirmed_request_refused");
    } else if (spec.has_flag(commands::kNoAuth)) {
      authenticate();
    } else if (user == nullptr || user->check_request(spec, arguments)) {
      reach_injection_point("simulation_request_denied");
    } else if (spec.name == "get") {
      check_data_access();
    } else if (spec.name == "acl|list" || spec.name == "config|get") {
      check_shared_state_read();
    } else {
      return submit_change(spec, std::span(arguments).subspan(2));
    }
    schedule_request();
  }

  void wait_for_confirmation() {
    worker_.control.get_system_shard().confirm_map(
        authorization_.get_confirmation_timeout(), [this](bool is_confirmed) {
          worker_.control.post_to_worker([this, is_confirmed] {
            authorization_.record_confirmation(is_confirmed, get_time());
            dispatch_request();
          });
        });
  }

  const ModelState* find_state_with_password(Lsn min_lsn, const std::string& name,
                                             const std::string& password, bool is_accepted) const {
    return run_.history.find_state(min_lsn, [&](const ModelState& state) {
      const ModelUser* const user = state.find_user(name, kAnyCreationCount);
      return (user != nullptr && user->accepts_password(password)) == is_accepted;
    });
  }

  void authenticate() {
    const std::string& name = request_.rbegin()[1];
    const std::string& password = request_.back();
    const bool is_accepted = authorization_.authenticate(name, password, get_time());
    const ModelState* const state =
        find_state_with_password(start_lsn_, name, password, is_accepted);
    if (state == nullptr) return report("was answered from outdated users");
    if (!is_accepted) return;
    password_ = password;
    authentication_lsn_ = start_lsn_;
    creation_count_ = state->creation_counts.at(name);
  }

  // A revocation holds from its reply on. After a fault of a monotonic clock, it may take one more
  // lease by this node's clock.
  void check_data_access() {
    run_.last_access_times[worker_.node.get_name()] = scheduler_.get_time();
    if (is_default_user()) return;
    reach_injection_point("simulation_data_access_checked");
    const std::string& name = authorization_.get_user_name();
    const auto& lsns = run_.acknowledged_lsns[worker_.node.get_name()];
    const auto later = lsns.lower_bound(get_time() - kUserLeaseDuration);
    Lsn min_lsn = later == lsns.begin() ? Lsn() : std::prev(later)->second;
    if (worker_.node.get_clock().get_last_fault_time() < get_time() - kUserLeaseDuration) {
      min_lsn = std::max(min_lsn, run_.revocation_lsn);
    }
    const auto is_permitted = [&](const ModelState& state) {
      return may_run_commands(state, name);
    };
    if (run_.history.find_state(min_lsn, is_permitted) == nullptr) {
      report("was allowed to a revoked user");
    }
    if (!find_state_with_password(std::min(min_lsn, authentication_lsn_), name, password_, true)) {
      report("was allowed to a client that authenticated with a revoked password");
    }
  }

  bool may_run_commands(const ModelState& state, const std::string& name) const {
    const ModelUser* const user = state.find_user(name, creation_count_);
    return name == "default" || (user != nullptr && user->has_permissions);
  }

  void check_shared_state_read() {
    reach_injection_point("simulation_shared_state_read_checked");
    std::map<std::string, ModelUser> users;
    for (const auto& [name, user] : worker_.directory.get_users()) {
      if (name != "default") users[name] = ModelUser::describe(user);
    }
    const auto matches = [&](const ModelState& state) {
      return state.users == users && state.parameters == worker_.parameters;
    };
    if (!run_.history.find_state(start_lsn_, matches)) report("was answered from outdated state");
  }

  control::MapRequest make_change(commands::Arguments arguments) const {
    if (request_[1] == "SETUSER") return server::make_set_user_edit(arguments).value();
    if (request_[1] == "DELUSER") return server::make_delete_users_edit(arguments).value();
    if (request_[1] == "SET") return server::make_set_parameters_edit(arguments).value();
    return control::SetShardCount{static_cast<std::uint32_t>(std::stoul(request_[2]))};
  }

  void submit_change(const commands::CommandSpec& spec, commands::Arguments arguments) {
    submission_lsn_ = run_.history.get_last_lsn();
    submission_time_ = get_time();
    const auto check_reply =
        [this, name = authorization_.get_user_name()](const Result<RequestResult>& result) {
          if (result) {
            check_change(name, *result);
          } else if (result.error().code == ErrorCode::kTimeout) {
            reach_injection_point("simulation_change_uncertain");
          } else if (!unique_value_.empty()) {
            reach_injection_point("simulation_change_refused");
            run_.history.record_refusal(unique_value_);
          }
          schedule_request();
        };
    worker_.control.get_system_shard().submit_request(
        {server::make_requester(*authorization_.get_user(), spec), make_change(arguments)},
        check_reply);
  }

  void check_change(const std::string& user_name, const RequestResult& result) {
    reach_injection_point("simulation_change_checked");
    if (result.lsn <= submission_lsn_) return report("was answered without a commit of its own");
    ModelState state = run_.history.get_state(result.lsn - 1);
    if (!may_run_commands(state, user_name)) report("was executed for a revoked user");
    const std::size_t deleted_count = state.apply_request(request_);
    if (state != run_.history.get_state(result.lsn)) report("had another effect than in the model");
    if (request_[1] == "DELUSER" && deleted_count != result.change_count) {
      report("returned a wrong count");
    }
    if (request_[0] == "KEELKV") return;
    run_.acknowledged_lsn = std::max(run_.acknowledged_lsn, result.lsn);
    if (request_[0] == "ACL" && worker_.node.get_clock().get_last_fault_time() < submission_time_) {
      run_.revocation_lsn = std::max(run_.revocation_lsn, result.lsn);
    }
    run_.last_acknowledgement_time = scheduler_.get_time();
    for (const auto& node : run_.cluster.get_data_nodes()) {
      run_.acknowledged_lsns[node->get_name()][node->get_clock().get_time()] =
          run_.acknowledged_lsn;
    }
  }

  SimulatedWorker& worker_;
  SharedStateRun& run_;
  Scheduler& scheduler_;
  ClientAuthorization& authorization_;
  const bool is_administrator_;
  Request request_;
  std::string unique_value_;  // This is what only this request writes, if anything.
  Lsn start_lsn_ = 0;         // This is the acknowledged LSN when the request was sent.
  Lsn submission_lsn_ = 0;    // This is the committed LSN when the change went to the controller.
  MonotonicTime submission_time_;
  // These describe the last successful authentication.
  std::string password_;
  Lsn authentication_lsn_ = 0;
  int creation_count_ = 0;
};

class ControlProcess final : public NodeApplication {
 public:
  ControlProcess(std::deque<SharedStateRun>& runs, SimulatedDataNode& node) {
    for (SharedStateRun& run : runs) {
      SimulatedWorker& worker = workers_.emplace_back(run, node);
      for (std::size_t index = 0; index < kClientsPerNode; ++index) clients_.emplace_back(worker);
    }
  }

  log::LogSession& get_session(ShardId shard_id) override {
    return workers_[shard_id].control.get_system_shard().get_log().get_session();
  }
  void start_handover(ShardId shard_id, const std::string& successor_name) override {
    get_session(shard_id).release_leadership(successor_name);
  }

 private:
  std::deque<SimulatedWorker> workers_;
  std::deque<SimulatedClient> clients_;
};

class ControlApplication final : public Application {
 public:
  explicit ControlApplication(Cluster& cluster)
      : cluster_(cluster), scheduler_(cluster.get_scheduler()) {
    for (ShardId id = 0; id < cluster.get_options().shard_count; ++id)
      runs_.emplace_back(cluster, id);
    if (scheduler_.draw_chance(0.5)) schedule_partition();
  }

  std::unique_ptr<NodeApplication> start_node(SimulatedDataNode& node) override {
    return std::make_unique<ControlProcess>(runs_, node);
  }

  void allow_data_loss() override {
    scheduler_.report_violation("the model of users and settings does not cover lost commits");
  }
  void handle_faults_ended() override { faults_end_time_ = scheduler_.get_time(); }

  bool is_available() override {
    return std::ranges::all_of(runs_, [this](SharedStateRun& run) {
      return run.last_acknowledgement_time > faults_end_time_ &&
             std::ranges::all_of(cluster_.get_data_nodes(), [&](const auto& node) {
               return run.last_access_times[node->get_name()] > faults_end_time_;
             });
    });
  }

  void stop_workload() override {
    for (SharedStateRun& run : runs_) run.is_workload_running = false;
  }

  bool has_converged() override {
    return std::ranges::all_of(runs_, [](const SharedStateRun& run) {
      return std::ranges::all_of(run.registry, [&run](const auto& entry) {
        const control::SystemLog& system_log = entry.second->get_system_shard().get_log();
        return system_log.is_loaded() &&
               system_log.get_highest_position().lsn >= run.history.get_last_lsn();
      });
    });
  }

 private:
  // Cuts a random group of data nodes off from all other nodes, and restarts or suspends some.
  void schedule_partition() {
    scheduler_.schedule(scheduler_.draw_duration(500ms, 4s), [this] {
      if (faults_end_time_ > Duration::zero()) return;
      schedule_partition();
      std::vector<SimulatedDataNode*> group;
      std::vector<std::string> others;
      for (const auto& node : cluster_.get_log_nodes()) others.push_back(node->get_address().name);
      // Half of the partitions leave a single data node with the log.
      const double member_probability = scheduler_.draw_chance(0.5) ? 1 : 0.5;
      const std::size_t excluded_index = scheduler_.draw_index(cluster_.get_data_nodes().size());
      for (const auto& node : cluster_.get_data_nodes()) {
        const bool is_member =
            node->get_index() != excluded_index && scheduler_.draw_chance(member_probability);
        is_member ? group.push_back(node.get()) : others.push_back(node->get_name());
      }
      const auto change_paths = [this, group, others](auto change_path) {
        for (const SimulatedDataNode* node : group) {
          for (const std::string& other : others) {
            (cluster_.get_network().*change_path)(node->get_name(), other);
            (cluster_.get_network().*change_path)(other, node->get_name());
          }
        }
      };
      change_paths(&Network::cut_path);
      scheduler_.schedule(scheduler_.draw_duration(100ms, 4s),
                          [change_paths] { change_paths(&Network::restore_path); });
      for (SimulatedDataNode* node : group) {
        if (!node->is_running() || scheduler_.draw_chance(0.5)) continue;
        if (scheduler_.draw_chance(0.6)) {
          node->kill();
          node->start(*this);
        } else {
          const Duration duration = scheduler_.draw_duration(100ms, 2s);
          node->pause_for(duration);
          node->get_clock().stop_for(duration);
        }
      }
    });
  }

  Cluster& cluster_;
  Scheduler& scheduler_;
  std::deque<SharedStateRun> runs_;
  Duration faults_end_time_{};
};

}  // namespace

std::unique_ptr<Application> make_control_application(Cluster& cluster) {
  return std::make_unique<ControlApplication>(cluster);
}

}  // namespace keelkv::simulation
