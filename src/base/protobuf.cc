#include "base/protobuf.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

#include "base/check.h"

namespace keelkv {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

const FieldDescriptor* get_descriptor(const Message& message, int index) {
  return message.GetDescriptor()->field(index);
}

// The methods of Reflection for fields of type T.
template <typename T>
struct Accessors {
  void (Reflection::*set)(Message*, const FieldDescriptor*, T) const;
  void (Reflection::*add)(Message*, const FieldDescriptor*, T) const;
  T (Reflection::*get)(const Message&, const FieldDescriptor*) const;
  T (Reflection::*get_repeated)(const Message&, const FieldDescriptor*, int) const;

  void add_value(Message& message, const FieldDescriptor* field, T value) const {
    (message.GetReflection()->*(field->is_repeated() ? add : set))(&message, field,
                                                                   std::move(value));
  }

  T get_value(const Message& message, const FieldDescriptor* field, int value_index) const {
    const Reflection* reflection = message.GetReflection();
    return field->is_repeated() ? (reflection->*get_repeated)(message, field, value_index)
                                : (reflection->*get)(message, field);
  }
};

#define KEELKV_ACCESSORS(Type, Name)                                        \
  Accessors<Type> {                                                         \
    &Reflection::Set##Name, &Reflection::Add##Name, &Reflection::Get##Name, \
        &Reflection::GetRepeated##Name                                      \
  }

// Calls `visit` with the Accessors of the integer type of `field`.
template <typename Visitor>
auto visit_integer_accessors(const FieldDescriptor* field, Visitor visit) {
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return visit(KEELKV_ACCESSORS(bool, Bool));
    case FieldDescriptor::CPPTYPE_UINT32:
      return visit(KEELKV_ACCESSORS(std::uint32_t, UInt32));
    case FieldDescriptor::CPPTYPE_INT32:
      return visit(KEELKV_ACCESSORS(std::int32_t, Int32));
    case FieldDescriptor::CPPTYPE_INT64:
      return visit(KEELKV_ACCESSORS(std::int64_t, Int64));
    default:
      return visit(KEELKV_ACCESSORS(std::uint64_t, UInt64));
  }
}

}  // namespace

void ProtobufField::add_integer(std::uint64_t value) const {
  const FieldDescriptor* field = get_descriptor(*message_, index_);
  visit_integer_accessors(field, [&]<typename T>(const Accessors<T>& accessors) {
    const auto narrow_value = static_cast<T>(value);
    KEELKV_CHECK(static_cast<std::uint64_t>(narrow_value) == value, "{} does not fit into {}",
                 value, field->full_name());
    accessors.add_value(*message_, field, narrow_value);
  });
}

void ProtobufField::add_double(double value) const {
  KEELKV_ACCESSORS(double, Double).add_value(*message_, get_descriptor(*message_, index_), value);
}

void ProtobufField::add_bytes(std::string_view value) const {
  KEELKV_ACCESSORS(std::string, String)
      .add_value(*message_, get_descriptor(*message_, index_), std::string(value));
}

Message& ProtobufField::add_message() const {
  const FieldDescriptor* field = get_descriptor(*message_, index_);
  const Reflection* reflection = message_->GetReflection();
  return field->is_repeated() ? *reflection->AddMessage(message_, field)
                              : *reflection->MutableMessage(message_, field);
}

int ProtobufField::count_values() const {
  const FieldDescriptor* field = get_descriptor(*message_, index_);
  const Reflection* reflection = message_->GetReflection();
  if (field->is_repeated()) return reflection->FieldSize(*message_, field);
  KEELKV_CHECK(field->has_presence(), "{} is not declared optional", field->full_name());
  return reflection->HasField(*message_, field) ? 1 : 0;
}

std::uint64_t ProtobufField::get_integer(int value_index) const {
  const FieldDescriptor* field = get_descriptor(*message_, index_);
  return visit_integer_accessors(field, [&](const auto& accessors) {
    return static_cast<std::uint64_t>(accessors.get_value(*message_, field, value_index));
  });
}

double ProtobufField::get_double(int value_index) const {
  return KEELKV_ACCESSORS(double, Double)
      .get_value(*message_, get_descriptor(*message_, index_), value_index);
}

std::string ProtobufField::get_bytes(int value_index) const {
  return KEELKV_ACCESSORS(std::string, String)
      .get_value(*message_, get_descriptor(*message_, index_), value_index);
}

Message& ProtobufField::get_message(int value_index) const {
  const FieldDescriptor* field = get_descriptor(*message_, index_);
  const Reflection* reflection = message_->GetReflection();
  return field->is_repeated() ? *reflection->MutableRepeatedMessage(message_, field, value_index)
                              : *reflection->MutableMessage(message_, field);
}

ProtobufMessage::ProtobufMessage(std::string_view schema) {
  const google::protobuf::Descriptor* descriptor =
      google::protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName(
          std::string(schema));
  KEELKV_CHECK(descriptor != nullptr, "no .proto file defines {}", schema);
  message_.reset(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(descriptor)->New());
}

ProtobufMessage::~ProtobufMessage() = default;

std::string ProtobufMessage::serialize() const { return message_->SerializeAsString(); }

bool ProtobufMessage::parse(std::string_view bytes) {
  return std::in_range<int>(bytes.size()) &&
         message_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

void protobuf_detail::check_field_count(const Message& message, std::size_t field_count) {
  const google::protobuf::Descriptor* descriptor = message.GetDescriptor();
  KEELKV_CHECK(std::cmp_equal(descriptor->field_count(), field_count),
               "{} has {} fields, and its C++ type has {}", descriptor->full_name(),
               descriptor->field_count(), field_count);
}

}  // namespace keelkv
