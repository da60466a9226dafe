# Import stored comments, separators and headers as entities

## Found by

An independent tester (a model).

## Symptom

`# exported today, by a job`, `|---|---|` and a second header `'id','title'` each became an entity, with exit code 0.
With the line ends CR CR LF, which Python's csv module writes in text mode on Windows, every row that ended in a quoted cell was refused.

## Cause

Any record with the header's width was a row. The CSV parser took the first CR for text after the closing quote.

## Fix

The row under the header of a Markdown table is skipped. The others are refused, unless their first cell is quoted. If the header ends in CR CR LF, the translation of text mode is reversed, also inside cells. A first version decided on any row, and so changed cells of CRLF files.
`#cats,a` and `ID,Title!` under `id,title` remain data.

A tester (a model) wrote the header separately, so that only the rows ended in CR CR LF, and quoted last cells kept their quotes. A rule by the majority of rows missed a few appended ones.
So each record that ends in CR CR LF is parsed again with the translation reversed.

## Cost

An id such as `# 1` or `--` needs quotes.

## Test

`TestDecorationRowIsNoEntity`, `TestTextModeIsReversedForEachRow` and `TestLineEndsOfTextModeAreReversed`.
