# K724: behind a full link, no data message arrived although video did

Found by a model-run test of the data path.

## How it showed

460 of 460 messages waited until the capacity returned, up to 26 s, while 99% of video0 arrived.

## Cause

Data has the last rank of the audio layer, and the trunk refused every rank from 224 as a duplicate ([K723](K723-full-link-keeps-callers.md)).

## Fix

Only the mark in the header makes a duplicate. Data counts as offered media, and is shed by the priority limit after all video.

## Test

`CongestedMessageTest`. In the original case the slowest message takes 0.1 s.

## Cost

Messages now displace video on a full link, as documented.

## Independent test

Messages arrived beside video at 1.3 Mbit/s, and audio stayed at 100%.
