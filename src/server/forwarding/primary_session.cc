#include "server/forwarding/primary_session.h"

#include "server/forwarding/primary_stream.h"

namespace keelkv::server {
namespace {

// A stored reply is also in the record, the log's buffer and the sockets. The outcome table's copy
// replaces the removed data.
constexpr std::uint64_t kReceiptCopyCount = 3;
// Full disks admit a deletion of this size without a reservation too. A larger reply must be a
// small part of the node's data, because it takes space from the next snapshot.
constexpr std::uint64_t kUnreservedReplyBytes = 2 * kMiB;
constexpr std::uint64_t kDataBytesPerReplyByte = 64;

}  // namespace

PrimarySession::PrimarySession(PrimaryStream& stream)
    : Session(stream.get_port(), stream.get_port().allocate_session_id()),
      stream_(stream),
      receipt_memory_(stream.get_port().get_context().memory_budget, MemoryUse::kWrite) {
  get_output().get_gate().set_receipt_source(*this);
  // The client's node has applied the limits of its input, and credit bounds the total.
  get_input().set_limits({.max_bulk_bytes = SIZE_MAX / 2, .max_request_bytes = SIZE_MAX / 2});
}

// --- Requests ---

void PrimarySession::receive_requests(std::string_view bytes) {
  // Another session can call this during its turn, which can share a batch with this one's.
  if (get_input().has_parsed_request() || !late_input_.empty()) [[unlikely]] {
    late_input_ += bytes;
    return wake();
  }
  append_input(bytes);
  schedule_turn();
}

void PrimarySession::receive_owned_requests(std::string bytes) {
  if (get_input_bytes() > 0) return receive_requests(bytes);
  get_input().adopt(std::move(bytes));
  receive_requests({});
}

bool PrimarySession::take_block_command(const ClientRequest& request) {
  const commands::CommandSpec& spec = *request.spec;
  if (find_command_queue() == nullptr) {
    if (spec.name != "multi") return false;
    adopt_block(std::make_shared<CommandQueue>());
    return true;
  }
  if (spec.has_flag(kExecutesQueue)) return false;
  std::optional<Slot> slot;
  merge_key_slots(spec, request.arguments, slot);
  get_command_queue().add_command(spec, request.arguments, slot);
  is_writing_block_ |= spec.has_flag(kWriteFlags);
  return true;
}

void PrimarySession::adopt_block(std::shared_ptr<CommandQueue> queue) {
  is_writing_block_ = (queue->flags & kWriteFlags) != 0;
  set_command_queue(std::move(queue));
}

bool PrimarySession::is_failed_write(const Failure& failure) const {
  if (!failure.loses_valid_write() || failure.outcome == Outcome::kBehindFailedWrite) return false;
  const commands::CommandSpec& spec = *get_last_command();
  return spec.has_flag(kExecutesQueue) ? is_writing_block_ : spec.has_flag(kWriteFlags);
}

Failure PrimarySession::make_publisher_failure() const {
  return {Outcome::kBehindFailedWrite, std::string(kPublisherRefusalError)};
}

void PrimarySession::await_unknown_user() {
  enter_state(RequestState::kAuthorizing);
  PortExecutor& port = get_port_executor();
  port.confirm_users(get_id(), port.find_shard()->get_options().reply_timeout);
}

void PrimarySession::take_published_messages(const shard::Dependency& dependency,
                                             std::vector<Message>& messages) {
  MessageOutbox& outbox = get_port_executor().get_outbox();
  for (Message& message : outbox.take_messages()) {
    if (message.scope == MessageScope::kPort) {
      outbox.add_message(std::move(message));
    } else if (!dependency.was_undone) {
      get_output().add_message_bytes(message.channel.size() + message.payload.size());
      messages.push_back(std::move(message));
    }
  }
}

std::optional<std::uint64_t> PrimarySession::find_expiry_count() const {
  const shard::Shard& shard = *get_port_executor().find_shard();
  if (shard.is_offloaded() || shard.find_database() == nullptr) return std::nullopt;
  const store::DatabaseStatistics statistics = shard.find_database()->get_statistics();
  return statistics.expired_key_count + statistics.expired_field_count;
}

// --- Receipts ---

ReplySpace PrimarySession::check_node_space(const ReplySize& size) const {
  if (size.reply_bytes <= shard::kMaxOrdinaryReplyBytes) return ReplySpace::kAvailable;
  const PortExecutor& port = get_port_executor();
  const auto data_bytes = static_cast<std::uint64_t>(port.get_context().data_bytes.load());
  if (port.find_shard()->get_log_space_level() != SpaceLevel::kAvailable && !size.is_abridged &&
      size.reply_bytes > std::max(kUnreservedReplyBytes, data_bytes / kDataBytesPerReplyByte)) {
    return ReplySpace::kOutOfLogSpace;
  }
  const MemoryBudget* const budget = port.get_context().memory_budget;
  if (budget == nullptr) return ReplySpace::kAvailable;
  const auto receipt_bytes = static_cast<std::int64_t>(kReceiptCopyCount * size.reply_bytes);
  const std::int64_t needed_bytes =
      receipt_bytes + static_cast<std::int64_t>(std::max(size.reply_bytes, size.request_bytes));
  const std::int64_t available_bytes = budget->get_available_bytes(MemoryUse::kWrite);
  // The first condition is for the other copies.
  if (std::cmp_greater(receipt_bytes - budget->get_margin_bytes(MemoryUse::kWrite),
                       port.get_available_memory_bytes()) ||
      std::cmp_greater(needed_bytes - available_bytes, budget->get_reserved_bytes())) {
    return ReplySpace::kOutOfMemory;
  }
  return std::cmp_greater(needed_bytes - available_bytes, size.is_reserved ? size.request_bytes : 0)
             ? ReplySpace::kInUse
             : ReplySpace::kAvailable;
}

void PrimarySession::reserve_receipt_memory(std::size_t reply_bytes) {
  if (reply_bytes <= shard::kMaxOrdinaryReplyBytes) return;
  receipt_memory_.resize(receipt_memory_.get_size_bytes() + (kReceiptCopyCount * reply_bytes));
  receipt_lsn_ = get_port_executor().find_shard()->get_log_session().get_last_lsn() + 1;
}

// --- Replies ---

void PrimarySession::release_replies() {
  shard::ReplyGate& gate = get_output().get_gate();
  if (gate.is_empty()) return;
  // The client's node keeps a resolved request across failovers, so the state that it shows must
  // commit.
  const BlockedCommand* const command = get_executor().find_blocked_command();
  const bool is_resolved = command != nullptr && command->has_replaced_arguments();
  gate.release_replies(*this, stream_.may_offer() && !is_resolved);
  if (receipt_lsn_ != 0 && (gate.is_empty() || get_port_executor().find_shard()->get_commit_lsn() >=
                                                   receipt_lsn_)) [[unlikely]] {
    receipt_memory_.resize(0);
    receipt_lsn_ = 0;
  }
}

bool PrimarySession::try_offer(Lsn lsn) { return stream_.try_offer(lsn); }

std::string PrimarySession::encode_resolved_request() {
  const BlockedCommand* const command = get_executor().find_blocked_command();
  const shard::Dependency& dependency = get_output().get_last_dependency();
  std::string request;
  if (command != nullptr && command->has_replaced_arguments() &&
      (dependency.lsn == 0 ||
       get_port_executor().find_shard()->get_commit_tracker().is_committed(dependency))) {
    resp::ReplyWriter(request).write_bulk_string_array(command->get_request().arguments);
  }
  return request;
}

void PrimarySession::account_buffers(std::size_t other_bytes) {
  const std::size_t input_bytes =
      get_input_bytes() - std::min(get_input_bytes(), admitted_input_bytes_);
  const BufferUsage usage{.input_bytes = input_bytes,
                          .unsent_bytes = get_output().get_held_bytes(),
                          .other_bytes = get_block_bytes() + other_bytes,
                          .pipeline_bytes = 2 * std::min(input_bytes, kMaxForwardedRequestBytes),
                          .has_waiting_requests = has_waiting_requests()};
  if (!get_buffers().needs_update(usage.get_total_bytes())) [[likely]] {
    return;
  }
  const BufferAccount::Excess excess = get_buffers().update_usage(usage, /*is_retry=*/false);
  if (!is_aborted() && stream_.is_serving()) enforce_buffer_limit(excess);
  get_buffers().record_client_wait(waits_for_client(), get_port_executor().read_clock());
}

}  // namespace keelkv::server
