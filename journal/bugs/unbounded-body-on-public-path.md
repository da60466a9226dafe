# A request without a token took memory without limit

## Found by

An independent tester of limits and security (a model).

## Symptom

`GET /healthz` with a chunked body of 256 MiB and no token got 200, and the node grew by 767 to 1,025 MiB.

## Cause

Public routes skipped `readBody`, so the next `PostBody` made fasthttp buffer the whole stream. The check of the token compared `ContentLength`, which is -1 for a chunked body. With a token, a body of any encoding on a public path also escaped the 512 MiB budget.

## Fix

Every route reads its body through `readBody`, which has the limits. A chunked body needs a token, since its size is unknown.

## Cost

A small chunked body without a token now gets 401 on a public path.

## Test

`TestPublicPathBuffersNoBodyBeyondTheLimits` in `internal/server/httpapi`.
