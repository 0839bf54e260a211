#pragma once

#include <unistd.h>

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

}  // namespace keelkv::io
