# Data messages

**Problem.** Apps need mute state, reactions and renegotiation to arrive once and in order, across failovers, without harming audio.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where to repair | End to end; each repeat is a new packet | In relays: a crash loses what they acknowledged. |
| Priority | The audio layer's last rank | As video0: a link that carries no video would carry no message either. |
| A peer that restarts | Segments name one instance, and an unconfirmed message is reported as unknown | Repeating it to the new instance could deliver it twice. |
| When to confirm | After the application has taken the message | On arrival: a crash would lose a confirmed message. |
| Repeat timeout | Two deadlines | An estimator: links repair for that long anyway. |
| A timeout per message | None; the end of the call reports them | The status already tells of an outage, and a timeout would break the order. |

## Rate

Queues in the SDK and the relays order by priority, but a queue in the access network does not. The sender therefore halves its rate, between 8 and 64 kbit/s, when its round trip rises.

Two messages of 16 KiB beside audio on an uplink of 128 kbit/s with a queue of 1 s (`MessagesYieldToAudioOnANarrowUplink`, virtual time, one run each):

| Rule | Result |
|---|---|
| Halve at 60 ms, grow by 10% per segment | Queues of up to 140 ms every 3 s, and 2 audio packets lost |
| Halve at 40 ms, grow by 2% after the first reduction | No audio lost |

The two changes were not measured apart. On a link with more than 40 ms of jitter the rate stays low, and 16 KiB can take 20 s (calculated).

## What failed

The ingress first allowed 2.5 times the sender's rate. With one-byte messages in both directions it policed 237 packets, because an application that takes its messages late causes two acknowledgements for each.

Admission reserves nothing for messages, and the lab's callers send none, so they have not been measured under load.
