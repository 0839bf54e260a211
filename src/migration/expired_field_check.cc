#include "migration/expired_field_check.h"

#include <algorithm>

#include "base/types.h"
#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "migration/dialect.h"

namespace keelkv::migration {
namespace {

// Only an import that is far behind reaches this.
constexpr std::size_t kMaxUncheckedBytes = 512 * kMiB;
constexpr std::int64_t kMissing = -2;
constexpr std::int64_t kPersistent = -1;
// This keeps the key, and the key's own deadline, for as long as the source does.
constexpr std::int64_t kPassedDeadline = 1;

std::size_t estimate_entry_bytes(std::string_view key, const std::optional<std::string>& field) {
  constexpr std::size_t kOverheadBytes = 200;
  return key.size() + (field ? field->size() : 0) + kOverheadBytes;
}

// The source replicates a command with one field only if that field existed.
std::span<const std::string> find_ambiguous_fields(const client::Command& command) {
  if (!is_any_keyword(command[0],
                      {"hpersist", "hexpire", "hexpireat", "hpexpire", "hpexpireat", "hgetex"})) {
    return {};
  }
  bool has_condition = false;
  for (std::size_t index = 2; index + 2 < command.size(); ++index) {
    if (commands::is_keyword(command[index], "fields")) {
      const auto fields = std::span(command).subspan(index + 2);
      return has_condition || fields.size() > 1 ? fields : fields.first(0);
    }
    has_condition |= is_any_keyword(command[index], {"nx", "xx", "gt", "lt"});
  }
  return {};
}

client::Request make_fields_request(client::Command command, std::span<const std::string> fields) {
  const Slot slot = get_key_slot(command[1]);
  command.insert(command.end(), {"FIELDS", std::to_string(fields.size())});
  command.insert(command.end(), fields.begin(), fields.end());
  return {slot, std::move(command)};
}

// A later write of the stream replaces the key, or its slot is moving and will be loaded again.
bool is_obsolete_key(const Error& error) {
  return std::ranges::any_of(std::array{"WRONGTYPE ", "MOVED ", "ASK "},
                             [&](const char* code) { return error.message.contains(code); });
}

}  // namespace

void ExpiredFieldCheck::clear() {
  unchecked_.clear();
  unchecked_bytes_ = 0;
  round_.clear();
  absent_keys_.clear();
}

void ExpiredFieldCheck::restart_round() {
  has_topology_ = false;
  deleted_field_key_.reset();
  for (const auto& [key, fields] : std::exchange(round_, {})) {
    for (const auto& field : fields) add_unchecked_field(key, field.first);
  }
}

void ExpiredFieldCheck::add_unchecked_field(const Key& key, const Field& field) {
  if (unchecked_[key].try_emplace(field).second)
    unchecked_bytes_ += estimate_entry_bytes(key.second, field);
}

void ExpiredFieldCheck::discard_answer(const Key& key, const Field& field) {
  const auto entry = round_.find(key);
  if (entry != round_.end() && entry->second.erase(field) > 0) add_unchecked_field(key, field);
}

void ExpiredFieldCheck::forget_key(const Key& key) {
  round_.erase(key);
  absent_keys_.erase(key);
  const auto node = unchecked_.extract(key);
  if (node.empty()) return;
  for (const auto& field : node.mapped())
    unchecked_bytes_ -= estimate_entry_bytes(key.second, field.first);
}

// Both keys keep their fields, because a new stream can repeat the transfer.
void ExpiredFieldCheck::record_transfer(const Key& source_key, const Key& destination_key) {
  for (const Key& key : {source_key, destination_key}) {
    const auto node = round_.extract(key);
    if (node.empty()) continue;
    for (const auto& field : node.mapped()) add_unchecked_field(key, field.first);
  }
  if (absent_keys_.erase(source_key) > 0) add_unchecked_field(source_key, std::nullopt);
  const auto entry = unchecked_.find(source_key);
  if (entry == unchecked_.end()) return;
  for (const auto& field : entry->second) add_unchecked_field(destination_key, field.first);
}

// The target accepts only patterns in the slot of the sorted key.
Status ExpiredFieldCheck::check_sort_patterns(const client::Request& sort) const {
  for (const std::string& argument : std::span(sort.command).subspan(2)) {
    const std::size_t arrow_index = argument.find("->", argument.find('*'));
    if (arrow_index == std::string::npos) continue;
    const Field field = argument.substr(arrow_index + 2);
    for (const Deadlines* deadlines : {&unchecked_, &round_}) {
      for (auto entry = deadlines->lower_bound({sort.slot, ""});
           entry != deadlines->end() && entry->first.first == sort.slot; ++entry) {
        if (!entry->second.contains(field)) continue;
        return make_error(ErrorCode::kInvalidArgument,
                          "SORT reads field {:?} of key {:?}, which may have expired on the source",
                          field->substr(0, 200), entry->first.second.substr(0, 200));
      }
    }
  }
  return {};
}

Status ExpiredFieldCheck::record_write(const client::Request& write) {
  static const commands::CommandTable table;
  const client::Command& command = write.command;
  const std::string& name = command[0];
  const bool is_hash_command = name.starts_with('h') || name.starts_with('H');
  const std::optional<Key> deleted_field_key = std::exchange(deleted_field_key_, {});
  if (!is_hash_command && !has_unchecked_deadlines()) return {};

  const Key key{write.slot, command[1]};
  if (is_hash_command) {
    if (commands::is_keyword(name, "hdel")) deleted_field_key_ = key;
    // An expired field among these keeps the key, and the key's deadline, on the source.
    if (keeps_expired_fields_ && is_any_keyword(name, {"hdel", "hgetdel"}) && command.size() > 3)
      add_unchecked_field(key, std::nullopt);
    if (absent_keys_.erase(key) > 0 ||
        (commands::is_keyword(name, "hsetex") && deleted_field_key == key))
      add_unchecked_field(key, std::nullopt);
    for (const std::string& field : find_ambiguous_fields(command)) add_unchecked_field(key, field);
    if (round_.contains(key)) {
      discard_answer(key, std::nullopt);
      for (const std::string& field : std::span(command).subspan(2)) discard_answer(key, field);
    }
  } else if (is_any_keyword(name, {"copy", "rename", "renamenx"})) {
    record_transfer(key, {write.slot, command[2]});
  } else if (is_any_keyword(name, {"persist", "expire", "expireat", "pexpire", "pexpireat"})) {
    discard_answer(key, std::nullopt);
  } else {
    if (commands::is_keyword(name, "sort")) KEELKV_RETURN_IF_ERROR(check_sort_patterns(write));
    const std::vector<std::string_view> arguments(command.begin(), command.end());
    const commands::CommandSpec& spec = *table.resolve_command(arguments);
    for (const std::uint32_t index : commands::get_key_indexes(spec, arguments))
      forget_key({write.slot, command[index]});
  }
  if (unchecked_bytes_ <= kMaxUncheckedBytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the import is so far behind that the hash fields whose deadlines it must "
                    "check exceed {} bytes",
                    kMaxUncheckedBytes);
}

Status ExpiredFieldCheck::start_round() {
  if (!has_topology_) KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
  has_topology_ = true;
  std::vector<client::Request> requests;
  // These receive the integers of each request's reply.
  std::vector<std::vector<std::optional<std::int64_t>*>> answers;
  for (auto& [key, fields] : unchecked_) {
    std::vector<std::string> names;
    std::vector<std::optional<std::int64_t>*> field_answers;
    for (auto& [field, answer] : fields) {
      answer.reset();
      if (field) {
        names.push_back(*field);
        field_answers.push_back(&answer);
      } else {
        requests.push_back({key.first, {"PEXPIRETIME", key.second}});
        answers.push_back({&answer});
      }
    }
    if (names.empty()) continue;
    requests.push_back(make_fields_request({"HPEXPIRETIME", key.second}, names));
    answers.push_back(std::move(field_answers));
  }
  const std::vector<Result<resp::Reply>> replies = source_.execute_once(requests);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const Result<resp::Reply>& reply = replies[index];
    if (!reply && !is_obsolete_key(reply.error())) return std::unexpected(reply.error());
    if (!reply) continue;
    if (requests[index].command.front() == "PEXPIRETIME") *answers[index].front() = reply->integer;
    const std::size_t count = std::min(reply->elements.size(), answers[index].size());
    for (std::size_t field_index = 0; field_index < count; ++field_index)
      *answers[index][field_index] = reply->elements[field_index].integer;
  }
  KEELKV_ASSIGN_OR_RETURN(const auto infos, read_replication_info(source_, {&shard_, 1}));
  round_offset_ = infos.front().offset;
  round_ = std::exchange(unchecked_, {});
  unchecked_bytes_ = 0;
  return {};
}

// A key counts as absent if the target does not answer, which costs only a further check.
void ExpiredFieldCheck::record_absent_keys() {
  std::vector<client::Request> requests;
  for (const auto& [key, fields] : round_) {
    const auto field = fields.find(std::nullopt);
    if (field != fields.end() && field->second.value_or(kMissing) != kMissing)
      requests.push_back({key.first, {"PEXPIRETIME", key.second}});
  }
  if (requests.empty()) return;
  const Result<std::vector<resp::Reply>> replies = target_.execute_idempotent(requests);
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (!replies || (*replies)[index].integer == kMissing)
      absent_keys_.emplace(requests[index].slot, requests[index].command[1]);
  }
}

void ExpiredFieldCheck::finish_round(std::vector<client::Request>& repairs) {
  if (keeps_expired_fields_) record_absent_keys();
  for (const auto& [key, fields] : std::exchange(round_, {})) {
    const auto& [slot, name] = key;
    std::map<std::int64_t, std::vector<std::string>> fields_by_deadline;
    for (const auto& [field, answer] : fields) {
      if (!answer) continue;
      const std::int64_t deadline = *answer == kMissing ? kPassedDeadline : *answer;
      if (field) {
        fields_by_deadline[deadline].push_back(*field);
      } else if (deadline != kPersistent) {
        repairs.push_back({slot, {"PEXPIREAT", name, std::to_string(deadline)}});
      }
    }
    for (const auto& [deadline, names] : fields_by_deadline) {
      repairs.push_back(make_fields_request(
          deadline == kPersistent ? client::Command{"HPERSIST", name}
                                  : client::Command{"HPEXPIREAT", name, std::to_string(deadline)},
          names));
    }
  }
}

Result<std::vector<client::Request>> ExpiredFieldCheck::find_repairs(std::int64_t offset) {
  std::vector<client::Request> repairs;
  if (!round_.empty() && offset < round_offset_) return repairs;
  // The fields of the finished round must survive an error of the next.
  const Deadlines finished_fields = round_;
  finish_round(repairs);
  if (unchecked_.empty()) return repairs;
  if (const Status status = start_round(); !status) {
    round_ = finished_fields;
    return std::unexpected(status.error());
  }
  if (offset >= round_offset_) finish_round(repairs);
  return repairs;
}

}  // namespace keelkv::migration
