# Reads failed during `restore --replace`

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

At the rename, a few reads got 404 "Database does not exist", 503 after 10 s, or a closed response.

## Cause

A request kept the id of the replaced database, and its quorum retried the dropped copies until the timeout.

## Fix

A restored database names the one that it replaced, and a failed read of a document or chunk is repeated there. Retries end once the shard is dropped.
Any other request that loses its database gets 503, not 404, while the name exists. So a query that runs across the rename still fails, because its
position means nothing in the restored database.

## Rejected options

Following the name alone, which could lead a request into a new database with other rights.

## Cost

Reasoned, not measured: one more future for each document read.

## Test

`ReplacedDatabaseTest`, and `ServerRoutesTest.requestThatLosesItsDatabaseGets503WhileTheNameExists`
