# Fuzzing behind the authentication, and what CI checks

**Problem.** Every datagram, ticket and ledger batch carries a MAC or a checksum, so plain mutation tests only the
rejection. The parsers that matter sit behind it and need a live session.

**Options.**

1. *A fuzzing switch in the cipher.* Not built: the product would contain a way to turn authentication off.
2. *Resealing each mutated datagram with the session's keys.* Not built: it works for a bare link, but a relay's session
   keys are private.
3. *Replacing the cipher at link time* (`--wrap`), in the fuzz programs alone. Chosen. The input is a list of edits to
   the datagrams of a running session, so one target reaches link frames, relay messages and the client. Checksums of
   tickets and batches are recomputed instead.

**Measured** (real, clang 14 with ASan and UBSan, on a loaded machine):

| Target | Seconds | Runs | Edges covered |
|---|---|---|---|
| `ticket` | 40 | 842,629 | 462 |
| `grant` | 40 | 1,312,478 | 170 |
| `scenario` | 40 | 385,310 | 1,689 |
| `ledger_batch` | 40 | 9,200 | 1,228 |
| `routing_message` | 120 | 120,690 | 4,092 |
| `link_frames` | 120 | 14,668 | 2,397 |
| `mesh_datagrams` | 120 | 2,245 | 10,957 |
| `mesh_messages` | 120 | 2,005 | 12,520 |

None found a fault. The mesh targets are shallow at about 17 runs a second, because each run starts three relays. Their
first seed inputs had 16 edits each; they now have up to 128, so that one run tries more fields. Long runs of these two
targets are still to be done.

**Names.** All layers share one namespace. When the layers first met, five pairs of types had the same name
(`CallRecord`, `Region`, `RegionLink`, `LinkState`, `SendQueue`), which the linker merges without a word.
`scripts/check_layers.py` now refuses that.

**Wrong guesses.**

- Leaks and heap overflows in the sanitizer stage looked like product bugs twice. Both times a header had changed in
  the middle of the build, leaving objects with two layouts of one struct. A clean build passed.
- The ffmpeg test first ended its receiver by an idle timeout, which ffmpeg repeats for each queued packet: 80 s. It now
  ends by duration. Frames lost at the start of that test are ffmpeg's own: it drops a packet that is older than the
  first one that it saw.
- A real run on a starved machine showed a silent starvation at call set-up. Simulating 4,800 flows that connect slowly
  behind lossy links gave none; that run was not `valid`.

**A collapse that only real runs show.** On a starved machine `world.toml` fell to 20% of audio on time, with 65% of
the relays' CPU in path searches: delay made trunks suspect, each change restarted the searches, and they added delay.
The simulator cannot show this, because processing takes no time there. Searches now have a budget.

## Runs that are invalid on a busy host

With 9 to 40% of the CPU time withheld by the hypervisor, even the demo was invalid (emulator 18 ms late) while it met every
bound. The end-to-end tests therefore accept such a run if it has no violation, meets every expectation, loses nothing in
the lab and is at most 100 ms late. A review with mutated reports found that the first version also passed an empty report
and any lateness; both are now rejected. `wovenline run` itself still exits with status 3.
