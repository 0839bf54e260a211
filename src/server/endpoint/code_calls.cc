#include "server/endpoint/code_calls.h"

#include <array>

#include "commands/scripting/stored_code.h"
#include "server/endpoint/reply_merging.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::kScriptCopyValue;

// Element i is a slot whose shard has script i. It is empty if no shard that answers has it.
using ScriptSlots = std::vector<std::optional<Slot>>;

commands::SlotScope make_scope(Slot slot, std::int64_t value = 0) {
  return {{{slot, slot}}, value};
}

SlotRanges subtract_from_all_slots(const SlotRanges& ranges) {
  return make_slot_ranges(~make_slot_set(ranges));
}

// Asks the shard of `first_slot`, and the others only if that lacks a script. With
// `needs_first_shard`, its failure ends the search, which would otherwise take a second timeout.
// `scope_value` is 0 if the client's command is SCRIPT EXISTS, and otherwise kScriptCopyValue.
void find_scripts(const SharedCall& call, Arguments shas, Slot first_slot, bool needs_first_shard,
                  std::int64_t scope_value, const std::function<void(const ScriptSlots&)>& finish) {
  std::vector<std::string_view> command{"SCRIPT", "EXISTS"};
  command.insert(command.end(), shas.begin(), shas.end());
  const auto slots = std::make_shared<ScriptSlots>(shas.size());
  const auto record_scripts = [slots](const ShardPart& part) {
    const resp::Reply reply = decode_reply(part.reply);
    for (std::size_t index = 0; index < reply.elements.size(); ++index) {
      std::optional<Slot>& slot = slots->at(index);
      if (!slot && reply.elements[index].integer != 0) slot = part.scope.ranges.front().first;
    }
  };
  call->submit_part(command, make_scope(first_slot, scope_value), [=](const ShardPart& part) {
    if (!part.failure) record_scripts(part);
    if ((part.failure && needs_first_shard) ||
        std::ranges::count(*slots, std::optional<Slot>()) == 0)
      return finish(*slots);
    call->cover_slots({.command = OwnedArguments(command),
                       .value = scope_value,
                       .continues_after_failure = true,
                       .handle_part = record_scripts,
                       .finish = [slots, finish](const Coverage&) { finish(*slots); }});
  });
}

// Copies one script at a time, from the last.
struct ScriptCopier {
  void advance() {
    for (; !sources.empty() && sources.back().value_or(slot) == slot; sources.pop_back()) {
      if (sources.back()) handle_script(get_sha());
    }
    if (sources.empty()) return call->finish_with_reply({});
    call->submit_part(
        std::array<std::string_view, 3>{"SCRIPT", "SHOW", get_sha()},
        make_scope(*sources.back(), kScriptCopyValue),
        [copier = *this](const ShardPart& part) mutable { copier.store_script(part); });
  }

  void store_script(const ShardPart& source) {
    if (source.failure) return finish_script(source);
    const resp::Reply text = decode_reply(source.reply);
    call->submit_part(
        std::array<std::string_view, 3>{"SCRIPT", "LOAD", text.text},
        make_scope(slot, kScriptCopyValue),
        [copier = *this](const ShardPart& part) mutable { copier.finish_script(part); });
  }

  void finish_script(const ShardPart& part) {
    sources.back() = part.failure ? std::nullopt : std::optional(slot);
    advance();
  }

  std::string_view get_sha() const { return call->get_arguments()[sources.size() - 1]; }

  SharedCall call;
  Slot slot = 0;
  std::function<void(std::string_view)> handle_script;
  ScriptSlots sources;
};

}  // namespace

// One shard suffices, because EVALSHA fetches a script from it.
void start_script_load(const SharedCall& call) {
  const auto reply = std::make_shared<std::string>();
  call->cover_slots({.command = OwnedArguments(call->get_arguments()),
                     .continues_after_failure = true,
                     .handle_part = [reply](const ShardPart& part) { *reply = part.reply; },
                     .finish =
                         [call, reply](const Coverage& coverage) {
                           reply->empty() ? call->finish_with_failure(*coverage.failure)
                                          : call->finish_with_reply(*reply);
                         }});
}

void start_script_exists(const SharedCall& call) {
  find_scripts(call, call->get_arguments().subspan(2), 0, /*needs_first_shard=*/false,
               /*scope_value=*/0, [call](const ScriptSlots& slots) {
                 call->finish_with_writer([&](resp::ReplyWriter& writer) {
                   writer.write_array_header(slots.size());
                   for (const std::optional<Slot>& slot : slots) writer.write_integer(slot ? 1 : 0);
                 });
               });
}

void start_script_show(const SharedCall& call) {
  find_scripts(call, call->get_arguments().subspan(2), 0, /*needs_first_shard=*/false,
               kScriptCopyValue, [call](const ScriptSlots& slots) {
                 call->submit_part(call->get_arguments(), make_scope(slots.front().value_or(0)),
                                   std::bind_front(&ClusterCall::finish_with_part, call));
               });
}

// The shard of slot 0 decides the reply and the order of concurrent changes.
void start_library_change(const SharedCall& call) {
  const MonotonicTime deadline = MonotonicClock::now() + commands::scripting::kMaxChangeDelay;
  call->submit_part(call->get_arguments(), {{kAllSlots}}, [call, deadline](const ShardPart& first) {
    if (first.scope.value == 0) return call->finish_with_part(first);
    call->cover_slots(
        {.command = OwnedArguments(call->get_arguments()),
         .ranges = subtract_from_all_slots(first.scope.ranges),
         .value = first.scope.value,
         .continues_after_failure = true,
         .finish = [call, deadline, reply = std::string(first.reply),
                    slot_count = make_slot_set(first.scope.ranges).count()](Coverage coverage) {
           if (!coverage.failure && coverage.covered_slot_count > 0 &&
               MonotonicClock::now() > deadline) {
             return call->finish_with_failure(
                 {Outcome::kUncertain,
                  fmt::format("UNCERTAIN the command took over {} s to reach all shards, which may "
                              "have ordered it differently, so repeat it",
                              commands::scripting::kMaxChangeDelay / 1s)});
           }
           coverage.covered_slot_count += slot_count;
           call->finish_write(coverage, reply);
         }});
  });
}

void copy_scripts(const SharedCall& call, Slot slot,
                  std::function<void(std::string_view)> handle_script) {
  find_scripts(call, call->get_arguments(), slot, /*needs_first_shard=*/true, kScriptCopyValue,
               [call, slot, handle_script = std::move(handle_script)](const ScriptSlots& slots) {
                 ScriptCopier{call, slot, handle_script, slots}.advance();
               });
}

}  // namespace keelkv::server
