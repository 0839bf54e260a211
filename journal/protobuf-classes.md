# Protobuf through the generated classes

## Problem

The first Protobuf encoder walked a struct's members with Boost.PFR, and wrote member *i* to field *i* of the message through
reflection. It checked only the number of fields, at run time. Swapping two members of one type, such as `LogManifest::start` and
`end`, compiled, passed the round-trip test and changed the stored format. That test could not notice: it compared an encoding with
the encoding of its own decoding.

## Options

| Option | Cost | Decision |
|---|---|---|
| Use the generated classes as the program's types | `Lsn` and `Epoch` become plain integers again, the protocol code loses `std::variant`, `==` and designated initializers, and most source files compile Protobuf's headers | Rejected without a prototype |
| Write two conversion functions for each message | Each field is written in two more places, and a forgotten member is lost silently | Rejected without a prototype |
| Generate the conversions with a protoc plugin | It needs a code generator, a second stage in the build, and the C++ type names as options in the schemas | Rejected without a prototype |
| List each message's names once, and let a macro call the generated accessors | It needs 70 lines of macros, and one more name for each new field | Chosen |

A member now maps to the field of its name, and a variant's alternative to the `oneof` field of its class. A missing name, a missing
field or a field of another kind fails to compile. Every existing member already had its field's name. Only four source files can
include the generated headers. Nothing uses reflection any more, so the lite runtime suffices.

## Measurements

| | Reflection | Generated classes |
|---|---|---|
| Instructions to encode and decode a `LogStatus` of 272 bytes (Callgrind) | 101,200 | 33,900 |
| Text segment of `keelkv` | 13.1 MB | 12.0 MB |

The three larger mapping files take 11, 12 and 16 s to compile on a busy machine. They run in parallel with some 500 other files.

One program was compiled against both implementations. It encoded, decoded and again encoded 2,000 random values of each of the
44 top-level types, with absent, zero, negative and full-width fields. The two outputs were identical.

## Unknown fields

They are still dropped, on purpose. A node that carried an unknown field of the acceptor's state through a promise would keep a value
that its own change has made wrong, which is worse than an absent one. Instead, the cluster version keeps a node from storing a field
that matters until every node knows it ([rolling-upgrades.md](rolling-upgrades.md)).

## The compact encoding

Journal records, slot state and the messages of the commit path are still encoded by position, because they are released formats.
`compact_format_test.cc` fixes their bytes with designated initializers, which do not compile once two members are swapped. The same
test passes with the sources of 0.2.0.
