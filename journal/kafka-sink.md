# The Kafka sink

A team had to write its own consumer, and the hard parts are easy to miss: an op id that survives a replay but not a recreated topic,
order across a change of owner, and telling a bad message from an outage. The aim was 100,000 ops a second on two cores.

## Steps, not a pipeline

| Design | Result |
|---|---|
| `client.Writer`, as in the NATS example | Not built. After its retry timeout it fails one batch and sends the next, which reorders an entity's ops. It also needs ops decoded into `api.Op` |
| One request in flight for each partition | Not built. A router holds an `eventual` batch for up to 100 ms, so a partition would reach about 45,000 ops a second |
| **A step polls up to 80,000 messages, writes them in up to 32 lanes, and commits** | No offsets to track, and a rebalance waits for at most one step. One blocked lane holds up the process, as it soon would with any bounded queue |

Backlog of 2 million increments with Zipf-distributed ids, stub router with 110 ms a batch, `GOMAXPROCS=2` on three cores shared with stub and broker:

| Lanes | 1 partition | 12 partitions | CPU time of the sink |
|---|---|---|---|
| By a hash of the entity's id (one run) | 161,000 ops/s | 111,000 | 5.4 to 6.1 µs an op |
| Entities that only get increments in a step span all lanes (two runs) | 210,000 and 218,000 | 197,000 and 221,000 | 4.7 to 5.7 µs |

I had expected more partitions to be faster. The likely cause is that the backlog ends with the most popular entity's partition alone, and that entity had one lane.
With a real cluster on the same three cores the change gained nothing (166,000 before; 146,000 and 159,000 after), since the cores were the limit.
What stands in the way now: a step does not overlap its decoding with the previous step's wait, and each op is parsed by both the sink and `client.Batch`.

## Identity and order

The op id's key has the topic's id, because a recreated topic can repeat offsets, timestamps and contents. Before Kafka 4.2 a late commit can
reach the recreated topic, so each commit's metadata names its topic id. It also carries the client's token, which orders the next owner's writes.
Three planted bugs each fail a test: a key without the topic's id, a trusted foreign offset, and an op id from the current time.

Kafka's transactions would make the copies of rejected messages exact too. They were not built: a duplicate copy is recognizable by `Feeddb-Source`.

## Unknown fields

NATS can deliver one message again later, so its consumer waits for a schema change. In Kafka, waiting blocks the partition and skipping breaks its order.
The sink waits until the message is 5 s old, which covers a schema change on its way to the router, and then rejects it.

## Not tested

Neither Debian nor conda-forge offered a broker, so every test uses kfake. The manual's commands produce and consume with kcat, an independent client.
Client certificates are passed to `crypto/tls` and have no test.
