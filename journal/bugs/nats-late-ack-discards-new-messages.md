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
A consumer name for each creation would, but NATS permissions and monitoring refer to the name `feeddb`. So there is a fence:

- A process subscribes to `_INBOX.feeddb.acknowledging.STREAM` from before its check until after its batch, on the connection of the acknowledgements, which never reconnects.
- A consumer's first delivery waits until the server reports that the subject has no subscriber. Until then JetStream ignores the late acknowledgements, because their messages are undelivered (tested with NATS 2.15).

Only the reset protects a process that cannot probe the subject, because of a wildcard subscriber or a missing permission, which it logs.
That also holds if a partition of a NATS cluster hides the subscription, or if a second process of the old stream pulls from the new one.

## Cost

Four round trips to NATS for each batch, and a second connection. A new stream waits until a stalled process resumes or the server disconnects it.
The checks need the permission to read the stream's information, and the repair that to reset or delete the consumer.

## Test

`TestMessageOfADeletedStreamIsNotAcknowledged` and `TestStalledAcknowledgementDiscardsNoMessageOfTheNextStream`.
`TestKnownIssueStalledConsumerAcknowledgesInTheNextWorkQueue` shows the loss with a wildcard subscriber.
