#include "log/protocol/entry.h"

#include "base/checksum.h"

namespace keelkv::log {
namespace {

std::uint64_t compute_entry_checksum(std::string_view entry) {
  return compute_checksum(entry.substr(sizeof(EntryHeader::checksum)));
}

}  // namespace

bool has_valid_checksum(const EntryView& entry) {
  return entry.header.checksum == compute_entry_checksum(entry.bytes);
}

std::optional<EntryView> take_verified_entry(std::string_view& bytes) {
  const std::optional<EntryView> entry = parse_entry(bytes);
  if (!entry || !has_valid_checksum(*entry)) return std::nullopt;
  bytes.remove_prefix(entry->bytes.size());
  return entry;
}

void write_entry_header(std::span<char> entry, EntryHeader header) {
  header.size = static_cast<std::uint32_t>(entry.size());
  store_unaligned(entry.data(), header);
  store_unaligned(entry.data(), compute_entry_checksum({entry.data(), entry.size()}));
}

std::string encode_entry(Epoch epoch, Lsn first_lsn, UnixMilliseconds timestamp,
                         std::span<const std::string_view> records) {
  std::string entry(kEntryHeaderBytes, '\0');
  ByteWriter writer(entry);
  for (const std::string_view record : records) writer.write_string(record);
  write_entry_header(entry, {.record_count = static_cast<std::uint32_t>(records.size()),
                             .epoch = epoch,
                             .first_lsn = first_lsn,
                             .timestamp = timestamp});
  return entry;
}

}  // namespace keelkv::log
