# Wire format 2

## Problem

Format 1 had no unknown fields to skip, so every new field meant stopping the whole network. A packet of another version was dropped, so a mismatch looked like a timeout.

## Options

| Option | Result |
|---|---|
| Tag every field, as protobuf does | Not built. It adds a byte or two to every field of every read, and signed types would need a canonical form. |
| Ignore trailing bytes | Not built. A sender cannot say that a field must not be ignored, and a condition that an old server skips is a wrong answer. |
| Numbered, length-prefixed extensions after the fixed fields; odd numbers are required | Chosen. It costs no byte until it is used, and stored types do not change. |

## Packets keep format 1

The first plan raised the packet format too. Released peers drop such packets, so both sides would have timed out. With packets of format 1, an old server decrypts the request and refuses its message format, and the new side can name both versions. With the binary of b332a17 as the coordinator, a new client names the mismatch in its log and its status. As the client, it makes the new coordinator log it. The old client itself only says that no server answered, which no new code can change.

For a later packet format there is a version refusal. Its first form answered any packet with another version in its first byte, and `TestCorruptPacketsAreCounted` caught the server answering a flipped bit. Now the request must carry the session id that its version would compute, so a scanner gets no reply.
