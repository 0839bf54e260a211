// Decodes a message of the log protocol, and the entries and records in its payload.
#include "base/check.h"
#include "log/protocol/messages.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  const auto message = log::decode_message({reinterpret_cast<const char*>(data), size});
  if (!message) return 0;
  std::string_view payload = message->payload;
  while (const std::optional<log::EntryView> entry = log::parse_entry(payload)) {
    log::has_valid_checksum(*entry);
    entry->for_each_record([&entry](Lsn /*lsn*/, std::string_view record) {
      KEELKV_CHECK(record.size() < entry->bytes.size());
    });
    payload.remove_prefix(entry->bytes.size());
  }
  return 0;
}
