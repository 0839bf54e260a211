#include "migration/deadlines.h"

#include <numeric>

#include "migration/progress.h"

namespace keelkv::migration {
namespace {

// The keys are the marker, the index, the entries that were left for finish_slots(), and the
// checkpoint. The argument is the horizon, or "0" followed by the generation. A call does a bounded
// amount of work. It returns the number of entries examined, and 1 if more may remain or else 0.
//
// Beside those of DeadlineScope, the index has two forms of entries for large hashes:
//   c<cursor> <key>             the fields that an unfinished HSCAN has yet to return
//   h<key size> <key><field>    one field
constexpr std::string_view kRestoreScript = R"lua(
local marker, index, deferred = KEYS[1], KEYS[2], KEYS[3]
local horizon, generation = tonumber(ARGV[1]), ARGV[2]
if generation then
  local current = redis.call('GET', marker)
  if current and current:sub(1, #generation) ~= generation then
    return redis.error_reply('ERR the import has begun to reload a shard')
  end
end
-- The budget and the cost of a key are in units of one field.
local budget, key_cost, entries_per_pop = 2048, 32, 64
local earliest, entry_count, has_more = math.huge, 0, false
local function requeue_entry(entry)
  redis.call('SADD', index, entry)
  has_more = true
end
local function restore_deadline(entry, stored, command, key, ...)
  local deadline = stored - postponement
  if deadline <= 0 or deadline > postponement then return end
  if deadline <= horizon then return redis.call('SADD', deferred, entry) end
  earliest = math.min(earliest, deadline)
  redis.call(command, key, string.format('%.0f', deadline), ...)
end
local function restore_field(entry, key, field)
  local stored = redis.call('HPEXPIRETIME', key, 'FIELDS', 1, field)[1]
  restore_deadline(entry, stored, 'HPEXPIREAT', key, 'FIELDS', 1, field)
end
local function is_hash(key) return redis.call('TYPE', key).ok == 'hash' end
local function scan_fields(key, cursor)
  if not is_hash(key) then return end
  if budget <= 0 then return requeue_entry('c' .. cursor .. ' ' .. key) end
  local hash_entry = redis.call('HLEN', key) <= max_small_hash_size and 'f' .. key
  local page = redis.call('HSCAN', key, cursor, 'COUNT', budget, 'NOVALUES')
  for _, field in ipairs(page[2]) do
    restore_field(hash_entry or 'h' .. #key .. ' ' .. key .. field, key, field)
  end
  budget = budget - #page[2]
  if page[1] ~= '0' then requeue_entry('c' .. page[1] .. ' ' .. key) end
end
local function restore_entry(entry)
  local form = entry:sub(1, 1)
  if form == 'h' then
    local key_size, names = entry:match('^h(%d+) (.*)')
    local key = names:sub(1, key_size)
    if is_hash(key) then restore_field(entry, key, names:sub(key_size + 1)) end
  elseif form == 'c' then
    local cursor, key = entry:match('^c(%d+) (.*)')
    scan_fields(key, cursor)
  else
    local key = entry:sub(2)
    if form == 'f' then scan_fields(key, '0') end
    restore_deadline('k' .. key, redis.call('PEXPIRETIME', key), 'PEXPIREAT', key)
  end
  budget = budget - (form == 'h' and 1 or key_cost)
end
local function drain_set(name)
  while budget > 0 do
    local entries = redis.call('SPOP', name, entries_per_pop)
    for _, entry in ipairs(entries) do restore_entry(entry) end
    entry_count = entry_count + #entries
    if #entries < entries_per_pop then return end
  end
  has_more = true
end
drain_set(index)
if generation then drain_set(deferred) end
if generation then
  redis.call('DEL', marker, KEYS[4])
elseif earliest < math.huge then
  redis.call('PEXPIREAT', marker, string.format('%.0f', earliest - 1), 'LT')
end
return {entry_count, has_more and 1 or 0}
)lua";

std::string make_index_key(Slot slot) { return make_migration_key(slot, "deadlines"); }

std::string make_index_entry(std::string_view key, DeadlineScope scope) {
  return fmt::format("{}{}", static_cast<char>(scope), key);
}

// A stalled node can exceed the time limit with any script. It then undoes the writes.
Result<std::vector<resp::Reply>> execute_scripts(client::ClusterClient& target,
                                                 const std::vector<client::Request>& requests) {
  constexpr int kMaxAttemptCount = 5;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<std::vector<resp::Reply>> replies = target.execute_idempotent(requests);
    if (replies || !replies.error().message.contains("its writes undone") ||
        attempt_count == kMaxAttemptCount) {
      return replies;
    }
  }
}

// Calls kRestoreScript on each slot until its index is empty, and returns the number of entries.
Result<std::uint64_t> drain_indexes(client::ClusterClient& target, UnixMilliseconds horizon,
                                    std::span<const std::string> generations) {
  const std::string script = fmt::format("local postponement, max_small_hash_size = {}, {}{}",
                                         kPostponementMs, kMaxSmallHashSize, kRestoreScript);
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
    KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> replies,
                            execute_scripts(target, requests));
    std::size_t remaining_count = 0;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const std::vector<resp::Reply>& result = replies[index].elements;
      entry_count += result.at(0).integer;
      if (result.at(1).integer != 0) slots[remaining_count++] = slots[index];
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

client::Request make_field_index_insertion(std::string_view key, std::vector<std::string> fields) {
  const Slot slot = get_key_slot(key);
  fields.insert(fields.begin(), {"index-fields", std::string(key), make_index_key(slot)});
  return {slot, std::move(fields)};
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
