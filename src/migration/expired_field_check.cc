#include "migration/expired_field_check.h"

#include <algorithm>

#include "base/types.h"
#include "commands/argument_parsing.h"
#include "migration/dialect.h"

namespace keelkv::migration {
namespace {

// Only an import that is far behind reaches this. It then relies on the source's HDEL for the
// earlier fields, and a cutover waits for it.
constexpr std::size_t kMaxUncheckedBytes = 64 * kMiB;
constexpr std::size_t kEntryOverheadBytes = 200;
constexpr std::int64_t kMissingField = -2;

// The source replicates a command with one field only if that field existed.
std::span<const std::string> find_ambiguous_fields(const client::Command& command) {
  if (!is_any_keyword(command[0],
                      {"hpersist", "hexpire", "hexpireat", "hpexpire", "hpexpireat", "hgetex"})) {
    return {};
  }
  for (std::size_t index = 2; index + 3 < command.size(); ++index) {
    if (commands::is_keyword(command[index], "fields"))
      return std::span(command).subspan(index + 2);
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

void ExpiredFieldCheck::restart_round() {
  has_topology_ = false;
  for (const auto& [key, fields] : std::exchange(round_fields_, {})) {
    for (const auto& field : fields) add_unchecked_field(key, field.first);
  }
}

void ExpiredFieldCheck::add_unchecked_field(const std::string& key, const std::string& field) {
  if (unchecked_bytes_ > kMaxUncheckedBytes) {
    unchecked_fields_.clear();
    unchecked_bytes_ = 0;
  }
  if (unchecked_fields_[key].emplace(field, false).second)
    unchecked_bytes_ += key.size() + field.size() + kEntryOverheadBytes;
}

void ExpiredFieldCheck::forget_key(const std::string& key) {
  unchecked_fields_.erase(key);
  round_fields_.erase(key);
}

void ExpiredFieldCheck::record_transfer(const std::string& source_key,
                                        const std::string& destination_key) {
  std::vector<std::string> names;
  for (const Fields* fields : {&unchecked_fields_, &round_fields_}) {
    const auto entry = fields->find(source_key);
    if (entry == fields->end()) continue;
    for (const auto& field : entry->second) names.push_back(field.first);
  }
  forget_key(destination_key);
  for (const std::string& name : names) add_unchecked_field(destination_key, name);
}

void ExpiredFieldCheck::record_write(const client::Command& command) {
  const std::string& name = command[0];
  const std::string& key = command[1];
  for (const std::string& field : find_ambiguous_fields(command)) add_unchecked_field(key, field);
  if (unchecked_fields_.empty() && round_fields_.empty()) return;
  if (name.starts_with('h') || name.starts_with('H')) {
    const auto entry = round_fields_.find(key);
    if (entry == round_fields_.end()) return;
    for (const std::string& argument : std::span(command).subspan(2)) {
      if (entry->second.erase(argument) > 0) add_unchecked_field(key, argument);
    }
  } else if (is_any_keyword(name, {"copy", "rename", "renamenx"})) {
    record_transfer(key, command[2]);
    if (!commands::is_keyword(name, "copy") && key != command[2]) forget_key(key);
  } else if (!is_any_keyword(name, {"persist", "expire", "expireat", "pexpire", "pexpireat"})) {
    forget_key(key);
  }
}

Status ExpiredFieldCheck::start_round() {
  if (!has_topology_) KEELKV_RETURN_IF_ERROR(source_.refresh_topology());
  has_topology_ = true;
  std::vector<client::Request> requests;
  for (auto& [key, fields] : unchecked_fields_) {
    std::vector<std::string> names;
    for (const auto& field : fields) names.push_back(field.first);
    requests.push_back(make_fields_request({"HPEXPIRETIME", key}, names));
  }
  const std::vector<Result<resp::Reply>> replies = source_.execute_once(requests);
  auto reply = replies.begin();
  for (auto& [key, fields] : unchecked_fields_) {
    const Result<resp::Reply>& deadlines = *reply++;
    if (!deadlines && !is_obsolete_key(deadlines.error()))
      return std::unexpected(deadlines.error());
    std::size_t index = 0;
    for (auto& [name, is_missing] : fields) {
      is_missing = deadlines && index < deadlines->elements.size() &&
                   deadlines->elements[index].integer == kMissingField;
      ++index;
    }
  }
  KEELKV_ASSIGN_OR_RETURN(const auto infos, read_replication_info(source_, {&shard_, 1}));
  round_offset_ = infos.front().offset;
  round_fields_ = std::exchange(unchecked_fields_, {});
  unchecked_bytes_ = 0;
  return {};
}

// A deadline in the past keeps the key, and the key's own deadline, for as long as the source does.
void ExpiredFieldCheck::finish_round(std::vector<client::Request>& repairs) {
  for (const auto& [key, fields] : std::exchange(round_fields_, {})) {
    std::vector<std::string> names;
    for (const auto& [name, is_missing] : fields) {
      if (is_missing) names.push_back(name);
    }
    if (!names.empty()) repairs.push_back(make_fields_request({"HPEXPIREAT", key, "1"}, names));
  }
}

Result<std::vector<client::Request>> ExpiredFieldCheck::find_repairs(std::int64_t offset) {
  std::vector<client::Request> repairs;
  if (!round_fields_.empty() && offset < round_offset_) return repairs;
  // The fields of the finished round must survive an error of the next.
  const Fields finished_fields = round_fields_;
  finish_round(repairs);
  if (unchecked_fields_.empty()) return repairs;
  if (const Status status = start_round(); !status) {
    round_fields_ = finished_fields;
    return std::unexpected(status.error());
  }
  if (offset >= round_offset_) finish_round(repairs);
  return repairs;
}

}  // namespace keelkv::migration
