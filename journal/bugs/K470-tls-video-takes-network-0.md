# K470: over TLS, video and audio copies took network 0

**Symptom.** A caller added a network, removed network 0, and fell back to TLS. Sends then failed with `map::at`.

**Cause.** The link built the path of its video and copy streams from the remote address alone, in two places, which dropped the network ID. While network 0 existed,
those datagrams took it, even if it was metered or down.

**Fix.** `DatagramBuilder::get_stream_path` copies the whole path.

**Test.** `NativeCaller.messages_and_layer_choice_survive_a_relay_crash`, which failed in each of five runs before, on three platforms.
