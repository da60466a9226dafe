# Concurrent large answers exceed the memory limit

## Found by

An independent tester (a model).

## Symptom

32 answers of 30 MB took a router and a storage node to over 1,100 MiB each, at a limit of 768 MiB. None was refused.

## Cause

Only the size of one answer was limited. A router held each until its client had read it.

## Fix

Each node has a budget for answers over 256 KiB. A storage node reserves a reply's size before it renders the hits, and keeps that until the reply is sent. Without room the read waits, holding no worker, and runs again. A router keeps its reservation until the response is written, and otherwise answers 429. Pools no longer keep large responses or replies.

A tester then found that the reply to a timed-out query kept its reservation for 5 s, so an idle node refused large queries. The transport now reports a discarded reply as it does a sent one. Only a reply in the queue of a stalled or closed connection takes those 5 s.

## Cost

A read that waits searches twice. Clients that do not read their large answers can make a router refuse others of that size for 60 s. Answers of up to 256 KiB do not count, nor do viewers' sets on a storage node.

## Test

`TestLargeAnswersStayWithinTheMemoryLimit` for the router, `TestLargeRepliesWaitForMemory` and `TestReplyToATimedOutCallNotifiesItsSender`.
