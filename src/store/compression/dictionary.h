#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

struct ZSTD_CDict_s;
struct ZSTD_DDict_s;

namespace keelkv::store {

class Dictionary;
// A null pointer stands for compression without a dictionary.
using DictionaryPointer = boost::intrusive_ptr<Dictionary>;

// A zstd dictionary, which all databases and threads of the process share. Each compressed entry
// holds a reference, so a dictionary is freed with the last value that needs it.
class Dictionary {
 public:
  // Identifies a dictionary inside this process. 0 stands for none.
  using Index = std::uint16_t;
  static constexpr std::size_t kMaxBytes = 1 << 20;

  // Returns the ID under which snapshots store `bytes`. It is never 0.
  static std::uint64_t compute_id(std::string_view bytes);
  // Snapshots load in parallel, so a value can precede its dictionary, which is undefined until
  // then. Returns null if every index is in use.
  static DictionaryPointer find_or_create(std::uint64_t id);
  // Returns null if `bytes` is malformed, or if every index is in use.
  static DictionaryPointer define(std::string_view bytes);
  // Precondition: `index` is 0, or something holds a reference to its dictionary.
  static Dictionary* get_by_index(Index index);
  static std::size_t get_count();

  Dictionary(const Dictionary&) = delete;
  Dictionary& operator=(const Dictionary&) = delete;
  ~Dictionary();

  std::uint64_t get_id() const { return id_; }
  Index get_index() const { return index_; }
  std::uint64_t get_reference_count() const { return reference_count_; }
  bool is_defined() const { return decoder_tables_ != nullptr; }
  // These three require is_defined().
  // Returns the Unix time of the oldest sample. It is arbitrary in a dictionary of release 0.3.
  std::uint32_t get_sample_time_s() const;
  std::string_view get_bytes() const { return bytes_; }
  const ZSTD_DDict_s* get_decoder_tables() const { return decoder_tables_; }

  friend void intrusive_ptr_add_ref(Dictionary* dictionary) { ++dictionary->reference_count_; }
  friend void intrusive_ptr_release(Dictionary* dictionary);

 private:
  Dictionary(std::uint64_t id, Index index) : id_(id), index_(index) {}

  const std::uint64_t id_;
  const Index index_;
  std::string bytes_;
  std::atomic<ZSTD_DDict_s*> decoder_tables_ = nullptr;
  std::atomic<std::uint64_t> reference_count_ = 0;
};

// Compresses with one dictionary, or with none. Its tables are much larger than the dictionary, and
// are needed only until a newer one replaces it. Thread-safe.
class FrameEncoder {
 public:
  static constexpr int kLevel = 3;

  explicit FrameEncoder(DictionaryPointer dictionary);
  FrameEncoder(const FrameEncoder&) = delete;
  FrameEncoder& operator=(const FrameEncoder&) = delete;
  ~FrameEncoder();

  const DictionaryPointer& get_dictionary() const { return dictionary_; }
  // Appends a zstd frame that has no magic number, content size or checksum.
  void append_frame(std::string_view bytes, std::string& output) const;

 private:
  const DictionaryPointer dictionary_;
  ZSTD_CDict_s* tables_ = nullptr;
};

// Returns false unless `frame` fills exactly `size` bytes of `output`.
bool decode_frame(std::string_view frame, const Dictionary* dictionary, char* output,
                  std::size_t size);

}  // namespace keelkv::store
