#include "log/client/witness_store.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/logging.h"
#include "base/protobuf.h"

namespace keelkv::log {
namespace {

// Each write replaces both in this order, so a torn write leaves the other one.
constexpr std::array kFileNames{"witness-0", "witness-1"};
constexpr std::string_view kFileMagic = "keelkv-witness-1";
constexpr std::size_t kMaxFileBytes = sizeof(WitnessMemory) * 2;

std::string make_file_header(std::string_view body) {
  return fmt::format("{} {:016x}\n", kFileMagic, compute_checksum(body));
}

Result<WitnessFile> read_copy(FileSystem& file_system, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const auto file, file_system.open_file(name, {.read_only = true}));
  KEELKV_ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  KEELKV_ASSIGN_OR_RETURN(const std::string bytes,
                          read_range(*file, 0, std::min(size, kMaxFileBytes)));
  const std::string_view body =
      std::string_view(bytes).substr(std::min(bytes.size(), make_file_header({}).size()));
  if (!bytes.starts_with(make_file_header(body)))
    return make_error(ErrorCode::kCorruption, "its format or checksum is wrong");
  return ProtobufCodec<WitnessFile>::decode(body);
}

std::optional<WitnessRecord> read_slot(const WitnessSlot& slot) {
  if (slot.byte_count == 0 || slot.byte_count > slot.bytes.size()) return std::nullopt;
  const std::string_view bytes(slot.bytes.data(), slot.byte_count);
  if (compute_checksum(bytes) != slot.checksum) return std::nullopt;
  Result<WitnessRecord> record = ProtobufCodec<WitnessRecord>::decode(bytes);
  return record ? std::optional(*std::move(record)) : std::nullopt;
}

}  // namespace

WitnessStore::WitnessStore(std::string node_name, WitnessMemory& memory, FileSystem* file_system)
    : node_name_(std::move(node_name)), memory_(memory), file_system_(file_system) {
  const WitnessFile file = read_file().value_or(WitnessFile{});
  const bool is_memory_current = memory_.file_sequence >= file.sequence;
  for (WitnessSlot& slot : memory_.slots) {
    const std::optional<WitnessRecord> record = is_memory_current ? read_slot(slot) : std::nullopt;
    if (!record || !entries_.try_emplace(record->shard_id, *record, &slot).second)
      slot.byte_count = 0;
  }
  for (const WitnessRecord& record : file.records) {
    if (!entries_.contains(record.shard_id)) place_record(record);
  }
  memory_.file_sequence = std::max(memory_.file_sequence, file.sequence);
}

std::optional<WitnessRecord> WitnessStore::find_record(ShardId shard_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(shard_id);
  if (entry == entries_.end()) return std::nullopt;
  WitnessRecord record = entry->second.record;
  record.commit = entry->second.slot->load_commit();
  for (WitnessedMember& member : record.members) {
    SyncMark& mark = member.sync_mark;
    for (const auto& [other_id, other_entry] : entries_) {
      for (const WitnessedMember& other : other_entry.record.members) {
        const SyncMark& other_mark = other.sync_mark;
        if (other.node_name == member.node_name && other_mark.incarnation == mark.incarnation &&
            other_mark.synced_sequence > mark.synced_sequence &&
            !other_mark.precedes_recovery(mark.last_recovery_time)) {
          mark = other_mark;
        }
      }
    }
  }
  return record;
}

WitnessSlot* WitnessStore::store_record(const WitnessRecord& record) {
  const std::scoped_lock lock(mutex_);
  Entry* entry = place_record(record);
  if (entry == nullptr) return nullptr;
  entry->is_in_use = true;
  return entry->slot;
}

void WitnessStore::release_record(ShardId shard_id) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(shard_id); entry != entries_.end())
    entry->second.is_in_use = false;
}

void WitnessStore::write_file() {
  WitnessFile file{node_name_};
  std::unique_lock lock(mutex_);
  for (const auto& [shard_id, entry] : entries_)
    file.records.emplace_back(entry.record).commit = entry.slot->load_commit();
  lock.unlock();

  std::string bytes = ProtobufCodec<WitnessFile>::encode(file);
  if (file_system_ != nullptr && !file.records.empty() && bytes != written_bytes_) {
    file.sequence = ++memory_.file_sequence;
    const std::string body = ProtobufCodec<WitnessFile>::encode(file);
    const Status status = write_copies(make_file_header(body) + body);
    if (!std::exchange(has_write_failed_, !status) && !status) {
      log_warning("cannot write the witness, so a reboot will lose its changes: {}",
                  status.error().message);
    }
    written_bytes_ = status ? std::move(bytes) : std::string();
  }
}

std::optional<WitnessFile> WitnessStore::read_file() {
  if (file_system_ == nullptr) return std::nullopt;
  for (const char* name : kFileNames) {
    Result<WitnessFile> file = read_copy(*file_system_, name);
    if (!file && file.error().code == ErrorCode::kNotFound) continue;
    if (file && file->node_name == node_name_) return *std::move(file);
    log_warning(
        "ignoring the file {}: {}", name,
        file ? fmt::format("it belongs to node {:?}", file->node_name) : file.error().message);
  }
  return std::nullopt;
}

WitnessStore::Entry* WitnessStore::place_record(const WitnessRecord& record) {
  const std::string bytes = ProtobufCodec<WitnessRecord>::encode(record);
  auto entry = entries_.find(record.shard_id);
  if (bytes.size() > sizeof(WitnessSlot::bytes)) {
    if (entry != entries_.end()) entries_.extract(entry).mapped().slot->byte_count = 0;
    return nullptr;
  }
  if (entry == entries_.end()) {
    WitnessSlot* slot = allocate_slot();
    if (slot == nullptr) return nullptr;
    entry = entries_.try_emplace(record.shard_id, record, slot).first;
  }
  entry->second.record = record;
  WitnessSlot& slot = *entry->second.slot;
  slot.store_commit(record.commit);
  std::ranges::copy(bytes, slot.bytes.begin());
  slot.byte_count = bytes.size();
  slot.checksum = compute_checksum(bytes);
  return &entry->second;
}

WitnessSlot* WitnessStore::allocate_slot() {
  const auto slot = std::ranges::find(memory_.slots, std::uint64_t{0}, &WitnessSlot::byte_count);
  if (slot != memory_.slots.end()) return &*slot;
  const auto unused =
      std::ranges::find_if(entries_, [](const auto& entry) { return !entry.second.is_in_use; });
  return unused == entries_.end() ? nullptr : entries_.extract(unused).mapped().slot;
}

Status WitnessStore::write_copies(std::string_view bytes) {
  for (const char* name : kFileNames) {
    Result<std::unique_ptr<File>> file = file_system_->open_file(name, {});
    if (!file && file.error().code == ErrorCode::kNotFound) {
      file = file_system_->open_file(name, {.create = true});
      if (file) KEELKV_RETURN_IF_ERROR(file_system_->sync_directory());
    }
    if (!file) return std::unexpected(file.error());
    KEELKV_RETURN_IF_ERROR((*file)->write(0, bytes));
    KEELKV_RETURN_IF_ERROR((*file)->truncate(bytes.size()));
    KEELKV_RETURN_IF_ERROR((*file)->sync());
  }
  return {};
}

}  // namespace keelkv::log
