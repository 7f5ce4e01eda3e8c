# K72: a failover took the first standby, although another delivered

**Found by** model-run traces of failing seeds (`traces/region_crash_with_lossy_access_links.toml`).

**Symptom.** After a region's crash, callers moved to a standby that the crash had isolated, and lost 1.2 s of audio.

**Cause.** The list's order decided between equal scores. Leaving again was delayed by the holds of [K73](K73-holds-block-recovery.md).

**Fix.** Of equal standbys, one that delivers or that the peer confirms wins, and then one whose route is not suspect. That evidence does not outrank placement:
after one relay's crash it would send callers to another region whenever the outside standby wins a race with the home one.

**Test.** `failover_prefers_a_standby_that_delivers.toml` failed on 14 of 60 seeds before, and on 0 of 40 with this fix and K73's.

**Cost.** None measured.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Cut TLS callers from their home region on real processes; the gap was under 0.8 s. Simulated region crashes showed no
  regression.
