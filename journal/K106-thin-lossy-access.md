# K106: Thin, lossy access links lose audio (open)

## Found by

An earlier model-run check of the promises.

## How it showed

Flows fall under 98% on access links of 135 kbit/s with 12% loss.

## Cause

Not traced.

## Fix

None was tried.

## Tests

`media/known_breaches.py thin_lossy_access`.
