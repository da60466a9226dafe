# Search missed spellings that it should ignore

## Found by

An independent tester (a model).

## Symptom

`rock'n'roll's` missed `rocknrolls`, a word with three zero-width spaces missed the plain word, and `PS5를` missed `PS5`.

## Cause

A query's compound of four or more words required each series of three. A particle was dropped only after an ASCII letter.

## Fix

A compound with an apostrophe or a zero-width space is one term of a query. A particle is dropped after any other script, a sign or a closing quote, except the units `만` and `도` after a number.

## Cost

Such a query no longer finds a longer compound that contains it, like its plain spelling.

## Test

`TestEquivalentSpellingsFindEachOther` and `TestGeneralFormFindsSpecificFormOnly`.
