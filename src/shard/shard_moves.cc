// Connects a Shard to the two sides of a slot move.
#include "base/codec.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

constexpr Duration kMaxMoveMessagePause = 2ms;

}  // namespace

void Shard::start_slot_move(SlotMove move) {
  move_source_.start_move(std::move(move));
  host_.schedule_background_work();
}

void Shard::handle_move_message(std::string_view bytes) {
  move_messages_.emplace_back(bytes);
  host_.schedule_background_work();
}

// Pauses for as long as each message took. An import that used a whole core would leave the
// target's replicas, which repeat its work beside other shards' primaries, no time to catch up.
void Shard::process_next_move_message() {
  refresh_time();
  if (const MonotonicTime start_time = now_; start_time >= next_move_message_time_) {
    process_move_message(move_messages_.front());
    move_messages_.pop_front();
    refresh_time();
    next_move_message_time_ = now_ + std::min(now_ - start_time, kMaxMoveMessagePause);
  }
  if (!move_messages_.empty()) host_.schedule_background_work_at(next_move_message_time_);
}

void Shard::process_move_message(std::string_view bytes) {
  const Result<SlotMoveMessage> message = decode<SlotMoveMessage>(bytes);
  if (!message) {
    log_warning("shard {}: slot move message: {}", get_id(), message.error().message);
    return;
  }
  std::visit(
      Overloaded{[this](const ImportChunk& chunk) { move_target_.handle_chunk(chunk); },
                 [this](const ImportFinish& finish) { move_target_.handle_finish(finish); },
                 [this](const ImportReply& reply) { move_source_.handle_reply(reply, now_); }},
      *message);
}

Dependency Shard::execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                                   const SlotState* slot_state) {
  refresh_time();
  store::Transaction& transaction = begin_transaction(store::TransactionMode::kLatest);
  write(transaction);
  if (slot_state != nullptr) slots_.write(transaction, *slot_state, session_->get_last_lsn() + 1);
  Dependency dependency;
  log_transaction(transaction.finish(), dependency);
  if (slot_state != nullptr) database_->set_served_slots(slots_.get_served_slots());
  return dependency;
}

void Shard::send_message(ShardId destination, const SlotMoveMessage& message) {
  host_.send_to_shard(destination, encode(message));
}

}  // namespace keelkv::shard
