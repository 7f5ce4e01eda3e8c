# K736: `quality` omitted a freeze, invented bad windows, or halved a gap

**Found by** a model-run check of a recorded mesh, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| No freeze for 5 s without a picture, if a layer that had been unsubscribed ended it | A freeze ended only on a layer that had lost a packet. | It also ends when another layer replaces a shown one that lacks packets. |
| Two bad windows with all audio on time, after the sender was suspended | Windows that the estimate had judged were withdrawn only if the next evidence had no new packet at all. | No more of them stay than the packets that are really missing can make bad. |
| A gap of 3.1 s for an outage of 6 s, with frames of 60 ms | The interval started at 20 ms and moved by a sixteenth, so the lost packets seemed to fill only half of the time. | The first 16 samples have equal weights, if their mean exceeds 20 ms. |

The first fix of the windows counted the packets that the first report revealed. After a reconnection that report overtook 22 packets, most of which then arrived on time, so each delivery now lowers the count.

**Cost.** None measured.

**What remains.** An outage just after a change of the frame length is still measured with the previous interval.

**Tests.** `VideoStartTest.FreezeEndsWithALayerThatWasUnsubscribed`, `SuspendedSenderTest` and `AudioGapMeterTest`.
