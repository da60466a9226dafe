# Copies of one Python op that are saved as JSON count once

## Found by

An independent tester of the clients (a model).

## Symptom

After a failed `write([op] * 3)`, the list was saved as JSON, loaded and written. The counter read 1.

## Cause

The three events share one dictionary, whose `op_id` has one text.

## Fix

It stayed open in 0.3.0. One object has one encoding, and three equal encoded ops must count once, as for any id of the caller's.
Replacing the list's elements by copies would change the caller's container, and cannot work for a tuple or a generator. Storing no id would count a repetition twice.

The tester also found that the manual misdescribed saved ids in Go. As in 0.2.0, a success removes the ids that the same process assigned, so that two successful calls count twice.
That stayed open too: a decoded op equals a copy with `OpError.OpID`, and keeping its id would drop the next event of a program that reuses the slice.

Since [explicit batches](../explicit-batches.md), both are refused. The `op_id` of a dictionary with several events is a text that no client or router accepts, and a decoded Go op keeps its id and is marked by its success.

## Cost

None.

## Test

`test_saved_copies_of_one_dictionary_are_refused` and `TestDecodedOpIsRefusedAfterASuccess`.
