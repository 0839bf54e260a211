#include "commands/command_context.h"

#include <algorithm>

#include "base/bytes.h"
#include "commands/command_error.h"
#include "commands/incomplete_slot.h"
#include "commands/interruption.h"
#include "store/migrating_slots.h"
#include "store/transaction.h"

namespace keelkv::commands {
namespace {

// Most arguments beyond the first few are looked up or inserted.
constexpr std::size_t kWorkPerArgument = 4;
constexpr std::size_t kExpandedBytesPerWorkUnit = 32;

// While it exists, decompression and the changes of large elements count as work of the request.
class ScopedExpansionMeter final : public store::ExpansionMeter {
 public:
  ScopedExpansionMeter(CommandContext& context, bool is_write)
      : context_(context),
        is_write_(is_write),
        outer_meter_(context.transaction.exchange_expansion_meter(this)) {}
  ScopedExpansionMeter(const ScopedExpansionMeter&) = delete;
  ScopedExpansionMeter& operator=(const ScopedExpansionMeter&) = delete;
  ~ScopedExpansionMeter() { context_.transaction.exchange_expansion_meter(outer_meter_); }

  void record_expansion(std::size_t logical_bytes) override {
    context_.add_work(logical_bytes / kExpandedBytesPerWorkUnit);
    // Every copy expands a key that is written. On a worker, the work limit bounds that.
    if (is_write_ && !context_.environment.is_inline())
      context_.environment.reserve_result_memory(logical_bytes);
  }

  void record_unexpanded_block(std::size_t block_bytes) override {
    if (is_write_) context_.add_byte_work(block_bytes);
  }

  void record_change(std::size_t byte_count) override { context_.add_byte_work(byte_count); }

 private:
  CommandContext& context_;
  const bool is_write_;
  ExpansionMeter* const outer_meter_;
};

// Such a slot lacks keys that the source has. A fork lacks the slot's entry, but follows an attempt
// on the worker.
bool reads_incomplete_slot(const CommandSpec& spec, const CommandContext& context) {
  if (context.transaction.is_fork()) return false;
  return std::ranges::any_of(get_key_indexes(spec, context.arguments), [&](std::uint32_t index) {
    return is_slot_incomplete(context.transaction, get_key_slot(context.arguments[index]));
  });
}

}  // namespace

bool is_slot_incomplete(store::Transaction& transaction, Slot slot) {
  const store::Key entry = transaction.open_token(slot, store::kMigrationEntryName);
  return is_entry_of_incomplete_slot(entry.get_string());
}

bool is_entry_of_incomplete_slot(std::string_view entry) {
  if (entry.size() <= store::kMigrationOriginOffset) return false;
  ByteReader origin(entry.substr(store::kMigrationOriginOffset));
  origin.read_varint();
  return origin.read_varint() == 0;
}

void execute_command(const CommandSpec& spec, CommandContext& context) {
  resp::ReplyWriter& reply = context.reply;
  if (spec.handler == nullptr) [[unlikely]] {
    context.environment.use_session([&](Environment& session) {
      execute_session_command(spec, session, context.arguments, reply);
    });
    return;
  }
  // The only administrative writes are those of MIGRATION.
  if (context.transaction.is_migrating() && !spec.has_flag(kAdmin) && !context.is_replicated)
      [[unlikely]] {
    if (spec.has_flag(kWrite)) {
      context.transaction.mark_refused_write();
      return reply.write_error(kMigratingError);
    }
    if (reads_incomplete_slot(spec, context)) return reply.write_error(kIncompleteSlotError);
  }
  context.transaction.end_provisional_lifetime();
  context.add_work(kWorkPerArgument * context.arguments.size());
  const CommandSettings& settings = context.environment.get_settings();
  const std::size_t max_reply_bytes =
      context.environment.is_inline()
          ? std::min(settings.max_inline_reply_bytes, settings.max_reply_bytes)
          : settings.max_reply_bytes;
  const store::Transaction::Savepoint savepoint = context.transaction.get_savepoint();
  const std::size_t reply_position = reply.get_position();
  const std::size_t outer_limit = reply.set_position_limit(reply_position + max_reply_bytes);
  const auto replace_reply = [&](std::string_view error) {
    reply.set_position_limit(outer_limit);
    reply.truncate(reply_position);
    reply.write_error(error);
  };
  if (context.is_script_call) context.transaction.limit_expanded_keys();
  try {
    ScopedExpansionMeter meter(context, spec.has_flag(kWrite));
    spec.handler(context);
    reply.set_position_limit(outer_limit);
  } catch (const CommandError& error) {
    // No rollback: the error may depend on the deletion of an expired key, which must be logged.
    replace_reply(error.what());
  } catch (const resp::ReplyLimitError&) {
    reply.set_position_limit(outer_limit);
    if (max_reply_bytes < settings.max_reply_bytes) throw WorkLimitExceeded();
    context.transaction.roll_back(savepoint);
    if (!context.is_script_call) context.environment.discard_command_messages();
    replace_reply(fmt::format("ERR the reply exceeds the limit of {} bytes", max_reply_bytes));
  } catch (const RequestInterruption&) {
    reply.set_position_limit(outer_limit);
    throw;
  }
}

void execute_session_command(const CommandSpec& spec, Environment& environment, Arguments arguments,
                             resp::ReplyWriter& reply) {
  const std::size_t reply_position = reply.get_position();
  try {
    spec.session_handler(environment, arguments, reply);
  } catch (const CommandError& error) {
    reply.truncate(reply_position);
    reply.write_error(error.what());
  }
}

}  // namespace keelkv::commands
