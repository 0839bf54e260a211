#include "support/slot_check/slot_client.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace keelkv::slot_check {
namespace {

constexpr std::size_t kMaxPipelineLength = 3;
// The search tries every order of every subset of the writes whose outcome is unknown.
constexpr std::size_t kMaxUnknownWriteCount = 5;

// ARGV has the length of each command, followed by its words.
constexpr std::string_view kScript =
    "local replies, index = {}, 1 "
    "while ARGV[index] do "
    "replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, index + ARGV[index])) "
    "index = index + ARGV[index] + 1 "
    "end return replies";

Command make_script(const CommandGenerator& generator, const std::vector<Command>& commands,
                    bool is_write, std::size_t declared_key_count) {
  Command script{is_write ? "EVAL" : "EVAL_RO", std::string(kScript),
                 std::to_string(declared_key_count)};
  for (std::size_t key_index = 0; key_index < declared_key_count; ++key_index)
    script.push_back(generator.get_key_name(key_index));
  for (const Command& command : commands) {
    script.push_back(std::to_string(command.size()));
    script.insert(script.end(), command.begin(), command.end());
  }
  return script;
}

// Returns the slots of the keys that `request` names. A script names only those that it declares.
std::set<Slot> list_slots(const Request& request) {
  std::set<Slot> slots;
  const CommandGenerator& generator = request.group->generator;
  for (const Command& command :
       std::span(request.get_operation().commands).subspan(request.watched_count)) {
    const std::size_t word_count =
        command.front().starts_with("EVAL") ? 3 + std::stoul(command[2]) : command.size();
    for (std::size_t key_index = 0; key_index < generator.get_key_count(); ++key_index) {
      const std::string& name = generator.get_key_name(key_index);
      if (std::ranges::count(std::span(command).first(word_count), name) > 0)
        slots.insert(get_key_slot(name));
    }
  }
  return slots;
}

// A pop in a transaction does not block, and BLMOVE loses no element with a late reply.
bool is_blocking_pop(const Request& request) {
  constexpr std::array<std::string_view, 3> kNames{"BLMPOP", "BZMPOP", "BZPOPMAX"};
  const std::string_view name = request.get_operation().commands.front().front();
  return !request.is_block && std::ranges::count(kNames, name) > 0;
}

// Any other error is the result of executing the request, and the model must give it too.
Outcome classify_reply(const resp::Reply& reply, bool allows_refused_reservations) {
  constexpr std::array kRefusals{"MOVED ",           "CLUSTERDOWN ",
                                 "UNAVAILABLE ",     "LOADING ",
                                 "EXECABORT ",       "disks of the log nodes are full",
                                 "its writes undone"};
  constexpr std::array kReservationRefusals{
      "disks of the log nodes have no room", "would exceed 'maxmemory'",
      "has no memory or log space", "used memory > 'maxmemory'",
      "needs more memory than 'maxmemory'"};
  if (!reply.is_error()) return Outcome::kAnswered;
  if (reply.text.starts_with("UNCERTAIN")) return Outcome::kUnknown;
  const auto is_in_reply = [&](const char* text) { return reply.text.contains(text); };
  if (allows_refused_reservations && std::ranges::any_of(kReservationRefusals, is_in_reply))
    return Outcome::kRefused;
  return std::ranges::any_of(kRefusals, is_in_reply) ? Outcome::kRefused : Outcome::kAnswered;
}

}  // namespace

SlotClient::SlotClient(SlotWorkload& workload, std::string hash_tag, ClientKind kind,
                       std::function<void(Command)> send_command)
    : workload_(workload),
      hash_tag_(std::move(hash_tag)),
      kind_(kind),
      send_command_(std::move(send_command)) {
  if (!is_replica_reader()) return;
  attempts_.push_back({.reply_count = 1});
  send_command_({"READONLY"});
}

SlotClient::~SlotClient() {
  for (const Attempt& attempt : attempts_) {
    if (attempt.request) workload_.finish_attempt(hash_tag_, *attempt.request, Outcome::kUnknown);
  }
}

void SlotClient::start_operation() {
  if (attempts_.size() == kMaxPipelineLength || (!attempts_.empty() && attempts_.back().has_watch))
    return;
  if (!is_replica_reader()) {
    if (const auto request = workload_.take_repeated_request(hash_tag_))
      return send_request(*request);
  }
  if (workload_.is_auditing()) return;

  KeyGroup& group = workload_.get_current_group(hash_tag_);
  const bool is_write = !is_replica_reader() && group.unknown_write_count < kMaxUnknownWriteCount &&
                        workload_.draw_index(2) == 0;
  if (is_write && workload_.draw_index(10) == 0) return start_watch(group);
  const std::size_t command_count = workload_.draw_index(5) < 3 ? 1 : 2 + workload_.draw_index(4);
  std::vector<Command> commands = generate_commands(group, command_count, is_write);
  if (is_write && command_count == 1 && group.generator.has_expiring_key() &&
      workload_.draw_index(4) == 0)
    commands = {group.generator.generate_deadline_write(workload_.make_timestamp().time_ms)};
  if (command_count > 1 && workload_.draw_index(4) == 0) {
    const bool declares_all_keys =
        group.generator.has_several_slots() && workload_.draw_index(2) == 0;
    commands = {make_script(group.generator, commands, is_write,
                            declares_all_keys ? group.generator.get_key_count() : 1)};
  }
  Request request = workload_.add_operation(
      group,
      {.commands = std::move(commands), .is_write = is_write, .may_be_stale = is_replica_reader()});
  request.is_block = request.get_operation().commands.size() > 1;
  if (is_write && workload_.draw_index(3) == 0) add_token(request);
  send_request(request);
}

void SlotClient::add_token(Request& request) const {
  request.token = hash_tag_ + "token" + std::to_string(request.get_operation().start.sequence);
}

std::vector<Command> SlotClient::generate_commands(KeyGroup& group, std::size_t count,
                                                   bool is_write) {
  // A later write of the copy would start its merge, and so hide that COPY has not started it.
  if (is_write && count > 1 && group.is_nearly_complete())
    return group.generator.generate_copy_of_changed_value(workload_.make_timestamp().time_ms);
  if (is_write && count > 1 && group.generator.has_field_deadlines() &&
      workload_.draw_index(3) == 0)
    return group.generator.generate_use_of_restored_value(workload_.make_timestamp().time_ms);
  std::vector<Command> commands;
  if (!is_write && count > 1 && group.generator.has_several_slots() &&
      workload_.draw_index(2) == 0) {
    for (std::size_t key_index = 0; key_index < group.generator.get_key_count(); ++key_index)
      commands.push_back(group.generator.make_value_read(key_index));
    return commands;
  }
  // A block that writes one key leaves the keys that it reads unlocked.
  const bool writes_one_key =
      workload_.draw_index(3) > (group.generator.has_several_slots() ? 1 : 0);
  std::size_t key_index = 0;
  while (commands.size() < count) {
    if (commands.empty() || !writes_one_key)
      key_index = workload_.draw_index(group.generator.get_key_count());
    commands.push_back(
        is_write && (commands.empty() || workload_.draw_index(3) > 0)
            ? group.generator.generate_write(key_index, workload_.make_timestamp().time_ms)
            : group.generator.generate_read());
  }
  // These replies show which concurrent writes of the other keys precede the block.
  if (is_write && count > 1 && writes_one_key && workload_.draw_index(2) == 0) {
    for (std::size_t offset = 1; offset < group.generator.get_key_count(); ++offset)
      commands.push_back(group.generator.make_value_read(key_index + offset));
  }
  return commands;
}

void SlotClient::start_watch(KeyGroup& group) {
  const std::size_t key_index = workload_.draw_index(group.generator.get_key_count());
  Command watch{"WATCH", group.generator.get_key_name(key_index)};
  if (group.generator.has_several_slots() && workload_.draw_index(2) == 0)
    watch.insert(watch.begin() + 1 + workload_.draw_index(2),
                 group.generator.get_key_name(key_index + 1));
  send_request(workload_.add_operation(
                   group, {.commands = {group.generator.make_full_read(key_index).back()}}),
               {watch});
  attempts_.back().has_watch = true;
}

// If EXEC succeeds, the read that followed WATCH must still have the same reply at that moment.
void SlotClient::finish_watch(const Attempt& attempt, Outcome outcome) {
  KeyGroup& group = *attempt.request->group;
  if (outcome != Outcome::kAnswered || attempt.replies.front().is_error() ||
      workload_.is_auditing()) {
    attempts_.push_back({.reply_count = 1});
    return send_command_({"UNWATCH"});
  }
  const Operation& read = attempt.request->get_operation();
  std::vector<Command> commands =
      generate_commands(group, 1 + workload_.draw_index(3), /*is_write=*/true);
  commands.insert(commands.begin(), read.commands.front());
  Request request = workload_.add_operation(
      group, {.commands = std::move(commands), .replies = read.replies, .is_write = true});
  request.watched_count = 1;
  request.is_block = true;
  if (group.generator.has_several_slots() && workload_.draw_index(3) == 0) add_token(request);
  send_request(request);
}

void SlotClient::send_request(const Request& request, std::vector<Command> preceding_commands) {
  std::vector<Command> commands = std::move(preceding_commands);
  const Command token{"IDEMPOTENT", request.token, "EX", "86400"};
  if (request.is_block) commands.push_back({"MULTI"});
  if (request.is_block && !request.token.empty()) commands.push_back(token);
  std::ranges::copy(std::span(request.get_operation().commands).subspan(request.watched_count),
                    std::back_inserter(commands));
  if (request.is_block) {
    commands.push_back({"EXEC"});
  } else if (!request.token.empty()) {
    commands.back().insert(commands.back().begin(), token.begin(), token.end());
  }
  attempts_.push_back({.request = request, .reply_count = commands.size()});
  for (Command& command : commands) send_command_(std::move(command));
}

std::string SlotClient::describe_pending_request() const {
  std::string text;
  if (const std::optional<Request>& request = attempts_.front().request) {
    for (const Command& command : request->get_operation().commands)
      text += fmt::format("{:?}; ", fmt::join(command, " "));
  }
  return text;
}

void SlotClient::handle_reply(resp::Reply reply) {
  KEELKV_CHECK(!attempts_.empty(), "reply {} has no request", resp::format_reply(reply));
  attempts_.front().replies.push_back(std::move(reply));
  if (attempts_.front().replies.size() < attempts_.front().reply_count) return;
  const Attempt attempt = std::move(attempts_.front());
  attempts_.pop_front();
  if (!attempt.request) return;
  const Outcome outcome = store_replies(*attempt.request, attempt.replies.back());
  was_last_request_refused_ = outcome == Outcome::kRefused && attempt.replies.back().is_error();
  workload_.finish_attempt(hash_tag_, *attempt.request, outcome);
  if (attempt.has_watch) finish_watch(attempt, outcome);
  if (outcome == Outcome::kAnswered && attempt.request->get_operation().is_write)
    read_keys_of_overtaken_write(*attempt.request);
}

// An earlier write that is still in flight may have left the worker. If it has not seen `write`, it
// precedes these reads.
void SlotClient::read_keys_of_overtaken_write(const Request& write) {
  KeyGroup& group = *write.group;
  if (workload_.is_auditing() || !attempts_.empty() || group.pending_write_indexes.empty() ||
      *group.pending_write_indexes.begin() > write.operation_index) {
    return;
  }
  for (std::size_t key_index = 0; key_index < group.generator.get_key_count(); ++key_index) {
    send_request(
        workload_.add_operation(group, {.commands = {group.generator.make_value_read(key_index)}}));
  }
}

Outcome SlotClient::store_replies(const Request& request, resp::Reply last_reply) {
  if (request.watched_count > 0 && last_reply.is_null()) return Outcome::kRefused;
  if (last_reply.is_error() && last_reply.text.starts_with("UNBLOCKED ") &&
      is_blocking_pop(request))
    return Outcome::kRefused;
  const Outcome outcome = classify_reply(last_reply, workload_.allows_refused_reservations());
  if (outcome != Outcome::kAnswered) return outcome;

  Operation& operation = request.get_operation();
  if (request.is_block) {
    const std::size_t count = operation.commands.size() - request.watched_count;
    KEELKV_CHECK(last_reply.elements.size() == count + (request.token.empty() ? 0 : 1),
                 "EXEC of {} commands returned {}", count, resp::format_reply(last_reply));
    std::ranges::move(std::span(last_reply.elements).last(count),
                      std::back_inserter(operation.replies));
  } else {
    operation.replies.push_back(std::move(last_reply));
  }
  record_order(request);
  return outcome;
}

void SlotClient::record_order(const Request& request) {
  for (const Slot slot :
       kind_ == ClientKind::kSlotOrder ? list_slots(request) : std::set<Slot>{0}) {
    Request& last = last_answered_requests_[slot];
    // An earlier attempt of a repeated request may have taken effect on another connection.
    if (last.group == request.group && !request.is_repeated)
      request.get_operation().predecessor_indexes.insert(last.operation_index);
    last = request;
  }
}

}  // namespace keelkv::slot_check
