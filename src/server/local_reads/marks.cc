#include "server/local_reads/marks.h"

#include "base/checksum.h"
#include "base/injection.h"
#include "base/protobuf.h"
#include "base/threshold.h"
#include "shard/causes.h"
#include "shard/record.h"
#include "store/effects.h"
#include "store/lock_record.h"

namespace keelkv::server {
namespace {

// A record with more effects or keys marks the shard, which bounds the time and the size of its
// marks.
constexpr Threshold kMaxEffectCount{"marked_effects", 1024, 1, 8};

// The home of a transaction across shards can commit it before the lock's release.
bool add_lock_marks(const store::Effect& effect, std::vector<Mark>& marks) {
  if (std::holds_alternative<store::effect::DeleteKey>(effect)) return true;
  const auto* const value = std::get_if<store::effect::SetString>(&effect);
  if (value == nullptr) return false;
  const Result<store::LockRecord> lock = ProtobufCodec<store::LockRecord>::decode(value->bytes);
  if (!lock) return false;
  for (const store::LockedKey& key : lock->keys) {
    if (key.is_exclusive && !reach_injection_point("bug_omit_mark_of_lock"))
      marks.push_back(compute_key_mark(key.name));
  }
  return true;
}

// Returns false if the effect may change any read of the shard.
bool add_effect_marks(const store::KeyedEffect& change, std::vector<Mark>& marks) {
  if (change.form == store::KeyForm::kNone) return false;
  if (change.table == store::kMetadataTable) {
    if (change.name.starts_with(store::kLockNamePrefix))
      return add_lock_marks(change.effect, marks);
    return change.name == store::kExpiryWatermarkName || change.name == shard::kCausesName;
  }
  // No local read sees a token.
  if (change.table >= store::kFirstTokenTable) return true;
  if (change.form != store::KeyForm::kPrevious) marks.push_back(compute_key_mark(change.name));
  if (const auto* rename = std::get_if<store::effect::RenameFrom>(&change.effect))
    marks.push_back(compute_key_mark(rename->source));
  return true;
}

bool add_record_marks(std::string_view record, std::vector<Mark>& marks) {
  const shard::DecodedRecord decoded = shard::decode_record(record);
  const auto* const body = decoded.find_body<shard::EffectsRecord>();
  if (body == nullptr) return false;
  store::EffectReader reader(body->effects);
  std::size_t effect_count = 0;
  for (store::KeyedEffect change; reader.read_next(change);) {
    if (++effect_count > kMaxEffectCount.get() || !add_effect_marks(change, marks) ||
        marks.size() > kMaxEffectCount.get()) {
      return false;
    }
  }
  return reader.get_status().has_value();
}

}  // namespace

Mark compute_key_mark(std::string_view key) { return static_cast<Mark>(compute_checksum(key)); }

void compute_record_marks(std::string_view record, std::vector<Mark>& marks) {
  marks.clear();
  if (!add_record_marks(record, marks) && !reach_injection_point("bug_omit_mark_of_shard"))
    marks.assign(1, kShardMark);
}

void MarkTable::add_mark(Mark mark, Lsn lsn) {
  marks_.emplace_back(mark, lsn);
  lsns_[mark] = lsn;
}

Lsn MarkTable::remove_marks(Lsn lsn) {
  Lsn last_lsn = 0;
  for (; !marks_.empty() && marks_.front().second <= lsn; marks_.pop_front()) {
    last_lsn = marks_.front().second;
    const auto entry = lsns_.find(marks_.front().first);
    if (entry != lsns_.end() && entry->second <= lsn) lsns_.erase(entry);
  }
  return last_lsn;
}

}  // namespace keelkv::server
