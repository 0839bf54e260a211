#pragma once

#include "backup/object_store.h"

namespace keelkv::backup {

struct ParityMember {
  static constexpr bool kHasSchema = true;

  std::string name;
  std::uint64_t size_bytes = 0;
};

// Holds the XOR of the stored bytes of several objects, from which any one of them can be rebuilt.
class ParityGroup {
 public:
  static constexpr std::size_t kMaxMemberCount = 16;

  static Result<ParityGroup> read_from(ObjectStore& store, const std::string& name);
  Status write_to(ObjectStore& store, const std::string& name) const;

  const std::vector<ParityMember>& get_members() const { return members_; }
  std::size_t get_size_bytes() const { return bytes_.size(); }

  void add_member(const std::string& name, std::string_view bytes);
  // Reads all other members, and returns the verified bytes of `name`. Fails with kNotFound if that
  // is no member.
  Result<std::string> rebuild_member(ObjectStore& store, const std::string& name) const;

 private:
  std::vector<ParityMember> members_;
  std::string bytes_;
};

}  // namespace keelkv::backup
