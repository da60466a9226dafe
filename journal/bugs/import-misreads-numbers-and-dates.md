# Import misread numbers and dates

## Found by

An independent tester (a model).

## Symptom

`1.000.000` with `--decimal-separator .` was 1000, `192.168.1` was 192168.1, and `10²` was 102. `--date-order ydm` had no effect on a four-digit year.

## Cause

The decimal separator was also accepted between thousands, and NFKC turns superscripts into digits. A leading four-digit year forced ymd.

## Fix

Those numbers are refused, as is `1.234` in a column that has a decimal comma. `ydm` applies except to an ISO 8601 timestamp with `T`.

## Cost

With `ydm`, `2024-04-03` is now 4 March.

## Test

`TestNumberIsReadAsWrittenOrRefused` and `TestParseValue`.
