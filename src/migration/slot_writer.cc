#include "migration/slot_writer.h"

#include <algorithm>

#include "base/random.h"
#include "base/types.h"
#include "migration/deadlines.h"
#include "migration/progress.h"

namespace keelkv::migration {
namespace {

constexpr std::size_t kMaxBlockBytes = 512 * kKiB;
constexpr int kMaxTimeoutCount = 3;
constexpr const char* kTokenSeconds = "3600";
constexpr std::string_view kFailurePrefix = "failed: ";

// The key is the marker. The arguments are its expected and its next value, then each command after
// its argument count. Returns 0, or the marker if that is unexpected. A failed command invalidates
// the marker, because the script's earlier writes remain.
constexpr const char* kApplyScript = R"lua(
local marker = redis.call('GET', KEYS[1]) or ''
if marker == ARGV[2] then return 0 end
if marker ~= ARGV[1] then return marker end
redis.call('SET', KEYS[1], ARGV[2], 'KEEPTTL')
-- GT and LT need comparable deadlines, and a cutover may have restored those of the fields.
local function postpone_fields(key, first, last)
  for index = first, last do
    local deadline = redis.call('HPEXPIRETIME', key, 'FIELDS', 1, ARGV[index])[1]
    if deadline > 0 and deadline <= postponement then
      deadline = string.format('%.0f', deadline + postponement)
      redis.call('HPEXPIREAT', key, deadline, 'FIELDS', 1, ARGV[index])
    end
  end
end
-- This executes the request of make_field_index_insertion().
local function index_fields(key, index_key, first, last)
  if redis.call('HLEN', key) <= max_small_hash_size then
    return redis.call('SADD', index_key, 'f' .. key)
  end
  for index = first, last do
    redis.call('SADD', index_key, 'h' .. #key .. ' ' .. key .. ARGV[index])
  end
end
local index = 3
while ARGV[index] do
  local last = index + ARGV[index]
  if ARGV[index + 1] == 'hpexpireat' and ARGV[index + 4]:upper() ~= 'FIELDS' then
    pcall(postpone_fields, ARGV[index + 2], index + 7, last)
  end
  local reply
  if ARGV[index + 1] == 'index-fields' then
    local is_indexed, cause = pcall(index_fields, ARGV[index + 2], ARGV[index + 3], index + 4, last)
    if not is_indexed then reply = type(cause) == 'table' and cause or {err = cause} end
  else
    reply = redis.pcall(unpack(ARGV, index + 1, last))
  end
  if type(reply) == 'table' and reply.err then
    local name = ARGV[index + 1]:upper()
    local key = ARGV[index + (name == 'XGROUP' and 3 or 2)]
    marker = 'failed: ' .. name .. ' of key ' .. key:sub(1, 200) .. ': ' .. reply.err
    redis.call('SET', KEYS[1], marker)
    return marker
  end
  index = last + 1
end
return 0
)lua";

}  // namespace

SlotWriter::SlotWriter(client::ClusterClient& target, std::string generation)
    : target_(target),
      generation_(std::move(generation)),
      marker_version_(generate_random_integer()),
      slots_(kSlotCount) {}

Status SlotWriter::acquire_slots(std::span<const Slot> slots,
                                 std::span<const resp::Reply> markers) {
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> hashes,
                          target_.execute_on_all_shards(
                              {"SCRIPT", "LOAD",
                               fmt::format("local postponement, max_small_hash_size = {}, {}{}",
                                           kPostponementMs, kMaxSmallHashSize, kApplyScript)}));
  script_hash_ = hashes.front().text;
  for (std::size_t index = 0; index < slots.size(); ++index) {
    const Slot slot = slots[index];
    SlotState& state = slots_[slot];
    state = {.is_acquired = true, .marker = markers[index].text};
    const std::optional<Marker> marker = parse_marker(state.marker);
    if (marker && marker->generation == generation_) {
      state.acquired_offset = state.offset = marker->offset;
      start_block(slot);
    } else {
      add_request({slot, {"PERSIST", make_marker_key(slot)}});
    }
  }
  Status status = flush();
  // A late block of the previous writer has committed since `markers` were read.
  if (!status && status.error().code == ErrorCode::kAlreadyExists) {
    status.error().code = ErrorCode::kUnavailable;
  }
  return status;
}

Status SlotWriter::renew_markers() {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (has_slot(slot)) start_block(slot);
  }
  return flush();
}

void SlotWriter::add_write(client::Request request, std::int64_t offset) {
  const SlotState& state = slots_[request.slot];
  if (state.is_acquired && offset > state.acquired_offset)
    queue_command(std::move(request), offset);
}

void SlotWriter::add_request(client::Request request) {
  const std::int64_t offset = slots_[request.slot].offset;
  queue_command(std::move(request), offset);
}

SlotWriter::Block& SlotWriter::start_block(Slot slot) {
  SlotState& state = slots_[slot];
  if (state.block_count == rounds_.size()) rounds_.emplace_back();
  std::vector<Block>& round = rounds_[state.block_count++];
  state.last_block_index = round.size();
  return round.emplace_back(Block{.slot = slot, .offset = state.offset});
}

// The commands of one offset stay in one block, because a marker cannot describe a part of them.
void SlotWriter::queue_command(client::Request request, std::int64_t offset) {
  SlotState& state = slots_[request.slot];
  const bool needs_transaction = request.command.size() > kMaxScriptArgumentCount;
  Block* block =
      state.block_count == 0 ? nullptr : &rounds_[state.block_count - 1][state.last_block_index];
  if (block == nullptr || (offset != block->offset && (needs_transaction || block->is_transaction ||
                                                       block->size_bytes >= kMaxBlockBytes))) {
    block = &start_block(request.slot);
    block->first_key = request.command[1].substr(0, 200);
  }
  block->offset = state.offset = offset;
  block->is_transaction |= needs_transaction;
  for (const std::string& argument : request.command) {
    block->size_bytes += sizeof(std::string) + argument.size();
  }
  block->commands.push_back(std::move(request.command));
}

void SlotWriter::encode_block(Block& block, std::vector<client::Request>& requests) {
  const Slot slot = block.slot;
  const std::size_t first_index = requests.size();
  std::string& marker = slots_[slot].marker;
  std::string previous_marker =
      std::exchange(marker, format_marker(generation_, block.offset, ++marker_version_));
  if (block.is_transaction) {
    // A transaction cannot compare the marker. It holds one write, whose token every writer
    // derives.
    const std::string token = make_migration_key(slot, format_marker(generation_, block.offset, 0));
    requests.push_back({slot, {"MULTI"}});
    requests.push_back({slot, {"IDEMPOTENT", token, "EX", kTokenSeconds}});
    for (client::Command& command : block.commands) requests.push_back({slot, std::move(command)});
    requests.push_back({slot, {"SET", make_marker_key(slot), marker, "XX", "KEEPTTL"}});
    requests.push_back({slot, {"EXEC"}});
  } else {
    client::Command call{
        "EVALSHA", script_hash_, "1", make_marker_key(slot), std::move(previous_marker), marker};
    for (client::Command& command : block.commands) {
      call.push_back(std::to_string(command.size()));
      std::ranges::move(command, std::back_inserter(call));
    }
    requests.push_back({slot, std::move(call)});
  }
  block.request_count = requests.size() - first_index;
}

// Returns ErrorCode::kUnavailable if the block must be sent again.
Status SlotWriter::check_replies(Block& block, std::span<const Result<resp::Reply>> replies) {
  const auto make_failure = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot reproduce the writes to slot {}, starting with key {:?}: {}",
                      block.slot, block.first_key, cause);
  };
  for (const Result<resp::Reply>& reply : replies) {
    if (reply) continue;
    const auto& [code, message] = reply.error();
    // A stalled node can exceed the time limit with any script. It then undoes the writes.
    if (code == ErrorCode::kUnavailable ||
        (message.contains("its writes undone") && ++block.timeout_count < kMaxTimeoutCount)) {
      return make_error(ErrorCode::kUnavailable, "{}", message);
    }
    if (message.contains("NOSCRIPT")) return make_error(ErrorCode::kNotFound, "{}", message);
    return make_failure(message);
  }
  const resp::Reply& result = *replies.back();
  if (const auto error = std::ranges::find_if(result.elements, &resp::Reply::is_error);
      error != result.elements.end()) {
    KEELKV_RETURN_IF_ERROR(target_.execute_on_key({"DEL", make_marker_key(block.slot)}));
    return make_failure(error->text);
  }
  if (result.type != resp::ReplyType::kBulkString) return {};
  if (result.text.starts_with(kFailurePrefix)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot reproduce {:?}",
                      result.text.substr(kFailurePrefix.size()));
  }
  if (result.text.empty()) {
    return make_error(ErrorCode::kNotFound, "the marker of slot {} has expired or was deleted",
                      block.slot);
  }
  return make_error(ErrorCode::kAlreadyExists, "another import has taken over slot {}", block.slot);
}

Status SlotWriter::commit_round(std::vector<Block> blocks) {
  std::vector<client::Request> requests;
  for (Block& block : blocks) {
    encode_block(block, requests);
    slots_[block.slot].block_count = 0;
  }
  return target_.retry_while_unavailable([&]() -> Status {
    std::vector<client::Request> sent = std::exchange(requests, {});
    const std::vector<Result<resp::Reply>> replies = target_.execute_once(sent);
    Status round_status;
    std::size_t end_index = 0;
    for (Block& block : std::exchange(blocks, {})) {
      const std::size_t index = std::exchange(end_index, end_index + block.request_count);
      Status status = check_replies(block, std::span(replies).subspan(index, block.request_count));
      if (status) continue;
      if (status.error().code != ErrorCode::kUnavailable) return status;
      round_status = std::move(status);
      std::ranges::move(std::span(sent).subspan(index, block.request_count),
                        std::back_inserter(requests));
      blocks.push_back(std::move(block));
    }
    return round_status;
  });
}

Status SlotWriter::flush() {
  for (std::vector<Block>& round : std::exchange(rounds_, {})) {
    Status status = commit_round(std::move(round));
    if (status) continue;
    // A new writer recovers from a missing marker or script.
    if (status.error().code == ErrorCode::kNotFound) status.error().code = ErrorCode::kUnavailable;
    return status;
  }
  return {};
}

}  // namespace keelkv::migration
