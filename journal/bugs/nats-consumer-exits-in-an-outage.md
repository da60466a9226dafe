# The NATS consumer exited during an outage of NATS

## Found by

An independent tester (a model), on real processes.

## Symptom

It exited when NATS was paused for 27 s or dead for 2 minutes. Its stream of rejected messages had one replica, whatever the source had.

## Cause

Every error of the message iterator ended the process, missed heartbeats and exhausted reconnections included. The stream was created with defaults.

## Fix

Only a deletion or a refused setting ends the process. Any other error starts a new session, which to NATS is a restart, so the fence against recreated streams applies unchanged. The stream of rejected messages gets the replicas of its source, also if it exists.

## Cost

With a wrong address the consumer logs a warning every 10 s instead of exiting.

## Test

`TestConsumerWaitsThroughOutagesOfNATS`, `TestDeadLetterStreamHasTheReplicasOfItsSource`.
