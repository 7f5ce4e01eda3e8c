# Wire version 3: numbered fields

## The problem

Version 2 was positional. A message could grow only at its end, a nested structure not at all, and an optional field needed all
those before it. The load report had three generations of trailing fields, and one fix of a late packet was left undone because
a flag had no room. Apps stay installed for years, so version 3 has to be the last one that breaks them.

## Options

| Option | Verdict |
|---|---|
| Generated code, with libprotobuf or nanopb | Not built. libprotobuf would be the SDK's largest dependency, and either needs a second structure and a conversion for each message, because ours hold unit types. |
| The position in `tie_fields` as the number | Not built. No declaration would have changed, but deleting a member would silently renumber the rest. |
| `field<N>(member)` over protozero | Chosen. One declaration serves both directions, a repeated number does not compile, and a fixed buffer needs no allocation. |
| Booleans packed into one field | Not built. A Boolean at its default takes no byte, and most are. |

An absent field takes the member's own default, as in proto2, and not zero. So `has_route = true` and `route_layer_count = 4` cost nothing
in a healthy call. The price is that defaults are part of the format.

I expected tags to enlarge the periodic messages by a third. Omitted defaults pay for them. Bytes of a healthy video call's messages,
with the same fields in both codecs:

| Message | Positional | Numbered |
|---|---|---|
| Peer report, four a second | 35 | 31, and a type byte |
| Heartbeat | 46 | 51 |
| Notice | 27 | 31 |

The load report's codec fell from 306 lines to 55.

Three things stay positional, because they are repeated very often or read before authentication. An advert's links are one string of
4 to 6 bytes each. A version notice is one varint. A hello's fixed part is parsed by offsets, and a caller's numbered fields only after its
MAC has been checked, since protozero reports bad framing by an exception.

A grant may now have 380 bytes, whose base64 form fits a TURN username. SDKs never open a grant, so that limit is what lets a later
release add signatures. Relays carry peer reports of 256 bytes for the same reason.

## What the change exposed

- **The file of live sessions was written with the wire codec.** Changing the codec would have dropped every stored session with only a
  warning about damage. It now has a frozen reader for its first format, tested with bytes that 0.2.1 wrote. The ledger had its own
  positional format already.
- **One of 207 simulation tests failed:** a fall to 180 kbit/s behind a long queue gave a gap of 1,207 ms. On seeds 1 to 20 both builds
  exceed 1 s once (0.2.1: 1,167 ms on seed 10), with a median near 900 ms. So the codec only changed which seed shows it. The test was left
  as it was, for the access controller to pass.

## Refusing version 2

As before, the ticket's prefix carries the version, because a relay could answer an old hello only by keeping the old handshake.
`make upgrade-test` builds 0.2.1, starts a mesh with calls, and follows the changelog's steps.
