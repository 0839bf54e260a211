#include "store/record_limit.h"

#include "store/effects.h"

namespace keelkv::store {
namespace {

std::size_t get_element_bytes(const Effect& effect) {
  std::size_t size_bytes = 0;
  const auto add_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, std::string_view>) size_bytes += field.size();
  };
  std::visit([&](const auto& fields) { boost::pfr::for_each_field(fields, add_field); }, effect);
  return size_bytes;
}

}  // namespace

bool fits_in_record(std::string_view effects) {
  if (effects.size() <= kMaxEffectsBytes) return true;
  std::size_t name_bytes = 0;
  std::size_t element_bytes = 0;
  EffectReader reader(effects);
  for (KeyedEffect next; reader.read_next(next);) {
    name_bytes = std::max(name_bytes, next.name.size());
    element_bytes = std::max(element_bytes, get_element_bytes(next.effect));
  }
  return name_bytes < kMaxEffectsBytes && element_bytes < kMaxEffectsBytes &&
         effects.size() - name_bytes - element_bytes <= kMaxBytesBesideElement;
}

}  // namespace keelkv::store
