# One WebRTC video stream on a narrow trunk

The mesh sheds whole layers. WebRTC has one, cannot be told, and answered the prototype's shedding with 0.2 to 7 frames a second, against 28 through coturn. The goal was 90% of coturn's
frame rate from 3 s after the trunk falls to half of the video's rate. **It is missed: about 73% at first, and 75% [now](#a-second-attempt).** All figures are from real processes on a busy machine, with 1.7 Mbit/s of video and a fall to 0.85.

A shaper needs a rate for each flow, and a trunk's controller has only a priority limit. So the ingress spreads a stream's packets over ranks by their position in its rate. The limit then is a rate, the controller needs no change,
and TURN flows share a trunk by the fraction of their admitted rates. The bands grow with the square of the rank, so that one bin of the controller is 16% of a stream at a sixth of its admitted rate.

| Variant | Frames a second, 3 to 15 s after the fall | Longest freeze |
|---|---|---|
| coturn | 29.6, 30.1, 31.2 | 0.9 to 1.2 s |
| Bands, and a queue of up to 270 ms | 17.6 | 3.8 s |
| With the video put in order at the egress | 16.8 | 1.8 s |
| A queue of 100 ms | 20.3 | 1.4 s |
| Retransmissions dropped behind 80 ms of queue | 20.2; 21.1 with the last row | 3.8 s; 5.4 s |
| No retransmissions for 3 s after heavy loss, to provoke a key frame | 20.2 | 3.4 s |
| No video at all for 2 s then | 6.0 | 4.9 s |
| **Sender reports wait behind the video**, so that the client's round trip includes the queue | 23.1, 21.8; later 24.1, 19.4, 23.0 | 1.7 to 3.7 s |

Most rows are one run, so only the large differences mean anything. `experiments/turn_*.patch` have the rejected ones.

The first guess was duplicate retransmissions. The relay's counters showed something else: for 4 s Chromium sends about 2.4 times the shaper's packet rate, although its estimate is below that rate by then. In the run with an
estimate of 90 kbit/s it still delivered 470. That looks like its pacer draining a backlog, and whatever the deadline drops of it returns as retransmissions. Full frame rate is back after about 7 s.

coturn recovers sooner because its video gets about 720 kbit/s. Ours gets 410 to 550, although the trunk sends 730: headers, audio with RTCP and the controller's margin take the rest of a link this narrow. What is left to try is
smaller trunk headers, finer bins, and a margin that lets elastic video fill the link. A queue of 1.5 s worked in the prototype, and promise 1 forbids it.

## A second attempt

Samples of the sender's encoder showed the chain. The trunk's limit arrives 0.6 to 1.2 s after the fall, and until then little video arrives. Chromium's estimate falls to about 400 kbit/s, of which repair and FEC leave the encoder under 100.
It encodes 2 to 5 frames a second until about 5 s. Of the 850 kbit/s, the controller's margin takes about 130, audio with RTCP 110 and other overhead 100, so video has about 480.
coturn on a link of 580 kbit/s, which leaves its video as much, gets 26.7 and 27.3 frames a second. So even a perfect shaper would only just reach the goal.

| Variant | Frames a second | Longest freeze, s |
|---|---|---|
| Before, 4 runs | 18.3 to 24.6 | 1.7 to 3.7 |
| Retransmissions first | 20.6 | 3.4 |
| Video expires 70 ms earlier in the trunk's queue | 16.1 | 3.2 |
| No NACKs after a deep fall, until the receiver asks for a key frame; 8 runs with various queues | 14.7 to 25.3 | 3.2 to 4.2 |
| A fixed queue of 10 to 60 ms that drops single packets, 6 runs | 24.1 to 26.9 | 1.1 to 2.3 |
| That, with full datagrams on the trunk and half of its margin | 26.1, 26.9 | 1.5 |
| **A queue of 15 ms only during a large excess**, 6 runs | 22.7 to 26.6 | 1.3 to 2.0 |
| That, with the earlier expiry, 6 runs | 21.7 to 26.6 | 1.4 to 2.3 |
| The last, dropping whole frames, 3 runs | 21.7 to 25.1 | 1.6 to 2.6 |
| The chosen row as released, on 3 new seeds | 20.1 to 24.8 | 1.4 to 2.0 |

A fixed short queue would truncate each key frame of a client that does not pace. Small datagrams and the margin protect audio behind policers, and stay.

## The freeze after a cut

Video returns by the routing's ramp, and a part of a WebRTC stream is useless. Starting each ramp at an absolute rate would cure a single call:

| Start of the ramp | Freeze, s | Worst flow's audio in `narrow_alternate.toml`, 4 simulated seeds |
|---|---|---|
| The audio's share (kept) | 1.4 to 1.7 | 100% |
| At least 1 Mbit/s | 0.6, 0.6 | 99.6 to 100% |
| At least 2.5 Mbit/s | 0.3, 0.4 | Not run |
| No ramp | 0.2 | Not run |

That trades audio for video, and each worker of each ingress would take the rate, so it needs the scenarios of herds first. It is one more lower bound in `SlotTable::set_moved_share`.

## Reordering under random loss

At 15% loss the mesh repairs out of order, and Chromium asks for each gap at once: 38 NACKs a second, and 750 kbit/s of needless retransmissions. Putting the video in order at the egress, with a wait of 150 or 300 ms, removed the NACKs,
but Chromium took the waits for a queue. Its video fell to 1,080 and 740 kbit/s, against 2,350 to 2,470 without. So the egress does not reorder.

Dropping the first NACK for each gap of the mesh looked good in five runs: 277 to 804 kbit/s of retransmissions, against 715 to 919. On new seeds it gave 653 to 811, and with twice the admitted rate 696 to 1,602 against 1,054 to 1,376.
It also lengthened the freeze after a fall to 1.9 to 4.3 s. So it was removed, and is `experiments/turn_nack_filter.patch`.
