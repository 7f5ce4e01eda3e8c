# K99: callers left a working primary with all video and no trial

**Found by** model-run traces of failing seeds (`traces/return_home_over_a_narrow_link.toml`).

**Symptom.** A return home sent all video into a narrow trunk, whose queue cost about 20 audio packets. The callers then chased each other between two relays.

**Cause.** The new path had carried only reports, and the old one was dropped at once.

**Fix.** For 2 s after a return or a bypass from a working primary, both callers copy audio and reports over the old path. A spare bit of `PeerReport` asks the peer
to do so. The copies draw on the recovery budget. If only they arrive, the existing fault "not carrying" moves the caller back.

**Rejected.** Ramping the video would freeze it at every return. Keeping the audio on the old relay alone would give it the rank of a copy and no redundancy.

**Test.** `return_over_a_narrow_trunk_keeps_audio_on_the_old_path.toml` failed on 18 of 20 seeds before, and on 0 of 40 after.

Seed 31014101 still failed, where callers return from their own region to a remote one. `caller_does_not_return_to_a_remote_relay_behind_a_full_link.toml` failed on
13 of 16 seeds, and on 0 of 32 after four more changes. Such a return waits while a trunk sheds. A failed trial moves back without the usual 5 s hold. A peer whose own
primary is the old relay sends its audio there. And a standby in the caller's own region is no background one, whose deliveries a congested relay drops.

**Cost.** The audio is sent twice for 4 s after each such move. Links that do not hold that, and moves off a slow link, have no trial.

**Narrow access links.** On links of 0.35 Mbit/s, video grew into the trunk only 1.6 s after the move, when a queue on the access link had ended the copies. The trial now lasts 4 s, and is
omitted only if the link cannot hold the audio twice. `return_on_a_narrow_access_link_keeps_audio.toml` failed on 18 of 400 seeds before, and on 1 after. Either change alone left 6 of 200.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Callers returned to their relays after drains and crashes, over UDP and TLS. The drains and their returns lost no
  audio. A narrow trunk was not tried.
- Returns on real links of 450 kbit/s kept all audio.
