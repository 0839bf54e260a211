// The input is a sequence of log records, each after its size: effects, receipts, fences, changes
// of outcomes and record groups. Applying them must succeed or fail cleanly.
#include "shard/group_replayer.h"
#include "shard/outcome_table.h"
#include "shard/receipt.h"
#include "shard/record.h"
#include "store/database.h"
#include "support/effect_limits.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  using namespace keelkv::shard;
  store::Database database;
  GroupReplayer replayer;
  OutcomeTable outcomes;
  for (ByteReader reader({reinterpret_cast<const char*>(data), size}); !reader.is_at_end();) {
    const DecodedRecord decoded = decode_record(reader.read_string());
    if (!decoded.origin_receipt.empty() && !outcomes.apply_receipt(decoded.origin_receipt)) break;
    const auto* const change = decoded.find_body<OutcomeRecord>();
    if (change != nullptr && !outcomes.apply_change(change->bytes)) break;
    const bool is_group_record = decoded.find_body<GroupRecord>() != nullptr;
    std::string record(decoded.get_data());
    const RecordType type = get_record_type(record);
    std::string effects = record.substr(is_group_record ? 1 : 0);
    // The fuzzer would not find the checksum of a compressed fragment.
    if (type == RecordType::kGroupFragment && record.size() >= 2) {
      effects = record.substr(2);
      record = encode_fragment_record({static_cast<store::Fragment::Kind>(record[1]), effects});
    }
    if (store::asks_for_much_memory(effects)) break;
    const Status status =
        is_group_record ? replayer.apply_record(database, record) : database.apply_record(record);
    if (!status) break;
  }
  return 0;
}
