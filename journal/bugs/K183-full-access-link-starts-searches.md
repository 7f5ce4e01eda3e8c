# K183: callers on a full access link with a short queue searched and changed relays without end

**Found by** a model-run test of the link fixes: 7.3 moves per flow in 27 s on links of 82 to 92 kbit/s with a 50 ms queue.

**Cause.** Only a queue of 60 ms marked the caller's own link as congested. Behind a shorter one, the loss started searches and copies, which took the link's loss to 55%.
The callers then moved to whichever relay had last delivered a report. In the simulator, ec7ab6e does the same.

**Fix.** A narrow link to a relay of the caller's region that loses over 12% counts as congested too.

**Test.** `full_access_link_with_a_short_queue_starts_no_search.toml` failed on 16 of 16 seeds before, and on none after. Its audio rose from 67 to 88%.

**Cost.** On such a link, only complete silence starts a recovery. `thin_lossy_access.toml` went from 84.5 to 84.2% of audio (six seeds).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
