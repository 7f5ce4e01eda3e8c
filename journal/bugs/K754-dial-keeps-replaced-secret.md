# K754: a dial kept a secret that a reload had replaced

Found by a model-run test of the data path.

## How it showed

A relay that started with a wrong secret under the right key ID never joined after the right file was loaded.

## Cause

A running dial rebuilt its hello only when the ID changed.

## Fix

It does so after every change of the keys.

## Test

`LaneDialTest`, and the original case.

## Cost

None.

## Independent test

It held with 4 workers.
