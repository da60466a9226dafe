# Import and files of ops guessed or changed values

## Found by

An independent tester (a model).

## Symptom

Three rows became one quoted cell. A local time at a clock change got an arbitrary offset. Quoted CRLF and spaces were changed, undecodable bytes became U+FFFD, and a file with CR line ends and one LF was read as a header.
`write --file` stored a null element as an empty string.

## Cause

Any quoted cell disabled the check for joined rows. The other changes are defaults of `time`, `encoding/csv`, `x/text` and the JSON decoder.

## Fix

Quoted cells are taken from the raw record. The ambiguous or invalid values are refused.

## Cost

A CSV cell whose lines look like rows needs `--quotes escaped`, even in a file with other quoted cells. A comma and a space at first exempted a cell as prose,
which still joined rows. It now does so only if another record needs its quotes, or if the lines as rows would have a word in a column of numbers.

## Test

`TestTextIsReadAsWrittenOrRefused`, `TestLocalTimeAtAClockChange` and `TestFileOfOpsRefusesValuesThatDecodingWouldChange`.
