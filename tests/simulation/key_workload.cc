#include "simulation/key_workload.h"

#include <algorithm>

#include "base/codec.h"
#include "store/types/list.h"
#include "store/types/shared_names.h"

namespace keelkv::simulation {
namespace {

bool is_expiring(std::size_t key_index) {
  return get_key_kind(key_index) >= KeyKind::kExpiringString;
}

std::int64_t get_lifetime_ms(Token token) { return 1 + (token % 300); }

Token decode_token(std::string_view bytes) { return decode<Token>(bytes).value(); }

TokenSequence read_tokens(store::Transaction& transaction, std::string_view name, KeyKind kind) {
  TokenSequence tokens;
  if (kind == KeyKind::kHash) {
    const store::HashView hash = transaction.open_hash(name);
    tokens.resize(hash.get_size());
    hash.visit_fields([&](std::string_view index, std::string_view token) {
      tokens.at(decode_token(index.substr(store::kMaxSharedNameBytes))) = decode_token(token);
    });
  } else if (kind == KeyKind::kSortedSet) {
    const store::SortedSetView set = transaction.open_sorted_set(name);
    set.visit_ranks(0, set.get_size(), false,
                    [&](std::string_view token, double) { tokens.push_back(decode_token(token)); });
  } else if (kind == KeyKind::kList) {
    const store::List* list = transaction.open(name).get_list();
    for (std::size_t index = 0; list != nullptr && index < list->size(); ++index) {
      tokens.push_back(decode_token(list->get_element(index)));
    }
  } else {
    ByteReader reader(transaction.open_string(name).get_string());
    while (!reader.is_at_end()) tokens.push_back(static_cast<Token>(reader.read_varint()));
  }
  return tokens;
}

TokenSequence execute_expiring_operation(store::Transaction& transaction, std::string_view name,
                                         KeyKind kind, Token token) {
  // A request hides this many fields instead of deleting them.
  constexpr std::size_t kExpiringFieldCount = 70;
  const auto get_field_name = [](std::size_t index) {
    return std::string(store::kMaxSharedNameBytes, 'f') + encode(index);
  };
  const auto open_key = [&] {
    return kind == KeyKind::kIdempotencyToken ? transaction.open_token(get_key_slot(name), name)
                                              : transaction.open(name);
  };
  std::string_view stored_value;
  if (kind == KeyKind::kExpiringFields) {
    stored_value = transaction.open_hash(name).find_value(get_field_name(1)).value_or("");
  } else {
    stored_value = kind == KeyKind::kExpiringString ? transaction.open_string(name).get_string()
                                                    : open_key().get_string();
  }
  if (!stored_value.empty()) return decode<TokenSequence>(stored_value).value();
  if (token == 0) return {};

  const UnixMilliseconds deadline =
      transaction.get_lifetime_start(get_lifetime_ms(token)) + get_lifetime_ms(token);
  const TokenSequence value{token, static_cast<Token>(deadline - kUnixOrigin)};
  if (transaction.must_wait()) return value;
  store::Key key = open_key();
  if (kind == KeyKind::kExpiringFields) {
    for (std::size_t index = 0; index <= kExpiringFieldCount; ++index) {
      transaction.set_field(key, get_field_name(index), encode(value),
                            index == 0 ? store::kNoDeadline : deadline);
    }
  } else {
    transaction.set_string(key, encode(value), deadline);
  }
  return value;
}

}  // namespace

KeyKind get_key_kind(std::size_t key_index) { return static_cast<KeyKind>(key_index % 7); }

std::string get_key_name(std::size_t key_index) { return fmt::format("key:{}", key_index); }

TokenSequence execute_operation(store::Transaction& transaction, const Operation& operation) {
  const std::string name = get_key_name(operation.key_index);
  const KeyKind kind = get_key_kind(operation.key_index);
  if (is_expiring(operation.key_index)) {
    return execute_expiring_operation(transaction, name, kind, operation.token);
  }
  TokenSequence tokens = read_tokens(transaction, name, kind);
  if (operation.token == 0) return tokens;

  store::Key key = transaction.open(name);
  const std::string token = encode(operation.token);
  switch (kind) {
    case KeyKind::kString:
      transaction.write_string_range(key, key.get_string().size(), token);
      break;
    case KeyKind::kHash:
      // Shorter names enter a table of the whole process, which would make a run depend on earlier
      // ones.
      transaction.set_field(
          key, std::string(store::kMaxSharedNameBytes, 'f') + encode(tokens.size()), token);
      break;
    case KeyKind::kSortedSet:
      transaction.set_score(key, token, static_cast<double>(tokens.size()));
      break;
    default:
      transaction.push_element(key, store::ListEnd::kBack, token);
      break;
  }
  tokens.push_back(operation.token);
  return tokens;
}

Operation ReplyChecker::invoke(std::size_t key_index, bool is_write) {
  const KeyHistory& history = histories_[key_index];
  if (is_write && is_expiring(key_index))
    invocation_times_[last_token_ + 1] = scheduler_.get_time();
  return {.key_index = key_index,
          .token = is_write ? ++last_token_ : 0,
          .invocation_time = scheduler_.get_time(),
          .min_size = history.longest_sequence.size(),
          .previous_token = history.latest_token};
}

std::string ReplyChecker::check_reply(const Operation& operation, const TokenSequence& reply,
                                      std::size_t& connection_size) {
  KeyHistory& history = histories_[operation.key_index];
  if (operation.token != 0) {
    history.last_write_time = std::max(history.last_write_time, operation.invocation_time);
  }
  if (is_expiring(operation.key_index)) {
    const Token token = reply.empty() ? 0 : reply.front();
    const auto connection_token = static_cast<Token>(std::exchange(connection_size, token));
    return check_expiring_reply(operation, token) +
           check_deadline(operation, reply,
                          operation.may_be_stale ? connection_token : operation.previous_token);
  }
  TokenSequence& longest = history.longest_sequence;
  const auto [in_reply, in_longest] = std::ranges::mismatch(reply, longest);
  if (in_reply != reply.end() && in_longest != longest.end()) {
    return fmt::format("two replies show writes {} and {} at one index", *in_reply, *in_longest);
  }
  for (const Token token : std::ranges::subrange(in_reply, reply.end())) {
    if (refused_tokens_.contains(token)) return fmt::format("refused write {} applied", token);
    if (!visible_tokens_.insert(token).second) return fmt::format("write {} applied twice", token);
    longest.push_back(token);
  }
  if (!operation.may_be_stale && reply.size() < operation.min_size) {
    return fmt::format("the primary shows {} writes after a reply showed {}", reply.size(),
                       operation.min_size);
  }
  if (reply.size() < std::exchange(connection_size, reply.size())) {
    return "a connection saw the state move backwards";
  }
  return {};
}

std::string ReplyChecker::check_expiring_reply(const Operation& operation, Token token) {
  if (refused_tokens_.contains(token)) return fmt::format("refused write {} applied", token);
  if (token != 0) visible_tokens_.insert(token);
  if (operation.may_be_stale) return {};
  KeyHistory& history = histories_[operation.key_index];
  const auto expiry = history.expiry_reply_times.find(token);
  if (expiry != history.expiry_reply_times.end() && expiry->second < operation.invocation_time) {
    return fmt::format("write {} is visible after a reply showed that it had expired", token);
  }
  if (operation.previous_token != 0 && token != operation.previous_token) {
    history.expiry_reply_times.emplace(operation.previous_token, scheduler_.get_time());
  }
  if (token != 0) history.latest_token = token;
  return {};
}

// The reply cannot show a state before that with `previous_token`.
std::string ReplyChecker::check_deadline(const Operation& operation, const TokenSequence& reply,
                                         Token previous_token) {
  // The shard's time may be this much too early before a clock counts as wrong.
  constexpr Duration kTolerance = 5ms;
  if (!checks_deadlines_) return {};
  const Token token = reply.empty() ? 0 : reply.front();
  if (previous_token != 0 && token != previous_token &&
      scheduler_.get_time() < deadlines_.at(previous_token)) {
    return fmt::format("write {} expired {:.1f} ms early", previous_token,
                       to_milliseconds(deadlines_.at(previous_token) - scheduler_.get_time()));
  }
  if (token == 0) return {};
  const Duration deadline = deadlines_[token] = static_cast<std::int32_t>(reply.back()) * 1ms;
  const Duration min_deadline = invocation_times_.at(token) + get_lifetime_ms(token) * 1ms;
  if (deadline + kTolerance < min_deadline) {
    return fmt::format("the lifetime of write {} is {:.1f} ms too short", token,
                       to_milliseconds(min_deadline - deadline));
  }
  if (deadline + kTolerance < operation.invocation_time) {
    return fmt::format("write {} is visible {:.1f} ms after its deadline", token,
                       to_milliseconds(operation.invocation_time - deadline));
  }
  return {};
}

std::string ReplyChecker::check_refusal(const Operation& operation) {
  if (operation.token == 0) return {};
  refused_tokens_.insert(operation.token);
  return visible_tokens_.contains(operation.token)
             ? fmt::format("write {} was refused after it applied", operation.token)
             : "";
}

bool ReplyChecker::was_every_key_written_after(Duration time) const {
  return std::ranges::all_of(
      histories_, [time](const KeyHistory& history) { return history.last_write_time > time; });
}

}  // namespace keelkv::simulation
