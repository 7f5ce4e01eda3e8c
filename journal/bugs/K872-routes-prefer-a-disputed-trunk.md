# K872: routes preferred a trunk whose short delay could not be proven

**Found by** a sweep of the regression scenarios on new seeds. `false_reboot_with_reversed_asymmetry` broke promise 3 or 4 on 16 of 48 seeds, against 1 with 0.3.0. New calls had no audio for seconds, although a provable detour existed.

**Cause.** A relay was disputed since its reboot, so none of its trunks gave credit. A trunk whose own baseline had matched still split its round trip by the disputed reports, and advertised 130 of 440 ms.
Flows chose it over a detour of 170 ms, and their proofs then charged the whole round trip. A line for each packet's route, credit and proven age showed it.

**Wrong guesses.** The gaps start about 5 s after a route change, which suggested the receiver's delayed withdrawal of credit, but no credit fell. Splitting the round trip by any report, with or without credit, raised the failing seeds from 9 to 13 of 48.

**Fix.** A trunk of a relay that is disputed since its boot advertises half of its round trip, like any other trunk without credit.

**Test.** `TrunkOfADisputedRelayReportsNoDirectionAsShort` fails without the fix. The scenario fails on 1 of 48 seeds, in place of 9 just before the fix. 400 seeds of `search-faults --unreported-clock-faults` fail on the same 7 as before, and 400 with `--clock-faults` on none.

**Cost.** A running call, whose retained bound needs no credit, may take a longer route than that trunk.
