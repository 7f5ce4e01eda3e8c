# K104: A narrow trunk is recognized late (open)

## Found by

An earlier model-run check of the promises.

## How it showed

When one pair of relays falls to 200 kbit/s, its calls lose audio until they move.

## Cause

An earlier trace found that a bypass waits for the backoff's verdict, about 950 ms after the fall.

## Fix

None was tried.

## Tests

`media/known_breaches.py capped_relay_pair`.
