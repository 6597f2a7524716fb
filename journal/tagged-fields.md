# Records are protobuf, written by their own Code methods

**The problem.** Records were positional, so every new field was a new format. The peer protocol reached its tenth incompatible
version, and once four records changed with no new version at all ([review.md](checks/review.md)). From 1.0 on, two releases must share a link and a disk.

| option | |
| --- | --- |
| Generate Go types from `.proto` files. | Not built. The core's types would each have a generated twin and two converters, which is the drift that the single `Code` method exists to prevent. |
| Tags on the link only. | Not built. Most records are both stored and sent, so they would need two `Code` methods, and the disk would still break with each field. |
| **Keep the `Code` methods, and have them write protobuf's wire format** with the library's `protowire`. | Chosen. A test has the protobuf library read our bytes, and us read its bytes with fields that we don't know. |

The decoder expects fields in ascending order, as every protobuf encoder writes them. It isn't meant for strangers' messages.

**The version** is a range, in the serial number of the link's certificate, and a link speaks the newest that both ends have. An older
server reads that number as one version and refuses it, so neither end needs code for the other.
