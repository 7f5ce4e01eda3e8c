# K105: A lossy trunk with a short queue loses audio (open)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% on a trunk of 5 Mbit/s with a queue of 5 ms, 15% loss and 100 ms of delay.

## Cause

Not traced.

## Fix

None was tried.

## Tests

`media/known_breaches.py short_queue`.
