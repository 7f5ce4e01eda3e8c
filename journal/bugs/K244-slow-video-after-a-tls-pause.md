# K244: over TLS, video returns slowly after the receiver was paused

Open, and neither traced nor tried. Found by a model-run test of the clients. After pauses of 6 s and 2 s on a lossless link, 16 calls had video gaps from 3.3 s to
all 15 s that were observed. Over UDP the longest was 63 ms. 0.2.0 has it too.

## Test

`MiddleboxTest.VideoIsExpectedToReturnSlowlyAfterATlsReceiverStalls`.
