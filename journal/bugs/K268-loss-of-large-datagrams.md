# K268: random loss of large datagrams was taken for a policer (open; its fix was undone)

**Found by** a model-run test of networks (`networks/large_datagram_loss.py`): with 25% of the datagrams over 528 bytes lost, upper layers stayed at two thirds of their rate.

**Cause.** Behind a policer, a datagram takes at most 4 ms of the rate. So a round of the loss test lowered the rate and the size together, and the end of the loss confirmed a limit.

**Fix.** A round that reduces the rate of video keeps the size, unless over 45% was lost, as behind a bucket that is too small.

**Test.** `LargeDatagramLossTest.IsNoLimit` is limited in 54 of 60 seconds without the fix. In that model, with 0.9 to 2.5 Mbit/s and 15 to 30% of loss, 9 of 16 cases were limited before, and 1 is now.
The original case passed on real processes, once with the fix and once with it switched off, so it shows nothing at its rates any more.

**Cost.** None beyond noise behind six simulated policers and a short queue, 4 seeds each: the same audio, and decodable video within 4%.

**Open.** That one case, 30% at 1.2 Mbit/s, is `LargeDatagramLossTest.SevereLossIsExpectedToBecomeALimit`. It was not traced.

**A regression of that fix.** With an MTU of 1,124 and 10% of loss, `LinkMtu.SmallMtuIsFoundDespiteLoss` failed on its own seed and on 8 of 100 others, against 2 without the fix. A link's first test now keeps the size only
above 20% of loss, which gives 3 of 100, and the same 1 of 16 cases above. Keeping it only after a first limit failed `IsNoLimit`.

**Undone,** for a second regression. A model-run sweep found `cut_onto_policed_detour` breaking promise 4 on 13 of 32 new seeds, against none before: callers that had lost their region and shared a policer had 82 to 95% of their audio for 2.6 s.
Switching off this fix alone gave 0 of 12. Audio precedes video, so the old bug is back, and both tests of `LargeDatagramLossTest` are expected failures. The fix is in 2e1530c7 and a3e8e6b6.
`PolicedDetour.CallersThatHaveLostTheirRegionKeepTheirAudio` plays two of those seeds.

**Left to try.** Keep the size only if the small datagrams of the same run have all arrived.
