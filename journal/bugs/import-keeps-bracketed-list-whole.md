# Import stored `<a><b>` as one element

## Found by

An independent tester (a model), on real processes.

## Symptom

A column of tags like `<knitting><wool>` was proposed as `keywords`, and each cell became one element, with exit code 0.

## Cause

The importer knew lists inside one pair of brackets, and a few separators.

## Fix

It reads elements that each have their own brackets or quotes. It refuses more separators as ambiguous: `#a#b`, `a / b`, tabs and bullets in any cell, and a slash or spaces if over a third of the column has them.

## Cost

A column of mostly three-word elements, one to a cell, needs `--list-separator '|'`. A column of mostly two tags with a space between them cannot be told from one like `hip hop`, and stays whole.

## Test

`TestBracketedAndDelimitedListsAreReadOrRefused`.
