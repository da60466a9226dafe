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
Only a consumer name for each creation excludes that, but a new name would replay every existing stream.

## Cost

One request to NATS for each batch, which needs the permission to read the stream's information.

## Test

`TestMessageOfADeletedStreamIsNotAcknowledged`.
Open: `TestKnownIssueStalledConsumerAcknowledgesInTheNextStream`.
