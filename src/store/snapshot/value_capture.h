#pragma once

#include <memory>

#include "store/allocator.h"
#include "store/snapshot/section_builder.h"

namespace keelkv::store {

// Copies one large value to a snapshot in steps, while it is being changed. Before a change reaches
// an element that has not been copied, that element is copied out of turn. Every element of the
// original is written exactly once, and no other.
class ValueCapture {
 public:
  // Keeps `value` allocated. The CreateValue effect for it has been written to `output`.
  static std::unique_ptr<ValueCapture> create(const KeyLocation& location, Value& value,
                                              Allocator& allocator, SectionBuilder& output);

  virtual ~ValueCapture() = default;

  // Copies about a thousand elements. Returns true once the copy is complete.
  virtual bool run_step() = 0;
  virtual void before_change(const Effect& change) = 0;
  virtual const Value& get_value() const = 0;
};

}  // namespace keelkv::store
