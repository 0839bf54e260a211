#include "backup/parity_group.h"

#include <algorithm>

#include "backup/object_envelope.h"
#include "base/codec.h"

namespace keelkv::backup {
namespace {

// The shorter operand counts as padded with zeros.
void apply_xor(std::string& target, std::string_view bytes) {
  if (target.size() < bytes.size()) target.resize(bytes.size());
  std::transform(bytes.begin(), bytes.end(), target.begin(), target.begin(), std::bit_xor<char>());
}

}  // namespace

Result<ParityGroup> ParityGroup::read_from(ObjectStore& store, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const std::string payload, read_payload(store, name));
  ByteReader reader(payload);
  ParityGroup group;
  KEELKV_ASSIGN_OR_RETURN(group.members_, decode<std::vector<ParityMember>>(reader.read_string()));
  group.bytes_ = reader.get_remaining();
  return group;
}

Status ParityGroup::write_to(ObjectStore& store, const std::string& name) const {
  std::string payload;
  ByteWriter(payload).write_string(encode(members_));
  return store.put_object(name, seal_object(name, payload + bytes_, Compression::kNone));
}

void ParityGroup::add_member(const std::string& name, std::string_view bytes) {
  members_.push_back({name, bytes.size()});
  apply_xor(bytes_, bytes);
}

Result<std::string> ParityGroup::rebuild_member(ObjectStore& store, const std::string& name) const {
  const auto member = std::ranges::find(members_, name, &ParityMember::name);
  if (member == members_.end()) return make_error(ErrorCode::kNotFound, "{} has no parity", name);
  std::string bytes = bytes_;
  for (const ParityMember& other : members_) {
    if (other.name == name) continue;
    KEELKV_ASSIGN_OR_RETURN(const std::string other_bytes, store.get_object(other.name));
    apply_xor(bytes, other_bytes);
  }
  bytes.resize(std::min<std::size_t>(bytes.size(), member->size_bytes));
  KEELKV_RETURN_IF_ERROR(open_object(name, bytes));
  return bytes;
}

}  // namespace keelkv::backup
