#pragma once

#include <unistd.h>

#include <cstdint>
#include <utility>

namespace keelkv::io {

// Owns a file descriptor and closes it.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    other.reset();
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

  void reset() {
    if (is_valid()) ::close(std::exchange(value_, -1));
  }

 private:
  int value_ = -1;
};

// Raises the open file limit to its maximum, which it returns, and grows the descriptor table to
// `descriptor_count`. Call it before starting threads: afterwards each doubling of the table blocks
// the threads that open a descriptor for an RCU grace period, tens of milliseconds.
std::uint64_t reserve_descriptors(std::uint64_t descriptor_count);

}  // namespace keelkv::io
