# Python scrolling ended after the first page

## Found by

An independent tester (a model).

## Symptom

`scroll_pages(cursor=None)` yielded 20 of 100 hits, with no error.

## Cause

`setdefault` kept the `None`, which the router reads as no cursor, so the answer had no `next_cursor`. `None` as `limit` or `deadline_ms` raised `TypeError`.

## Fix

The client treats `None` as an absent key in all three.

## Cost

None.

## Test

`test_scrolling_treats_none_as_an_absent_key`.
