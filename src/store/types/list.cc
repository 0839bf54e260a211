#include "store/types/list.h"

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>

#include "base/bytes.h"
#include "base/threshold.h"
#include "store/types/external_string.h"
#include "store/types/layered_list.h"
#include "store/types/sharing.h"

namespace keelkv::store {
namespace {

constexpr Threshold kMaxChunkElementCount{"list_chunk_elements", 128, 2, 8};
constexpr std::size_t kMaxChunkBytes = 4096;
constexpr std::size_t kMaxInlineElementBytes = 512;

// The record is the element, or its OrderHash::value and an ExternalString. The packed form has no
// external elements.
constexpr std::uint16_t kInlineTag = 0;
constexpr std::uint16_t kExternalTag = 1;
constexpr std::size_t kHashBytes = sizeof(std::uint32_t);

ExternalString load_external_string(std::string_view record) {
  return load_unaligned<ExternalString>(record.data() + kHashBytes);
}

std::string_view get_chunk_element(const PackedArray& elements, std::size_t index) {
  const std::string_view record = elements.get_record(index);
  if (elements.get_tag(index) == kInlineTag) return record;
  return load_external_string(record).get_view();
}

OrderHash hash_elements(const PackedArray& elements, std::size_t first_index, std::size_t count) {
  OrderHash hash;
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    const std::string_view record = elements.get_record(index);
    hash.append(elements.get_tag(index) == kInlineTag
                    ? OrderHash::from_element(record)
                    : OrderHash{load_unaligned<std::uint32_t>(record.data()), 1});
  }
  return hash;
}

void insert_inline(PackedArray& elements, std::size_t index, std::string_view element) {
  store_bytes(elements.insert_record(index, kInlineTag, element.size()), element);
}

bool is_full(const PackedArray& elements) {
  return elements.size() >= kMaxChunkElementCount.get() ||
         elements.get_used_bytes() >= kMaxChunkBytes;
}

bool visit_chunk_forward(const PackedArray& elements, std::size_t first_index,
                         List::Visitor visit) {
  for (std::size_t index = first_index; index < elements.size(); ++index) {
    if (!visit(get_chunk_element(elements, index))) return false;
  }
  return true;
}

bool visit_chunk_backward(const PackedArray& elements, std::size_t end_index, List::Visitor visit) {
  for (std::size_t index = end_index; index-- > 0;) {
    if (!visit(get_chunk_element(elements, index))) return false;
  }
  return true;
}

}  // namespace

// Each chunk knows the position of its first element, so an index is found by binary search.
// Positions have an arbitrary origin, so a change in the first or last chunk updates no other.
class List::Chunks : public DataAllocated {
 public:
  explicit Chunks(PackedArray elements)
      : size_(elements.size()), memory_bytes_(elements.get_memory_bytes()) {
    const OrderHash hash = hash_elements(elements, 0, size_);
    chunks_.push_back({std::move(elements), 0, hash.value});
  }
  Chunks(Chunks&&) = default;
  Chunks& operator=(const Chunks&) = delete;
  ~Chunks() {
    std::size_t budget = SIZE_MAX;
    release_memory(budget);
  }

  std::size_t size() const { return size_; }
  std::size_t get_memory_bytes() const {
    return memory_bytes_ + kFixedBytes + chunks_.size() * sizeof(Chunk);
  }

  std::string_view get_element(std::size_t index) const {
    const Location location = locate(index);
    return get_chunk_element(chunks_[location.chunk].elements, location.offset);
  }

  void insert(std::size_t index, std::string_view element) {
    Location location = locate(index);
    if (is_full(chunks_[location.chunk].elements)) location = split_chunk(location);
    Chunk& chunk = chunks_[location.chunk];
    const OrderHash hash = OrderHash::from_element(element);
    chunk.update_hash(location.offset, 0, hash);
    PackedArray& elements = chunk.elements;
    memory_bytes_ -= elements.get_memory_bytes();
    if (element.size() <= kMaxInlineElementBytes) {
      insert_inline(elements, location.offset, element);
    } else {
      char* const record = elements.insert_record(location.offset, kExternalTag,
                                                  kHashBytes + sizeof(ExternalString));
      store_unaligned(record, hash.value);
      store_unaligned(record + kHashBytes, ExternalString::create(element, memory_bytes_));
    }
    memory_bytes_ += elements.get_memory_bytes();
    record_size_change(location.chunk, 1);
  }

  // Precondition: `count` < size().
  void erase(std::size_t first_index, std::size_t count) {
    const Location first = locate(first_index);
    std::size_t end_chunk = first.chunk;
    for (std::size_t offset = first.offset; count > 0; offset = 0, ++end_chunk) {
      PackedArray& elements = chunks_[end_chunk].elements;
      const std::size_t erased_count = std::min(count, elements.size() - offset);
      chunks_[end_chunk].update_hash(offset, erased_count, {});
      erase_from_chunk(elements, offset, erased_count);
      record_size_change(end_chunk, -static_cast<std::int64_t>(erased_count));
      count -= erased_count;
    }
    remove_chunks(first.chunk + !chunks_[first.chunk].elements.empty(),
                  end_chunk - !chunks_[end_chunk - 1].elements.empty());
    merge_with_next(first.chunk);
    if (first.chunk > 0) merge_with_next(first.chunk - 1);
  }

  void visit_forward(std::size_t first_index, Visitor visit) const {
    for (auto [chunk, offset] = locate(first_index); chunk < chunks_.size(); ++chunk, offset = 0) {
      if (!visit_chunk_forward(chunks_[chunk].elements, offset, visit)) return;
    }
  }

  void visit_backward(std::size_t first_index, Visitor visit) const {
    auto [chunk, offset] = locate(first_index);
    std::size_t end_index = offset + 1;
    while (visit_chunk_backward(chunks_[chunk].elements, end_index, visit) && chunk > 0) {
      end_index = chunks_[--chunk].elements.size();
    }
  }

  OrderHash compute_hash(std::size_t first_index, std::size_t count) const {
    OrderHash hash;
    for (auto [chunk, offset] = locate(first_index); hash.count < count; ++chunk, offset = 0) {
      const std::size_t available_count = chunks_[chunk].elements.size() - offset;
      hash.append(
          chunks_[chunk].compute_hash(offset, std::min(count - hash.count, available_count)));
    }
    return hash;
  }

  bool release_memory(std::size_t& budget) {
    while (!chunks_.empty() && budget > 0) {
      PackedArray& elements = chunks_.back().elements;
      budget -= std::min(budget, 1 + erase_from_chunk(elements, 0, elements.size()));
      chunks_.pop_back();
    }
    return chunks_.empty();
  }

  bool relocate(RelocationCursor& cursor, Relocator& relocator) {
    if (cursor.array_index == 0 && chunks_.size() <= kMaxRelocatedChunkCount) {
      relocator.rebuild_object(&chunks_.front(), chunks_.size() * sizeof(Chunk), [this] {
        ChunkDeque(std::move_iterator(chunks_.begin()), std::move_iterator(chunks_.end()))
            .swap(chunks_);
      });
    }
    while (cursor.array_index < chunks_.size() &&
           relocate_records(chunks_[cursor.array_index].elements, kExternalTag, cursor.record_index,
                            relocator)) {
      ++cursor.array_index;
      if (!relocator.has_budget()) break;
    }
    return cursor.array_index >= chunks_.size();
  }

 private:
  // The nodes of a deque move only when it is rebuilt, which has to fit in one step.
  static constexpr std::size_t kMaxRelocatedChunkCount = 4096;
  // This object, and the first node and map of std::deque.
  static constexpr std::size_t kFixedBytes = 704;

  struct Chunk {
    OrderHash get_hash() const { return {hash_value, elements.size()}; }

    OrderHash compute_hash(std::size_t offset, std::size_t count) const {
      if (2 * count <= elements.size()) return hash_elements(elements, offset, count);
      const std::size_t end = offset + count;
      return get_hash()
          .remove_suffix(hash_elements(elements, end, elements.size() - end))
          .remove_prefix(hash_elements(elements, 0, offset));
    }

    // Call this before `elements` changes.
    void update_hash(std::size_t offset, std::size_t removed_count, OrderHash inserted) {
      hash_value =
          get_hash()
              .replace_range(compute_hash(0, offset), compute_hash(offset, removed_count), inserted)
              .value;
    }

    PackedArray elements;
    std::int64_t stored_position;  // See get_position().
    std::uint32_t hash_value = 0;
  };

  using ChunkDeque = std::deque<Chunk, DataAllocator<Chunk>>;

  struct Location {
    std::size_t chunk;
    std::size_t offset;
  };

  // A change in the middle shifts the positions of all later chunks. That shift stays pending, so a
  // series of nearby changes, as in LREM, updates only the chunks between them.
  std::int64_t get_position(std::size_t chunk) const {
    return chunks_[chunk].stored_position + (chunk >= first_shifted_chunk_ ? pending_shift_ : 0);
  }

  void record_size_change(std::size_t chunk, std::int64_t delta) {
    size_ += delta;
    if (chunk == 0) {
      chunks_[0].stored_position -= delta;
    } else if (chunk + 1 < chunks_.size()) {
      for (; first_shifted_chunk_ <= chunk; ++first_shifted_chunk_) {
        chunks_[first_shifted_chunk_].stored_position += pending_shift_;
      }
      while (first_shifted_chunk_ > chunk + 1) {
        chunks_[--first_shifted_chunk_].stored_position -= pending_shift_;
      }
      pending_shift_ += delta;
    }
  }

  // An `index` of size() yields the end of the last chunk.
  Location locate(std::size_t index) const {
    if (index < chunks_.front().elements.size()) return {0, index};
    const std::int64_t position = get_position(0) + static_cast<std::int64_t>(index);
    std::size_t chunk = chunks_.size() - 1;
    if (position < get_position(chunk)) {
      for (std::size_t low = 0; low < chunk;) {
        const std::size_t middle = (low + chunk + 1) / 2;
        if (get_position(middle) <= position) {
          low = middle;
        } else {
          chunk = middle - 1;
        }
      }
    }
    return {chunk, static_cast<std::size_t>(position - get_position(chunk))};
  }

  // Makes room in a full chunk, and returns the location that now corresponds to `location`.
  Location split_chunk(Location location) {
    const auto [chunk, offset] = location;
    const std::size_t count = chunks_[chunk].elements.size();
    if (chunk == 0 && offset == 0) {
      add_chunk(0, get_position(0));
      return location;
    }
    const std::size_t kept_count = offset == count ? count : count / 2;
    add_chunk(chunk + 1, get_position(chunk) + static_cast<std::int64_t>(kept_count));
    move_elements(chunks_[chunk], kept_count, chunks_[chunk + 1]);
    return offset < kept_count ? location : Location{chunk + 1, offset - kept_count};
  }

  void merge_with_next(std::size_t chunk) {
    if (chunk + 1 >= chunks_.size()) return;
    const PackedArray& left = chunks_[chunk].elements;
    const PackedArray& right = chunks_[chunk + 1].elements;
    if (left.size() + right.size() > kMaxChunkElementCount.get() / 2 ||
        left.get_used_bytes() + right.get_used_bytes() > kMaxChunkBytes / 2) {
      return;
    }
    move_elements(chunks_[chunk + 1], 0, chunks_[chunk]);
    remove_chunks(chunk + 1, chunk + 2);
  }

  // Appends the elements of `source_chunk` from `first_index` on to `destination_chunk`.
  void move_elements(Chunk& source_chunk, std::size_t first_index, Chunk& destination_chunk) {
    PackedArray& source = source_chunk.elements;
    PackedArray& destination = destination_chunk.elements;
    const OrderHash moved = source_chunk.compute_hash(first_index, source.size() - first_index);
    source_chunk.hash_value = source_chunk.get_hash().remove_suffix(moved).value;
    destination_chunk.hash_value = destination_chunk.get_hash().append(moved).value;
    memory_bytes_ -= source.get_memory_bytes() + destination.get_memory_bytes();
    destination.splice_records(destination.size(), source, first_index,
                               source.size() - first_index);
    memory_bytes_ += source.get_memory_bytes() + destination.get_memory_bytes();
  }

  void add_chunk(std::size_t chunk, std::int64_t position) {
    const bool is_shifted = chunk >= first_shifted_chunk_;
    if (!is_shifted) ++first_shifted_chunk_;
    chunks_.insert(chunks_.begin() + chunk,
                   {PackedArray(), position - (is_shifted ? pending_shift_ : 0)});
  }

  // The chunks in [first_chunk, end_chunk) are empty.
  void remove_chunks(std::size_t first_chunk, std::size_t end_chunk) {
    if (first_chunk >= end_chunk) return;
    chunks_.erase(chunks_.begin() + first_chunk, chunks_.begin() + end_chunk);
    first_shifted_chunk_ -= std::clamp(first_shifted_chunk_, first_chunk, end_chunk) - first_chunk;
  }

  // Returns the number of external elements freed.
  std::size_t erase_from_chunk(PackedArray& elements, std::size_t first_index, std::size_t count) {
    std::size_t external_count = 0;
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      if (elements.get_tag(index) != kExternalTag) continue;
      load_external_string(elements.get_record(index)).release(memory_bytes_);
      ++external_count;
    }
    memory_bytes_ -= elements.get_memory_bytes();
    elements.erase_records(first_index, count);
    memory_bytes_ += elements.get_memory_bytes();
    return external_count;
  }

  ChunkDeque chunks_;
  std::size_t size_;
  std::size_t memory_bytes_;
  std::size_t first_shifted_chunk_ = 0;
  std::int64_t pending_shift_ = 0;
};

List::List() = default;
List::List(List&& other) noexcept = default;
List& List::operator=(List&& other) noexcept = default;
List::~List() = default;

std::size_t List::size() const { return storage_.size(); }

std::size_t List::get_memory_bytes() const { return storage_.get_memory_bytes(); }

std::string_view List::get_element(std::size_t index) const {
  if (const auto* layers = storage_.find_layered()) return layers->get_element(index);
  return is_packed() ? storage_.get_packed().get_record(index)
                     : storage_.get_large().get_element(index);
}

void List::insert(std::size_t index, std::string_view element) {
  KEELKV_CHECK(index <= size(), "index {} exceeds list size {}", index, size());
  if (auto* layers = storage_.find_layered()) return layers->insert(index, element);
  if (is_packed()) {
    PackedArray& elements = storage_.get_packed();
    if (!is_full(elements) && element.size() <= kMaxInlineElementBytes) {
      return insert_inline(elements, index, element);
    }
    storage_.set_large(std::make_unique<Chunks>(std::move(elements)));
  }
  storage_.get_large().insert(index, element);
}

void List::replace(std::size_t index, std::string_view element) {
  erase(index);
  insert(index, element);
}

void List::erase(std::size_t first_index, std::size_t count) {
  KEELKV_CHECK(first_index <= size() && count <= size() - first_index,
               "{} elements from index {} exceed list size {}", count, first_index, size());
  if (count == 0) return;
  if (auto* layers = storage_.find_layered()) return layers->erase(first_index, count);
  if (count == size()) {
    storage_.reset();
  } else if (is_packed()) {
    storage_.get_packed().erase_records(first_index, count);
  } else {
    storage_.get_large().erase(first_index, count);
  }
}

void List::visit_forward(std::size_t first_index, Visitor visit) const {
  if (first_index >= size()) return;
  if (const auto* layers = storage_.find_layered())
    return layers->visit_elements(first_index, /*is_reversed=*/false, visit);
  if (!is_packed()) return storage_.get_large().visit_forward(first_index, visit);
  visit_chunk_forward(storage_.get_packed(), first_index, visit);
}

void List::visit_backward(std::size_t first_index, Visitor visit) const {
  if (first_index >= size()) return;
  if (const auto* layers = storage_.find_layered())
    return layers->visit_elements(first_index, /*is_reversed=*/true, visit);
  if (!is_packed()) return storage_.get_large().visit_backward(first_index, visit);
  visit_chunk_backward(storage_.get_packed(), first_index + 1, visit);
}

OrderHash List::compute_hash(std::size_t first_index, std::size_t count) const {
  if (count == 0) return {};
  if (const auto* layers = storage_.find_layered()) return layers->compute_hash(first_index, count);
  return is_packed() ? hash_elements(storage_.get_packed(), first_index, count)
                     : storage_.get_large().compute_hash(first_index, count);
}

List List::clone() const {
  if (const auto* layers = storage_.find_layered()) return Sharing<List>::clone(*layers);
  List copy;
  if (is_packed()) {
    copy.storage_.get_packed() = storage_.get_packed().clone();
  } else {
    visit_forward(0, [&](std::string_view element) {
      copy.push_back(element);
      return true;
    });
  }
  return copy;
}

bool List::relocate(RelocationCursor& cursor, Relocator& relocator) {
  return storage_.relocate(cursor, relocator);
}

bool List::release_memory(std::size_t& budget) { return storage_.release_memory(budget); }

}  // namespace keelkv::store
