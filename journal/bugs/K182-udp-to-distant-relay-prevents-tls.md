# K182: a healthy UDP link to a too distant relay prevented TLS to near ones

**Found by** a model that read the SDK. In an in-memory mesh, a call whose UDP reached only the outside standby had no audio for as long as that lasted.

**Cause.** Any healthy link over UDP forbade dials over TLS.

**Fix.** A link to a relay outside the home region does not count while it is too slow or the call is degraded. A new link over TLS also ends the hold on a relay that the caller has left.

**Test.** `RelayDialTest.UdpToATooDistantRelayDoesNotPreventTlsToANearOne`: 0% of audio before, and 100% from 0.8 s on.

**Cost.** Such callers also dial their crashed home relays over TLS.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
