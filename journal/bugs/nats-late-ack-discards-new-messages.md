# The NATS consumer's late acknowledgements discarded a new stream's messages

## Found by

An independent tester (a model).

## Symptom

A stream was deleted and created again while writes were in progress. 50 messages of the new stream were never counted.

## Cause

JetStream matches an acknowledgement by stream name, consumer name and sequence, and sequences start again.

## Fix

Acknowledgements are sent in batches, each after a check of the stream's creation time, and none is buffered for a reconnection.
A process that stalls between that check and the send, for as long as it takes to create the stream again and consume from it, can still acknowledge one batch wrongly.
So a second check follows each batch. If the stream is new, the process resets its consumer, and the replay counts once.

That restores nothing in a stream that removes acknowledged messages, or if the stalled process dies before the second check.
Only a consumer name for each creation excludes both. It was rejected because NATS permissions and monitoring refer to the name `feeddb`.

## Cost

Three round trips to NATS for each batch. The checks need the permission to read the stream's information, and the repair that to reset or delete the consumer.

## Test

`TestMessageOfADeletedStreamIsNotAcknowledged` and `TestStalledAcknowledgementDiscardsNoMessageOfTheNextStream`.
Open: `TestKnownIssueStalledConsumerAcknowledgesInTheNextWorkQueue`.
