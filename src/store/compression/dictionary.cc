#include "store/compression/dictionary.h"

// KeelKV links zstd statically, as its frames without a magic number require.
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <mutex>

#include "base/check.h"
#include "base/checksum.h"

namespace keelkv::store {
namespace {

struct Registry {
  // A reference count leaves or reaches 0 only under this mutex.
  std::mutex mutex;
  std::map<std::uint64_t, std::unique_ptr<Dictionary>> dictionaries_by_id;
};

// An element changes only under the mutex, and only while nothing refers to its index.
constinit std::array<Dictionary*, std::numeric_limits<Dictionary::Index>::max() + 1>
    dictionaries_by_index{};

Registry& get_registry() {
  // It is never destroyed, because other threads may free databases while the process exits.
  static auto* const registry = new Registry;
  return *registry;
}

ZSTD_CCtx* create_compression_context() {
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, FrameEncoder::kLevel);
  ZSTD_CCtx_setParameter(context, ZSTD_c_format, ZSTD_f_zstd1_magicless);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  ZSTD_CCtx_setParameter(context, ZSTD_c_dictIDFlag, 0);
  return context;
}

ZSTD_DCtx* create_decompression_context() {
  ZSTD_DCtx* const context = ZSTD_createDCtx();
  ZSTD_DCtx_setParameter(context, ZSTD_d_format, ZSTD_f_zstd1_magicless);
  return context;
}

}  // namespace

std::uint64_t Dictionary::compute_id(std::string_view bytes) { return compute_checksum(bytes) | 1; }

DictionaryPointer Dictionary::find_or_create(std::uint64_t id) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  const auto found = registry.dictionaries_by_id.find(id);
  if (found != registry.dictionaries_by_id.end()) return found->second.get();
  auto* const slot =
      std::find(dictionaries_by_index.begin() + 1, dictionaries_by_index.end(), nullptr);
  if (slot == dictionaries_by_index.end()) return nullptr;
  *slot = new Dictionary(id, slot - dictionaries_by_index.begin());
  registry.dictionaries_by_id.emplace(id, *slot);
  return *slot;
}

DictionaryPointer Dictionary::define(std::string_view bytes) {
  if (bytes.size() > kMaxBytes) return nullptr;
  DictionaryPointer dictionary = find_or_create(compute_id(bytes));
  if (!dictionary) return nullptr;
  if (const std::lock_guard lock(get_registry().mutex); !dictionary->is_defined()) {
    dictionary->bytes_ = bytes;
    dictionary->decoder_tables_ =
        ZSTD_createDDict_byReference(dictionary->bytes_.data(), bytes.size());
  }
  return dictionary->is_defined() ? dictionary : nullptr;
}

Dictionary* Dictionary::get_by_index(Index index) { return dictionaries_by_index[index]; }

std::size_t Dictionary::get_count() {
  const std::lock_guard lock(get_registry().mutex);
  return get_registry().dictionaries_by_id.size();
}

// Frames omit the ID in zstd's header, so that field is free to hold the time.
std::uint32_t Dictionary::get_sample_time_s() const {
  return ZSTD_getDictID_fromDict(bytes_.data(), bytes_.size());
}

Dictionary::~Dictionary() { ZSTD_freeDDict(decoder_tables_); }

void intrusive_ptr_release(Dictionary* dictionary) {
  for (std::uint64_t count = dictionary->reference_count_; count > 1;) {
    if (dictionary->reference_count_.compare_exchange_weak(count, count - 1)) return;
  }
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (--dictionary->reference_count_ > 0) return;
  dictionaries_by_index[dictionary->get_index()] = nullptr;
  registry.dictionaries_by_id.erase(dictionary->get_id());
}

FrameEncoder::FrameEncoder(DictionaryPointer dictionary) : dictionary_(std::move(dictionary)) {
  if (!dictionary_) return;
  const std::string_view bytes = dictionary_->get_bytes();
  tables_ = ZSTD_createCDict_byReference(bytes.data(), bytes.size(), kLevel);
  KEELKV_CHECK(tables_ != nullptr, "zstd rejects a dictionary of {} bytes", bytes.size());
}

FrameEncoder::~FrameEncoder() { ZSTD_freeCDict(tables_); }

void FrameEncoder::append_frame(std::string_view bytes, std::string& output) const {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(
      create_compression_context(), ZSTD_freeCCtx);
  ZSTD_CCtx_refCDict(context.get(), tables_);
  const std::size_t offset = output.size();
  const std::size_t capacity = ZSTD_compressBound(bytes.size());
  output.resize_and_overwrite(offset + capacity, [&](char* buffer, std::size_t) {
    const std::size_t size =
        ZSTD_compress2(context.get(), buffer + offset, capacity, bytes.data(), bytes.size());
    KEELKV_CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
    return offset + size;
  });
  ZSTD_CCtx_refCDict(context.get(), nullptr);
}

bool decode_frame(std::string_view frame, const Dictionary* dictionary, char* output,
                  std::size_t size) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
      create_decompression_context(), ZSTD_freeDCtx);
  return ZSTD_decompress_usingDDict(
             context.get(), output, size, frame.data(), frame.size(),
             dictionary == nullptr ? nullptr : dictionary->get_decoder_tables()) == size;
}

}  // namespace keelkv::store
