#include "model/transactions/requests.h"

namespace keelkv::transaction_model {

std::uint64_t mix_hashes(std::uint64_t left, std::uint64_t right) {
  const std::uint64_t sum = (left * 0x9E3779B97F4A7C15) ^ (right + 0x632BE59BD9B4E019);
  return ((sum ^ (sum >> 29)) * 0xBF58476D1CE4E5B9) | 1;
}

Execution execute_request(const Request& request, const Values& values) {
  Effects effects{.request_index = request.index};
  if (request.kind == RequestKind::kPop) {
    for (const int key : list_keys(request.read_mask)) {
      if (values[key].is_empty()) continue;
      effects.key_mask = make_mask(key);
      return {mix_hashes(key, values[key].hash), effects};
    }
    return {0, effects};
  }
  std::uint64_t reply = request.index + 1;
  for (const int key : list_keys(request.read_mask)) reply = mix_hashes(reply, values[key].hash);
  effects.key_mask = request.write_mask;
  effects.deadline = request.deadline;
  if (request.kind == RequestKind::kWrite) effects.suffix = reply;
  return {reply, effects};
}

void apply_effects(const Effects& effects, int key, Value& value) {
  value.hash = effects.suffix ? mix_hashes(value.hash, *effects.suffix) : 0;
  value.deadline = key == kTokenKey ? kNever : effects.deadline;
  value.writer_mask |= 1U << effects.request_index;
}

void expire_value(Value& value) {
  value.hash = 0;
  value.deadline = kNever;
}

}  // namespace keelkv::transaction_model
