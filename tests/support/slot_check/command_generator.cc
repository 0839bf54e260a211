#include "support/slot_check/command_generator.h"

#include <absl/strings/str_split.h>

#include <array>

#include "base/slot.h"

namespace keelkv::slot_check {

// In a pattern, $key is the same key throughout and $other is another one. $member is a letter from
// a to h, $small is below 4, and $unique exceeds all earlier ones. $all is every key, from $key on.
struct CommandFamily {
  std::vector<std::string_view> full_reads;
  std::vector<std::string_view> reads;
  // These add to $key. A sequence of them that starts with the first builds a payload of RESTORE.
  std::vector<std::string_view> additions;
  std::vector<std::string_view> writes;
  std::vector<std::string_view> blocking_writes = {};
  // Only keys of several slots get these.
  std::vector<std::string_view> wide_reads = {"EXISTS $all"};
  std::vector<std::string_view> wide_writes = {"DEL $key $other", "UNLINK $key $other $other"};
  bool has_field_deadlines = false;
};

namespace {

constexpr UnixMilliseconds kDeadlineStepMs = 40;
constexpr UnixMilliseconds kDistantPastMs = 1000;
constexpr UnixMilliseconds kDistantFutureMs = 4'000'000'000'000;

const std::vector<std::string_view> kGenericReads{"EXISTS $key $other", "TYPE $key",
                                                  "PEXPIRETIME $key"};
const std::vector<std::string_view> kGenericWrites{
    "COPY $other $key REPLACE",
    "COPY $key $other REPLACE",
    "COPY $other $key",
    "RENAME $other $key",
    "RENAMENX $other $key",
    "DEL $key",
    "PEXPIREAT $key $deadline",
    "PERSIST $key",
    "RESTORE $key 0 $payload REPLACE",
    "RESTORE $key $deadline $payload REPLACE ABSTTL"};

const std::array kFamilies{
    CommandFamily{
        .full_reads = {"GET $key"},
        .reads = {"GET $key", "MGET $key $other", "MGET $key $other $other", "STRLEN $key",
                  "BITCOUNT $key", "LCS $key $other LEN"},
        .additions = {"APPEND $key $unique", "SETRANGE $key $small $unique"},
        .writes = {"SET $key $unique GET", "SET $key $unique PXAT $deadline",
                   "MSET $key $unique $other $unique", "MSETNX $key $unique $other $unique",
                   "GETDEL $key", "SETBIT $key $unique 1", "BITOP XOR $key $other $other",
                   "BITOP OR $key $key $other", "BITOP NOT $key $other"},
        .wide_reads = {"MGET $all", "MGET $all", "EXISTS $all $key", "TOUCH $all"},
        .wide_writes = {"MSET $key $unique $other $unique $other $unique $other $unique",
                        "MSET $key $unique $other $unique", "DEL $key $other",
                        "MSETNX $key $unique $other $unique $other $unique",
                        "MSETEX 2 $key $unique $other $unique PXAT $deadline",
                        "BITOP XOR $key $all"}},
    CommandFamily{
        .full_reads = {"HMGET $key a b c d e f g h", "HPEXPIRETIME $key FIELDS 8 a b c d e f g h"},
        .reads = {"HMGET $key a b c d e f g h", "HGET $key $member", "HLEN $key",
                  "HPEXPIRETIME $key FIELDS 2 a $member"},
        .additions = {"HSETEX $key PXAT $deadline FIELDS 2 a $unique $member $unique",
                      "HSET $key a $unique",
                      "HSET $key $member $unique $member $unique $member $unique",
                      "HPEXPIREAT $key $deadline FIELDS 3 a $member $member"},
        .writes = {"HINCRBY $key $member 1", "HINCRBY $key a 1", "HDEL $key $member $member",
                   "HSETNX $key $member $unique", "HPERSIST $key FIELDS 2 a $member",
                   "HSETEX $key PXAT $deadline FIELDS 2 $member $unique $member $unique"},
        .has_field_deadlines = true},
    CommandFamily{.full_reads = {"SORT_RO $key ALPHA"},
                  .reads = {"SORT_RO $key ALPHA", "SCARD $key", "SMISMEMBER $key a b c d",
                            "SINTERCARD 2 $key $other"},
                  .additions = {"SADD $key $member $member $member $unique"},
                  .writes = {"SREM $key $member $member", "SMOVE $other $key $member",
                             "SUNIONSTORE $key $other", "SUNIONSTORE $key $key $other",
                             "SINTERSTORE $key $other $other", "SDIFFSTORE $key $other $key"},
                  .wide_reads = {"SINTERCARD 3 $key $other $other", "EXISTS $all"},
                  .wide_writes = {"SUNIONSTORE $other $all", "SMOVE $key $other $member"}},
    CommandFamily{
        .full_reads = {"ZRANGE $key 0 -1 WITHSCORES"},
        .reads = {"ZRANGE $key 0 -1 WITHSCORES", "ZREVRANGE $key $small 5", "ZCARD $key",
                  "ZRANK $key $member", "ZSCORE $key $member", "ZCOUNT $key 2 30",
                  "ZUNION 2 $key $other WITHSCORES"},
        .additions = {"ZADD $key $unique $member $small $member $small $member $small $unique"},
        .writes = {"ZINCRBY $key 1 $member", "ZREM $key $member $member",
                   "ZREMRANGEBYRANK $key $small 3", "ZREMRANGEBYSCORE $key 0 $small",
                   "ZPOPMAX $key 2", "ZMPOP 2 $key $other MIN COUNT 2", "ZUNIONSTORE $key 1 $other",
                   "ZUNIONSTORE $key 2 $key $other WEIGHTS 1 2", "ZINTERSTORE $key 2 $other $other",
                   "ZDIFFSTORE $key 2 $other $key", "ZRANGESTORE $key $other $small -1"},
        .blocking_writes = {"BZMPOP 0.02 2 $key $other MIN COUNT 4", "BZPOPMAX $key 0.02"},
        .wide_reads = {"ZDIFF 2 $key $other WITHSCORES", "ZUNION 3 $key $other $other WITHSCORES"},
        .wide_writes = {"ZUNIONSTORE $key 3 $key $other $other", "ZMPOP 3 $key $other $other MAX"}},
    CommandFamily{
        .full_reads = {"LRANGE $key 0 -1"},
        .reads = {"LRANGE $key 0 -1", "LLEN $key", "LINDEX $key $small",
                  "LPOS $key $member RANK -1"},
        .additions = {"RPUSH $key $member $unique $member", "LPUSH $key $unique $member"},
        .writes = {"LPOP $key 2", "LSET $key $small $unique", "LINSERT $key BEFORE $member $unique",
                   "LREM $key 0 $member", "LTRIM $key $small -2", "LMOVE $other $key LEFT RIGHT",
                   "SORT $other ALPHA STORE $key"},
        .blocking_writes = {"BLMOVE $other $key RIGHT LEFT 0.02",
                            "BLMPOP 0.02 2 $key $other LEFT COUNT 4"},
        .wide_writes = {"RPOPLPUSH $key $other", "LMOVE $key $other LEFT LEFT",
                        "LMPOP 3 $key $other $other RIGHT COUNT 4"}},
    CommandFamily{
        .full_reads = {"XRANGE $key - +"},
        .reads = {"XRANGE $key - +", "XLEN $key", "XREAD STREAMS $key $other 0 0",
                  "XPENDING $key group"},
        .additions = {"XADD $key $unique $member $small"},
        .writes = {"XTRIM $key MAXLEN $small", "XADD $key MAXLEN 3 $unique $member $small",
                   "XGROUP CREATE $key group 0 MKSTREAM",
                   "XREADGROUP GROUP group $member COUNT 2 STREAMS $key >"}}};

}  // namespace

CommandGenerator::CommandGenerator(std::uint64_t seed, std::vector<std::string> key_names,
                                   SequentialModel& model, std::set<UnixMilliseconds>& deadlines)
    : random_(seed),
      key_names_(std::move(key_names)),
      has_several_slots_(!std::ranges::all_of(key_names_,
                                              [this](const std::string& name) {
                                                return get_key_slot(name) ==
                                                       get_key_slot(key_names_.front());
                                              })),
      model_(model),
      deadlines_(deadlines) {
  families_.resize(draw_index(4) == 0 ? 2 : 1);
  for (const CommandFamily*& family : families_) family = &kFamilies[draw_index(kFamilies.size())];
  has_expiring_key_ = has_several_slots_ && draw_index(2) == 0;
}

Command CommandGenerator::generate_read() {
  const std::size_t key_index = draw_index(get_key_count());
  if (has_several_slots_ && draw_index(3) == 0)
    return expand_any(draw_family().wide_reads, key_index);
  return expand_any(draw_index(6) == 0 ? kGenericReads : draw_family().reads, key_index);
}

Command CommandGenerator::generate_write(std::size_t key_index, UnixMilliseconds now_ms) {
  now_ms_ = now_ms;
  const CommandFamily& family = draw_family();
  // A command that is already blocked ignores a key of another type, which the model does not.
  if (families_.size() == 1 && !family.blocking_writes.empty() && draw_index(10) == 0)
    return expand_any(family.blocking_writes, key_index);
  if (has_several_slots_ && draw_index(5) == 0) return expand_any(family.wide_writes, key_index);
  const std::array choices{&kGenericWrites, &family.additions, &family.writes};
  return expand_any(*choices[draw_index(choices.size())], key_index);
}

Command CommandGenerator::generate_deadline_write(UnixMilliseconds now_ms) {
  now_ms_ = now_ms;
  has_near_deadlines_ = true;
  const bool sets_field = has_field_deadlines() && draw_index(2) == 0;
  Command command =
      expand_pattern(sets_field ? "HPEXPIREAT $key $deadline FIELDS 3 a $member $member"
                                : "PEXPIREAT $key $deadline",
                     0);
  has_near_deadlines_ = false;
  return command;
}

std::vector<Command> CommandGenerator::generate_copy_of_changed_value(UnixMilliseconds now_ms) {
  now_ms_ = now_ms;
  const CommandFamily& family = draw_family();
  const std::size_t source_index =
      std::max<std::size_t>(draw_index(get_key_count()), has_expiring_key_ ? 1 : 0);
  std::vector<Command> commands;
  for (std::size_t offset = 1; offset < get_key_count(); ++offset) {
    commands.push_back(expand_any(family.additions, source_index));
    commands.push_back(
        {"COPY", get_key_name(source_index), get_key_name(source_index + offset), "REPLACE"});
  }
  return commands;
}

std::vector<Command> CommandGenerator::generate_use_of_restored_value(UnixMilliseconds now_ms) {
  now_ms_ = now_ms;
  const std::size_t key_index = draw_index(get_key_count());
  return {expand_pattern("RESTORE $key 0 $payload REPLACE", key_index),
          expand_pattern("EXISTS $key", key_index), expand_any(draw_family().writes, key_index),
          expand_any(draw_family().full_reads, key_index)};
}

bool CommandGenerator::has_field_deadlines() const {
  return std::ranges::any_of(families_, &CommandFamily::has_field_deadlines);
}

std::vector<Command> CommandGenerator::make_full_read(std::size_t key_index) {
  std::vector<Command> commands{{"PEXPIRETIME", get_key_name(key_index)}};
  for (const CommandFamily* family : families_) {
    for (const std::string_view pattern : family->full_reads)
      commands.push_back(expand_pattern(pattern, key_index));
  }
  return commands;
}

Command CommandGenerator::make_value_read(std::size_t key_index) {
  return expand_pattern(draw_family().full_reads.front(), key_index);
}

const std::string& CommandGenerator::get_key_name(std::size_t key_index) const {
  return key_names_[key_index % get_key_count()];
}

Command CommandGenerator::expand_any(const std::vector<std::string_view>& patterns,
                                     std::size_t key_index) {
  return expand_pattern(patterns[draw_index(patterns.size())], key_index);
}

Command CommandGenerator::expand_pattern(std::string_view pattern, std::size_t key_index) {
  Command command;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(pattern.data(), pattern.size()), ' ')) {
    for (std::size_t offset = 0; offset < (word == "$all" ? get_key_count() : 1); ++offset)
      command.push_back(expand_word({word.data(), word.size()}, key_index + offset));
  }
  const bool copies_deadline = command.front() == "COPY" || command.front().starts_with("RENAME");
  if (has_expiring_key_ && copies_deadline && command[1] == get_key_name(0))
    std::swap(command[1], command[2]);
  return command;
}

std::string CommandGenerator::expand_word(std::string_view word, std::size_t key_index) {
  if (word == "$key" || word == "$all") return get_key_name(key_index);
  if (word == "$other") return get_key_name(key_index + 1 + draw_index(get_key_count() - 1));
  if (word == "$member") return {static_cast<char>('a' + draw_index(8))};
  if (word == "$small") return std::to_string(draw_index(4));
  if (word == "$unique") return std::to_string(++unique_count_);
  if (word == "$deadline") return std::to_string(draw_deadline());
  if (word == "$payload") return generate_payload();
  return std::string(word);
}

// A third of the deadlines have passed already.
UnixMilliseconds CommandGenerator::draw_deadline() {
  const auto step_count = static_cast<UnixMilliseconds>(draw_index(6)) - 1;
  if (!has_near_deadlines_)
    return *deadlines_.insert(step_count <= 0 ? kDistantPastMs : kDistantFutureMs + step_count)
                .first;
  return *deadlines_.insert((now_ms_ / kDeadlineStepMs + step_count) * kDeadlineStepMs).first;
}

// The value is built before all deadlines, so it may have fields that have expired since.
std::string CommandGenerator::generate_payload() {
  const Lsn savepoint = model_.get_savepoint();
  const CommandFamily& family = draw_family();
  model_.execute_command(expand_pattern(family.additions.front(), 0), /*now_ms=*/1);
  for (std::size_t count = draw_index(4); count > 0; --count)
    model_.execute_command(expand_any(family.additions, 0), /*now_ms=*/1);
  std::string payload = model_.execute_command({"DUMP", get_key_name(0)}, /*now_ms=*/1).text;
  model_.roll_back_to(savepoint);
  return payload;
}

}  // namespace keelkv::slot_check
