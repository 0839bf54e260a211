#include "migration/deadlines.h"

#include <numeric>

#include "migration/progress.h"

namespace keelkv::migration {
namespace {

constexpr std::int64_t kKeysPerCall = 64;

// The keys are the marker, the index, the entries that were left for finish_slots(), and the
// checkpoint. The argument is the horizon, or "0" followed by the generation. Returns the number of
// entries examined.
constexpr std::string_view kRestoreScript = R"lua(
local marker, index, deferred = KEYS[1], KEYS[2], KEYS[3]
local horizon, generation = tonumber(ARGV[1]), ARGV[2]
if generation then
  local current = redis.call('GET', marker)
  if current and current:sub(1, #generation) ~= generation then
    return redis.error_reply('ERR the import has begun to reload a shard')
  end
end
local entries = redis.call('SPOP', index, keys_per_call)
if generation and #entries < keys_per_call then
  for _, entry in ipairs(redis.call('SPOP', deferred, keys_per_call - #entries)) do
    entries[#entries + 1] = entry
  end
end
local earliest = math.huge
local function restore_deadline(entry, stored, command, ...)
  local deadline = stored - postponement
  if deadline <= 0 or deadline > postponement then return end
  if deadline <= horizon then return redis.call('SADD', deferred, entry) end
  earliest = math.min(earliest, deadline)
  redis.call(command, entry:sub(2), string.format('%.0f', deadline), ...)
end
for _, entry in ipairs(entries) do
  local key = entry:sub(2)
  if entry:sub(1, 1) == 'f' and redis.call('TYPE', key).ok == 'hash' then
    for _, field in ipairs(redis.call('HKEYS', key)) do
      local stored = redis.call('HPEXPIRETIME', key, 'FIELDS', 1, field)[1]
      restore_deadline(entry, stored, 'HPEXPIREAT', 'FIELDS', 1, field)
    end
  end
  restore_deadline(entry, redis.call('PEXPIRETIME', key), 'PEXPIREAT')
end
if generation then
  redis.call('DEL', marker, KEYS[4])
elseif earliest < math.huge then
  redis.call('PEXPIREAT', marker, string.format('%.0f', earliest - 1), 'LT')
end
return #entries
)lua";

std::string make_index_key(Slot slot) { return make_migration_key(slot, "deadlines"); }

std::string make_index_entry(std::string_view key, DeadlineScope scope) {
  return fmt::format("{}{}", static_cast<char>(scope), key);
}

// Calls kRestoreScript on each slot until its index is empty, and returns the sum of the results.
Result<std::uint64_t> drain_indexes(client::ClusterClient& target, UnixMilliseconds horizon,
                                    std::span<const std::string> generations) {
  const std::string script = fmt::format("local postponement, keys_per_call = {}, {}{}",
                                         kPostponementMs, kKeysPerCall, kRestoreScript);
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> hashes,
                          target.execute_on_all_shards({"SCRIPT", "LOAD", script}));
  std::vector<Slot> slots(kSlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  std::uint64_t entry_count = 0;
  while (!slots.empty()) {
    std::vector<client::Request> requests;
    for (const Slot slot : slots) {
      requests.push_back({slot,
                          {"EVALSHA", hashes.front().text, "4", make_marker_key(slot),
                           make_index_key(slot), make_migration_key(slot, "deferred"),
                           make_checkpoint_key(slot), std::to_string(horizon)}});
      if (!generations.empty()) requests.back().command.push_back(generations[slot]);
    }
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> counts,
                            target.execute_idempotent(std::move(requests)));
    std::size_t remaining_count = 0;
    for (std::size_t index = 0; index < counts.size(); ++index) {
      entry_count += counts[index].integer;
      if (counts[index].integer == kKeysPerCall) slots[remaining_count++] = slots[index];
    }
    slots.resize(remaining_count);
  }
  return entry_count;
}

}  // namespace

Result<UnixMilliseconds> postpone_deadline(UnixMilliseconds deadline) {
  if (deadline <= kPostponementMs) return std::max<std::int64_t>(deadline, 1) + kPostponementMs;
  if (restore_deadline(deadline) == deadline) return deadline;
  return make_error(ErrorCode::kInvalidArgument,
                    "the deadline {} is in a range that the migration reserves", deadline);
}

UnixMilliseconds restore_deadline(UnixMilliseconds deadline) {
  const bool is_postponed =
      deadline > kPostponementMs && deadline - kPostponementMs <= kPostponementMs;
  return is_postponed ? deadline - kPostponementMs : deadline;
}

Result<bool> postpone_field_deadlines(rdb::Value& value) {
  auto* const hash = std::get_if<store::Hash>(&value);
  if (hash == nullptr || hash->get_deadline_count() == 0) return false;
  store::Hash postponed;
  Result<bool> result = true;
  hash->for_each([&](const store::HashField& field) {
    const Result<UnixMilliseconds> deadline =
        field.deadline_ms == 0 ? 0 : postpone_deadline(field.deadline_ms);
    if (!deadline) result = std::unexpected(deadline.error());
    postponed.set({field.name, field.value, deadline.value_or(0)});
  });
  *hash = std::move(postponed);
  return result;
}

client::Request make_index_insertion(std::string_view key, DeadlineScope scope) {
  const Slot slot = get_key_slot(key);
  return {slot, {"SADD", make_index_key(slot), make_index_entry(key, scope)}};
}

client::Request make_index_removal(std::string_view key) {
  const Slot slot = get_key_slot(key);
  return {slot,
          {"SREM", make_index_key(slot), make_index_entry(key, DeadlineScope::kKey),
           make_index_entry(key, DeadlineScope::kKeyAndFields)}};
}

Result<std::uint64_t> restore_distant_deadlines(client::ClusterClient& target,
                                                UnixMilliseconds horizon) {
  return drain_indexes(target, horizon, {});
}

Status finish_slots(client::ClusterClient& target, std::span<const std::string> generations) {
  KEELKV_RETURN_IF_ERROR(drain_indexes(target, 0, generations));
  return {};
}

}  // namespace keelkv::migration
