#include "rdb/file_reader.h"

#include <algorithm>
#include <charconv>

namespace keelkv::rdb {
namespace {

constexpr std::size_t kHeaderBytes = 9;
constexpr int kFirstVersionWithChecksum = 5;

// The header is "REDIS" and four digits, or "VALKEY" and three.
int parse_header(std::string_view contents) {
  const bool is_valkey = contents.starts_with("VALKEY");
  int version = 0;
  if (contents.size() < kHeaderBytes || !(is_valkey || contents.starts_with("REDIS")) ||
      std::from_chars(contents.data() + (is_valkey ? 6 : 5), contents.data() + kHeaderBytes,
                      version)
              .ptr != contents.data() + kHeaderBytes) {
    throw_format_error("not an RDB file: it starts with {:?}", contents.substr(0, kHeaderBytes));
  }
  if (!is_supported_version(version) || is_valkey != is_valkey_version(version)) {
    throw_format_error("RDB version {} is not supported, only Redis 1 to {} and Valkey {} to {}",
                       version, kMaxRedisVersion, kValkeyVersion, kMaxValkeyVersion);
  }
  return version;
}

// This is everything that a reader carries from one key to the next.
struct ReadPosition {
  std::size_t offset = kHeaderBytes;
  std::uint64_t database = 0;
  HashTemplates hash_templates;
  bool allows_slot_imports = false;
};

template <typename Visitor>
class FileReader {
 public:
  FileReader(std::string_view contents, Visitor& visitor, std::size_t max_decoded_bytes)
      : contents_(contents), decoder_(contents, max_decoded_bytes), visitor_(visitor) {}

  bool is_at_end() const { return is_at_end_; }
  ReadPosition get_position() const {
    return {get_offset(), database_, hash_templates_, allows_slot_imports_};
  }

  // Reads from `start` until a key ends at or after `end_offset`, or the file ends.
  Status read_range(const ReadPosition& start, std::size_t end_offset, bool verifies_end) try {
    version_ = parse_header(contents_);
    decoder_.read_bytes(start.offset - get_offset());
    database_ = start.database;
    hash_templates_ = start.hash_templates;
    allows_slot_imports_ = start.allows_slot_imports;
    for (std::uint8_t code = 0; Opcode{code = decoder_.read_byte()} != Opcode::kEnd;) {
      KEELKV_RETURN_IF_ERROR(read_item(code));
      if (std::exchange(has_read_key_, false) && get_offset() >= end_offset) return {};
    }
    is_at_end_ = true;
    if (verifies_end) verify_end();
    return {};
  } catch (const FormatError& error) {
    const std::string subject =
        key_name_ ? fmt::format(", in key {:?}", key_name_->substr(0, 200)) : "";
    return make_error(ErrorCode::kCorruption, "at offset {}{}: {}", get_offset(), subject,
                      error.what());
  }

 private:
  std::size_t get_offset() const { return contents_.size() - decoder_.get_remaining().size(); }

  void skip_lengths(std::uint64_t count) {
    for (; count > 0; --count) decoder_.read_length();
  }

  Status read_item(std::uint8_t code) {
    switch (Opcode{code}) {
      case Opcode::kFunctionLibrary:
        return visitor_.visit_function_library(decoder_.read_string());
      case Opcode::kSelectDatabase:
        database_ = decoder_.read_length();
        break;
      case Opcode::kDeadlineMilliseconds:
        deadline_ = decoder_.read_fixed<std::int64_t>();
        break;
      case Opcode::kDeadlineSeconds:
        deadline_ = std::int64_t{decoder_.read_fixed<std::int32_t>()} * 1000;
        break;
      case Opcode::kProperty:
        decoder_.read_string();
        decoder_.read_string();
        break;
      case Opcode::kRedisHashTemplate:
        if (is_valkey_version(version_))
          throw_format_error("the file contains replicated commands");
        read_hash_template(decoder_, hash_templates_);
        break;
      case Opcode::kRedisNoEviction:
        break;
      case Opcode::kFrequency:
        decoder_.read_byte();
        break;
      case Opcode::kIdleTime:
        skip_lengths(1);
        break;
      case Opcode::kDatabaseSizes:
        skip_lengths(2);
        break;
      case Opcode::kSlotSizes:
        skip_lengths(3);
        break;
      case Opcode::kSlotImportOrModuleMetadata:
        if (!is_valkey_version(version_))
          throw_format_error("module key metadata is not supported");
        // The keys of those slots may be incomplete, or older than the owner's.
        if (!allows_slot_imports_)
          throw_format_error("the file was saved while the server was importing slots");
        decoder_.read_string();  // This is the name of the import, and its slot ranges follow.
        skip_lengths(2 * decoder_.read_length());
        break;
      case Opcode::kModuleData:
        read_value(decoder_, Type::kModule, version_);  // Throws, naming the module type.
        break;
      default:
        has_read_key_ = true;
        return read_key(Type{code}, visitor_);
    }
    return {};
  }

  Status read_key(Type type, FileVisitor& visitor) {
    key_name_ = decoder_.read_string();
    Value value = read_value(decoder_, type, version_, hash_templates_);
    const FileKey key{database_, *std::exchange(key_name_, {}), std::move(value),
                      std::exchange(deadline_, {})};
    return is_empty_collection(key.value) ? Status() : visitor.visit_key(key);
  }

  Status read_key(Type type, EncodedFileVisitor& visitor) {
    key_name_ = decoder_.read_string();
    EncodedKey key{.database = database_,
                   .deadline = std::exchange(deadline_, {}),
                   .type = type,
                   .version = version_,
                   .file_offset = get_offset()};
    const std::optional<std::uint64_t> expanded_bytes = skip_value(decoder_, type);
    if (!expanded_bytes) {
      key.value = std::make_unique<Value>(read_value(decoder_, type, version_, hash_templates_));
    }
    key.bytes = contents_.substr(key.file_offset, get_offset() - key.file_offset);
    key.expanded_bytes = expanded_bytes.value_or(key.bytes.size());
    key.name = *std::exchange(key_name_, {});
    if (key.value != nullptr && is_empty_collection(*key.value)) return {};
    return visitor.visit_key(std::move(key));
  }

  void verify_end() {
    const std::string_view covered = contents_.substr(0, get_offset());
    const std::uint64_t stored =
        version_ >= kFirstVersionWithChecksum ? decoder_.read_fixed<std::uint64_t>() : 0;
    // A server with "rdbchecksum no" stores 0.
    if (stored != 0 && stored != compute_crc64(covered)) {
      throw_format_error("the checksum is wrong, so the file is damaged");
    }
    if (!decoder_.is_at_end()) {
      throw_format_error("{} bytes follow the end, as in an append-only file",
                         decoder_.get_remaining().size());
    }
  }

  std::string_view contents_;
  Decoder decoder_;
  Visitor& visitor_;
  bool has_read_key_ = false;
  bool is_at_end_ = false;
  int version_ = 0;
  std::uint64_t database_ = 0;
  HashTemplates hash_templates_;
  bool allows_slot_imports_ = false;
  // These describe the key that is being read.
  std::optional<UnixMilliseconds> deadline_;
  std::optional<std::string> key_name_;
};

struct LibraryCollector final : EncodedFileVisitor {
  Status visit_key(EncodedKey /*key*/) override { return {}; }
  Status visit_function_library(std::string_view source) override {
    libraries.emplace_back(source);
    return {};
  }

  std::vector<std::string> libraries;
};

}  // namespace

Status read_file(std::string_view contents, FileVisitor& visitor, std::size_t max_decoded_bytes) {
  return FileReader(contents, visitor, max_decoded_bytes)
      .read_range({}, SIZE_MAX, /*verifies_end=*/true);
}

Result<std::vector<std::string>> divide_file(const GrowingFile& file, std::size_t min_part_bytes,
                                             const std::function<void(FilePart)>& handle_part,
                                             bool allows_slot_imports) {
  // Each part has a copy of the hash templates, so the parts grow with their offset.
  constexpr std::size_t kOffsetPerPartByte = 64;
  std::vector<std::string> libraries;
  ReadPosition start{.allows_slot_imports = allows_slot_imports};
  for (std::size_t margin_bytes = min_part_bytes;;) {
    const std::size_t end_offset =
        start.offset + std::max(min_part_bytes, start.offset / kOffsetPerPartByte);
    KEELKV_ASSIGN_OR_RETURN(const FilePrefix prefix, file(end_offset + margin_bytes));
    LibraryCollector collector;
    FileReader<EncodedFileVisitor> reader(prefix.contents, collector, SIZE_MAX);
    const Status status = reader.read_range(start, end_offset, prefix.is_complete);
    // The part's last key, or the checksum, may not have arrived yet.
    if (!prefix.is_complete && (!status || reader.is_at_end())) {
      margin_bytes = 2 * (prefix.contents.size() - end_offset);
      continue;
    }
    if (!status) return std::unexpected(status.error());
    handle_part([contents = prefix.contents, start, end_offset](EncodedFileVisitor& visitor) {
      return FileReader(contents, visitor, SIZE_MAX)
          .read_range(start, end_offset, /*verifies_end=*/false);
    });
    std::ranges::move(collector.libraries, std::back_inserter(libraries));
    if (reader.is_at_end()) return libraries;
    start = reader.get_position();
    margin_bytes = min_part_bytes;
  }
}

}  // namespace keelkv::rdb
