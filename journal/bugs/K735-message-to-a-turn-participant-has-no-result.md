# K735: a message to a TURN participant got no result

**Found by** a model-run test of the SDK on real processes: 0 of 16 results after 20 s, while the sender repeated the messages for the whole call.

**Cause.** The relay's proxy for a TURN client discarded the data stream without an answer.

**Fix.** It has the same `MessageChannel` as an SDK without `on_message`, so the result is `NOT_DELIVERED`. That also serves SDKs of 0.3.0, which a flag in the report would not.

**Cost.** The whole message still crosses the mesh once.

**Test.** `TurnCall.MessagesOfAnSdkAreRefused`.
