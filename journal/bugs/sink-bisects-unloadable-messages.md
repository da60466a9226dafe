# Some invalid messages slowed the Kafka sink to 2,500 ops a second

## Found by

An independent tester (a model), on real processes.

## Symptom

40,000 messages, of which every tenth had a numeric `op_id`, took 16 s. With a value that the router refuses they took under 1 s.

## Cause

The client refuses a whole batch for one op that it cannot load. The sink bisected the lane, and sent each run of valid messages in its own request.

## Fix

The sink loads each message of such a batch alone, rejects those that fail, and sends the others together.

## Cost

Such a lane is parsed three times.

## Test

`TestMessagesThatTheClientRefusesSplitNoRequest`.
