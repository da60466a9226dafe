# Import refused single names that contain a possible separator

## Found by

An independent tester (a model), on real processes.

## Symptom

In a list column, `std::vector`, `col·legi` and `マイケル・ジャクソン` were refused, although 0.3.0 read them correctly. Lists with an Arabic comma, `<br>`, `<li>`, ` -> ` or full-width `＃` were stored as one element.

## Cause

The first three separators were taken as never part of an element, and the others were not listed.

## Fix

The first three are treated like a slash: they are ambiguous if over a third of the column's cells have them. The others are refused with the flag that resolves them.

## Cost

A column in which at most a third of the cells are lists like `a・b` keeps them whole, as in 0.3.0.

## Test

`TestBracketedAndDelimitedListsAreReadOrRefused`.
