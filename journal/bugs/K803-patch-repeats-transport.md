# K803: a `PATCH` that repeated `"transport": "turn"` got 400

**Found by** a model-run test of the control API, with a participant from the listing, for a call with its own `audio_payload_types`.

**Cause.** The parser filled in the default types for a `PATCH` too, and they differed from the call's.

**Fix.** In a `PATCH`, absent types match any. It costs nothing.

**Test.** `ApiTest.TurnParticipantGetsIceServersInPlaceOfATicket`.
