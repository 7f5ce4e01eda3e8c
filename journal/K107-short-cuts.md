# K107: Short cuts, and severe loss with jitter, lose audio (open)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% when the only link is cut four times for 300 ms.

## Cause

Not traced.

## Fix

None was tried.

## Tests

`media/known_breaches.py short_cuts`.
